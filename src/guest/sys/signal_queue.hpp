// Keeps real-time signals in order while they are held.
//
// A held signal goes back to the kernel's queue, where it would come behind later ones of the same number. So
// the thread keeps its details here, and what it queues is only a marked stand-in. From then on each arrival
// of that number is exchanged for the oldest details that are kept, until the stand-in itself has come.
#pragma once

#include <algorithm>
#include <csignal>
#include <cstdint>

namespace nearwire::guest {

// A signal handler may interrupt any of these functions, but only for another number.
class SignalQueue {
 public:
  // Makes `info` the stand-in. If there is no room, it stays as it is and loses its place in the order.
  void keep(siginfo_t& info) {
    Details& details = details_of(info);
    if (info.si_signo < kFirstRealTime || details.mark == kStandIn) return;
    for (Entry& entry : entries_) {
      if (int none = 0; !__atomic_compare_exchange_n(&entry.details.signal, &none, info.si_signo, false,
                                                     __ATOMIC_RELAXED, __ATOMIC_RELAXED)) {
        continue;
      }
      entry = {details, __atomic_add_fetch(&arrivals_, 1, __ATOMIC_RELAXED)};
      details.mark = kStandIn;
      return;
    }
  }

  // Turns what has arrived into what the program's handler is to get.
  void put_in_order(siginfo_t& info) {
    if (info.si_signo < kFirstRealTime) return;
    Details& arrived = details_of(info);
    const auto age = [&](const Entry& entry) {
      return entry.details.signal == info.si_signo ? entry.arrival : UINT64_MAX;
    };
    Entry& oldest = *std::ranges::min_element(entries_, {}, age);
    if (age(oldest) != UINT64_MAX) {
      std::swap(oldest.details, arrived);
      oldest.arrival = __atomic_add_fetch(&arrivals_, 1, __ATOMIC_RELAXED);
      if (oldest.details.mark == kStandIn) oldest.details.signal = 0;
    }
    arrived.mark = 0;
  }

  // The kernel has dropped the stand-ins of this signal.
  void forget(int signal) {
    for (Entry& entry : entries_) {
      if (entry.details.signal == signal) entry.details.signal = 0;
    }
  }

 private:
  static constexpr int kFirstRealTime = 32;
  static constexpr uint32_t kStandIn = 0x6e77;

  // The part of a siginfo_t that the kernel keeps.
  struct [[gnu::may_alias]] Details {
    int signal;  // 0 in an entry that is free
    int error;
    int code;
    uint32_t mark;  // padding to everyone else
    uint64_t fields[4];
  };

  struct Entry {
    Details details;
    uint64_t arrival;  // orders the entries
  };

  static Details& details_of(siginfo_t& info) { return reinterpret_cast<Details&>(info); }

  uint64_t arrivals_ = 0;
  Entry entries_[6] = {};
};

}  // namespace nearwire::guest
