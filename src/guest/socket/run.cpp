#include "guest/socket/run.hpp"

#include <sys/ioctl.h>

#include "guest/link/session.hpp"
#include "guest/socket/buffer_size.hpp"
#include "guest/socket/guard.hpp"
#include "guest/socket/patience.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/resetting.hpp"
#include "guest/socket/tcp_state.hpp"
#include "protocol/wire/recall.hpp"

namespace nearwire::guest {
namespace {

struct SystemCalls {
  template <typename... Arguments>
  static long call(long number, Arguments... arguments) {
    return sys(number, arguments...);
  }
};

class WritersSocket : public wire::RecallingSocket<SystemCalls> {
 public:
  WritersSocket(Socket& socket, int descriptor)
      : RecallingSocket(descriptor), socket_(socket), descriptor_(descriptor) {}

  // The ring's limit leaves room to spare, unless the peer's window makes for very small packets.
  long send(std::span<iovec> pieces) {
    long result = RecallingSocket::send(pieces);
    if (const uint32_t size = result == 0 ? kSendBuffer.size(descriptor_) : 0;
        size != 0 && kSendBuffer.grow_towards(descriptor_, size + size / 2) > size)
      result = RecallingSocket::send(pieces);
    sent_ += std::max(result, 0L);
    return result;
  }

  // A restore begins the count again, and after an unseen close the number may be another socket's.
  [[nodiscard]] bool has_sent_since(uint32_t given) const {
    return RecallingSocket::has_sent_since(given) && cookie_of(descriptor_) == socket_.holders.cookie();
  }

  void reset() {
    const bool is_behind_fin = has_sent_fin();
    reset_connection(socket_, descriptor_);
    if (is_behind_fin) own_end(socket_).ending.store(channel::Ending::kFinIsReset);
  }

  void restore_linger() {
    has_restored_linger_ = true;
    put_linger_back(descriptor_, socket_.options.on_close);
  }

  // It has, if this party ended the run.
  [[nodiscard]] bool has_restored_linger() const { return has_restored_linger_; }
  [[nodiscard]] uint32_t sent() const { return sent_; }

 private:
  Socket& socket_;
  int descriptor_;
  uint32_t sent_ = 0;
  bool has_restored_linger_ = false;
};

// The totals have each byte once, where the program wrote it. The kernel's counts have these again.
void count_recalled(Socket& socket, uint32_t count) {
  socket.flow.recalled_bytes += count;
  socket.out.tcp.add(count);
  socket.flow.rerouting.last_sent = {};
  socket.out.kernel_has_room.store(false);
}

// The kernel counts a FIN among the bytes that it has received.
bool has_fin(const Socket& socket, int descriptor) {
  if (!socket.in.tcp.known || socket.in.tcp.calls != 0) return fin_hides_errors(descriptor);
  tcp_info info{};
  get_option(descriptor, IPPROTO_TCP, TCP_INFO, info);
  const uint32_t arrived = info.tcpi_bytes_received - socket.flow.rerouting.taken_origin;
  return arrived == socket.in.tcp.bytes + queued_bytes(descriptor, FIONREAD) + 1;
}

// Whether the peer's kernel has answered the socket's bytes with a reset, or does so at once.
bool are_bytes_refused(int descriptor) {
  pollfd answer{descriptor, 0, 0};
  sys(SYS_poll, &answer, 1, 1);
  return tcp_state(descriptor) == TcpState::kClosed &&
         ((poll_now(descriptor, 0) & POLLERR) != 0 || queued_bytes(descriptor, SIOCOUTQ) != 0);
}

// A reader that dies outside a run of its own sends a FIN, since its kernel knows nothing of the ring. The
// bytes have met a closed socket, or would have, and its reset gives a reader no error behind that FIN.
// A forked child's half-close is not announced either, so the FIN alone proves nothing.
bool has_reader_died_on_bytes(const Socket& socket, int descriptor) {
  return !has_peer_announced_end(socket) && !socket.mapping->may_be_parted(socket.slot_index) &&
         !socket.has(Fact::kHasFailed) && socket.error.load() == 0 &&
         (poll_now(descriptor, POLLRDHUP) & POLLRDHUP) != 0 &&
         (queued_bytes(descriptor, SIOCOUTQ) != 0 || tcp_state(descriptor) == TcpState::kClosed) &&
         has_fin(socket, descriptor) && !has_written_behind_end(socket) &&
         (are_bytes_refused(descriptor) || has_peer_died_alone(socket));
}

void report_dead_reader(Socket& socket, int descriptor) {
  const TakingStep taking(socket);
  int error = 0;
  get_option(descriptor, SOL_SOCKET, SO_ERROR, error);
  hold_taken_error(
      socket, error == 0 || error == EPIPE ? ECONNRESET : static_cast<int>(-as_reported(socket, -error)));
}

// Whether the reader's process is dead, and its kernel has yet to show if an heir takes the recalled bytes. A
// FIN is answer enough if there can be none.
bool is_dead_readers_answer_late(const Socket& socket, int descriptor) {
  tcp_info info{};
  if (has_peer_announced_end(socket) || queued_bytes(descriptor, SIOCOUTQ) == 0 ||
      !socket.mapping->has_peer_died(socket.slot_index) ||
      !get_option(descriptor, IPPROTO_TCP, TCP_INFO, info) ||
      static_cast<uint32_t>(info.tcpi_bytes_acked) != own_end(socket).given.load())
    return false;
  const auto state = static_cast<TcpState>(info.tcpi_state);
  return !peers_stream_has_ended(state) ||
         (state != TcpState::kClosed && peers_end(socket).may_have_heir() &&
          peers_end(socket).fate.load() != channel::Fate::kHalfClosed && !has_written_behind_end(socket));
}

// For bytes that have been recalled unread.
void look_for_dead_reader(Socket& socket, int descriptor) {
  const bool is_late = is_dead_readers_answer_late(socket, descriptor);
  if (!is_late && has_reader_died_on_bytes(socket, descriptor)) report_dead_reader(socket, descriptor);
  socket.flow.awaits_dead_readers_end.store(is_late);
}

// After an unseen close the number may be another socket's.
int descriptor_for_recall(const Socket& socket, bool has_bytes) {
  const bool is_sure =
      !(has_bytes || may_call_unseen) || cookie_of(socket.descriptor) == socket.identity.cookie;
  return is_sure ? socket.descriptor : -1;
}

// Only the reader can still save a connection whose bytes cannot be recalled.
void await_last_read(Socket& socket) {
  notify_peer(socket);
  if (Thread& thread = front::this_thread(); thread.owes_wakes) flush_wakes(thread);
  const channel::Ring& ring = socket.out.ring.ring();
  for (Patience patience; has_unread(ring) && !is_frozen(ring) && patience.nap();) {
  }
}

Recall recall_bytes(Socket& socket, WritersSocket& kernel) {
  socket.out.ring.publish_unknown();
  const TakingStep taking(socket);
  if (kernel.has_send_program()) await_last_read(socket);
  const Recall outcome = channel::recall(socket.mapping->view, socket.out.ring.ring(), own_end(socket),
                                         Run::kWriterRecalls, kernel);
  if (kernel.sent() != 0) count_recalled(socket, kernel.sent());
  if (kernel.taken_error() != 0 && outcome == Recall::kDone)
    hold_taken_error(socket, static_cast<int>(-as_reported(socket, -kernel.taken_error())));
  if (socket.out.tcp.known && socket.out.tcp.calls == 0) socket.out.ring.publish_sent(socket.out.tcp.bytes);
  notify_peer(socket);
  return outcome;
}

void learn_of_agents_recall(Socket& socket, const WritersSocket& kernel, int descriptor) {
  // The agent does not know the program's time to linger. Another holder may have set its own since.
  if (linger now{}; socket.options.on_close.l_linger != 0 &&
                    get_option(descriptor, SOL_SOCKET, SO_LINGER, now) && now.l_onoff == 0 &&
                    now.l_linger == 0)
    put_linger_back(descriptor, socket.options.on_close);
  const channel::End& own = own_end(socket);
  if (const std::optional<uint32_t> given = kernel.given()) {
    const uint64_t most = socket.out.ring_bytes - socket.flow.recalled_bytes;
    if (const uint32_t count = std::min<uint64_t>(*given - own.given.load(), most))
      count_recalled(socket, count);
  } else if (const int error = own.taken_error.load(); error != 0 && descriptor >= 0) {
    hold_taken_error(socket, static_cast<int>(-as_reported(socket, -error)));
  }
}

}  // namespace

bool begin_run(Socket& socket, uint32_t given) {
  if (socket.out.has_run || !channel::begin_run(socket.out.ring.ring(), own_end(socket), given)) return false;
  socket.out.has_run = true;
  // Once the agent has sealed the ring and found no run, or ended this one, another holder may write.
  if (channel::Tail{socket.out.ring.ring().tail.load()}.sealed()) return false;
  const bool is_set = set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, wire::kResetOnClose);
  if (own_end(socket).run() == Run::kRunning) return is_set;
  put_linger_back(socket.descriptor, socket.options.on_close);
  return false;
}

Recall end_run(Socket& socket) {
  if (socket.flow.awaits_dead_readers_end.load()) look_for_dead_reader(socket, socket.descriptor);
  if (!socket.out.has_run) return Recall::kDone;
  socket.out.tcp.is_confirmed = false;
  channel::Ring& ring = socket.out.ring.ring();
  const bool has_bytes = has_unread(ring);
  const int descriptor = descriptor_for_recall(socket, has_bytes);
  WritersSocket kernel(socket, descriptor);
  const Recall outcome =
      has_bytes && own_end(socket).run() != Run::kNone
          ? recall_bytes(socket, kernel)
          : channel::recall(socket.mapping->view, ring, own_end(socket), Run::kWriterRecalls, kernel);
  if (outcome == Recall::kBusy || outcome == Recall::kNoRoom) return outcome;
  if (!kernel.has_restored_linger()) learn_of_agents_recall(socket, kernel, descriptor);
  if (has_bytes) look_for_dead_reader(socket, descriptor);
  socket.out.has_run = false;
  return Recall::kDone;
}

// An event loop would wait for each of its sockets in turn, so after one wait in vain it makes none for long.
void await_dead_readers_answer(Socket& socket) {
  constexpr int64_t kPause = 10 * kSecond;
  static constinit Atomic<int64_t> not_before;
  for (Patience patience; socket.flow.awaits_dead_readers_end.load();) {
    const bool is_in_vain = rough_now() < not_before.load() || !patience.nap();
    const InTurn turn(socket, socket.out.turn);
    if (socket.flow.awaits_dead_readers_end.load()) look_for_dead_reader(socket, socket.descriptor);
    if (!is_in_vain || !socket.flow.awaits_dead_readers_end.load()) continue;
    if (patience.spent() != 0) not_before.store(rough_now() + kPause);
    report_dead_reader(socket, socket.descriptor);
    socket.flow.awaits_dead_readers_end.store(false);
  }
}

void abandon_run(Socket& socket) {
  reset_connection(socket, socket.descriptor);
  socket.out.has_run = false;
}

bool is_agent_recalling(const Socket& socket) {
  return own_end(socket).run() == Run::kAgentRecalls &&
         wire::RecallingSocket<SystemCalls>(socket.descriptor).is_locked_by_agent();
}

bool has_unread_in_ring(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  return slot != nullptr && has_unread(socket.incoming(*slot)) && !is_frozen(socket.incoming(*slot));
}

bool awaits_peers_run(const Socket& socket) {
  const channel::End& peers = peers_end(socket);
  return peers.run() != Run::kNone && !peers.has_left() &&
         !socket.mapping->may_be_parted(socket.slot_index) && !socket.has(Fact::kKernelHasEnded);
}

void ask_for_recall(const Socket& socket) {
  if (socket.slot.load() == nullptr || !awaits_peers_run(socket) || socket.mapping->sealed()) return;
  tell_agent(wire::Recall{.side = socket.side, .slot = socket.slot_index, .channel = socket.mapping->id});
}

}  // namespace nearwire::guest
