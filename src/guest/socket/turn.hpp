// A direction of a socket is used by one thread at a time, which then has that direction's turn.
//
// A turn's holder copies to or from the program's memory, and may wait any time for a page there. So a thread
// that holds anything which other sockets need, such as process_lock, never waits for a turn. It tries, and
// if that fails it leaves a chore: the holder then posts the socket as unsettled (news.hpp) when it is done.
//
// Taking a turn costs one exchange, and ending it costs a plain store. The holder may therefore miss a flag
// that is raised just as it finishes. Whoever raises one makes up for that.
//
// A descriptor that the holder reads within its turn names the same file until the turn ends, whatever other
// threads close (process/closing.cpp). That does not hold across a copy to or from a ring.
#pragma once

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

class alignas(4) TurnLock {
 public:
  bool try_take() {
    if (const uint8_t tag = vfork_tag()) [[unlikely]]
      return __sync_bool_compare_and_swap(reinterpret_cast<uint16_t*>(this), 0, tag << 8 | 1);
    return try_take_to_copy() && (use_descriptors(), true);
  }
  [[nodiscard]] bool has_tag(uint8_t tag) const { return tag != 0 && uses_descriptors_.load() == tag; }
  void take() {
    if (!try_take()) wait();
  }
  // Gives a holder that is running the time to finish.
  bool try_for(int64_t patience);
  // False if the turn is taken, and its holder is sure to find the chore.
  bool take_or_leave_chore();

  // For a holder that calls `use_descriptors` before it reads one.
  bool try_take_to_copy() { return taken_.exchange(1) == 0; }
  // True once no holder can go on to use a descriptor that it read before this call. False if that takes
  // longer than `patience`, and then the holder is sure to find the chore.
  bool await_fresh_descriptors(int64_t patience);

  // For the holder itself.
  [[nodiscard]] bool is_awaited() const { return (wanted_.load() & kSleepers) != 0; }
  void leave_chore() { wanted_.fetch_or(kChore); }
  void use_descriptors() {
    uses_descriptors_.store_release(kUses);
    asm volatile("" ::: "memory");
  }
  // Runs a copy that may wait for a page.
  template <typename Copy>
  long without_descriptors(Copy&& copy) {
    uses_descriptors_.store_release(0);
    const long result = copy();
    use_descriptors();
    return result;
  }

  // True if the caller must now call `serve_others`.
  [[nodiscard]] bool end() {
    __atomic_store_n(reinterpret_cast<uint16_t*>(this), 0, __ATOMIC_RELEASE);  // the first two fields
    asm volatile("" ::: "memory");
    return wanted_.load() != 0;
  }
  // Wakes the threads that wait. True if a chore was left.
  [[nodiscard]] bool serve_others();

  // In the child of a fork, where the holder does not exist. Leaves the page clean if it can.
  void forget_holder() {
    if (taken_.load() != 0 || wanted_.load() != 0) *this = {};
  }

 private:
  // The values of `uses_descriptors_`, beside 0 and a vfork child's tag. A waiter writes the second, and so
  // sees the holder's next store however briefly the turn was free.
  static constexpr uint8_t kUses = 1;
  static constexpr uint8_t kUsesOld = 2;
  static_assert(kUsesOld < VforkLoan::kFirstTag);

  static constexpr uint16_t kSleepers = 1;
  static constexpr uint16_t kChore = 2;

  void wait();

  // Together these are the futex word.
  PrivateAtomic<uint8_t> taken_;
  Atomic<uint8_t> uses_descriptors_;
  Atomic<uint16_t> wanted_;
};

}  // namespace nearwire::guest
