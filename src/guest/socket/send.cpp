// Writing a socket on the slow path: to its ring while that is open and has room, and otherwise to the
// kernel.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <optional>
#include <utility>

#include "guest/link/notices.hpp"
#include "guest/socket/buffer_size.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/pace.hpp"
#include "guest/socket/passage.hpp"
#include "guest/socket/patience.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/progress.hpp"
#include "guest/socket/records.hpp"
#include "guest/socket/rerouting.hpp"
#include "guest/socket/room.hpp"
#include "guest/socket/transfer.hpp"
#include "guest/socket/upkeep.hpp"

namespace nearwire::guest {
namespace {

// A record that finds no room in the pool is halved, down to about this size.
constexpr uint32_t kLeastPiece = 4096;
// See Transfer::goes_in_pieces.
constexpr size_t kKernelsPiece = 64 << 10;
// A non-blocking call that has sent this much waits for its reader no more.
constexpr size_t kMostWithoutBlocking = 16 << 20;
// A turn goes to whoever asks first, so a thread that has slept for it needs a start.
constexpr int64_t kTimeToWake = 50 * kMicrosecond;

// The bytes go nowhere, as they would on TCP.
long write_to_closed_peer(Socket& socket, Transfer& transfer) {
  const long count = transfer.discard();
  if (count <= 0) return count;
  note_write_to_closed_peer(socket);
  post_news(socket, SocketNews::kHasBytes);  // for the edge of the reset that they would draw
  return count;
}

class Transmission {
 public:
  Transmission(Socket& socket, Transfer& transfer) : socket_(socket), transfer_(transfer) {}

  long run() {
    while (step()) {
      account();
      handle_agent_notices();
    }
    account();
    if (has_met_fin_ && transfer_.done == 0) {
      const bool is_shut = socket_.has(Fact::kShutForWriting);
      return is_shut ? send(socket_, transfer_) : write_to_closed_peer(socket_, transfer_);
    }
    return transfer_.done > 0 ? static_cast<long>(transfer_.done) : failure_;
  }

 private:
  enum class Next { kReturn, kLookAgain, kGiveWay, kWaitForAgent, kWriteKernel, kWaitForKernel };

  // False if the call is over.
  bool step() {
    switch (look()) {
      case Next::kLookAgain:
        return true;
      case Next::kGiveWay:
        nap(kTimeToWake);
        return true;
      case Next::kWaitForAgent:
        return wait_for_agent();
      case Next::kWriteKernel:
        write_kernel();
        return false;
      case Next::kWaitForKernel:
        return wait_for_kernel();
      default:
        return false;
    }
  }

  [[nodiscard]] int descriptor() const { return descriptor_for(socket_, transfer_.descriptor); }
  // A call that has begun to block goes on blocking, though another thread sets O_NONBLOCK.
  [[nodiscard]] bool may_block() const {
    return waited_ || (!socket_.in.nonblocking && (transfer_.flags & MSG_DONTWAIT) == 0);
  }

  [[nodiscard]] bool is_in_mid_call() const {
    return waited_ || transfer_.done > 0 || transfer_.is_under_way;
  }

  // The kernel looks for a signal between pieces, even if it never has to wait.
  void stop_if_signalled() {
    if (transfer_.goes_in_pieces && transfer_.done >= kKernelsPiece && signal_is_held())
      transfer_.size = transfer_.done;
  }

  void account() {
    if (socket_.is(State::kRing) && slot_is_spent(socket_)) lock_and_settle(socket_);
    if (by_tcp_ > 0) count_tcp_traffic(socket_, std::exchange(by_tcp_, 0), true);
  }

  // Does all that can be done without sleeping in one turn, so that threads' writes do not interleave where
  // TCP's would not. kWriteKernel leaves a kernel call counted.
  Next look() {
    const InTurn turn(socket_, socket_.out.turn);
    slot_ = socket_.slot.load();
    if (socket_.is(State::kRing) && !socket_.out.tcp.known) open_outgoing(socket_);
    if (!ring_may_open()) return turn_to_kernel();
    if (socket_.out.ring.open(socket_.out.tcp.bytes) && confirm_sent(socket_, may_block())) fill_ring();
    if (transfer_.left() == 0) return Next::kReturn;
    if (std::exchange(gives_way_, false)) return Next::kGiveWay;
    if (!pool_is_low_) note_rest_of_burst(socket_, transfer_.left());
    widen_send_buffer(socket_, transfer_.left());
    return turn_to_kernel();
  }

  [[nodiscard]] bool ring_may_open() const {
    return socket_.is(State::kRing) && socket_.out.tcp.known && socket_.out.tcp.calls == 0 &&
           !transfer_.kernel_only;
  }

  // How much the next record may have, after `reserved` bytes. It is 0 if the ring is as good as full.
  [[nodiscard]] uint32_t record_size(uint32_t reserved) const {
    const uint32_t limit = socket_.out.limit;
    const uint32_t room = limit - std::min(limit, socket_.out.ring.unread() + reserved);
    const uint32_t most = std::min(limit, channel::kMaxRecordBytes);
    const auto wanted = static_cast<uint32_t>(std::min<size_t>(transfer_.left() - reserved, most));
    return wanted <= room ? wanted : room >= limit / 4 ? room : 0;
  }

  // A signal would end TCP's wait, and an event loop must get its turn back. TCP sends a file with no copy,
  // so there a ring saves too little to spin for.
  bool reader_makes_room() {
    return !signal_is_held() && (may_block() || transfer_.done < kMostWithoutBlocking) &&
           await_reader(socket_, !transfer_.goes_in_pieces, may_block());
  }

  // Records that are filled together, and then committed in order.
  struct Batch {
    channel::Writer::Draft drafts[Transfer::kMostRecords];
    iovec records[Transfer::kMostRecords];
    size_t count = 0;
    uint32_t bytes = 0;
  };

  // False if the pool has no room for the first.
  bool reserve(Batch& batch) {
    channel::Writer& ring = socket_.out.ring;
    while (batch.count < transfer_.records_at_once) {
      uint32_t wanted = record_size(batch.bytes);
      if (wanted == 0) break;
      channel::Writer::Draft draft = ring.reserve(wanted);
      while (!draft && wanted >= 2 * kLeastPiece - sizeof(channel::RecordHeader)) {
        wanted = (wanted - sizeof(channel::RecordHeader)) / 2;
        draft = ring.reserve(wanted);
      }
      pool_is_low_ = !draft || is_near_end_of_pool(*socket_.mapping->shared, draft.chunk);
      if (!draft) return batch.count > 0;
      batch.drafts[batch.count] = draft;
      batch.records[batch.count++] = {ring.bytes_of(draft), wanted};
      batch.bytes += wanted;
    }
    return true;
  }

  // False if the source has failed or ended, or the ring has closed. If the source fails, the kernel is asked
  // next, and gives the right error.
  bool fill_and_commit(Batch& batch) {
    channel::Writer& ring = socket_.out.ring;
    const long filled = transfer_.fill(socket_.out.turn, {batch.records, batch.count});
    if (filled == 0) transfer_.size = transfer_.done;
    if (filled > 0) stamp_write(socket_, ring.unread(), ticks_now());
    long committed = 0;
    bool is_open = true;
    for (channel::Writer::Draft& draft : std::span(batch.drafts, batch.count)) {
      const long length = std::min<long>(filled - committed, draft.length);
      if (length > 0) ring.trim(draft, length);
      is_open = is_open && length > 0 && ring.commit(draft, socket_.out.tcp.bytes);
      if (is_open) committed += length;
      if (!is_open) ring.discard(draft);
    }
    if (committed == 0) return false;
    transfer_.done += committed;
    notify_peer(socket_);
    count_ring_bytes_written(socket_, committed, front::this_thread());
    if (committed >= kBulkBytes) note_bulk(socket_, committed, front::this_thread());
    return committed == filled;
  }

  void fill_ring() {
    socket_.flow.burst_blocks = 0;
    widen_for_ring(socket_, transfer_.left());
    bool has_noted_pool = false;
    while (transfer_.left() > 0 && !gives_way_ && heed_network(socket_)) {
      Batch batch;
      if (!reserve(batch) && !std::exchange(has_noted_pool, true)) note_empty_pool(socket_, transfer_.left());
      if (batch.count == 0 && reader_makes_room()) continue;
      if (batch.count == 0) return;
      // Only at the last record, or this request would stand in the way of one that says what was lacking.
      if (pool_is_low_ && batch.bytes == transfer_.left()) ask_for_more_room(*socket_.mapping);
      if (!fill_and_commit(batch)) return;
      stop_if_signalled();
      gives_way_ = transfer_.lets_others_in && socket_.out.turn.is_awaited();
    }
  }

  // The ring's unread bytes go first. A socket that has no room for those has none for these.
  Next turn_to_kernel() {
    if (!socket_.is(State::kRing) ? slot_ != nullptr || is_in_mid_call() : waited_)
      load_write_options(socket_);
    const Recall recall = slot_ != nullptr ? end_run(socket_) : Recall::kDone;
    if (recall == Recall::kBusy) return Next::kWaitForAgent;
    if (recall == Recall::kNoRoom)
      return failure_ = -EAGAIN, may_block() ? Next::kWaitForKernel : Next::kReturn;
    if (has_ended_in_mid_call() || takes_held_error()) return Next::kReturn;
    if (waited_ || transfer_.must_step_in_turn() ||
        (!goes_on_in_one_call_ && (socket_.is(State::kRing) || transfer_.done > 0)))
      return write_kernel_at_once();
    begin_kernel_call(SIZE_MAX, 0);
    return Next::kWriteKernel;
  }

  // Another step would then take an error that belongs to the next call, which any holder may make.
  [[nodiscard]] bool has_ended_in_mid_call() const {
    return transfer_.done > 0 && (socket_.error.load() != 0 || ((waited_ || goes_on_in_one_call_) &&
                                                                (poll_now(descriptor(), 0) & POLLHUP) != 0));
  }

  // The kernel gives EPIPE again, with its signal.
  bool takes_held_error() {
    failure_ = take_held_error(socket_);
    if (failure_ == -EPIPE) take_reset_for_fin(socket_), failure_ = 0;
    return failure_ != 0;
  }

  // It is sending the ring's bytes, which as a rule takes it some microseconds. If it is held up, a call that
  // may block waits as for room. Any other waits too, since no edge would follow an EAGAIN.
  bool wait_for_agent() {
    if (may_block() && for_agent_.spent() > kLongWaitForRoom) {
      if (!std::exchange(waited_, true)) deadline_ = Deadline(socket_.options.send_timeout);
      if (signal_is_held()) return end_with(interrupted(deadline_));
      if (deadline_.remaining() == 0) return end_with(-EAGAIN);
    }
    if (for_agent_.nap()) return true;
    for_agent_.renew();
    const InTurn turn(socket_, socket_.out.turn);
    if (end_run(socket_) == Recall::kBusy && !is_agent_recalling(socket_)) abandon_run(socket_);
    return true;
  }

  void announce_tcp(size_t span) {
    span_ = span;
    passage_ = present_passage(socket_);
    ++socket_.out.tcp.calls;
    socket_.tcp_under_way += span;
    open_outgoing(socket_);
    if (socket_.is(State::kRing)) notify_peer(socket_);
  }

  // SIGPIPE is for a call that has sent nothing.
  void begin_kernel_call(size_t limit, int more_flags) {
    const Transfer::KernelStep step =
        transfer_.kernel_step(descriptor(), limit, more_flags | (transfer_.done > 0 ? MSG_NOSIGNAL : 0));
    call_ = step.call;
    announce_tcp(step.span);
  }

  void end_kernel_call(long result) {
    TcpCount& tcp = socket_.out.tcp;
    --tcp.calls;
    socket_.tcp_under_way -= span_;
    socket_.out.kernel_has_room.store_release(false);
    socket_.flow.refused_at.store_release(result < static_cast<long>(span_) ? rough_now() : 0);
    if (result > 0) {
      tcp.add(result);
      transfer_.done += result;
      by_tcp_ += result;
      socket_.passage = passage_;
      if (tcp.known) transfer_.note_last_bytes(socket_.flow.rerouting.last_sent, transfer_.done, result);
    }
    open_outgoing(socket_);
  }

  [[nodiscard]] bool is_files_error(long result) const {
    return transfer_.reads_file && has_taken_fatal_error(descriptor(), result) &&
           tcp_state(descriptor()) != TcpState::kClosed;
  }

  // An error after some bytes belongs to the next call.
  void fail(long result) {
    failure_ = result;
    if (is_files_error(result)) return;
    if (result == -ECONNRESET && has_peer_closed(socket_)) return void(has_met_fin_ = true);
    failure_ = as_reported(socket_, result);
    if (!has_taken_fatal_error(descriptor(), result)) return;
    if (slot_ != nullptr) socket_.note(Fact::kHasFailed);
    if (transfer_.done == 0) return;
    hold_taken_error(socket_, static_cast<int>(-failure_));
    leave_stand_in_error(socket_);
  }

  // The kernel stamps the last byte of each call that asks for it. So where more steps may follow, the
  // control messages go with no bytes first, to be checked, and then with the last byte alone.
  size_t limit_of_step() {
    if (!transfer_.has_control_messages || !may_block() || transfer_.left() <= 1 ||
        (transfer_.flags & MSG_OOB) != 0)
      return SIZE_MAX;
    return std::exchange(has_checked_control_, true) ? transfer_.left() - 1 : 0;
  }

  // Replies by ring carry no acknowledgement. So hundreds of segments of a few bytes can wait for a delayed
  // one, and their overhead fills a buffer that would be empty on TCP.
  bool makes_room_for_tiny_segments() {
    if (!socket_.is(State::kRing) || unread_on_tcp(socket_) >= socket_.flow.send_buffer / 16 ||
        socket_.flow.send_buffer == UINT32_MAX || std::exchange(has_made_room_, true))
      return false;
    const uint32_t size = kSendBuffer.size(descriptor());
    return size < 2 * kRingBytes && queued_bytes(descriptor(), SIOCOUTQ) < size / 16 &&
           kSendBuffer.grow_towards(descriptor(), 2 * size) > size;
  }

  Next write_kernel_at_once() {
    std::optional<TakingStep> taking;
    long result = 0;
    do {
      if (transfer_.done > 0 && !taking) taking.emplace(socket_);
      const size_t limit = limit_of_step();
      begin_kernel_call(limit, MSG_DONTWAIT | (limit < transfer_.left() ? MSG_MORE : 0));
      result = span_ > 0 || limit == 0 || transfer_.left() == 0 ? make(call_) : -EAGAIN;
      end_kernel_call(result);
      if (result == -EAGAIN && makes_room_for_tiny_segments()) return Next::kLookAgain;
      stop_if_signalled();
      // A long sendfile lets other threads have the turn between its steps, as the kernel does. It also
      // goes back to the ring once its reader has caught up.
      if (result > 0 && result == static_cast<long>(span_) && transfer_.left() > 0 &&
          transfer_.lets_others_in)
        return socket_.out.turn.is_awaited() ? Next::kGiveWay : Next::kLookAgain;
    } while (result == static_cast<long>(span_) && transfer_.left() > 0);
    if (result < 0) fail(result);
    const bool waits = may_block() && transfer_.left() > 0 && (result > 0 || result == -EAGAIN);
    return waits ? Next::kWaitForKernel : Next::kReturn;
  }

  void write_kernel() {
    const long result = front::block(call_);
    {
      const InTurn turn(socket_, socket_.out.turn);
      end_kernel_call(result);
    }
    if (result < 0) fail(result);
  }

  // Early room matters to a call that is timed, or short enough for its program to time.
  [[nodiscard]] bool wants_early_room() const {
    return socket_.is(State::kRing) &&
           (socket_.options.send_timeout != Deadline::kNever || transfer_.size <= kRingBytes);
  }

  // The rest of a write can be one call of the kernel's. That could be no TakingStep, so it is not for a
  // shared socket. Nor would it notice early room.
  [[nodiscard]] bool may_go_on_in_one_call() const {
    return !waited_ && !goes_on_in_one_call_ && !transfer_.must_step_in_turn() && !wants_early_room() &&
           !socket_.holders.may_be_shared() && !awaits_widening(socket_) && !socket_.out.has_run;
  }

  [[nodiscard]] uint32_t taken_by_reader() const {
    return slot_ != nullptr && socket_.is(State::kRing) ? socket_.outgoing(*slot_).tcp_taken.load()
                                                        : taken_from_;
  }

  // For a step that ends the call.
  bool end_with(long failure) {
    failure_ = failure;
    return false;
  }

  // False if the call is over.
  bool wait_for_kernel() {
    failure_ = 0;
    if (may_go_on_in_one_call()) return goes_on_in_one_call_ = true;
    // The kernel makes another send, with the whole timeout, after each piece, and after one that has moved
    // bytes before it timed out.
    // A recall's large packets open the window in larger steps than TCP's would, so a piece that has been
    // read counts too. On TCP, half of one opens it before the timeout.
    const bool is_new_send =
        transfer_.goes_in_pieces &&
        (taken_by_reader() - taken_from_ >= kKernelsPiece / (has_timed_out_ ? 2 : 1) ||
         (has_timed_out_ ? transfer_.done > timed_out_at_ : transfer_.done - timed_from_ >= kKernelsPiece));
    if (has_timed_out_) timed_out_at_ = transfer_.done;
    if (!std::exchange(waited_, true) || is_new_send) {
      deadline_ = Deadline(socket_.options.send_timeout);
      timed_from_ = transfer_.done;
      taken_from_ = taken_by_reader();
      has_timed_out_ = false;
    }
    if (has_timed_out_) return end_with(-EAGAIN);
    handle_agent_notices();
    // Each look takes whatever room there is, the one after the timeout too.
    const bool looks = wants_early_room();
    const int64_t longest = looks                                             ? kLongWaitForRoom
                            : awaits_widening(socket_) || socket_.out.has_run ? kSecond
                                                                              : Deadline::kNever;
    has_timed_out_ = !await_kernel(descriptor(), POLLOUT, deadline_, longest);
    if (has_timed_out_) return looks || transfer_.goes_in_pieces || end_with(-EAGAIN);
    return !signal_is_held() || end_with(interrupted(deadline_));
  }

  Socket& socket_;
  Transfer& transfer_;
  channel::Slot* slot_ = nullptr;  // as of the last look
  Call call_{};                    // the kernel call that has been announced
  Passage passage_{};              // as that call began
  size_t span_ = 0;                // the most that it can send
  size_t by_tcp_ = 0;              // sent, and not yet counted as traffic
  size_t timed_from_ = 0;          // what had been sent when `deadline_` began
  size_t timed_out_at_ = 0;        // and when it last passed
  uint32_t taken_from_ = 0;        // what the reader had taken from TCP when it began
  long failure_ = 0;
  bool pool_is_low_ = false;
  bool gives_way_ = false;  // to a thread that waits for the turn
  bool has_checked_control_ = false;
  bool has_made_room_ = false;
  bool goes_on_in_one_call_ = false;
  bool has_met_fin_ = false;  // in the shape of a killed peer's reset
  bool waited_ = false;       // `deadline_` runs
  bool has_timed_out_ = false;
  Deadline deadline_{Deadline::kNever};
  Patience for_agent_{Patience::kForOwnRun};
};

// Whatever the guest can know of a failure comes before the write.
void catch_up_on_failure(Socket& socket) {
  if (socket.is(State::kDraining)) return look_for_death(socket);
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return;
  const channel::Ring& outgoing = socket.outgoing(*slot);
  if (has_unread(outgoing) && is_time_to_look_for_death(outgoing, rough_now())) look_for_death(socket);
}

}  // namespace

long send(Socket& socket, Transfer& transfer) {
  begin_use(socket);
  if (eager) offer_eagerly(socket, transfer.flags);
  keep_up_if_due(socket, socket.out.turn);
  catch_up_on_failure(socket);
  if (socket.has(Fact::kPeerHasClosed) && !socket.has(Fact::kShutForWriting))
    return transfer.size != 0 ? write_to_closed_peer(socket, transfer) : 0;
  if (socket.error.load() != 0) transfer.kernel_only = true;
  if (transfer.size == 0 || needs_kernels_timer(socket)) transfer.kernel_only = true;
  const long result = Transmission(socket, transfer).run();
  allow_direct_calls(socket);
  return result;
}

}  // namespace nearwire::guest
