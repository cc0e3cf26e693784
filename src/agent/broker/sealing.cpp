#include "agent/broker/sealing.hpp"

#include "agent/channels/waking.hpp"

namespace nearwire::agent {

void Sealing::begin(uint64_t channel, const std::shared_ptr<ChannelFile>& file, std::vector<uint32_t> slots,
                    std::array<Side, 2> sides) {
  const std::array departures{sides[0].party.vm.seals_under_way(), sides[1].party.vm.seals_under_way()};
  Seal& seal =
      seals_.emplace(channel, Seal{departures, file, std::move(slots), asio::steady_timer(loop_, kLongest)})
          .first->second;
  for (const int side : {0, 1}) {
    seal.is_at_first_step[side] = !sides[side].readers.empty();
    local_(to_local::BeginSeal{
        channel, side, {sides[side].party.session, KeptSlots(file), std::move(sides[side].readers)}});
  }
  seal.timer.async_wait([this, channel](std::error_code cancelled) {
    if (!cancelled) advance(channel, [](Seal& late) { late.is_overdue = true; });
  });
  advance(channel, [](Seal&) {});
  file_errands_.add(
      [file] { file->mark_sealed(); },
      [this, channel](const auto&) { advance(channel, [](Seal& marked) { marked.is_marked = true; }); });
}

void Sealing::hear(const to_broker::ReadersSet& message) {
  advance(message.channel, [&](Seal& seal) { seal.is_at_first_step.at(message.side) = false; });
}

void Sealing::advance(uint64_t channel, const std::function<void(Seal&)>& change) {
  const auto found = seals_.find(channel);
  if (found == seals_.end()) return;
  Seal& seal = found->second;
  change(seal);
  if (!seal.is_announced && (seal.is_overdue || seal.is_at_first_step == std::array{false, false}))
    announce(channel, seal);
  if (seal.is_announced && (seal.is_marked || seal.is_overdue)) seals_.erase(found);
}

void Sealing::announce(uint64_t channel, Seal& seal) {
  seal.is_announced = true;
  channel::Channel& memory = seal.file->memory();
  memory.header.state.fetch_or(channel::Header::kSealed);
  for (const uint32_t slot : seal.slots) {
    for (channel::Ring& ring : memory.slots[slot].ring) wake_sleepers(ring.sleeping);
  }
  local_(to_local::EndSeal{channel});
}

}  // namespace nearwire::agent
