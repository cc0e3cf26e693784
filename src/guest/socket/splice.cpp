#include "guest/socket/splice.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "guest/link/session.hpp"
#include "guest/socket/changing_hands.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/other_file.hpp"
#include "guest/socket/refill.hpp"
#include "guest/socket/tap.hpp"

namespace nearwire::guest {
namespace {

// Whether pread may take this file where sendfile refuses it, or cannot go on from every offset. A file that
// both refuse needs no care. The files of /proc and its like have no size, and their file systems no blocks.
bool is_for_kernel_only(long file) {
  struct stat status {};
  if (sys(SYS_fstat, file, &status) != 0) return false;
  const bool is_zero_or_urandom = status.st_rdev == makedev(1, 5) || status.st_rdev == makedev(1, 9);
  if (S_ISCHR(status.st_mode)) return !is_zero_or_urandom;
  if (!S_ISREG(status.st_mode) && !S_ISBLK(status.st_mode)) return false;
  if ((sys(SYS_fcntl, file, F_GETFL) & O_DIRECT) != 0) return true;
  struct statfs system {};
  return S_ISREG(status.st_mode) && status.st_size == 0 && sys(SYS_fstatfs, file, &system) == 0 &&
         system.f_blocks == 0;
}

// TCP sends a file with no copy. A ring makes up for its copy only while the bytes stay in the cache, which
// several large files at once do not (journal/large-files.md). The one that came first then leaves too.
bool would_crowd_rings(Socket& socket, const Call& call) {
  static Socket* last_sender;
  static int64_t crowded_until;
  struct stat file {};
  if (!socket.is(State::kRing) || call.arg[3] < channel::kLargeBurstBytes ||
      sys(SYS_fstat, call.arg[1], &file) != 0 || file.st_size < channel::kLargeBurstBytes)
    return false;
  const Locked locked(process_lock);
  const Socket* other = last_sender != &socket ? last_sender : nullptr;
  channel::Slot* slot = other != nullptr ? other->slot.load() : nullptr;
  if (slot != nullptr && has_unread(other->outgoing(*slot))) crowded_until = rough_now() + 10 * kSecond;
  if (rough_now() < crowded_until) return true;
  last_sender = &socket;
  return false;
}

// Reads at an offset of its own, so the file is consumed only as far as the socket took it.
class FileSource final : public Transfer {
 public:
  FileSource(Socket& socket, const Call& call)
      : socket_(socket), call_(call), file_(socket, socket.out.turn, call.arg[1]) {
    descriptor = static_cast<int>(call.arg[0]);
    size = std::min<size_t>(call.arg[3], kMostBytes);
    goes_in_pieces = reads_file = true;
    records_at_once = kMostRecords;
  }

  long move(unsigned char* ring_bytes, size_t count) override { return read_file(ring_bytes, count); }

  bool show(size_t position, std::span<unsigned char> to) override {
    return start() >= 0 &&
           sys(SYS_pread64, file_.descriptor(), to.data(), to.size(), start() + position) == std::ssize(to);
  }

  long discard() override {
    const InTurn turn(socket_, socket_.out.turn);
    const long count = stage();
    done += std::max(count, 0L);
    return count;
  }

  // The kernel lets no other thread's bytes into a call of one piece, though a ring may take that in parts.
  long fill(TurnLock& /*turn*/, std::span<const iovec> records) override {
    const iovec& first = records[0];
    const size_t count =
        in_fast_phase(static_cast<unsigned char*>(first.iov_base), start() + done, first.iov_len);
    const long filled =
        records.size() == 1 || count < first.iov_len || start() < 0
            ? read_file(first.iov_base, count)
            : sys(SYS_preadv2, file_.descriptor(), records.data(), records.size(), start() + done, 0, 0);
    lets_others_in = filled > 0 && (done + filled > kStagingBytes || has_second_piece());
    return filled;
  }

  // sendfile cannot be told not to sleep, so a blocking socket then gets a copy. If the file fails, sendfile
  // gives the error.
  KernelStep kernel_step(int through, size_t /*limit*/, int more_flags) override {
    lets_others_in = true;
    const bool needs_copy = (more_flags & MSG_DONTWAIT) != 0 && !socket_.in.nonblocking;
    const long staged = needs_copy ? stage() : -1;
    if (staged > 0)
      return {call_of(SYS_sendto, through, staging_, staged, more_flags, 0, 0), static_cast<size_t>(staged)};
    advance();
    return {call_of(SYS_sendfile, through, file_.descriptor(), call_.arg[2], staged == 0 ? 0 : left()),
            left()};
  }

  // False if the program's offset is at a bad address.
  bool finish() {
    if (staging_ != nullptr) sys(SYS_munmap, staging_, kStagingBytes);
    std::optional<InTurn> turn;
    if (start_ && call_.arg[2] == 0) turn.emplace(socket_, socket_.out.turn);
    return advance();
  }

 private:
  static constexpr size_t kStagingBytes = 64 << 10;

  bool has_second_piece() {
    struct stat file {};
    return size > kStagingBytes && sys(SYS_fstat, file_.descriptor(), &file) == 0 &&
           file.st_size - start() > static_cast<off_t>(kStagingBytes);
  }

  // Brings the program's offset up to date. The kernel's own calls then keep it so.
  bool advance() {
    const off_t start = std::exchange(start_, std::nullopt).value_or(-1);
    if (start < 0 || done == 0) return true;
    const off_t end = start + static_cast<off_t>(done);
    if (call_.arg[2] != 0) return copy(pointer<void>(call_.arg[2]), &end, sizeof end);
    return file_.descriptor() < 0 || sys(SYS_lseek, file_.descriptor(), end, SEEK_SET) >= 0;
  }

  long stage() {
    if (staging_ == nullptr) staging_ = map_private(kStagingBytes);
    return read_file(staging_, std::min(left(), kStagingBytes));
  }

  long read_file(void* to, size_t count) {
    return start() < 0 ? -EINVAL : sys(SYS_pread64, file_.descriptor(), to, count, start() + done);
  }

  // Negative if the kernel will refuse the call.
  off_t start() {
    if (start_) return *start_;
    off_t now = call_.arg[2] == 0 ? sys(SYS_lseek, file_.descriptor(), 0, SEEK_CUR) : -1;
    if (call_.arg[2] != 0 && !copy(&now, pointer<void>(call_.arg[2]), sizeof now)) now = -1;
    return start_.emplace(now - static_cast<off_t>(done));
  }

  Socket& socket_;
  Call call_;
  OtherFile file_;
  std::optional<off_t> start_;  // empty while the program's offset is up to date
  void* staging_ = nullptr;
};

// Only the kernel can put bytes in a pipe as TCP does, or take them out and keep those that do not fit. So a
// splice pins its socket, and is then made unchanged.
class Splice final : public Transfer {
 public:
  Splice(const Call& call, long given, size_t length) : call_(call) {
    descriptor = static_cast<int>(given);
    size = std::min(length, kMostBytes);
    kernel_only = goes_in_pieces = true;
  }

  long move(unsigned char* /*ring_bytes*/, size_t /*count*/) override { return -EINVAL; }
  long discard() override {
    char bytes[1024];
    iovec room{bytes, std::min(size, sizeof bytes)};
    return front::block(call_of(SYS_vmsplice, call_.arg[0], &room, 1, call_.arg[5] & SPLICE_F_NONBLOCK));
  }
  KernelStep kernel_step(int /*through*/, size_t /*limit*/, int /*more_flags*/) override {
    return {call_, size};
  }

 private:
  const Call& call_;
};

// False if the kernel will refuse the call, which then leaves the socket on rings.
bool pin_for_splice(Socket& socket, long pipe, int wrong_mode, unsigned flags) {
  constexpr unsigned kKnown = SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT;
  if (socket.barrier != wire::Reason::kNone && is_kernels_alone(socket)) return true;
  if ((flags & ~kKnown) != 0 || sys(SYS_fcntl, pipe, F_GETPIPE_SZ) <= 0 ||
      (sys(SYS_fcntl, pipe, F_GETFL) & O_ACCMODE) == wrong_mode)
    return false;
  {
    const Locked locked(process_lock);
    bar_from_rings(socket, wire::Reason::kSpliced);
    begin_session();  // or the agent could not say why
  }
  if (wrong_mode != O_RDONLY) return true;  // a send recalls its own ring
  give_to_kernel(socket);
  if (const Locked locked(process_lock); socket.slot.load() != nullptr) refill_between_calls(socket);
  return true;
}

}  // namespace

long send_file(Socket& socket, const Call& call) {
  if (call.arg[3] <= 0) return kPass;  // which leaves a pending error alone
  // The kernel sends before it finds that it cannot store the offset, and those bytes would go uncounted.
  if (off_t offset = 0; call.arg[2] != 0 && copy(&offset, pointer<void>(call.arg[2]), sizeof offset) &&
                        !copy(pointer<void>(call.arg[2]), &offset, sizeof offset)) {
    const Locked locked(process_lock);
    bar_from_rings(socket, wire::Reason::kSpliced);
  }
  const bool kernel_only = !is_kernels_alone(socket) && is_for_kernel_only(call.arg[1]);
  // The kernel's own call cannot be told not to sleep, and no step may sleep within a turn.
  if (kernel_only ? !(socket.is(State::kRing) && socket.in.nonblocking) : would_crowd_rings(socket, call)) {
    const Locked locked(process_lock);
    bar_from_rings(socket, wire::Reason::kSpliced);
  }
  FileSource source(socket, call);
  source.kernel_only = kernel_only;
  const long result = send_past_tap(socket, source);
  return source.finish() ? result : -EFAULT;
}

long splice_into_socket(Socket& socket, const Call& call) {
  if (call.arg[1] != 0 || call.arg[3] != 0 || call.arg[4] == 0 ||
      !pin_for_splice(socket, call.arg[0], O_WRONLY, call.arg[5]))
    return kPass;
  Splice splice(call, call.arg[2], call.arg[4]);
  return send_past_tap(socket, splice);
}

long splice_from_socket(Socket& socket, const Call& call) {
  const bool spliced = call.number == SYS_splice;
  const bool has_offset = spliced ? call.arg[1] != 0 || call.arg[3] != 0 : call.arg[2] != 0;
  const size_t length = call.arg[spliced ? 4 : 3];
  if (has_offset || length == 0 ||
      !pin_for_splice(socket, call.arg[spliced ? 2 : 0], O_RDONLY, spliced ? call.arg[5] : 0))
    return kPass;
  Splice splice(call, call.arg[spliced ? 0 : 1], length);
  return receive_past_tap(socket, splice);
}

}  // namespace nearwire::guest
