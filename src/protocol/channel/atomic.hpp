// The one type through which shared words are touched. Every operation is sequentially consistent unless
// its name says otherwise: on x86-64 that costs extra for `store` alone, and the wake-up protocol needs it.
#pragma once

#include <type_traits>
#include <utility>

namespace nearwire::channel {

#ifdef NEARWIRE_SIMULATION
// Supplied by the simulation, which may switch to another party, or freeze or kill this one, at each call.
void step();
#else
inline void step() {}
#endif

template <typename T>
class Atomic {
 public:
  [[nodiscard]] T load() const {
    step();
    T value;
    __atomic_load(&value_, &value, __ATOMIC_SEQ_CST);
    return value;
  }
  void store(T value) {
    step();
    __atomic_store(&value_, &value, __ATOMIC_SEQ_CST);
  }
  // Earlier accesses stay before it, but a later load may pass it.
  void store_release(T value) {
    step();
    __atomic_store(&value_, &value, __ATOMIC_RELEASE);
  }
  T exchange(T value) {
    step();
    return __atomic_exchange_n(&value_, value, __ATOMIC_SEQ_CST);
  }
  // On failure, `expected` receives the current value.
  bool compare_exchange(T& expected, T desired) {
    step();
    return __atomic_compare_exchange_n(&value_, &expected, desired, false, __ATOMIC_SEQ_CST,
                                       __ATOMIC_SEQ_CST);
  }
  // The same, for a caller that has no use for the current value.
  bool replace(T expected, T desired) {
    step();
    if constexpr (std::is_enum_v<T>) {  // for which Clang has only this built-in
      return __atomic_compare_exchange(&value_, &expected, &desired, false, __ATOMIC_SEQ_CST,
                                       __ATOMIC_SEQ_CST);
    } else {
      return __sync_bool_compare_and_swap(&value_, expected, desired);
    }
  }
  T fetch_or(T bits) {
    step();
    return __atomic_fetch_or(&value_, bits, __ATOMIC_SEQ_CST);
  }
  T fetch_and(T bits) {
    step();
    return __atomic_fetch_and(&value_, bits, __ATOMIC_SEQ_CST);
  }
  T fetch_add(T amount) {
    step();
    return __atomic_fetch_add(&value_, amount, __ATOMIC_SEQ_CST);
  }
  T fetch_sub(T amount) {
    step();
    return __atomic_fetch_sub(&value_, amount, __ATOMIC_SEQ_CST);
  }

 private:
  T value_{};
};

// Points to a byte that is not 0 while the process has a single thread. A front end that knows may set it.
inline constexpr char kNeverAlone = 0;
[[gnu::visibility("hidden")]] inline const char* single_threaded = &kNeverAlone;

// A word in private memory, which no signal handler touches. A locked instruction waits for every earlier
// store to shared memory to cross between cores, so a process with one thread does without them.
template <typename T>
class PrivateAtomic : public Atomic<T> {
 public:
  T exchange(T value) {
    if (*single_threaded == 0) return Atomic<T>::exchange(value);
    const T old = this->load();
    this->store_release(value);
    return old;
  }
  bool compare_exchange(T& expected, T desired) {
    if (*single_threaded == 0) return Atomic<T>::compare_exchange(expected, desired);
    const T old = this->load();
    if (old == expected) this->store_release(desired);
    return std::exchange(expected, old) == old;
  }
  T fetch_add(T amount) {
    return *single_threaded == 0 ? Atomic<T>::fetch_add(amount) : exchange(this->load() + amount);
  }
  T fetch_sub(T amount) { return fetch_add(-amount); }
};

}  // namespace nearwire::channel
