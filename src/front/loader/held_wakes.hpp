// Futex wake-ups that are put off for a moment. One is held only while some thread keeps watch, and that
// thread makes it afterwards, so none is lost and none needs a timer. Safe in signal handlers.
#pragma once

#include <algorithm>

#include "guest/sys/lock.hpp"

namespace nearwire::front {

class HeldWakes {
 public:
  static constexpr int kMost = 15;

  // `action` must return, and soon.
  template <typename Action>
  void watch_during(Action action) {
    watchers_.fetch_add(1);
    action();
    watchers_.fetch_sub(1);
    release();
  }

  // Takes on the waking of one thread at this private futex. If false, that is left to the caller.
  bool hold(long address) {
    const auto take = [address](guest::Atomic<long>& place) {
      long none = 0;
      return place.load() == none && place.compare_exchange(none, address);
    };
    if (watchers_.load() == 0 || std::ranges::none_of(addresses_, take)) return false;
    if (watchers_.load() == 0) release();  // the last one may have left without it
    return true;
  }

  [[nodiscard]] long count() const {
    return std::ranges::count_if(addresses_,
                                 [](const guest::Atomic<long>& place) { return place.load() != 0; });
  }

  void release() {
    for (guest::Atomic<long>& place : addresses_) {
      if (const long address = place.load() != 0 ? place.exchange(0) : 0)
        guest::sys(SYS_futex, address, FUTEX_WAKE_PRIVATE, 1);
    }
  }

 private:
  alignas(64) guest::Atomic<uint32_t> watchers_;
  guest::Atomic<long> addresses_[kMost];
};

}  // namespace nearwire::front
