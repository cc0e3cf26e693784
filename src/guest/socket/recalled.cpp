#include "guest/socket/recalled.hpp"

#include <linux/tls.h>
#include <sys/ioctl.h>

#include "guest/socket/echo.hpp"
#include "guest/socket/patience.hpp"
#include "guest/socket/run.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/sys/marks.hpp"

namespace nearwire::guest {
namespace {

// What the count of bytes taken from TCP will be behind the frozen ring's last.
uint32_t end_of_recall(const Socket& socket, const channel::Ring& ring) {
  return socket.flow.recalled.load() == Recalled::kKept ? socket.flow.recall_end.load()
                                                        : ring.tcp_taken.load() + unread_in(ring);
}

// Each read is followed by a look at this, so the counts are never far apart.
uint32_t missing_by_own_reads(const Socket& socket, const channel::Ring& ring) {
  const uint32_t taken = __atomic_load_n(&socket.in.tcp.bytes, __ATOMIC_RELAXED);
  return std::clamp<int32_t>(static_cast<int32_t>(end_of_recall(socket, ring) - taken), 0,
                             static_cast<int32_t>(unread_in(ring)));
}

// A restore, a disconnect and a refill each begin the kernel's count again. So this is asked after the count.
bool has_first_count(const Socket& socket, TcpState state) {
  if (cookie_of(socket.descriptor) != socket.holders.cookie() || socket.has(Fact::kKeepsOwnName))
    return false;
  uint16_t family = 0;
  return state != TcpState::kClosed || (get_option(socket.descriptor, SOL_SOCKET, SO_PEERNAME, family) &&
                                        !find_mark(socket.descriptor, wire::name_mark(0)));
}

// It includes what other holders have read.
std::optional<uint32_t> missing_by_kernel(const Socket& socket, const channel::Ring& ring) {
  if (socket.flow.recalled.load() == Recalled::kThawed) return unread_in(ring);  // and frozen by a late seal
  const uint32_t most = missing_by_own_reads(socket, ring);
  if (most == 0) return 0;
  tcp_info info{};
  if (!get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info) ||
      !has_first_count(socket, static_cast<TcpState>(info.tcpi_state)))
    return std::nullopt;
  const uint64_t all = socket.flow.rerouting.received_before_run.load() + unread_in(ring);
  return std::min<uint64_t>(most, all - std::min<uint64_t>(all, info.tcpi_bytes_received));
}

const channel::Ring* frozen_ring(const Socket& socket) {
  channel::Slot* slot = socket.slot.load();
  const channel::Ring* ring = slot != nullptr ? &socket.incoming(*slot) : nullptr;
  return ring != nullptr && is_frozen(*ring) && has_unread(*ring) ? ring : nullptr;
}

// Nothing while more may come, or if the ring's bytes are not what a read of the kernel's would give.
std::optional<uint32_t> missing_for_good(const Socket& socket) {
  const channel::Ring* ring = frozen_ring(socket);
  if (tls_crypto_info keys{}; ring == nullptr || tcp_state(socket.descriptor) != TcpState::kClosed ||
                              get_option(socket.descriptor, SOL_TLS, TLS_RX, keys))
    return std::nullopt;
  return missing_by_kernel(socket, *ring);
}

// Empties the kernel's queue by one call, so that any other read is wholly before it. Returns the count.
uint32_t take_back_queued(Socket& socket) {
  const MayTakeError taking(socket);
  const long taken =
      sys(SYS_recvfrom, socket.descriptor, nullptr, INT32_MAX, MSG_TRUNC | MSG_DONTWAIT, nullptr, nullptr);
  if (taken < 0) hold_taken_error(socket, static_cast<int>(-as_reported(socket, taken)));
  return std::max(taken, 0L);
}

// A FIN would have been counted as a byte, and none passes a ring's.
bool thaw(Socket& socket, bool may_take_back) {
  std::optional<uint32_t> left = missing_for_good(socket);
  if (!left) return false;
  if (queued_bytes(socket.descriptor, FIONREAD) != 0) {
    if (*left == 0 || !may_take_back) return false;
    *left += take_back_queued(socket);
  }
  channel::Reader& ring = socket.in.ring;
  socket.flow.recalled.store(Recalled::kThawed);
  if (!ring.collect() || (*left != 0 && fin_hides_errors(socket.descriptor)) ||
      !ring.thaw(ring.unread() - *left))
    socket.note(Fact::kRingIsNonsense);
  return true;
}

// Whether the kernel has yet to get some that a peek or FIONREAD has shown in the ring.
bool lacks_shown_bytes(const Socket& socket) {
  if (!is_being_recalled(socket) || socket.has(Fact::kKernelHasEnded)) return false;
  const channel::Ring& ring = socket.in.ring.ring();
  const uint32_t shown = channel::distance(ring.consumed.load(), socket.flow.shown_to.load());
  return shown != 0 && shown <= unread_in(ring) && queued_bytes(socket.descriptor, FIONREAD) < shown;
}

}  // namespace

// A ring that may open again must wait for the program's reads anyway, so it asks the kernel nothing.
bool pass_recalled(Socket& socket) {
  channel::Reader& reader = socket.in.ring;
  if (!is_frozen(reader.ring())) return true;
  note_any_recall(socket);
  if (awaits_peers_run(socket)) return false;
  Flow& flow = socket.flow;
  const bool is_on_rings = socket.is(State::kRing) && flow.recalled.load() != Recalled::kThawed;
  if ((is_on_rings ? missing_by_own_reads(socket, reader.ring()) : recalled_bytes_missing(socket)) == 0) {
    if (peers_end(socket).run() != Run::kNone) return false;
    reader.skip_recalled();
    flow.recalled.replace(Recalled::kKept, Recalled::kAwaited);
    return true;
  }
  if (flow.recalled.load() == Recalled::kAwaited) {
    static_cast<void>(reader.collect());  // for the epoll watches, which learn from it what has arrived
    flow.recall_end.store(end_of_recall(socket, reader.ring()));
    flow.recalled.store(Recalled::kKept);
  }
  if (is_on_rings) reader.report(socket.in.tcp.bytes);
  return false;
}

// Another holder may be about to read the queue.
bool thaw_ring(Socket& socket) {
  return thaw(socket, !socket.holders.may_be_shared());
}

void thaw_for_refill(Socket& socket) {
  thaw(socket, true);
}

uint32_t recalled_bytes_missing(const Socket& socket) {
  const channel::Ring* ring = frozen_ring(socket);
  return ring != nullptr ? missing_by_kernel(socket, *ring).value_or(missing_by_own_reads(socket, *ring)) : 0;
}

bool has_lost_recalled_bytes(const Socket& socket) {
  return (socket.flow.recalled.load() == Recalled::kThawed && has_unread_in_ring(socket)) ||
         missing_for_good(socket).value_or(0) != 0;
}

bool is_being_recalled(const Socket& socket) {
  const channel::Ring* ring = frozen_ring(socket);
  return ring != nullptr && socket.flow.recalled.load() == Recalled::kAwaited &&
         __atomic_load_n(&socket.in.tcp.bytes, __ATOMIC_RELAXED) == ring->tcp_taken.load();
}

void await_recalled_bytes(const Socket& socket, bool may_block) {
  const auto is_sending = [&] {
    return awaits_peers_run(socket) && peers_end(socket).run() != Run::kPartlyRecalled;
  };
  uint32_t naps = 0;
  for (; is_being_recalled(socket) && (is_sending() || poll_now(socket.descriptor, POLLIN) == 0); ++naps) {
    if (!socket.mapping->nap_within_ration()) {
      naps = 0;
      break;
    }
  }
  socket.mapping->note_useful_naps(naps);
  // They may be more than the window takes, so only an arrival renews the wait.
  Patience patience(100 * kMillisecond);
  for (uint32_t arrived = 0; lacks_shown_bytes(socket) && !signal_is_held();) {
    const uint32_t now = queued_bytes(socket.descriptor, FIONREAD);
    if (std::exchange(arrived, now) < now) patience.renew();
    if (may_block ? !patience.nap() : !socket.mapping->nap_within_ration()) return;
  }
}

}  // namespace nearwire::guest
