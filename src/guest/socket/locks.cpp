#include "guest/socket/locks.hpp"

#include <fcntl.h>

#include "guest/sys/fault_signals.hpp"
#include "guest/sys/front.hpp"
#include "protocol/wire/marks.hpp"

namespace nearwire::guest {
namespace {

// A byte apart, since the kernel merges locks that touch.
constexpr int64_t kEnd = wire::kFirstMark - 1;

// A socket's position and size are both 0, so every `l_whence` means the same. A range that the kernel
// refuses stays as it is. All that lies past the end counts as the last byte.
void clip(struct flock& lock) {
  int64_t other_end = INT64_MAX;
  if (lock.l_start < 0 ||
      (lock.l_len != 0 && __builtin_add_overflow(lock.l_start - 1, lock.l_len, &other_end)))
    return;
  const int64_t first = lock.l_len < 0 ? other_end + 1 : lock.l_start;
  const int64_t last = lock.l_len < 0 ? lock.l_start - 1 : other_end;
  if (first < 0 || last < kEnd) return;
  lock.l_start = std::min(first, kEnd - 1);
  lock.l_len = kEnd - lock.l_start;
}

}  // namespace

bool is_lock_command(int command) {
  return command == F_GETLK || command == F_SETLK || command == F_SETLKW || command == F_OFD_GETLK ||
         command == F_OFD_SETLK || command == F_OFD_SETLKW;
}

long lock_below_marks(Socket& socket, const Call& call) {
  socket.note(Fact::kHasProgramsLocks);
  auto* programs = pointer<struct flock>(call.arg[2]);
  struct flock asked {};
  if (!copy(&asked, programs, sizeof asked)) return kPass;
  struct flock lock = asked;
  clip(lock);
  const auto command = static_cast<int>(call.arg[1]);
  const long result = front::block(call_of(SYS_fcntl, call.arg[0], command, &lock));
  if (result != 0 || (command != F_GETLK && command != F_OFD_GETLK)) return result;
  asked.l_type = F_UNLCK;
  if (lock.l_start + lock.l_len == kEnd) lock.l_len = 0;
  return copy(programs, lock.l_type == F_UNLCK ? &asked : &lock, sizeof lock) ? 0 : -EFAULT;
}

}  // namespace nearwire::guest
