#include "guest/socket/upkeep.hpp"

#include <linux/sock_diag.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <utility>

#include "guest/link/notices.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/option_list.hpp"
#include "guest/socket/room.hpp"

namespace nearwire::guest {
namespace {

// The kernel makes room for twice what is read in a round trip. Raising SO_RCVLOWAT has it do so with no
// privilege, leaves its own tuning on, and respects a size that the program has chosen. A read in the kernel
// would take the raised mark for its own.
void grow_receive_buffer(Socket& socket) {
  constexpr uint64_t kUsualRoom = 128 << 10;
  Flow& flow = socket.flow;
  const uint64_t wanted = std::min<uint64_t>(2 * flow.received.most, INT32_MAX);
  if (wanted <= std::max(kUsualRoom, flow.receive_room) || !socket.in.tcp.known || socket.in.tcp.calls != 0 ||
      !is_running(socket.in.ring.ring())) {
    return;
  }
  int programs = 0;
  if (!get_option(socket.descriptor, SOL_SOCKET, SO_RCVLOWAT, programs) || programs > 1) return;
  set_option(socket.descriptor, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(wanted));
  set_option(socket.descriptor, SOL_SOCKET, SO_RCVLOWAT, programs);
  flow.receive_room = wanted;
}

// The largest packet. A window that opens by less may not start the writer's timeout afresh.
constexpr uint32_t kWindowStep = 64 << 10;

// Adds room for `bytes` to a receive buffer of `size` that holds `queued`. The buffer that the kernel gives
// for a mark depends on its version and on the packets, so the mark rises until the buffer shows the ratio.
void add_receive_room(int descriptor, uint32_t size, uint32_t queued, uint32_t bytes) {
  int programs = 0;
  if (!get_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, programs)) return;
  uint32_t mark = std::min(size / 2, queued);
  uint32_t grown = size;
  while (grown == size && mark < size) {
    mark += kWindowStep;
    set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, mark);
    get_option(descriptor, SOL_SOCKET, SO_RCVBUF, grown);
  }
  if (grown > size)
    set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(uint64_t{mark} * size / grown + bytes));
  set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, programs);
}

// Opens the window if it is shut or nearly so, by no more than the `read` bytes. The kernel keeps it shut
// while under a sixteenth of the buffer is free. The mark's return raises an edge, as the new bytes will.
// False if it must be tried again.
bool open_window(const Socket& socket, uint64_t read) {
  constexpr int kReceiveBufferLocked = 2;  // in SO_BUF_LOCK
  const int descriptor = socket.descriptor;
  uint32_t memory[SK_MEMINFO_RCVBUF + 1] = {};
  if (!get_option(descriptor, SOL_SOCKET, SO_MEMINFO, memory)) return true;
  const uint32_t size = memory[SK_MEMINFO_RCVBUF];
  const uint32_t enough = size / 8 + 2 * kWindowStep;
  if (memory[SK_MEMINFO_RMEM_ALLOC] + enough < size) return true;
  int locks = 0;
  get_option(descriptor, SOL_SOCKET, SO_BUF_LOCK, locks);
  const uint32_t queued = queued_bytes(descriptor, FIONREAD);
  if (queued < size / 8 || queued == 0 || (locks & kReceiveBufferLocked) != 0 || needs_kernel(descriptor))
    return true;
  // A fork waits for no turn, and its child must not get the raised mark. It freezes the ring with this lock.
  if (!process_lock.try_lock(vfork_tag())) return false;
  if (!channel::is_frozen(socket.in.ring.ring())) {
    add_receive_room(descriptor, size, queued, static_cast<uint32_t>(std::min<uint64_t>(read, enough)));
    // This announces the window. It finds a byte, so it takes no pending error and passes no urgent mark.
    char byte = 0;
    sys(SYS_recvfrom, descriptor, &byte, 1, MSG_PEEK | MSG_DONTWAIT, nullptr, nullptr);
  }
  process_lock.unlock();
  return true;
}

// The kernel ends a connection whose window stays shut for TCP_USER_TIMEOUT, or for minutes after its close.
// The ring's bytes come before the kernel's, and reading them opens no window. So a reader that is long at it
// gives the kernel the room that it has made in the ring. With the receiving turn.
void pace_window(Socket& socket, int64_t now) {
  constexpr int64_t kSlow = 500 * kMillisecond;
  const Receiving& in = socket.in;
  Backlog& backlog = socket.flow.backlog;
  if (!has_unread_in_ring(socket) || is_running(in.ring.ring()) || channel::is_frozen(in.ring.ring())) {
    backlog.since = 0;
    return;
  }
  if (backlog.since != 0 && backlog.tcp_bytes == in.tcp.bytes) {
    const uint64_t read = in.ring_bytes - backlog.ring_bytes;
    if (read < kWindowStep || now - backlog.since < kSlow || in.tcp.calls != 0) return;
    if (!open_window(socket, read)) return;
  }
  backlog = {.since = now, .ring_bytes = in.ring_bytes, .tcp_bytes = in.tcp.bytes};
}

// The kernel counts TCP_USER_TIMEOUT from the last packet, and on rings only its probes draw any. Without
// them the time is soon spent, and the first that is lost ends the connection. This says which of the two
// ways lets the connection outlast the longer silence.
bool needs_probes(int descriptor, int64_t idle, int64_t until_put_back) {
  int timeout_ms = 0;
  int interval_seconds = 0;
  return get_option(descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout_ms) && timeout_ms != 0 &&
         get_option(descriptor, IPPROTO_TCP, TCP_KEEPINTVL, interval_seconds) &&
         timeout_ms * kMillisecond - idle > idle - until_put_back + interval_seconds * kSecond;
}

// Only a packet makes the kernel forget it, and it would count towards the end of the next quiet spell.
bool has_unanswered_probe(int descriptor) {
  tcp_info info{};
  return get_option(descriptor, IPPROTO_TCP, TCP_INFO, info) && info.tcpi_probes != 0;
}

// The peer has just shown that it lives. Otherwise the kernel would probe a busy connection, and with a short
// TCP_USER_TIMEOUT it ends one after a single probe is lost. Turning keepalive on starts its timer afresh.
void put_keepalive_back(Socket& socket, int64_t now) {
  if (now < socket.flow.keepalive_at) return;
  socket.flow.keepalive_at = Deadline::kNever;
  int is_on = 0;
  int idle_seconds = 0;
  if (!get_option(socket.descriptor, SOL_SOCKET, SO_KEEPALIVE, is_on) || is_on == 0) return;
  get_option(socket.descriptor, IPPROTO_TCP, TCP_KEEPIDLE, idle_seconds);
  const int64_t idle = idle_seconds * kSecond;
  socket.flow.keepalive_at = now + idle / 4;
  if (has_unanswered_probe(socket.descriptor)) seal_at_once(socket, *socket.slot.load());
  if (needs_probes(socket.descriptor, idle, idle / 4)) return;
  set_option(socket.descriptor, SOL_SOCKET, SO_KEEPALIVE, 0);
  set_option(socket.descriptor, SOL_SOCKET, SO_KEEPALIVE, 1);
}

// With both turns.
void follow_traffic(Socket& socket, int64_t now) {
  const auto has_moved = [](Peak& peak, uint64_t total) {
    peak.note(total);
    return std::exchange(peak.counted, total) != total;
  };
  const bool has_received = has_moved(socket.flow.received, socket.in.ring_bytes);
  const bool has_sent = has_moved(socket.flow.sent, read_by_peer(socket));
  if (has_received) {
    grow_receive_buffer(socket);
    pace_window(socket, now);
  }
  if (has_received || has_sent) put_keepalive_back(socket, now);
}

bool has_kernel_news(Socket& socket, uint64_t now) {
  const uint64_t* asked_at = socket.flow.set_asked_at.load();
  if (asked_at != nullptr && __atomic_load_n(asked_at, __ATOMIC_RELAXED) + to_ticks(kHearing) > now &&
      !socket.kernel_news.is_set()) {
    return false;
  }
  const uint32_t events = poll_now(socket.descriptor, POLLRDHUP);
  if (events == 0) return false;
  socket.kernel_news.set();
  events_of_loss(socket, events);
  return true;
}

// A writer's close seals the rings, and they need no other upkeep from then on.
void keep_up_draining(Socket& socket) {
  const InTurn held(socket, socket.in.turn);
  if (!socket.is(State::kDraining)) return;
  socket.in.turn.use_descriptors();
  const uint64_t now = __builtin_ia32_rdtsc();
  socket.kernel_news.note_upkeep(now);
  pace_window(socket, rough_time_of(now));
}

}  // namespace

bool keep_up(Socket& socket, TurnLock& held) {
  held.use_descriptors();
  const uint64_t now = __builtin_ia32_rdtsc();
  socket.kernel_news.note_upkeep(now);
  TurnLock& other = &held == &socket.in.turn ? socket.out.turn : socket.in.turn;
  if (other.try_take()) {
    follow_traffic(socket, rough_time_of(now));
    end_turn(socket, other);
  }
  return has_kernel_news(socket, now) || socket.news.load() != 0;
}

void keep_up_if_due(Socket& socket, TurnLock& turn) {
  const bool reads_sealed_ring = &turn == &socket.in.turn && socket.is(State::kDraining);
  if (!(reads_sealed_ring || socket.is(State::kRing)) || !is_upkeep_due(socket, __builtin_ia32_rdtsc()))
    return;
  if (reads_sealed_ring) {
    keep_up_draining(socket);
  } else {
    const InTurn held(socket, turn);
    if (socket.is(State::kRing)) keep_up(socket, turn);
  }
  handle_agent_notices();
}

}  // namespace nearwire::guest
