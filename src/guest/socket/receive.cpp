// Reading a socket: its residue first, then its ring, then the kernel's queue.
#include <sys/ioctl.h>

#include <algorithm>

#include "guest/link/session.hpp"
#include "guest/socket/attachment.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/wait/waiting.hpp"

namespace nearwire::guest {
namespace {

// How often a program that polls by reading has the kernel asked.
constexpr int64_t kKernelInterval = kMillisecond;

void drop_empty_residue(Socket& socket) {
  Residue* residue = socket.residue.load();
  {
    const Residue::Turn turn(residue);
    if (residue->unread() > 0) return;
  }
  const Locked locked(socket.out.lock);
  socket.residue.store(nullptr);
  residue->unmap();
}

class Reception {
 public:
  Reception(Socket& socket, Transfer& transfer)
      : socket_(socket),
        transfer_(transfer),
        peek_((transfer.flags & MSG_PEEK) != 0),
        wait_all_((transfer.flags & MSG_WAITALL) != 0) {}

  long run() {
    const long result = gather();
    // The agent may have set a reset for those bytes, and the process may exit without another call.
    if (emptied_sealed_ring_ && !peer_shut_down()) lock_and_detach(socket_, Cause::kChoice);
    return result;
  }

 private:
  enum class Next { kReturn, kWait, kKernel, kNonsense, kLookAgain };

  long gather() {
    for (;;) {
      switch (look()) {
        case Next::kReturn:
          return outcome();
        case Next::kWait:
          if (!wait_for_ring()) return outcome();
          break;
        case Next::kKernel:
          if (!read_kernel()) return outcome();
          break;
        case Next::kNonsense:
          lock_and_detach(socket_, Cause::kNonsense);
          break;
        case Next::kLookAgain:
          break;
      }
    }
  }

  [[nodiscard]] long outcome() const {
    return transfer_.done > 0 ? static_cast<long>(transfer_.done) : failure_;
  }
  [[nodiscard]] int descriptor() const { return descriptor_for(socket_, transfer_.descriptor); }
  // A call that has waited goes on waiting, though another thread sets O_NONBLOCK.
  [[nodiscard]] bool may_block() const {
    return waited_ || (!socket_.nonblocking && (transfer_.flags & MSG_DONTWAIT) == 0);
  }

  // Takes what the guest has buffered, and decides on the rest. kKernel leaves a kernel call counted.
  Next look() {
    const Locked locked(socket_.in.lock);
    if (peek_) transfer_.done = 0;
    slot_ = socket_.slot.load();
    if (socket_.residue.load() != nullptr && read_residue()) return Next::kReturn;
    if (slot_ == nullptr) return begin_kernel_call();
    if (!socket_.in.ring.collect()) return Next::kNonsense;
    if (socket_.in.ring.unread() > 0 && read_ring()) {
      // A program that reads just what it expects would otherwise keep stale news for ever.
      if (socket_.kernel_has_news.load()) refresh_kernel_news();
      return Next::kReturn;
    }
    if (failure_ == -EPROTO) return failure_ = 0, Next::kNonsense;
    if (!tcp_is_quiet() || idle_) return socket_.in.ring.disarm() ? begin_kernel_call() : Next::kLookAgain;
    if (transfer_.done > 0 && !(wait_all_ && may_block())) return Next::kReturn;
    if (may_block()) {
      seen_ = socket_.in.ring.collected();
      taken_ = socket_.in.tcp.bytes;
      return Next::kWait;
    }
    if (kernel_is_due()) return Next::kLookAgain;
    failure_ = -EAGAIN;
    return Next::kReturn;
  }

  [[nodiscard]] bool tcp_is_quiet() const {
    return socket_.in.tcp.known && !socket_.kernel_has_news.load() &&
           socket_.in.ring.tcp_is_quiet(socket_.in.tcp.bytes);
  }

  bool kernel_is_due() {
    if (socket_.in.empty_reads++ == 0 || rough_now() - socket_.kernel_read_at < kKernelInterval) return false;
    socket_.kernel_read_at = rough_now();
    return refresh_kernel_news();
  }

  // Cleared first, so that news which another thread notes meanwhile is not lost.
  bool refresh_kernel_news() {
    socket_.kernel_has_news.store(false);
    if (poll_now(descriptor(), POLLIN) == 0) return false;
    socket_.kernel_has_news.store(true);
    return true;
  }

  uint32_t take(const unsigned char* bytes, size_t count) {
    const long moved = transfer_.move(const_cast<unsigned char*>(bytes), count);
    if (moved < 0) failure_ = moved;
    if (moved < static_cast<long>(count)) stopped_ = true;
    if (moved <= 0) return 0;
    transfer_.done += moved;
    return static_cast<uint32_t>(moved);
  }

  // These two return true if the call is over.
  bool read_residue() {
    Residue& residue = *socket_.residue.load();
    bool had_bytes = false;
    {
      const Residue::Turn turn(&residue);
      had_bytes = residue.unread() > 0;
      const size_t taken =
          had_bytes ? take(residue.front(), std::min(residue.unread(), transfer_.left())) : 0;
      if (!peek_) residue.consume(taken, descriptor());
      if (!peek_) count_ring_bytes(taken);
    }
    drop_empty_residue(socket_);
    return had_bytes && (stopped_ || transfer_.left() == 0);
  }

  bool read_ring() {
    channel::Reader& ring = socket_.in.ring;
    const size_t expected = std::min<size_t>(ring.unread(), transfer_.left());
    const long result = ring.read(
        expected, peek_, [this](const unsigned char* bytes, uint32_t count) { return take(bytes, count); });
    if (result < 0) return failure_ = -EPROTO, false;
    const auto taken = static_cast<size_t>(result);
    socket_.in.empty_reads = 0;
    if (!peek_) {
      count_ring_bytes(taken);
      if (ring.claim_waiting_writer(socket_.in.tcp.bytes)) notify_peer(socket_);
      emptied_sealed_ring_ =
          ring.unread() == 0 && channel::Tail{socket_.incoming(*slot_).tail.load()}.sealed();
    }
    if (taken < expected && !stopped_) failure_ = -EPROTO;
    return stopped_ || transfer_.left() == 0;
  }

  void count_ring_bytes(size_t count) {
    auto& received = record_of(socket_).ring_received;
    received.store_release(received.load() + count);
  }

  Next begin_kernel_call() {
    ++socket_.in.tcp.calls;
    return Next::kKernel;
  }

  // False if the call is over.
  bool wait_for_ring() {
    channel::Ring& ring = socket_.incoming(*slot_);
    const auto has_news = [&] {
      const channel::Tail tail{ring.tail.load()};
      return tail.written() != seen_ || !tail.open() || ring.tcp_sent.load() != taken_ + 1 ||
             socket_.slot.load() != slot_ || socket_.kernel_has_news.load();
    };
    if (!waited_) deadline_ = Deadline(socket_.receive_timeout);
    waited_ = true;
    for (Spinner spinner(&deadline_); !has_news();) {
      if (spinner.again()) continue;
      if (signal_is_held()) return failure_ = interrupted(deadline_), false;
      const int64_t remaining = deadline_.remaining();
      if (remaining == 0) return failure_ = -EAGAIN, false;
      if (!sleep_on(socket_, *slot_, std::min(remaining, kIdle), has_news) && remaining > kIdle) idle_ = true;
      if (idle_) break;
    }
    attend();
    return true;
  }

  // A read stops there. The urgent data may be older than the slot.
  [[nodiscard]] bool is_at_urgent_mark() const { return queued_bytes(descriptor(), SIOCATMARK) != 0; }

  // MSG_WAITALL in the kernel would keep the ring closed, and end with the reader behind its writer again.
  long take_queued(size_t queued) {
    span_ = 0;
    const long result = make(transfer_.kernel_step(descriptor(), queued, MSG_DONTWAIT).call);
    return result == -EAGAIN ? kLookAgain : result;
  }

  // Returns the kernel's result, or kNothing if it had no bytes at hand and was not waited for.
  long call_kernel() {
    if (transfer_.done > 0 && is_at_urgent_mark()) return kNothing;
    if (transfer_.done > 0 && !(wait_all_ && transfer_.takes_flags)) {
      // A short read tells an edge-triggered program that the queue is empty, so go on into the kernel's. Ask
      // for no more than is there, which leaves an error for the next call.
      const Transfer::KernelStep step =
          transfer_.kernel_step(descriptor(), queued_bytes(descriptor(), FIONREAD), MSG_DONTWAIT);
      span_ = step.span;
      if (step.span > 0) return make(step.call);
      // A level-triggered program may never read until EAGAIN, which is what else would clear it.
      if (slot_ != nullptr && socket_.kernel_has_news.load()) refresh_kernel_news();
      return kNothing;
    }
    // Likewise for MSG_WAITALL: an error that is already there stays where every holder and call finds it.
    if (transfer_.done > 0 && (poll_now(descriptor(), 0) & POLLHUP) != 0 &&
        queued_bytes(descriptor(), FIONREAD) == 0)
      return kNothing;
    if (wait_all_ && !peek_ && slot_ != nullptr && transfer_.takes_flags) {
      if (const size_t queued = queued_bytes(descriptor(), FIONREAD); queued > 0) return take_queued(queued);
    }
    int more_flags = 0;
    if (slot_ != nullptr && may_block() && !idle_ && socket_.kernel_has_news.load()) {
      // The news may be stale, and then the place to wait is the ring.
      if (!refresh_kernel_news()) return kLookAgain;
    } else if (waited_ && (!deadline_.is_never() || socket_.nonblocking) && !(peek_ && wait_all_)) {
      if (!sleep_in_kernel(descriptor(), POLLIN, deadline_.remaining())) return -EAGAIN;
      if (signal_is_held()) return -EINTR;
      more_flags = MSG_DONTWAIT;
    }
    const Transfer::KernelStep step = transfer_.kernel_step(descriptor(), SIZE_MAX, more_flags);
    span_ = more_flags == 0 ? step.span : 0;
    const long result = front::block(step.call);
    if (result == kRestart && waited_) return interrupted(deadline_);
    return result == -EAGAIN && more_flags != 0 ? kLookAgain : result;
  }

  // False if the call is over.
  bool read_kernel() {
    long result = kUnknown;
    bool spent = false;
    {
      const OnExit counted([&] { spent = end_kernel_call(result); });
      result = call_kernel();
    }
    idle_ = false;
    if (result == kLookAgain) return true;
    result = as_reported(socket_, result);
    const bool ended = (result == 0 && transfer_.size > 0) || result == -ECONNRESET || result == -ETIMEDOUT;
    if (socket_.slot.load() != nullptr && ended) {
      if (result != 0 || !peer_shut_down()) lock_and_detach(socket_, Cause::kKernelEnd);
      if (result == 0 && socket_.slot.load() == nullptr) return true;  // the FIN may have become a reset
    } else if (spent) {
      lock_and_detach(socket_, Cause::kChoice);
    }
    if (result == 0 && slot_ != nullptr && socket_.slot.load() == nullptr)
      return true;  // likewise, by another thread
    if (ended && socket_.unguarded.load()) {
      const Locked locked(process_lock);
      review_unguarded(socket_, socket_.descriptor);
    }
    if (result > 0) {
      transfer_.done += result;
      count_tcp_traffic(socket_, result, false);
      return wants_more_after(result);
    }
    if (transfer_.done > 0) {
      if (ended && result < 0) socket_.error.store(static_cast<int>(-result));
    } else {
      // EPIPE follows a FIN, and is left for a write. A receive of no bytes takes an error from an empty
      // socket.
      const int error = socket_.error.load();
      const bool takes_error = error != 0 && error != EPIPE &&
                               (ended || (result == 0 && queued_bytes(descriptor(), FIONREAD) == 0));
      failure_ = takes_error ? as_reported(socket_, -socket_.error.exchange(0)) : result;
    }
    return false;
  }

  [[nodiscard]] bool wants_more_after(size_t moved) const {
    if (transfer_.left() == 0 || peek_) return false;
    return moved == span_ || (span_ == 0 && wait_all_);
  }

  // The other direction goes on using its ring.
  [[nodiscard]] bool peer_shut_down() const {
    const Locked locked(socket_.in.lock);
    if (socket_.slot.load() == nullptr || slot_is_spent(socket_)) return false;
    return (peer_state(socket_) & channel::Tenancy::kShut) != 0 || socket_.shut_for_reading;
  }

  // Returns whether the slot is spent.
  bool end_kernel_call(long result) {
    const Locked locked(socket_.in.lock);
    TcpCount& tcp = socket_.in.tcp;
    --tcp.calls;
    if (result > 0 && !peek_) tcp.bytes += result;
    if (result == kUnknown) tcp.known = false;  // cancelled, perhaps after bytes were taken
    if (socket_.slot.load() == nullptr) return false;
    if (result == -EAGAIN) socket_.kernel_has_news.store(false);
    open_incoming(socket_);
    return channel::Tail{socket_.incoming(*socket_.slot.load()).tail.load()}.sealed() &&
           slot_is_spent(socket_);
  }

  // Beyond every errno.
  static constexpr long kNothing = -10000;
  static constexpr long kLookAgain = -10001;
  static constexpr long kUnknown = -10002;

  Socket& socket_;
  Transfer& transfer_;
  const bool peek_;
  const bool wait_all_;
  bool stopped_ = false;  // the destination took less than it was offered
  bool waited_ = false;
  bool idle_ = false;
  bool emptied_sealed_ring_ = false;
  channel::Slot* slot_ = nullptr;
  uint32_t seen_ = 0;
  uint32_t taken_ = 0;
  size_t span_ = 0;
  long failure_ = 0;
  Deadline deadline_{Deadline::kNever};
};

}  // namespace

long receive(Socket& socket, Transfer& transfer) {
  if (eager) offer_eagerly(socket, true);
  return Reception(socket, transfer).run();
}

size_t buffered_bytes(Socket& socket) {
  const Locked locked(socket.in.lock);
  if (socket.slot.load() != nullptr) return socket.in.ring.collect() ? socket.in.ring.unread() : 0;
  Residue* residue = socket.residue.load();
  const Residue::Turn turn(residue);
  return residue != nullptr ? residue->unread() : 0;
}

}  // namespace nearwire::guest
