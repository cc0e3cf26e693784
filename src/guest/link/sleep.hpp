// Sleeping for one ring, while still hearing what happens to the kernel's socket under it.
//
// A thread that waits for one socket sleeps on its ring's futex, so thousands of them can share a channel and
// never wake each other. But a futex is deaf to the kernel, which may reset the connection or report an
// error. Two things let such a sleeper hear that within kHearing, at no cost while it is idle:
//
//   The ear is one private epoll set for the whole process. It holds every ring socket that has been waited
//   for, and reports errors, hang-ups and bytes, since a BPF socket map can add some that no writer has
//   announced. A busy process looks at it once a millisecond.
//
//   The lookout is one of the threads that have slept for longer than kHearing. It sleeps on the ear and its
//   own channel's bell, and wakes the others for their news. They need no timer. When it leaves, it names a
//   successor.
//
// Threads that poll the same companions beside their sockets form a company, which always has a lookout. That
// one is in the kernel's own poll on the companions, and ends every member's sleep when one of them is ready.
// Each then asks the kernel for itself. Any lookout also serves the sleepers that have no companions.
#pragma once

#include "guest/link/bell_set.hpp"
#include "guest/link/companions.hpp"
#include "guest/link/waking.hpp"
#include "guest/sys/deadline.hpp"

namespace nearwire::guest {

inline constexpr int64_t kHearing = 4 * kMillisecond;

// Whether the kernel has reported something on a socket since a call last found nothing there. The ear keeps
// its address, so it must lie in memory that is never unmapped. Assign `{}` when the socket takes a slot.
class KernelNews {
 public:
  [[nodiscard]] bool is_set() const { return is_set_.load(); }
  void set() { is_set_.store(true); }
  // Before the kernel is asked, so that news which another thread hears meanwhile is not lost.
  void clear() { is_set_.store(false); }
  // The socket's error queue has entries. That is news for every wait until they are taken, but not for a
  // read.
  [[nodiscard]] bool is_set_for_waits() const { return is_set() || has_error_queue_.load(); }
  void note_error_queue(bool has_entries) { has_error_queue_.store_release(has_entries); }

  // See socket/upkeep.hpp. `now` is from `ticks_now`.
  [[nodiscard]] bool was_upkept_lately(uint64_t now) const {
    return static_cast<uint32_t>(now >> kStampShift) - upkept_at_.load() < to_ticks(kHearing) >> kStampShift;
  }
  [[nodiscard]] uint64_t last_upkeep(uint64_t now) const {
    return now - (uint64_t{static_cast<uint32_t>(now >> kStampShift) - upkept_at_.load()} << kStampShift);
  }
  void note_upkeep(uint64_t now) { upkept_at_.store_release(static_cast<uint32_t>(now >> kStampShift)); }

  // Puts the socket in the ear, unless it is there. False if that fails, and then the caller must ask the
  // kernel itself. With no lock held: it reads `descriptor` under process_lock.
  bool listen(const int& descriptor, channel::Ring& incoming) {
    return is_in_ear() || join_ear(descriptor, incoming);
  }
  // Whether the ear has the socket, and has had no news of it as of kHearing before `now` or later.
  [[nodiscard]] bool was_silent_lately(int64_t now) const;
  // Once the socket has left its slot, with process_lock. The kernel stirs the ear for every segment that
  // arrives, and so wakes each thread that sleeps on a BellSet.
  void leave_ear(int descriptor);
  // Between two open descriptors of the socket, with process_lock. A registration is deleted by its number.
  void move_in_ear(int from, int to);
  [[nodiscard]] bool is_in_ear() const { return ear_number_.load() == ears_closed.load() + 1; }

 private:
  friend bool hear_kernel();
  friend void close_ear();

  bool register_in(int set, int descriptor);
  bool join_ear(const int& descriptor, channel::Ring& incoming);

  static constexpr int kStampShift = 20;
  [[gnu::visibility("hidden")]] static Atomic<uint16_t> ears_closed;

  Atomic<bool> is_set_;
  Atomic<bool> has_error_queue_;
  Atomic<uint16_t> ear_number_;  // of the ear that it is in, from 1
  Atomic<uint32_t> upkept_at_;
  Atomic<channel::Ring*> incoming_;  // whose sleepers to wake
};

// Sets the news of each socket that the ear has heard of, and wakes its sleepers. True if there was any.
// With no lock held.
bool hear_kernel();

[[gnu::visibility("hidden")]] extern Atomic<int64_t> kernel_heard_at;

inline bool KernelNews::was_silent_lately(int64_t now) const {
  return is_in_ear() && now - kernel_heard_at.load() < kHearing && !is_set_for_waits();
}

// For a call that may never sleep. With no lock held. True if it has set any news.
inline bool hear_kernel_if_due(int64_t now) {
  return now - kernel_heard_at.load() > kMillisecond && hear_kernel();
}

struct Company;

// One sleep of one thread. With no lock held.
class RingSleep {
 public:
  // `companions` must be identified, and outlive it. A socket that `is_new` may soon be closed, so it enters
  // the ear only for a long sleep.
  RingSleep(Mapping& mapping, channel::Ring& incoming, KernelNews& news, const int& descriptor,
            const Companions* companions, bool is_new = false);
  ~RingSleep();
  RingSleep(const RingSleep&) = delete;
  RingSleep& operator=(const RingSleep&) = delete;

  // Sleeps until `is_over()`, which must be true if `news` is set. The peer, the agent and this process all
  // wake the sleeper for whatever they do to the ring. It may also return for a held signal, or because it is
  // dismissed. False if the deadline has passed.
  template <typename IsOver>
  bool until(Deadline& deadline, IsOver&& is_over) {
    while (!is_dismissed()) {
      prepare();
      if (is_over() || is_dismissed()) break;
      if (!sleep(deadline)) return is_over() || deadline.remaining() > 0;
      if (is_over()) break;
      was_woken_ = false;
    }
    return true;
  }

  // A companion has been ready, or nobody can watch them. The thread must poll them itself.
  [[nodiscard]] bool is_dismissed() const { return is_dismissed_.load(); }
  // A signal is held, and goes before any news, since none ended the sleep. See Precedence.
  [[nodiscard]] bool was_interrupted() const { return !was_woken_ && signal_is_held(); }

 private:
  friend struct Company;

  // Says how the thread wants to be woken. The caller then looks at its ring again.
  void prepare();
  void take_bells();
  // A writer under another kernel cannot wake a futex here, and rings the bell instead. Each lookout hears
  // such bells, and passes the wake-ups on before it sleeps.
  void relay();
  // False once the deadline has passed, or a signal is held.
  bool sleep(Deadline& deadline);
  void look_out(int64_t timeout);
  void join();
  void leave();

  Mapping& mapping_;
  channel::Ring& ring_;
  KernelNews& news_;
  const int& descriptor_;
  const Companions* companions_;
  bool is_heard_;          // the socket is in the ear
  bool was_woken_ = true;  // or has not slept
  // Another thread sets one of these, and then clears the futex.
  Atomic<bool> is_lookout_{};
  Atomic<bool> is_dismissed_{};
  Atomic<bool> is_relayed_{};   // likewise. While it is set, the thread needs no other wake-up
  uint32_t expected_ = 0;       // the futex's value
  uint64_t began_at_;           // a tick
  uint64_t last_sleep_;         // of this thread, in ticks
  BellSet* bells_ = nullptr;    // while it acts as the lookout
  Company* company_ = nullptr;  // once it has joined one
  RingSleep* older_ = nullptr;  // in that
  RingSleep* newer_ = nullptr;
};

// The rest need process_lock.

// Returns the ear, which is made if need be, or -1.
int open_ear();
void close_ear();
// In the child of a fork.
void forget_long_sleepers();

}  // namespace nearwire::guest
