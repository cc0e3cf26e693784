// The bell of a reader that is under another kernel: a register of the device whose memory the channel is in.
// One store there raises an interrupt in the reader's VM, which signals the eventfd that is its bell.
#pragma once

#include "guest/link/growable.hpp"
#include "protocol/channel/atomic.hpp"

namespace nearwire::guest {

// Its page is only ever replaced, so a thread may ring without a lock, even once the channel has gone.
class DeviceBell {
 public:
  // `value` is wire::Grant's.
  bool open(int registers, uint32_t value) {
    value_.store(value);
    return map(registers, MAP_SHARED);
  }
  void close() { map(-1, MAP_PRIVATE | MAP_ANONYMOUS); }

  void ring() const { registers_[kDoorbellRegister] = value_.load(); }

 private:
  static constexpr int kDoorbellRegister = 3;

  bool map(int file, int flags) {
    const long page = sys(SYS_mmap, const_cast<uint32_t*>(registers_), kPageBytes, PROT_WRITE,
                          flags | (registers_ != nullptr ? MAP_FIXED : 0), file, 0);
    if (page >= 0) registers_ = pointer<uint32_t>(page);
    return page >= 0;
  }

  volatile uint32_t* registers_ = nullptr;
  channel::Atomic<uint32_t> value_;
};

}  // namespace nearwire::guest
