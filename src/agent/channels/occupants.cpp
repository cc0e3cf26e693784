#include "agent/channels/occupants.hpp"

namespace nearwire::agent {

Occupants read_occupants(const ChannelName& name, const channel::Channel& memory, const LeaseSigner& signer) {
  Occupants all;
  for (const uint32_t side : {0U, 1U}) {
    all[side].push_back({name.names[side], name.pids[side], 0, 0});
    const uint32_t later = name.names[side] != 0 ? memory.later_desk_count[side].load() : 0;
    for (uint32_t desk = 1; desk <= later && desk < channel::kDesks; ++desk) {
      const volatile channel::Occupant& shared = memory.later_occupants[desk - 1][side];  // to read it once
      const channel::Occupant found{shared.name, shared.pid, shared.lane, shared.proof};
      const bool is_signed = found.proof == signer.sign(name.id, side, desk, found);
      all[side].push_back(is_signed ? found : channel::Occupant{kNoName, kUnknownProcess, 0, 0});
    }
  }
  return all;
}

}  // namespace nearwire::agent
