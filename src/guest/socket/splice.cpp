#include "guest/socket/splice.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <utility>

#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/records.hpp"
#include "guest/socket/transfer.hpp"

namespace nearwire::guest {
namespace {

// Reads at an offset of its own, so the file is consumed only as far as the socket took it.
class FileSource final : public Transfer {
 public:
  FileSource(const Socket& socket, const Call& call)
      : socket_(socket), call_(call), start_(find_start(socket, call)) {
    descriptor = static_cast<int>(call.arg[0]);
    size = std::min<size_t>(call.arg[3], kMostBytes);
    kernel_only = start_ < 0 || call.arg[3] < 0;
    takes_flags = !kernel_only;
  }

  long move(unsigned char* ring_bytes, size_t count) override {
    return sys(SYS_pread64, call_.arg[1], ring_bytes, in_fast_phase(ring_bytes, start_ + done, count),
               start_ + done);
  }

  KernelStep kernel_step(int through, size_t limit, int more_flags) override {
    call_.arg[0] = through;
    if (start_ < 0)
      return {call_of(SYS_sendfile, through, call_.arg[1], call_.arg[2], call_.arg[3] - done), left()};
    position_ = start_ + static_cast<off_t>(done);
    // sendfile cannot be told not to sleep, so a blocking socket gets a copy. If the file fails, sendfile
    // gives the error.
    const long staged = (more_flags & MSG_DONTWAIT) != 0 && !socket_.in.nonblocking ? stage() : -1;
    if (staged > 0)
      return {call_of(SYS_sendto, through, staging_, staged, more_flags, 0, 0), static_cast<size_t>(staged)};
    const size_t count = staged == 0 ? 0 : std::min<size_t>(call_.arg[3] - done, limit);
    return {call_of(SYS_sendfile, through, call_.arg[1], &position_, count), std::min(left(), limit)};
  }

  bool advance() {
    if (start_ < 0 || done == 0) return true;
    const off_t end = start_ + static_cast<off_t>(done);
    if (call_.arg[2] != 0) return copy(pointer<void>(call_.arg[2]), &end, sizeof end);
    return sys(SYS_lseek, call_.arg[1], end, SEEK_SET) >= 0;
  }

  void unmap_staging() {
    if (staging_ != nullptr) sys(SYS_munmap, staging_, kStagingBytes);
  }

 private:
  static constexpr size_t kStagingBytes = 64 << 10;

  long stage() {
    if (staging_ == nullptr) staging_ = map_private(kStagingBytes);
    return sys(SYS_pread64, call_.arg[1], staging_, std::min(left(), kStagingBytes), position_);
  }

  // Negative if the call is the kernel's alone.
  static off_t find_start(const Socket& socket, const Call& call) {
    if (is_kernels_alone(socket) && !eager) return -1;
    if (call.arg[2] == 0) return sys(SYS_lseek, call.arg[1], 0, SEEK_CUR);
    off_t start = -1;
    return copy(&start, pointer<void>(call.arg[2]), sizeof start) ? start : -1;
  }

  const Socket& socket_;
  Call call_;
  off_t start_;
  off_t position_ = 0;
  void* staging_ = nullptr;
};

class Pipe final : public Transfer {
 public:
  Pipe(int socket, int pipe, size_t length, unsigned splice_flags, bool receiving)
      : pipe_(pipe), splice_flags_(splice_flags), receiving_(receiving) {
    descriptor = socket;
    size = std::min(length, kMostBytes);
    consumes = true;
  }

  // On TCP the kernel checks the pipe and waits for it, which saves three system calls.
  bool leave_to_kernel(const Socket& socket) {
    return kernel_only = is_unchecked = size != 0 && is_kernels_alone(socket);
  }

  // False if the kernel will refuse the call.
  [[nodiscard]] bool inspect() {
    constexpr unsigned kKnown = SPLICE_F_MOVE | SPLICE_F_NONBLOCK | SPLICE_F_MORE | SPLICE_F_GIFT;
    if (size == 0 || (splice_flags_ & ~kKnown) != 0) return false;
    const long capacity = sys(SYS_fcntl, pipe_, F_GETPIPE_SZ);
    if (capacity <= 0) return false;
    mode_ = sys(SYS_fcntl, pipe_, F_GETFL);
    capacity_ = capacity;
    return (mode_ & O_ACCMODE) != (receiving_ ? O_RDONLY : O_WRONLY);
  }

  // Returns 0 once the pipe is ready, or the call's result.
  [[nodiscard]] long await() {
    const short events = receiving_ ? POLLOUT : POLLIN;
    if (!receiving_ && limit_to_content()) return 0;
    while (poll_now(pipe_, events) == 0) {
      if ((splice_flags_ & SPLICE_F_NONBLOCK) != 0 || (mode_ & O_NONBLOCK) != 0) return -EAGAIN;
      sleep_in_kernel(pipe_, events, Deadline::kNever);
      if (signal_is_held()) return interrupted(Deadline(Deadline::kNever));
    }
    if (!receiving_) limit_to_content();
    return 0;
  }

  // It must not wait, and the kernel refuses RWF_NOWAIT on a pipe that has been spliced.
  long move(unsigned char* ring_bytes, size_t count) override {
    return receiving_ ? fill(ring_bytes, count) : drain(ring_bytes, count);
  }

  KernelStep kernel_step(int through, size_t limit, int more_flags) override {
    const size_t span = std::min(left(), limit);
    const unsigned wait =
        done > 0 || (!receiving_ && (more_flags & MSG_DONTWAIT) != 0) ? SPLICE_F_NONBLOCK : 0;
    return {call_of(SYS_splice, receiving_ ? through : pipe_, 0, receiving_ ? pipe_ : through, 0, span,
                    splice_flags_ | wait),
            span};
  }

 private:
  static constexpr size_t kPage = PIPE_BUF;

  // False if the pipe is empty.
  bool limit_to_content() {
    const size_t queued = queued_bytes(pipe_, FIONREAD);
    if (queued > 0) size = std::min(size, queued);
    return queued > 0;
  }

  long drain(unsigned char* ring_bytes, size_t count) const {
    const iovec bytes{ring_bytes, count};
    // vmsplice writes to any descriptor that is open for writing.
    if ((mode_ & O_ACCMODE) == O_RDONLY) return sys(SYS_vmsplice, pipe_, &bytes, 1, SPLICE_F_NONBLOCK);
    return poll_now(pipe_, POLLIN) == 0 ? -EAGAIN : sys(SYS_read, pipe_, ring_bytes, count);
  }

  // An empty pipe takes all its pages without waiting, and a ready one takes one.
  long fill(const unsigned char* ring_bytes, size_t count) {
    if ((mode_ & O_NONBLOCK) != 0) return sys(SYS_write, pipe_, ring_bytes, count);
    size_t moved = 0;
    while (moved < count) {
      if (free_pages_ == 0) free_pages_ = count_free_pages();
      const size_t piece = std::min(count - moved, free_pages_ * kPage);
      const long result = piece > 0 ? sys(SYS_write, pipe_, ring_bytes + moved, piece) : -EAGAIN;
      if (result <= 0) return moved > 0 ? static_cast<long>(moved) : result;
      free_pages_ -= (piece + kPage - 1) / kPage;
      moved += result;
    }
    return static_cast<long>(moved);
  }

  [[nodiscard]] size_t count_free_pages() const {
    if (queued_bytes(pipe_, FIONREAD) == 0) return capacity_ / kPage;
    return poll_now(pipe_, POLLOUT) != 0 ? 1 : 0;
  }

  int pipe_;
  long mode_ = 0;
  size_t capacity_ = 0;
  size_t free_pages_ = 0;
  unsigned splice_flags_;
  bool receiving_;
};

// TCP hands a pipe the pages that it has. A ring's bytes must be copied to fresh ones, which costs more than
// TCP does. So a stream that is spliced in bulk keeps off rings for as long as that lasts. Exchanges of
// smaller messages stay, as they gain more by waking nobody.
void leave_bulk_to_kernel(Socket& socket, long moved) {
  constexpr long kLargeSplice = 16 << 10;
  constexpr uint64_t kBulk = 2 << 20;
  constexpr uint64_t kLargestReply = 256 << 10;
  constexpr int64_t kStayAway = 200 * kMillisecond;
  if (moved < kLargeSplice) return;
  auto& run = socket.offering.splicing;  // threads may lose each other's counts, which does no harm
  const uint64_t sent = socket.out.ring_bytes + socket.out.tcp.bytes;
  if (std::exchange(run.other, sent) != sent) run.bytes -= std::min(run.bytes, kLargestReply);
  run.bytes = std::min(run.bytes + moved, kBulk);
  if (run.bytes < kBulk ||
      (socket.slot.load() == nullptr && rough_now() < socket.offering.not_before - kStayAway / 2))
    return;
  const Locked locked(process_lock);
  socket.offering.not_before = rough_now() + kStayAway;
  end_rings(socket);
  advance(socket, Event::kOfferEnds);
}

}  // namespace

long send_file(Socket& socket, const Call& call) {
  if (call.arg[3] == 0) return kPass;  // which leaves a pending error alone
  FileSource source(socket, call);
  const OnExit unmapped([&] { source.unmap_staging(); });
  const long result = send(socket, source);
  return source.advance() ? result : -EFAULT;
}

long splice_into_socket(Socket& socket, const Call& call) {
  const int source = static_cast<int>(call.arg[0]);
  Pipe pipe(static_cast<int>(call.arg[2]), source, call.arg[4], call.arg[5], false);
  if (call.arg[1] != 0 || call.arg[3] != 0) return kPass;
  if (!pipe.leave_to_kernel(socket)) {
    if (!pipe.inspect()) return kPass;
    if (const long result = pipe.await(); result != 0) return result;
  }
  return send(socket, pipe);
}

long splice_from_socket(Socket& socket, const Call& call) {
  const bool spliced = call.number == SYS_splice;
  Pipe pipe(static_cast<int>(call.arg[spliced ? 0 : 1]), static_cast<int>(call.arg[spliced ? 2 : 0]),
            call.arg[spliced ? 4 : 3], spliced ? call.arg[5] : 0, true);
  const bool has_offset = spliced ? call.arg[1] != 0 || call.arg[3] != 0 : call.arg[2] != 0;
  if (has_offset) return kPass;
  if (!spliced || !pipe.leave_to_kernel(socket)) {
    if (!pipe.inspect()) return kPass;
    if (const long result = pipe.await(); result != 0) return result;
  }
  const long result = receive(socket, pipe);
  leave_bulk_to_kernel(socket, result);
  return result;
}

}  // namespace nearwire::guest
