#include "guest/socket/splice.hpp"

#include <fcntl.h>
#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "guest/link/session.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/other_file.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/sys/standard_numbers.hpp"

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
// splice pins its socket, and is made unchanged once the kernel's socket has all the bytes. Until then it
// must not sleep there, since those may have to be handed back.
class Pipe final : public Transfer {
 public:
  Pipe(Socket& socket, int given, int pipe, size_t length, unsigned splice_flags, bool receiving)
      : socket_(socket),
        pipe_(socket, receiving ? socket.in.turn : socket.out.turn, pipe),
        splice_flags_(splice_flags),
        receiving_(receiving) {
    descriptor = given;
    size = std::min(length, kMostBytes);
    kernel_only = consumes = goes_in_pieces = true;
  }

  long run(void (*try_hand_back)(Socket&)) {
    if (size == 0) return kPass;
    if (socket_.barrier == wire::Reason::kNone || !is_kernels_alone(socket_)) {
      if (!is_valid()) return kPass;
      {
        const Locked locked(process_lock);
        bar_from_rings(socket_, wire::Reason::kSpliced);
        begin_session();  // or the agent could not say why
      }
      if (const long result = is_kernels_alone(socket_) ? 0 : await(); result != 0) return result;
      if (!receiving_ && poll_now(pipe_.descriptor(), POLLIN) == POLLHUP) return 0;
      if (!receiving_ && would_wait_for_spare_room()) try_hand_back(socket_);
      if (receiving_ && !try_to_end_rings_and_save(socket_)) return -ENOMEM;
      if (receiving_ && wants_kernel_to_splice()) try_hand_back(socket_);
    }
    return receiving_ ? receive(socket_, *this) : send(socket_, *this);
  }

  // Saved bytes go by way of a Unix socket. A write would make packets in some pipes, and fills fewer bytes
  // into each slot.
  long move(unsigned char* bytes, size_t count) override {
    int ends[2] = {-1, -1};
    {
      const GuestTakesNumbers taking;
      if (sys(SYS_socketpair, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) != 0) return kHandBackFirst;
      for (int& end : ends) end = static_cast<int>(taking.move_far(end));
    }
    // A pipe with no reader must not kill this holder before the splice is called off.
    const BlockingSignals blocking(signal_bit(SIGPIPE));
    SavedBytes& saved = *socket_.saved.load();
    saved.begin_splice(socket_.descriptor);
    size_t moved = 0;
    long result = 0;
    for (long sent = 0; moved < count && result == sent; moved += std::max(result, 0L)) {
      sent = sys(SYS_sendto, ends[0], bytes + moved, count - moved, MSG_DONTWAIT, nullptr, 0);
      result = sent < 0 ? sent : sys(SYS_splice, ends[1], 0, pipe_.descriptor(), 0, sent, SPLICE_F_NONBLOCK);
      if (result < 0) break;
    }
    for (const int end : ends) sys(SYS_close, end);
    if (moved > 0) return static_cast<long>(moved);
    saved.call_off_splice(socket_.descriptor);
    return result == -EAGAIN && may_wait() ? kRestart : result;  // another writer has filled the pipe
  }

  KernelStep kernel_step(int through, size_t limit, int more_flags) override {
    const bool must_not_sleep = (more_flags & MSG_DONTWAIT) != 0;
    if (must_not_sleep && !receiving_ && !socket_.in.nonblocking) limit = sure_room(through);
    const size_t span = std::min(left(), limit);
    const int pipe = pipe_.descriptor();
    return {call_of(SYS_splice, receiving_ ? through : pipe, 0, receiving_ ? pipe : through, 0, span,
                    splice_flags_ | (must_not_sleep ? SPLICE_F_NONBLOCK : 0)),
            span};
  }

 private:
  // False if the kernel will refuse the call.
  bool is_valid() {
    constexpr unsigned kKnown = SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT;
    if ((splice_flags_ & ~kKnown) != 0 || sys(SYS_fcntl, pipe_.descriptor(), F_GETPIPE_SZ) <= 0) return false;
    mode_ = sys(SYS_fcntl, pipe_.descriptor(), F_GETFL);
    return (mode_ & O_ACCMODE) != (receiving_ ? O_RDONLY : O_WRONLY);
  }

  [[nodiscard]] bool may_wait() const {
    return (splice_flags_ & SPLICE_F_NONBLOCK) == 0 && (mode_ & O_NONBLOCK) == 0;
  }

  // Only the kernel moves bytes and counts them in one step, which matters to a holder that outlives this
  // one. But a hand-back would raise an event for an epoll watch. It would also wait for a holder that has
  // the turn, and that one may be stopped.
  bool wants_kernel_to_splice() {
    {
      const Locked locked(process_lock);
      if (socket_.saved.load() == nullptr || socket_.watches != nullptr ||
          socket_.holders.census(socket_.descriptor) == Census::kAlone)
        return false;
    }
    const InTurn turn(socket_, socket_.in.turn);
    SavedBytes* saved = socket_.saved.load();
    return saved != nullptr && saved->unread_now(socket_.descriptor) > 0 &&
           !find_mark(socket_.descriptor, wire::kTurnMark) && saved->may_try_hand_back();
  }

  // The steps stop at two thirds of the send buffer, where the kernel's own call would go on.
  bool would_wait_for_spare_room() {
    const int through = socket_.descriptor;
    if (!has_buffered(socket_) || (sys(SYS_fcntl, through, F_GETFL) & O_NONBLOCK) != 0) return false;
    uint32_t memory[SK_MEMINFO_WMEM_QUEUED + 1] = {};
    get_option(through, SOL_SOCKET, SO_MEMINFO, memory);
    return sure_room(through) == 0 ||
           memory[SK_MEMINFO_WMEM_QUEUED] + size > memory[SK_MEMINFO_SNDBUF] / 3 * 2;
  }

  // Returns 0 once the pipe is ready, or the call's result.
  long await() {
    const short events = receiving_ ? POLLOUT : POLLIN;
    for (Deadline never(Deadline::kNever);
         pipe_.descriptor() >= 0 && poll_now(pipe_.descriptor(), events) == 0;) {
      if (!may_wait()) return -EAGAIN;
      is_under_way = true;
      await_kernel(pipe_.descriptor(), events, never);
      if (signal_is_held()) return interrupted(never);
    }
    if (const size_t queued = receiving_ ? 0 : queued_bytes(pipe_.descriptor(), FIONREAD); queued > 0)
      size = std::min(size, queued);
    return 0;
  }

  // What a blocking socket takes with no wait. One that looks writable has a third of its buffer free, and
  // half of its limit on unsent bytes.
  static size_t sure_room(int socket) {
    if ((poll_now(socket, POLLOUT) & ~POLLERR) == 0) return 0;
    uint32_t buffer = 0;
    uint32_t unsent = 0;
    get_option(socket, SOL_SOCKET, SO_SNDBUF, buffer);
    get_option(socket, IPPROTO_TCP, TCP_NOTSENT_LOWAT, unsent);
    return std::min(buffer / 4, unsent != 0 ? (unsent + 1) / 2 : UINT32_MAX);
  }

  Socket& socket_;
  OtherFile pipe_;
  long mode_ = 0;
  unsigned splice_flags_;
  bool receiving_;
};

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
  // The kernel's call may sleep on a blocking socket, which must then have no bytes to hand back.
  if (kernel_only && !(socket.is(State::kRing) && socket.in.nonblocking)) {
    {
      const Locked locked(process_lock);
      bar_from_rings(socket, wire::Reason::kSpliced);
    }
    if (has_buffered(socket)) return kHandBackFirst;
  }
  FileSource source(socket, call);
  source.kernel_only = kernel_only;
  const long result = send(socket, source);
  return source.finish() ? result : -EFAULT;
}

long splice_into_socket(Socket& socket, const Call& call, void (*try_hand_back)(Socket&)) {
  if (call.arg[1] != 0 || call.arg[3] != 0) return kPass;
  return Pipe(socket, static_cast<int>(call.arg[2]), static_cast<int>(call.arg[0]), call.arg[4], call.arg[5],
              false)
      .run(try_hand_back);
}

long splice_from_socket(Socket& socket, const Call& call, void (*try_hand_back)(Socket&)) {
  const bool spliced = call.number == SYS_splice;
  const bool has_offset = spliced ? call.arg[1] != 0 || call.arg[3] != 0 : call.arg[2] != 0;
  if (has_offset) return kPass;
  return Pipe(socket, static_cast<int>(call.arg[spliced ? 0 : 1]),
              static_cast<int>(call.arg[spliced ? 2 : 0]), call.arg[spliced ? 4 : 3],
              spliced ? call.arg[5] : 0, true)
      .run(try_hand_back);
}

}  // namespace nearwire::guest
