// Writes to private pages of code, which stay executable meanwhile.
//
// It makes them writable for as long as it exists. Where a policy forbids memory that is both writable and
// executable, it writes through /proc/self/mem instead, as a debugger would.
#pragma once

#include <fcntl.h>

#include "front/common/sites.hpp"
#include "front/common/system.hpp"

namespace nearwire::front {

class CodeWriter {
 public:
  CodeWriter(Code pages, int protection)
      : pages_(pages),
        protection_(protection),
        is_writable_(protect(protection | PROT_WRITE)),
        memory_(is_writable_ ? -1 : sys(SYS_openat, AT_FDCWD, "/proc/self/mem", O_WRONLY | O_CLOEXEC)) {}
  ~CodeWriter() {
    if (is_writable_) protect(protection_);
    if (memory_ >= 0) sys(SYS_close, memory_);
  }
  CodeWriter(const CodeWriter&) = delete;
  CodeWriter& operator=(const CodeWriter&) = delete;

  bool write(const void* address, const void* bytes, size_t size) const {
    if (!is_writable_) return sys(SYS_pwrite64, memory_, bytes, size, address) == guest::word(size);
    __builtin_memcpy(const_cast<void*>(address), bytes, size);
    return true;
  }

  // Within one cache line, in code that other threads may be running.
  void write_at_once(const void* address, int32_t value) const {
    if (is_writable_) {
      asm volatile("movl %1, (%0)" : : "r"(address), "r"(value) : "memory");
    } else {
      write(address, &value, sizeof value);
    }
  }

 private:
  bool protect(int protection) const {
    return sys(SYS_mprotect, pages_.data(), pages_.size(), protection) == 0;
  }

  Code pages_;
  int protection_;
  bool is_writable_;
  long memory_;  // /proc/self/mem, or negative
};

}  // namespace nearwire::front
