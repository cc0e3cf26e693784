#include "agent/broker/sealing.hpp"

#include "agent/channels/ending.hpp"

namespace nearwire::agent {

void Sealing::begin(uint64_t id, const std::shared_ptr<ChannelFile>& file, Extent extent,
                    std::vector<Part> parts, const std::shared_ptr<Barrier>& clearings) {
  const bool is_whole = extent.dead == nullptr;
  Seal& seal = seals_
                   .emplace(id, Seal{{},
                                     file,
                                     std::move(extent),
                                     is_whole ? nullptr : clearings,
                                     asio::steady_timer(loop_, kLongest)})
                   .first->second;
  if (is_whole && clearings) {
    ++seal.awaited;
    clearings->then([this, id] { advance(id, [](Seal& same) { --same.awaited; }); });
  }
  std::array<PeersVm, 2> vms;
  for (const Part& part : parts) {
    if (const Vm& vm = part.party->vm; vm.netns) vms.at(part.side) = {vm.netns->inode, vm.spec.pid};
  }
  for (Part& part : parts) {
    auto [party, side, desk, ends] = std::move(part);
    const std::shared_ptr<Barrier> departure = seal.departures.emplace_back(party->vm.seals_under_way());
    std::shared_ptr<Barrier> recalls;
    if (!ends.empty()) {
      // The search for a dead process's heirs holds up its peer only if they would inherit a run.
      const auto has_run = [](const SlotEnd& end) { return end.shared().run() != channel::Run::kNone; };
      const int awaited = !party->has_died || std::ranges::any_of(ends, has_run) ? 1 : 0;
      seal.awaited += awaited;
      recalls = std::make_shared<Barrier>(loop_);
      party->vm.recalled.add(ends, *recalls);
      recalls->then([this, id, awaited, own_departure = party->vm.supplier == nullptr ? departure : nullptr] {
        advance(id, [awaited](Seal& same) { same.awaited -= awaited; });
      });
    }
    const bool has_vm_ended = party->vm.crash_notice->is_given() && !life::is_registered(party->vm.state);
    local_(to_local::BeginSeal{party->session, KeptSlots(file, std::move(recalls)), std::move(ends), id, side,
                               desk, has_vm_ended, vms.at(1 - side)});
  }
  seal.timer.async_wait([this, id](std::error_code cancelled) {
    if (!cancelled) advance(id, [](Seal& late) { late.is_overdue = true; });
  });
  advance(id, [](Seal&) {});
}

void Sealing::advance(uint64_t id, const std::function<void(Seal&)>& change) {
  const auto found = seals_.find(id);
  if (found == seals_.end()) return;
  Seal& seal = found->second;
  change(seal);
  if (!seal.is_announced && (seal.is_overdue || seal.awaited == 0)) announce(id, seal);
  if (seal.is_announced && (seal.is_marked || seal.is_overdue)) seals_.erase(found);
}

void Sealing::announce(uint64_t id, Seal& seal) {
  seal.is_announced = true;
  const auto& [slots, dead] = seal.extent;
  seal.is_marked = dead != nullptr;
  seal.is_marked ? finish_desk(seal.file->memory(), *dead, slots)
                 : finish_seal(seal.file->memory(), slots.size());
  local_(to_local::EndSeal{id});
  if (seal.is_marked) return;
  file_errands_.add([file = seal.file] { file->mark_sealed(); },
                    [this, id](const auto&) { advance(id, [](Seal& marked) { marked.is_marked = true; }); });
}

}  // namespace nearwire::agent
