#pragma once

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// An error that the kernel's socket does not have, because the guest took it too early or made it up. The
// next call reports it, once, whichever holder of the socket makes that call.
class PendingError {
 public:
  [[nodiscard]] int load() const {
    const Atomic<int>* shared = shared_.load();
    return shared != nullptr ? shared->load() : own_.load();
  }
  int exchange(int error) {
    Atomic<int>* shared = shared_.load();
    return shared != nullptr ? shared->exchange(error) : own_.exchange(error);
  }
  void store(int error) {
    shared_.store_release(nullptr);
    own_.store_release(error);
  }

  // The error is in that word from now on.
  void move_to(Atomic<int>& shared) {
    shared_.store(&shared);
    own_.store(0);
  }

  // Before a fork, with process_lock.
  void share_with_child();

 private:
  Atomic<int> own_;
  Atomic<Atomic<int>*> shared_;
};

}  // namespace nearwire::guest
