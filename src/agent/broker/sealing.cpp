#include "agent/broker/sealing.hpp"

#include "agent/channels/ending.hpp"

namespace nearwire::agent {

void Sealing::begin(uint64_t channel, const std::shared_ptr<ChannelFile>& file, uint32_t slots,
                    std::array<Side, 2> sides) {
  const std::array departures{sides[0].party.vm.seals_under_way(), sides[1].party.vm.seals_under_way()};
  Seal& seal = seals_.emplace(channel, Seal{departures, file, slots, asio::steady_timer(loop_, kLongest)})
                   .first->second;
  for (const int side : {0, 1}) {
    std::shared_ptr<Barrier> recalls;
    if (!sides[side].ends.empty()) {
      // The search for a dead process's heirs holds up its peer only if they would inherit a run.
      const auto has_run = [](const SlotEnd& end) { return end.shared().run() != channel::Run::kNone; };
      const int awaited =
          !sides[side].party.has_died || std::ranges::any_of(sides[side].ends, has_run) ? 1 : 0;
      seal.recalling_sides += awaited;
      recalls = std::make_shared<Barrier>(loop_);
      sides[side].party.vm.recalled.add(sides[side].ends, *recalls);
      const auto own_departure = sides[side].party.vm.supplier == nullptr ? departures[side] : nullptr;
      recalls->then([this, channel, awaited, own_departure] {
        advance(channel, [awaited](Seal& same) { same.recalling_sides -= awaited; });
      });
    }
    local_(to_local::BeginSeal{sides[side].party.session, KeptSlots(file, std::move(recalls)),
                               std::move(sides[side].ends), channel, side});
  }
  seal.timer.async_wait([this, channel](std::error_code cancelled) {
    if (!cancelled) advance(channel, [](Seal& late) { late.is_overdue = true; });
  });
  advance(channel, [](Seal&) {});
}

void Sealing::advance(uint64_t channel, const std::function<void(Seal&)>& change) {
  const auto found = seals_.find(channel);
  if (found == seals_.end()) return;
  Seal& seal = found->second;
  change(seal);
  if (!seal.is_announced && (seal.is_overdue || seal.recalling_sides == 0)) announce(channel, seal);
  if (seal.is_announced && (seal.is_marked || seal.is_overdue)) seals_.erase(found);
}

void Sealing::announce(uint64_t channel, Seal& seal) {
  seal.is_announced = true;
  finish_seal(seal.file->memory(), seal.slots);
  local_(to_local::EndSeal{channel});
  file_errands_.add(
      [file = seal.file] { file->mark_sealed(); },
      [this, channel](const auto&) { advance(channel, [](Seal& marked) { marked.is_marked = true; }); });
}

}  // namespace nearwire::agent
