// How a set learns which of its channels have news. It hears each channel in one of two ways.
//
//   Scanned.    Every wait reads the channel's doorbell, and every sleep asks it to ring. A writer that finds
//               the set awake makes no system call, and neither does the wait.
//   By bell.    Its request always stands, so each first message rings, and the kernel's ready list names
//               the channel. It costs a wait nothing until then, but every wait must ask the kernel.
//
// ScanAccount chooses between them. All of this needs the set's lock. Whatever takes marks may let go of it.
#pragma once

#include <optional>

#include "guest/socket/warming.hpp"
#include "guest/wait/ready_list.hpp"

namespace nearwire::guest {

// These two need process_lock too. The channel's bell fires as it is registered, and that makes the first
// request.
void enter_channel(EpollSet& set, Mapping& mapping);
void drop_channel(EpollSet& set, uint32_t index);

// The channels whose bells the kernel has reported in one answer.
class RungBells {
 public:
  void add(uint32_t index) {
    warm(mappings[index]);
    warm_channel(*mappings[index].shared);
    if (count_ < std::size(first_)) return void(first_[count_++] = static_cast<uint16_t>(index));
    if (!rest_) rest_.emplace();
    rest_->add(index);
  }
  // Takes the marks of those that are not scanned.
  void hear(EpollSet& set) const;

 private:
  uint16_t count_ = 0;
  uint16_t first_[31];
  std::optional<MappingSet> rest_;
};

[[gnu::cold]] void change_way_of_hearing(EpollSet& set);

// For a wait that has asked the kernel, before it reports. Where several threads wait, one may have taken a
// bell from the kernel and not yet listed its sockets, and another must still find them. So such a set scans.
inline void review_scanning(EpollSet& set, bool has_slept_long) {
  const bool may_stop = set.thread != EpollSet::kManyThreads && !set.is_seen_outside;
  if (set.scans.settle(has_slept_long && may_stop ? set.scanned_count + set.unscanned_count : 0))
    change_way_of_hearing(set);
}

}  // namespace nearwire::guest
