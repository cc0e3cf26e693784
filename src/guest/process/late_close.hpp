// The last close of a socket may wait for its peer, which must not happen under process_lock.
#pragma once

#include "guest/link/growable.hpp"
#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

inline bool may_linger(int descriptor) {
  linger on_close{};
  return get_option(descriptor, SOL_SOCKET, SO_LINGER, on_close) && on_close.l_onoff != 0 &&
         on_close.l_linger != 0;
}

// Keeps such a socket open until it is destroyed, once the lock is free. It does so by a mapping, which TCP
// has for reads without a copy. So it holds no number that the program could close, replace or need.
class LateClose {
 public:
  LateClose() = default;
  ~LateClose() {
    if (mapping_ > 0) sys(SYS_munmap, mapping_, kPageBytes);
  }
  LateClose(const LateClose&) = delete;
  LateClose& operator=(const LateClose&) = delete;

  // With process_lock. If the kernel refuses the mapping, the close lingers under that.
  void keep(int descriptor) {
    if (!may_linger(descriptor)) return;
    mapping_ = sys(SYS_mmap, quiet_address(kPageBytes), kPageBytes, PROT_NONE, MAP_SHARED, descriptor, 0);
    if (mapping_ > 0) sys(SYS_madvise, mapping_, kPageBytes, MADV_DONTFORK);
  }

 private:
  long mapping_ = 0;
};

}  // namespace nearwire::guest
