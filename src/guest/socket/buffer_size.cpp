#include "guest/socket/buffer_size.hpp"

#include "guest/sys/lock.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

int locks_of(int descriptor) {
  int locks = 0;
  get_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
  return locks;
}

// The most that needs no privilege. A spare socket tells, since a buffer that has been made smaller cannot be
// made to grow back.
uint32_t usual_limit(const KernelBuffer& buffer) {
  static Atomic<uint32_t> limits[2];
  Atomic<uint32_t>& limit = limits[buffer.lock - 1];
  if (limit.load() != 0) return limit.load();
  const GuestTakesNumbers taking;
  const auto spare = static_cast<int>(sys(SYS_socket, AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  if (set_option(spare, SOL_SOCKET, buffer.option, INT32_MAX)) limit.store(buffer.size(spare));
  sys(SYS_close, spare);
  return limit.load();
}

}  // namespace

uint32_t KernelBuffer::size(int descriptor) const {
  uint32_t bytes = 0;
  get_option(descriptor, SOL_SOCKET, option, bytes);
  return bytes;
}

bool KernelBuffer::is_locked(int descriptor) const {
  return (locks_of(descriptor) & lock) != 0;
}

uint32_t KernelBuffer::grow_towards(int descriptor, uint32_t wanted) const {
  const uint32_t now = size(descriptor);
  if (now >= wanted) return now;
  if (resize(descriptor, wanted)) return wanted;
  const uint32_t limit = usual_limit(*this);
  return now < limit && resize(descriptor, limit) ? limit : now;
}

// The kernel doubles the size that it is given, and locks it.
bool KernelBuffer::resize(int descriptor, uint32_t wanted) const {
  const int locks = locks_of(descriptor);
  const bool is_set =
      set_option(descriptor, SOL_SOCKET, forcing_option, wanted / 2) ||
      (wanted <= usual_limit(*this) && set_option(descriptor, SOL_SOCKET, option, wanted / 2));
  if (is_set) set_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
  return is_set;
}

}  // namespace nearwire::guest
