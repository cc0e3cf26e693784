// Reading a socket on the slow path: its ring first, and then the kernel's queue.
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <optional>

#include "guest/link/notices.hpp"
#include "guest/link/spin.hpp"
#include "guest/socket/echo.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/pace.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/progress.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/socket/records.hpp"
#include "guest/socket/rerouting.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/socket/upkeep.hpp"

namespace nearwire::guest {
namespace {

// What a step in the kernel came to, if not to a result of the kernel's. They lie beyond every errno.
constexpr long kNothingAtHand = -10000;
constexpr long kTryAgain = -10001;

// Before the socket's turns have been free for a transition that must come first.
constexpr int64_t kPause = 100 * kMicrosecond;

// Until then the upkeep and a sleep's timer hear the kernel for a socket, which costs a short connection
// less.
constexpr uint32_t kReadsWithoutEar = 32;

// POLLERR alone is as a rule for the error queue, which a read leaves alone. A SYN that was refused once puts
// an entry there for life. Only IP_RECVERR gives a live connection an error that a read would return.
bool is_news_for_read(int descriptor, uint32_t events) {
  if (events != POLLERR) return events != 0;
  const auto is_on = [&](int level, int name) {
    int value = 0;
    return get_option(descriptor, level, name, value) && value != 0;
  };
  return is_on(IPPROTO_IP, IP_RECVERR) || is_on(IPPROTO_IPV6, IPV6_RECVERR);
}

// For a read that has bytes and waits for more. Nothing tells a zero-copy completion from a passing error
// without taking one of them, so on such a socket the read goes on, and leaves any error for the next call.
bool ends_long_read(int descriptor) {
  const uint32_t events = poll_now(descriptor, POLLRDHUP);
  int zero_copy = 0;
  if (events == POLLERR) get_option(descriptor, SOL_SOCKET, SO_ZEROCOPY, zero_copy);
  return zero_copy == 0 && is_news_for_read(descriptor, events);
}

class Reception {
 public:
  Reception(Socket& socket, Transfer& transfer)
      : socket_(socket),
        transfer_(transfer),
        peek_((transfer.flags & MSG_PEEK) != 0),
        wait_all_((transfer.flags & MSG_WAITALL) != 0) {}

  long run() {
    while (step()) handle_agent_notices();
    if (has_emptied_) lock_and_settle(socket_);
    return transfer_.done > 0 ? static_cast<long>(transfer_.done) : failure_;
  }

 private:
  enum class Next {
    kReturn,
    kLookAgain,
    kWaitForRing,
    kHearKernel,
    kReadKernel,
    kPeekAgain,
    kAwaitRecall,
    kEndForNonsense
  };

  // False if the call is over.
  bool step() {
    switch (look()) {
      case Next::kReturn:
        return false;
      case Next::kWaitForRing:
        return wait_for_ring();
      case Next::kHearKernel:
        has_heard_kernel_ = true;
        hear_kernel_now_and_then();
        return true;
      case Next::kReadKernel:
        return read_kernel();
      case Next::kPeekAgain:
        return wait_to_peek_again();
      case Next::kAwaitRecall:
        await_recalled_bytes(socket_, may_block() && socket_.options.receive_timeout == Deadline::kNever);
        return true;
      case Next::kEndForNonsense:
        end_for_nonsense();
        return true;
      default:
        return true;
    }
  }

  [[nodiscard]] int descriptor() const { return descriptor_for(socket_, transfer_.descriptor); }
  // A call that has waited goes on waiting, though another thread sets O_NONBLOCK.
  [[nodiscard]] bool may_block() const {
    return waited_ || (!socket_.in.nonblocking && (transfer_.flags & MSG_DONTWAIT) == 0);
  }
  [[nodiscard]] bool is_satisfied() const { return stopped_ || transfer_.left() == 0; }

  // Takes what the guest has, and decides on the rest. kReadKernel leaves a kernel call counted.
  Next look() {
    const InTurn turn(socket_, socket_.in.turn);
    if (precedence_.is_signals()) return end_with(interrupted(deadline_)), Next::kReturn;
    if (peek_) transfer_.done = 0;
    slot_ = socket_.slot.load();
    if (slot_ == nullptr) return turn_to_kernel();
    if (socket_.has(Fact::kRingIsNonsense) || !socket_.in.ring.collect()) return Next::kEndForNonsense;
    // If the ring is frozen any later, the read of it is overtaken.
    const bool is_recalled = is_frozen(socket_.in.ring.ring());
    if (is_being_recalled(socket_) && !std::exchange(has_awaited_recall_, true)) return Next::kAwaitRecall;
    // The kernel's part alone would be too short an answer for these.
    if (is_recalled && (peek_ || wait_all_) && !transfer_.kernel_only && thaw_ring(socket_))
      return Next::kLookAgain;
    // A pipe could not give back bytes that are recalled while it takes them.
    if ((is_recalled && !pass_recalled(socket_)) || transfer_.kernel_only)
      return socket_.in.ring.disarm() ? turn_to_kernel() : Next::kLookAgain;
    if (socket_.in.ring.unread() > 0) {
      if (!prove_run(socket_)) return Next::kEndForNonsense;
      const long result = read_ring();
      if (result < 0) return result == channel::kOvertaken ? Next::kLookAgain : Next::kEndForNonsense;
      // While the ring had those bytes, the kernel had none.
      if (is_satisfied() || !wait_all_) {
        // A program that reads just what it expects would otherwise keep stale news for ever.
        if (socket_.kernel_news.is_set()) refresh_kernel_news();
        return Next::kReturn;
      }
    }
    return after_ring();
  }

  // The ring has no more for now.
  Next after_ring() {
    // Stale news must not disarm the ring. A quick writer would answer over TCP just then, and renew it.
    if (socket_.kernel_news.is_set() && counts_are_equal()) refresh_kernel_news();
    if (!tcp_is_quiet() && !prove_end_of_run(socket_)) return Next::kEndForNonsense;
    if (!tcp_is_quiet()) return socket_.in.ring.disarm() ? turn_to_kernel() : Next::kLookAgain;
    if (transfer_.done > 0 && !(wait_all_ && may_block())) return Next::kReturn;
    if (may_block()) {
      seen_ = socket_.in.ring.collected();
      taken_ = socket_.in.tcp.bytes;
      return Next::kWaitForRing;
    }
    // A program that reads until EAGAIN has a wait that hears the kernel. One that polls by reading has none.
    if (std::exchange(socket_.in.was_empty, true) && !has_heard_kernel_) return Next::kHearKernel;
    failure_ = -EAGAIN;
    return Next::kReturn;
  }

  [[nodiscard]] bool counts_are_equal() const {
    return socket_.in.tcp.known && socket_.in.ring.tcp_is_quiet(socket_.in.tcp.bytes);
  }
  [[nodiscard]] bool tcp_is_quiet() const { return !socket_.kernel_news.is_set() && counts_are_equal(); }

  // Cleared first, so that news which another thread hears meanwhile is not lost.
  bool refresh_kernel_news() {
    socket_.kernel_news.clear();
    const uint32_t events = poll_now(descriptor(), POLLIN);
    socket_.kernel_news.note_error_queue((events & POLLERR) != 0);
    if (!is_news_for_read(descriptor(), events)) return false;
    socket_.kernel_news.set();
    return true;
  }

  void hear_kernel_now_and_then() {
    if (socket_.kernel_news.listen(socket_.descriptor, socket_.incoming(*slot_))) {
      hear_kernel_if_due(rough_now());
    } else {
      refresh_kernel_news();
    }
  }

  // `moved` of `count` bytes have gone to the program.
  uint32_t note_taken(long moved, size_t count) {
    if (moved < 0) failure_ = moved;
    if (moved < static_cast<long>(count)) stopped_ = true;
    if (moved <= 0) return 0;
    transfer_.done += moved;
    return static_cast<uint32_t>(moved);
  }

  // Returns what Reader::read does.
  long read_ring() {
    channel::Ring& incoming = socket_.incoming(*slot_);
    const size_t before = transfer_.done;
    const auto copy_out = [this](const unsigned char* bytes, uint32_t count) {
      return note_taken(transfer_.move_in(socket_.in.turn, const_cast<unsigned char*>(bytes), count), count);
    };
    const long result = socket_.in.ring.read(transfer_.left(), peek_, copy_out);
    if (result < 0) {
      transfer_.done = before;
      stopped_ = false;
      return result;
    }
    socket_.in.was_empty = false;
    if (peek_) return socket_.flow.shown_to.store_release(socket_.in.ring.consumed() + result), result;
    count_ring_bytes_read(socket_, result);
    if (result >= kBulkBytes) note_bulk_read(socket_, result, front::this_thread());
    if (socket_.mapping->joins_two_kernels) socket_.read_at = rough_now();  // see arrival.hpp
    if (has_unread(incoming)) {
      socket_.read_at = rough_now();
    } else {
      has_emptied_ = slot_is_spent(socket_);
    }
    return result;
  }

  void end_for_nonsense() {
    lock_and_end_rings(socket_, Cause::kNonsense);
    if (socket_.has(Fact::kRingIsNonsense)) nap(kPause);
  }

  // Only a read that waits for all its bytes comes here with some. A peek has claimed none of them, and a
  // recall would bring them again.
  Next turn_to_kernel() {
    if (transfer_.done > 0 && peek_) return may_block() ? Next::kPeekAgain : Next::kReturn;
    ++socket_.in.tcp.calls;
    return Next::kReadKernel;
  }

  // The kernel cannot wait for a peek that has begun with other bytes. It looks once more after the end.
  bool wait_to_peek_again() {
    if (has_seen_end_) return false;
    begin_waiting();
    has_seen_end_ = (poll_now(descriptor(), POLLRDHUP | POLLPRI) & ~POLLERR) != 0;
    if (has_seen_end_) return true;
    nap(std::min(deadline_.remaining(), kMillisecond));
    return !signal_is_held() && deadline_.remaining() > 0;
  }

  // For a step that ends the call.
  bool end_with(long failure) {
    failure_ = failure;
    return false;
  }

  void begin_waiting() {
    if (!waited_) deadline_ = Deadline(socket_.options.receive_timeout);
    waited_ = true;
  }

  // False if the call is over.
  bool wait_for_ring() {
    channel::Ring& ring = socket_.incoming(*slot_);
    Mapping& mapping = *socket_.mapping;
    const auto has_news = [&] {
      const channel::Tail tail{ring.tail.load()};
      return tail.written() != seen_ || !tail.open() || ring.tcp_sent.load() != taken_ + 1 ||
             socket_.slot.load() != slot_ || socket_.kernel_news.is_set();
    };
    const bool is_new = socket_.in.ring_calls < kReadsWithoutEar;
    begin_waiting();
    precedence_.note_awake();
    for (Spinner spinner(&deadline_, 1); !has_news();) {
      if (spinner.again()) continue;
      if (signal_is_held()) return end_with(interrupted(deadline_));
      RingSleep sleep(mapping, ring, socket_.kernel_news, socket_.descriptor, nullptr, is_new);
      const bool is_in_time = sleep.until(deadline_, has_news);
      if (sleep.was_interrupted()) return end_with(interrupted(deadline_));
      if (!is_in_time) return end_with(-EAGAIN);
      if (!mapping.sealed()) precedence_.note_awake();  // a migration's seal would not have woken TCP
      has_heard_kernel_ = true;
    }
    if (!has_heard_kernel_ && !is_new) hear_kernel_now_and_then();
    return true;
  }

  // A read stops there. The urgent data may be older than the slot.
  [[nodiscard]] bool is_at_urgent_mark() const { return queued_bytes(descriptor(), SIOCATMARK) != 0; }

  long call_kernel() {
    const bool is_on_rings = slot_ != nullptr && socket_.is(State::kRing);
    // MSG_WAITALL in the kernel would keep the ring shut, or outlast a shutdown that is put off.
    if (transfer_.done > 0 && !is_on_rings) load_read_options(socket_);
    if ((transfer_.done > 0 || (wait_all_ && !peek_ && (is_on_rings || socket_.flow.owes_shutdown.load()))) &&
        may_block())
      begin_waiting();
    if (is_on_rings && may_block() && socket_.kernel_news.is_set() && !refresh_kernel_news())
      return kTryAgain;  // the news was stale, so the place to wait is the ring
    if (!waited_ && transfer_.done == 0 && !transfer_.must_step_in_turn())
      return front::block(transfer_.kernel_step(descriptor(), SIZE_MAX, 0).call);
    const long result = take_queued();
    if (may_block() && (result == -EAGAIN || wait_all_)) begin_waiting();
    if (result != -EAGAIN || !may_block()) return result;
    if (!await_kernel(descriptor(), POLLIN, deadline_)) return -EAGAIN;
    precedence_.note_awake();
    return signal_is_held() ? interrupted(deadline_) : kTryAgain;
  }

  // See Transfer::must_step_in_turn.
  long take_queued() {
    const InTurn turn(socket_, socket_.in.turn);
    if (precedence_.is_signals()) return interrupted(deadline_);
    if (!waited_ && !socket_.is(State::kRing)) load_read_options(socket_);
    if (transfer_.done > 0) {
      // A read of an empty queue would take an error that must stay where every holder and call finds it.
      const bool has_ended = ends_long_read(descriptor());
      const bool is_empty = waiting_in_kernel(descriptor()) == 0;
      if (is_at_urgent_mark()) return kNothingAtHand;
      if (is_empty) return has_ended ? kNothingAtHand : -EAGAIN;
    }
    return make(transfer_.kernel_step(descriptor(), SIZE_MAX, MSG_DONTWAIT).call);
  }

  void end_kernel_call(long result) {
    const InTurn turn(socket_, socket_.in.turn);
    --socket_.in.tcp.calls;
    note_kernels_answer(result, transfer_.done + result);
  }

  // Its bytes reach to position `end`.
  void note_kernels_answer(long result, size_t end) {
    if (result > 0 && !peek_) socket_.in.tcp.add(result);
    if (!socket_.is(State::kRing)) return;
    if (result > 0 && !peek_) {
      transfer_.note_last_bytes(socket_.flow.rerouting.last_taken, end, result);
      show_progress(socket_);
    }
    if ((result == -EAGAIN || result == kNothingAtHand) && socket_.kernel_news.is_set())
      refresh_kernel_news();
    // The kernel delays its ACK for the reply to carry. A reply by ring carries none, and Nagle's algorithm
    // would hold the peer's next small write over TCP for 40 ms.
    if (result > 0 && writes_to_ring(socket_)) set_option(descriptor(), IPPROTO_TCP, TCP_QUICKACK, 1);
    open_incoming(socket_);
  }

  // False if the call is over.
  bool read_kernel() {
    if (std::exchange(has_emptied_, false) || slot_is_spent(socket_)) lock_and_settle(socket_);
    handle_agent_notices();
    std::optional<MayTakeError> taking;
    if (transfer_.done > 0) taking.emplace(socket_);
    long result = call_kernel();
    end_kernel_call(result);
    if (result == kTryAgain) return true;
    if (stands_for_fin(result)) result = 0;
    const bool has_failed = has_taken_fatal_error(descriptor(), result);
    const bool ended = has_failed || (result == 0 && transfer_.size > 0);
    // It may have taken a slot during the call, and even left it again.
    const bool knows_rings =
        slot_ != nullptr || socket_.slot.load() != nullptr || socket_.out.ring_bytes != 0;
    if (has_failed && knows_rings) socket_.note(Fact::kHasFailed);
    result = as_reported(socket_, result);
    if ((ended || result == kNothingAtHand) && thaws_ring()) {
      if (has_failed) hold_taken_error(socket_, static_cast<int>(-result));
      return true;
    }
    if (ended && knows_rings) taking.reset(), settle_at_end(socket_);
    if (!ended && slot_is_spent(socket_)) lock_and_settle(socket_);
    if (result > 0) {
      transfer_.done += result;
      count_tcp_traffic(socket_, result, false);
      return transfer_.left() > 0 && wait_all_ && waited_ && (!peek_ || wait_to_peek_again());
    }
    if (transfer_.done == 0) failure_ = with_held_error(result, ended);
    if (transfer_.done > 0 && has_failed) hold_taken_error(socket_, static_cast<int>(-result));
    return false;
  }

  // Another thread may have taken the reset, and a splice leaves the ring's bytes unread.
  bool stands_for_fin(long result) {
    const bool may_be_reset =
        result == -ECONNRESET ||
        ((result == 0 || result == kNothingAtHand) && transfer_.size > 0 && socket_.slot.load() != nullptr &&
         tcp_state(descriptor()) == TcpState::kClosed);
    return may_be_reset && !(transfer_.kernel_only && may_lack_ring_bytes(socket_)) &&
           has_peer_closed(socket_);
  }

  // Another thread may have done so.
  bool thaws_ring() {
    if (transfer_.kernel_only || is_kernels_alone(socket_)) return false;
    const InTurn turn(socket_, socket_.in.turn);
    return has_unread_in_ring(socket_) || thaw_ring(socket_);
  }

  // A receive of no bytes takes an error from an empty socket. EPIPE is for writers alone.
  long with_held_error(long result, bool ended) {
    if (ended && result == 0) learn_of_taken_error(socket_), result = take_unread_reset(descriptor());
    const bool takes_error =
        socket_.error.load() != 0 && socket_.error.load() != EPIPE &&
        (ended || result == -ENOTCONN || (result == 0 && queued_bytes(descriptor(), FIONREAD) == 0));
    if (const long held = takes_error ? take_held_error(socket_) : 0) result = held;
    if (ended && result != 0) note_failed_read(socket_);
    return ended && result == 0 ? error_for_skipped_bytes(socket_) : result;
  }

  Socket& socket_;
  Transfer& transfer_;
  const bool peek_;
  const bool wait_all_;
  bool stopped_ = false;           // the destination took less than it was offered
  bool waited_ = false;            // `deadline_` runs
  bool has_emptied_ = false;       // a spent ring, so a transition is due
  bool has_heard_kernel_ = false;  // in this call
  bool has_awaited_recall_ = false;
  bool has_seen_end_ = false;      // of what a peek waits for
  channel::Slot* slot_ = nullptr;  // as of the last look
  uint32_t seen_ = 0;              // the ring's position then
  uint32_t taken_ = 0;             // the count of TCP bytes then
  long failure_ = 0;
  Deadline deadline_{Deadline::kNever};
  Precedence precedence_;
};

// A signal during NEARWIRE_EAGER's wait for a slot ends a read that TCP would have had asleep by then.
long after_eager_wait(Socket& socket, int flags) {
  if ((flags & MSG_DONTWAIT) != 0 || poll_now(socket.descriptor, POLLIN) != 0) return kRestart;
  const InTurn turn(socket, socket.in.turn);
  load_read_options(socket);
  return socket.in.nonblocking ? kRestart : interrupted(Deadline(socket.options.receive_timeout));
}

}  // namespace

long receive(Socket& socket, Transfer& transfer) {
  begin_use(socket);
  keep_up_if_due(socket, socket.in.turn);
  const bool is_eager = eager && !socket.offering.was_awaited;
  if (is_eager) offer_eagerly(socket, transfer.flags);
  const long result = Reception(socket, transfer).run();
  allow_direct_calls(socket);
  return is_eager && result == kRestart ? after_eager_wait(socket, transfer.flags) : result;
}

// While the ring has bytes, the kernel has none.
size_t unread_bytes(Socket& socket) {
  if (const InTurn turn(socket, socket.in.turn);
      (has_unread_in_ring(socket) || thaw_ring(socket)) && socket.in.ring.collect())
    return socket.flow.shown_to.store_release(socket.in.ring.collected()), socket.in.ring.unread();
  await_recalled_bytes(socket);
  note_any_recall(socket);
  return queued_bytes(socket.descriptor, FIONREAD);
}

}  // namespace nearwire::guest
