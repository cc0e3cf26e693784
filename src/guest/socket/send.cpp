// Writing a socket: to its ring while that is open and has room, and otherwise to the kernel.
#include <fcntl.h>

#include <algorithm>
#include <utility>

#include "guest/link/session.hpp"
#include "guest/socket/attachment.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/pacing.hpp"
#include "guest/socket/prefetch.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/waiting.hpp"

namespace nearwire::guest {
namespace {

// A peer that keeps changing the ring's words cannot keep a write from reaching TCP.
constexpr int kMostRetries = 16;
constexpr size_t kRousingBytes = 1024;  // one segment

class Transmission {
 public:
  Transmission(Socket& socket, Transfer& transfer) : socket_(socket), transfer_(transfer) {}

  long run() {
    for (bool more = true; more;) {
      switch (look()) {
        case Next::kReturn:
          more = false;
          break;
        case Next::kThrottle:
          watch_for_room(socket_);
          more = false;
          break;
        case Next::kHold:
          more = wait_for_room();
          break;
        case Next::kKernel:
          more = write_kernel();
          if (more) look_for_slot();
          break;
        case Next::kAwaitKernel:
          more = wait_for_kernel();
          if (more) look_for_slot();
          break;
        case Next::kLookAgain:
          break;
      }
    }
    if (slot_ != nullptr && transfer_.done > 0 && may_block() && waits_for_room(socket_)) pace_next_poll();
    account();
    return transfer_.done > 0 ? static_cast<long>(transfer_.done) : failure_;
  }

 private:
  enum class Next { kReturn, kThrottle, kHold, kKernel, kAwaitKernel, kLookAgain };

  [[nodiscard]] int descriptor() const { return descriptor_for(socket_, transfer_.descriptor); }
  // A call that has waited goes on waiting, though another thread sets O_NONBLOCK.
  [[nodiscard]] bool may_block() const {
    return waited_ || held_ || (!socket_.nonblocking && (transfer_.flags & MSG_DONTWAIT) == 0);
  }

  void account() {
    if (std::exchange(spent_, false)) lock_and_detach(socket_, Cause::kChoice);
    if (by_tcp_ > 0) count_tcp_traffic(socket_, std::exchange(by_tcp_, 0), true);
  }

  // In the middle of a write that is on TCP.
  void look_for_slot() {
    account();
    attend();
  }

  // Whether to make the next kernel call as one step of a long write. Each step would get the whole of a send
  // timeout.
  bool goes_in_steps() {
    if (slot_ != nullptr || waited_ || !transfer_.takes_flags || transfer_.kernel_only) return false;
    if (stepped_) return !signal_is_held();
    if (!is_worth_steps(socket_, transfer_.left())) return false;
    load_options(socket_);
    stepped_ = socket_.send_timeout == Deadline::kNever;
    held_ |= stepped_ && may_block();
    return stepped_;
  }

  // Whether a write goes on after a step with this result. One that began as a blocking write stays so,
  // whatever another thread sets. A signal between two steps ends it only if it has to wait.
  bool outlasts_step(long result) {
    if (result == kRestart) return transfer_.done > 0;
    if (transfer_.left() == 0 || (result <= 0 && result != -EAGAIN)) return false;
    if (result == static_cast<long>(span_)) return true;
    if (!held_) return false;
    const Locked locked(socket_.out.lock);
    load_options(socket_);
    return waited_ = socket_.nonblocking || socket_.send_timeout != Deadline::kNever;
  }

  // Does all that can be done without sleeping under one lock, so that threads' writes do not interleave
  // where TCP's would not. kKernel leaves a kernel call counted.
  Next look() {
    const Locked locked(socket_.out.lock);
    slot_ = socket_.slot.load();
    if (slot_ != nullptr && ring_may_open()) {
      if (should_rouse_reader()) return rouse_reader();
      if (const Next next = try_ring(); next != Next::kKernel) return next;
    }
    Residue* residue = socket_.residue.load();
    if (residue != nullptr || waited_) load_options(socket_);
    // With a residue, or a slot that may leave one, no call may sleep in the kernel's socket: see
    // Residue::Turn.
    const bool step = residue == nullptr && goes_in_steps();
    const bool must_not_sleep = slot_ != nullptr || (residue != nullptr && residue->unread() > 0);
    const bool need_not_sleep = (waited_ || transfer_.done > 0) && (transfer_.takes_flags || !may_block());
    if (must_not_sleep || (need_not_sleep && !step)) {
      const Residue::Turn turn(residue);
      const bool is_long =
          slot_ != nullptr && transfer_.left() >= 2 * kStepBytes && ring_may_open() && transfer_.takes_flags;
      return write_kernel_at_once(is_long ? kStepBytes : SIZE_MAX);
    }
    socket_.out.sleeping_calls.fetch_add(1);
    begin_kernel_call(0, step && is_worth_steps(socket_, transfer_.left()) ? kStepBytes : SIZE_MAX);
    return Next::kKernel;
  }

  // A reader that has been idle sleeps in the kernel, and would take a whole burst from there before it
  // caught up. So a few bytes wake it, and it arms the ring for the rest.
  [[nodiscard]] bool should_rouse_reader() const {
    return transfer_.done == 0 && transfer_.size > channel::kMaxRecordBytes && transfer_.takes_flags &&
           socket_.residue.load() == nullptr &&
           (socket_.outgoing(*slot_).tail.load() & (channel::Tail::kArmed | channel::Tail::kSealed)) == 0 &&
           (socket_.outgoing(*slot_).tail.load() & channel::Tail::kRunMask) != 0 &&
           socket_.outgoing(*slot_).tcp_taken.load() == static_cast<uint32_t>(socket_.out.tcp.bytes);
  }

  Next rouse_reader() {
    const Next next = write_kernel_at_once(kRousingBytes);
    if (next == Next::kLookAgain) await_open_ring(socket_);
    return next;
  }

  void pace_next_poll() {
    {
      const Locked locked(socket_.out.lock);
      if (socket_.slot.load() == nullptr || !ring_may_open() || !throttle_early(socket_)) return;
    }
    watch_for_room(socket_);
  }

  [[nodiscard]] bool ring_may_open() const {
    return socket_.out.tcp.known && socket_.out.tcp.calls == 0 && !transfer_.kernel_only;
  }

  Next try_ring() {
    for (int retries = 0; retries < kMostRetries; ++retries) {
      const bool open = socket_.out.ring.open(socket_.out.tcp.bytes);
      const size_t before = transfer_.done;
      if (open && !fill_ring()) return transfer_.left() == 0 || failure_ != 0 ? Next::kReturn : Next::kKernel;
      if (transfer_.done != before) retries = 0;
      const Pace next = pace(socket_, open, may_block(), transfer_.size);
      if (next == Pace::kSpill) break;
      if (next == Pace::kRetry) continue;
      if (may_block()) return Next::kHold;
      socket_.throttled.store(true);
      failure_ = -EAGAIN;
      return Next::kThrottle;
    }
    return Next::kKernel;
  }

  // True if it stopped for lack of room.
  bool fill_ring() {
    channel::Writer& ring = socket_.out.ring;
    if (socket_.out.pacing.wide && ring.unread() == 0) socket_.out.pacing.wide = false;
    const bool is_large = transfer_.size > channel::kMaxRecordBytes;
    size_t written = 0;
    bool full = false;
    while (transfer_.left() > 0) {
      const auto wanted = static_cast<uint32_t>(std::min<size_t>(transfer_.left(), channel::kMaxRecordBytes));
      channel::Writer::Draft draft = is_large ? reserve_in_window(socket_, wanted)
                                     : ring.unread() + wanted <= socket_.out.limit ? ring.reserve(wanted)
                                                                                   : channel::Writer::Draft{};
      full = draft.bytes == nullptr;
      if (full) break;
      // If the source fails, the kernel is asked next, and gives the right error.
      const long length = transfer_.move(draft.bytes, wanted);
      if (length > 0) ring.trim(draft, length);
      if (length <= 0 || !ring.commit(draft, length, socket_.out.tcp.bytes, __builtin_ia32_rdtsc())) {
        if (length > 0 && transfer_.consumes) rescue(draft.bytes, length);
        if (length == 0) transfer_.size = transfer_.done;
        ring.discard(draft);
        break;
      }
      transfer_.done += length;
      written += length;
      notify_peer(socket_);
    }
    if (written == 0) return full;
    totals().ring_bytes.fetch_add(written);
    Pacing& pacing = socket_.out.pacing;
    const bool is_a_rest = std::exchange(pacing.cut_short, full);
    pacing.bulk = is_large || is_a_rest ? pacing.bulk + written : 0;
    auto& sent = record_of(socket_).ring_sent;
    sent.store_release(sent.load() + written);
    if (socket_.throttled.load()) socket_.throttled.store(false);
    return full;
  }

  // The ring closed on bytes that have left their pipe. It was open, so the kernel's queue is empty and takes
  // them with little waiting.
  void rescue(const unsigned char* bytes, size_t count) {
    while (count > 0) {
      announce_tcp(count);
      const long result =
          sys(SYS_sendto, descriptor(), bytes, count, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
      end_kernel_call(result);
      if (result > 0) {
        bytes += result;
        count -= result;
      } else if (result == -EAGAIN) {
        nap(100 * kMicrosecond);
      } else {
        settle(result);
        return;
      }
    }
  }

  void announce_tcp(size_t span) {
    span_ = span;
    ++socket_.out.tcp.calls;
    socket_.out.tcp_under_way += span;
    if (slot_ == nullptr) return;
    socket_.throttled.store(false);
    open_outgoing(socket_);
    notify_peer(socket_);
  }

  // SIGPIPE is for a call that has sent nothing.
  void begin_kernel_call(int more_flags, size_t limit = SIZE_MAX) {
    const Transfer::KernelStep step =
        transfer_.kernel_step(descriptor(), limit, more_flags | (transfer_.done > 0 ? MSG_NOSIGNAL : 0));
    call_ = step.call;
    announce_tcp(step.span);
  }

  void end_kernel_call(long result) {
    TcpCount& tcp = socket_.out.tcp;
    --tcp.calls;
    socket_.out.tcp_under_way -= span_;
    if (result == kUnknown) tcp.known = false;  // cancelled, perhaps after bytes were sent
    if (result > 0) {
      tcp.bytes += result;
      transfer_.done += result;
      by_tcp_ += result;
    }
    channel::Slot* slot = socket_.slot.load();
    if (slot == nullptr) return;
    open_outgoing(socket_);
    spent_ = channel::Tail{socket_.outgoing(*slot).tail.load()}.sealed() && slot_is_spent(socket_);
  }

  // An error after some bytes belongs to the next call.
  void settle(long result) {
    failure_ = as_reported(socket_, result);
    if (transfer_.done > 0 && (failure_ == -ECONNRESET || failure_ == -ETIMEDOUT)) {
      socket_.error.store(static_cast<int>(-failure_));
    }
  }

  // splice cannot be told not to sleep on a blocking socket, so it gets the shortest timeout: one tick.
  long make_briefly() {
    timeval programs{};
    get_option(descriptor(), SOL_SOCKET, SO_SNDTIMEO, programs);
    set_option(descriptor(), SOL_SOCKET, SO_SNDTIMEO, timeval{0, 1});
    const long result = make(call_);
    set_option(descriptor(), SOL_SOCKET, SO_SNDTIMEO, programs);
    return result == -EINTR ? -EAGAIN : result;
  }

  // A long write tries its ring again after each step.
  Next write_kernel_at_once(size_t step) {
    long result = 0;
    do {
      begin_kernel_call(MSG_DONTWAIT, step);
      result = transfer_.takes_flags || socket_.nonblocking ? make(call_) : make_briefly();
      end_kernel_call(result);
      if (step != SIZE_MAX && result == static_cast<long>(span_)) return Next::kLookAgain;
    } while (result == static_cast<long>(span_) && transfer_.left() > 0);
    if (result < 0) settle(result);
    const bool source_ran_dry =
        transfer_.consumes && transfer_.done > 0 && result == -EAGAIN && poll_now(descriptor(), POLLOUT) != 0;
    const bool waits =
        may_block() && transfer_.left() > 0 && (result > 0 || result == -EAGAIN) && !source_ran_dry;
    return waits ? Next::kAwaitKernel : Next::kReturn;
  }

  long sleep_in_kernel_call() {
    long result = kUnknown;
    const OnExit counted([&] {
      const Locked locked(socket_.out.lock);
      end_kernel_call(result);
      socket_.out.sleeping_calls.fetch_sub(1);
    });
    return result = front::block(call_);
  }

  // These three return false if the call is over.

  bool write_kernel() {
    const long result = sleep_in_kernel_call();
    if (stepped_ && !waited_ && outlasts_step(result)) return true;
    if (result < 0) settle(result == kRestart && waited_ ? interrupted(deadline_) : result);
    return false;
  }

  bool wait_for_kernel() {
    begin_waiting();
    if (!sleep_in_kernel(descriptor(), POLLOUT, deadline_.remaining())) return failure_ = -EAGAIN, false;
    if (signal_is_held()) return failure_ = interrupted(deadline_), false;
    failure_ = 0;
    return true;
  }

  bool wait_for_room() {
    held_ = true;
    const auto is_over = [&] { return socket_.slot.load() != slot_ || hold_is_over(socket_); };
    // A send timeout or a signal cannot end a write that TCP would have taken at once. So they end the hold.
    if (socket_.send_timeout != Deadline::kNever) begin_waiting();
    if (deadline_.remaining() == 0) return transfer_.kernel_only = true;
    for (Spinner spinner; !is_over();) {
      if (spinner.again()) continue;
      if (signal_is_held()) return transfer_.kernel_only = true;
      sleep_on(socket_, *slot_, std::max<int64_t>(stall_at(socket_) - rough_now(), 0), is_over);
    }
    return true;
  }

  void begin_waiting() {
    if (!waited_) deadline_ = Deadline(socket_.send_timeout);
    waited_ = true;
  }

  static constexpr long kUnknown = -10000;  // beyond every errno

  Socket& socket_;
  Transfer& transfer_;
  channel::Slot* slot_ = nullptr;
  Call call_;
  size_t span_ = 0;
  size_t by_tcp_ = 0;
  long failure_ = 0;
  bool waited_ = false;
  bool held_ = false;
  bool spent_ = false;
  bool stepped_ = false;
  Deadline deadline_{Deadline::kNever};
};

}  // namespace

long send(Socket& socket, Transfer& transfer) {
  prefetch_for_write(socket);
  if (eager) offer_eagerly(socket, true);
  if (channel::Slot* slot = socket.slot.load(); slot != nullptr && has_unread(socket.outgoing(*slot)))
    look_for_death(socket);
  if (socket.error.load() != 0) {
    // The kernel gives EPIPE itself, with its signal.
    if (const int error = socket.error.exchange(0); error != 0 && error != EPIPE)
      return as_reported(socket, -error);
  }
  if (transfer.size == 0) transfer.kernel_only = true;
  return Transmission(socket, transfer).run();
}

}  // namespace nearwire::guest
