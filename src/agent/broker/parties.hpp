#pragma once

#include <memory>
#include <unordered_map>

#include "agent/broker/meetings.hpp"
#include "agent/broker/pairing.hpp"

namespace nearwire::agent {

// The processes that run under Nearwire on this host, with their offers and channels.
class Parties {
 public:
  Parties(asio::io_context& loop, const to_local::Line& local, const Quotas& quotas, RunningTotals& totals,
          const AddressBook& addresses, std::chrono::seconds probe_interval, const LeaseSigner& signer);

  // Seals all the VM's channels, and has its sessions hung up.
  void dismiss(Vm& vm);
  // Tells the processes, begins to seal the channels that it forbids, and pairs the offers that it now
  // allows.
  void enforce(Policy policy);

  void hear(const to_broker::Began& message, Vm& vm);
  void hear(const to_broker::AskedRecall& message, Vm& vm) {
    std::visit([&](const auto& request) { channels_.recall(vm, request); }, message.message);
  }
  void hear(const to_broker::Examined& message, Vm& vm) { pairing_.take_findings(vm, message.findings); }
  static void hear(to_broker::InGroup message, Party& party) {
    party.memory_group = std::move(message.group);
  }
  void hear(const to_broker::Resumed& /*message*/, Party& party) { channels_.resume(party); }
  void hear(const to_broker::Said& message, Party& party);
  void hear(const to_broker::AskedToMeet& message, Party& party) { meetings_.hear(party, message); }
  void hear(const to_broker::HelpersFound& /*message*/, Vm& vm) { meetings_.note_helpers(&vm); }
  void hear(const to_broker::HostsHelpersFound& /*message*/) { meetings_.note_helpers(nullptr); }
  void hear(const to_broker::CrowdBegan& /*message*/) { meetings_.start_afresh(); }
  void hear(const to_broker::PortsKept& /*message*/) { seal_forbidden(); }
  void hear(const to_broker::Ended& message, Party& party);
  void hear(to_broker::Found message);
  void hear(to_broker::FoundSealed message, Party& party) {
    channels_.adopt_sealed(party, std::move(message));
  }
  void hear(const to_broker::Firewalls& message) { channels_.probing().hear(message); }
  void hear(const to_broker::NetworkChanged& message, Vm& vm) {
    channels_.note_network_change(&vm, message.since);
  }
  void hear(const to_broker::HostsNetworkChanged& message) {
    channels_.note_network_change(nullptr, message.since);
  }
  void hear(const to_broker::Unanswered& message, Party& party) { channels_.unanswered(party, message); }

  [[nodiscard]] Party* find(SessionId session) const;
  [[nodiscard]] const Policy& policy() const { return policy_; }
  [[nodiscard]] const Pairing& pairing() const { return pairing_; }
  ChannelTable& channels() { return channels_; }
  [[nodiscard]] const ChannelTable& channels() const { return channels_; }

 private:
  void end(Party& party);
  void seal_forbidden();

  const to_local::Line& local_;
  Policy policy_;
  std::unordered_map<SessionId, std::shared_ptr<Party>> parties_;
  ChannelTable channels_;
  Pairing pairing_;
  Meetings meetings_;
};

}  // namespace nearwire::agent
