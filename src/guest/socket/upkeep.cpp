#include "guest/socket/upkeep.hpp"

#include <linux/tcp.h>

#include <algorithm>
#include <utility>

#include "guest/link/abandonment.hpp"
#include "guest/link/notices.hpp"
#include "guest/socket/arrival.hpp"
#include "guest/socket/claims.hpp"
#include "guest/socket/guard.hpp"
#include "guest/socket/joining.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/passage.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/records.hpp"
#include "guest/socket/rerouting.hpp"
#include "guest/socket/room.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/socket/warming.hpp"

namespace nearwire::guest {
namespace {

constexpr uint8_t kUpkeepsPerCheck = 16;

// The kernel makes room for twice what is read in a round trip. Raising SO_RCVLOWAT has it do so with no
// privilege, leaves its own tuning on, and respects a size that the program has chosen. A read in the kernel
// would take the raised mark for its own, and so would a forked child. A fork waits for no turn, but needs
// process_lock. That is not to be held beside a write in the kernel, which may wait for a page.
void grow_receive_buffer(Socket& socket) {
  constexpr uint64_t kUsualRoom = 128 << 10;
  Flow& flow = socket.flow;
  const uint64_t wanted = std::min<uint64_t>(2 * flow.received.most, INT32_MAX);
  if (wanted <= std::max(kUsualRoom, flow.receive_room) || !socket.in.tcp.known || socket.in.tcp.calls != 0 ||
      socket.out.tcp.calls != 0 || !process_lock.try_lock(vfork_tag())) {
    return;
  }
  const OnExit unlocked([] { process_lock.unlock(); });
  // An idle child may begin a read at any moment.
  if (!is_running(socket.in.ring.ring()) || socket.holders.has_relatives()) return;
  int programs = 0;
  if (!get_option(socket.descriptor, SOL_SOCKET, SO_RCVLOWAT, programs) || programs > 1) return;
  set_option(socket.descriptor, SOL_SOCKET, SO_RCVLOWAT, static_cast<int>(wanted));
  set_option(socket.descriptor, SOL_SOCKET, SO_RCVLOWAT, programs);
  flow.receive_room = wanted;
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
  // It would count towards the end of the next quiet spell.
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
  if (has_received) grow_receive_buffer(socket);
  if (has_received || has_sent) put_keepalive_back(socket, now);
}

bool has_kernel_news(Socket& socket, uint64_t now) {
  const uint64_t* asked_at = socket.flow.set_asked_at.load();
  if (asked_at != nullptr && __atomic_load_n(asked_at, __ATOMIC_RELAXED) + to_ticks(kHearing) > now &&
      !socket.kernel_news.is_set()) {
    return false;
  }
  // Bytes that come during a run are a third party's (rerouting.hpp).
  const uint32_t wanted = POLLRDHUP | (is_running(socket.in.ring.ring()) ? POLLIN : 0);
  const uint32_t events =
      socket.kernel_news.was_silent_lately(rough_time_of(now)) ? 0 : poll_now(socket.descriptor, wanted);
  // See process/unseen_close.hpp.
  const bool has_other_file = cookie_of(socket.descriptor) != socket.identity.cookie;
  if (events == 0 && !has_other_file) return false;
  socket.kernel_news.set();
  if (!has_other_file) events_after_death(socket, events);
  return true;
}

}  // namespace

bool needs_kernels_timer(const Socket& socket) {
  constexpr int64_t kOverdue = 100 * kMillisecond;
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return false;
  const channel::Ring& outgoing = socket.outgoing(*slot);
  int timeout = 0;
  return is_running(outgoing) && has_unread(outgoing) &&
         rough_now() - rough_time_of(stamp_of(outgoing)) > kOverdue &&
         get_option(socket.descriptor, IPPROTO_TCP, TCP_USER_TIMEOUT, timeout) && timeout != 0;
}

bool keep_up(Socket& socket, TurnLock& held) {
  // Such a socket's stamp lies kHearing early, so that every call comes here.
  const bool is_wary = may_call_unseen;
  if (is_wary) {
    held.use_descriptors();
    if (cookie_of(socket.descriptor) != socket.identity.cookie) return socket.kernel_news.set(), true;
    // Only the slow path knows which of several descriptors the call names.
    if (!is_upkeep_due(socket, ticks_now() - to_ticks(kHearing))) return socket.descriptor_count > 1;
  }
  warm_socket(socket);
  warm_line(socket.slot.load());
  warm_line(&record_of(socket));
  warm_channel(*socket.mapping->shared);
  held.use_descriptors();
  const uint64_t now = ticks_now();
  if (socket.mapping->joins_two_kernels) socket.read_at = last_arrival(socket, socket.in.ring.ring());
  is_wary ? make_upkeep_due(socket, now) : socket.kernel_news.note_upkeep(now);
  const bool is_abandoned = leave_if_abandoned();
  TurnLock& other = &held == &socket.in.turn ? socket.out.turn : socket.in.turn;
  const bool has_both = other.try_take();
  if (has_both || &held == &socket.out.turn) heed_network(socket);
  if (has_both) {
    follow_traffic(socket, rough_time_of(now));
    look_for_map_now_and_then(socket, rough_time_of(now));
    if (socket.flow.rerouting.upkeeps % kUpkeepsPerCheck == 0 && is_slot_hidden(socket))
      seal_at_once(socket, *socket.slot.load());
    end_turn(socket, other);
  }
  return has_kernel_news(socket, now) || socket.news.load() != 0 || is_abandoned ||
         (is_wary && socket.descriptor_count > 1);
}

void keep_up_if_due(Socket& socket, TurnLock& turn) {
  if (!socket.is(State::kRing) || !is_upkeep_due(socket, ticks_now())) return;
  {
    const InTurn held(socket, turn);
    if (socket.is(State::kRing)) keep_up(socket, turn);
  }
  handle_agent_notices();
}

}  // namespace nearwire::guest
