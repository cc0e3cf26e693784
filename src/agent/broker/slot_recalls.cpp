#include "agent/broker/slot_recalls.hpp"

#include "agent/channels/ending.hpp"

namespace nearwire::agent {
namespace {

using channel::Run;

// A guest that has begun its own recall finishes it.
bool has_open_run(const SlotEnd& writer) {
  const Run run = writer.shared().run();
  return run != Run::kNone && run != Run::kWriterRecalls && !writer.shared().has_left();
}

bool is_sealed(const SlotEnd& writer) {
  return channel::Tail{writer.outgoing().tail.load()}.sealed();
}

}  // namespace

void SlotRecalls::recall_peer(const Ends& ends, uint32_t asker) {
  seal_slot(file_->memory(), ends[0].slot);
  if (!has_open_run(ends[1 - asker])) return wake(ends);
  recall(ends[1 - asker], [ends](SlotRecalls& self) { self.wake(ends); });
}

void SlotRecalls::recall_both(const Ends& ends, uint32_t asker) {
  seal_slot(file_->memory(), ends[0].slot);
  const auto recall_own = [ends, asker](SlotRecalls& self) {
    self.recall(ends[asker], [ends](SlotRecalls& same) { same.wake(ends); });
  };
  has_open_run(ends[1 - asker]) ? recall(ends[1 - asker], recall_own) : recall_own(*this);
}

void SlotRecalls::look_at(const Ends& ends) {
  bool stands_still = false;
  for (const SlotEnd& writer : ends) {
    // A guest that has closed with no room for its recall has sent one reset, which may have been lost.
    if (writer.shared().has_left() && writer.shared().run() == Run::kStranded && !writer.peer().has_left())
      recall(ends[1 - writer.side], [](SlotRecalls&) {});
    const channel::Ring& ring = writer.outgoing();
    if ((!channel::has_unread(ring) && !is_sealed(writer)) || !has_open_run(writer)) continue;
    const Key key(writer.slot, writer.side);
    // The slot may be another connection's by the next look.
    const uint32_t position = stuck_[key] = (ring.consumed.load() & channel::kPositionMask) ^ writer.cookie
                                                                                                  << 8;
    const auto before = stuck_before_.find(key);
    stands_still |= before != stuck_before_.end() && before->second == position;
  }
  if (stands_still) recall_runs(ends);
}

void SlotRecalls::take_over(const Ends& ends) {
  if (is_sealed(ends[0]) || is_sealed(ends[1])) recall_runs(ends);
}

void SlotRecalls::recall_runs(const Ends& ends) {
  seal_slot(file_->memory(), ends[0].slot);
  for (const SlotEnd& writer : ends) {
    if (has_open_run(writer)) recall(writer, [ends](SlotRecalls& self) { self.wake(ends); });
  }
}

void SlotRecalls::recall(const SlotEnd& end, const std::function<void(SlotRecalls&)>& then) {
  const Key key(end.slot, end.side);
  const Party* const party = party_of_(end);
  if (party == nullptr || !under_way_.insert(key).second) return then(*this);
  // The slot must not be another connection's by the time of `then`.
  ++file_->slot_errands;
  auto errand = std::make_shared<Barrier>(loop_);
  party->vm.recalled.add({end}, *errand);
  errand->then([weak = weak_from_this(), key, then] {
    const auto self = weak.lock();
    if (!self) return;
    self->under_way_.erase(key);
    then(*self);
    --self->file_->slot_errands;
  });
  party->local(to_local::Recall{party->session, KeptSlots(file_, std::move(errand)), end});
}

void SlotRecalls::wake(const Ends& ends) const {
  for (const SlotEnd& end : ends) {
    const Party* const party = party_of_(end);
    if (party != nullptr && !end.shared().has_left())
      party->local(to_local::Wake{party->session, KeptSlots(file_), end});
  }
}

}  // namespace nearwire::agent
