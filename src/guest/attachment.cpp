#include "guest/attachment.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/time.h>

#include "guest/epoll.hpp"
#include "guest/epoll_bells.hpp"
#include "guest/offers.hpp"
#include "guest/poll.hpp"
#include "guest/session.hpp"
#include "guest/waiting.hpp"
#include "wire/positions.hpp"

namespace nearwire::guest {
namespace {

using channel::Header;
using channel::Tenancy;

enum : uint8_t { kEstablished = 1, kFinWait1 = 4, kFinWait2 = 5, kCloseWait = 8 };

Tenancy& own_tenancy(const Socket& socket) {
  return socket.mapping->shared->tenancy[socket.slot_index][socket.side];
}

uint32_t peer_state(const Socket& socket) {
  return socket.mapping->shared->tenancy[socket.slot_index][1 - socket.side].state.load();
}

// Reads a queue's length while `counter` stands still, and passes both to `position`.
template <typename Position>
void learn_count(int descriptor, TcpCount& count, unsigned long queue, __u64 tcp_info::*counter,
                 Position position) {
  struct stat inode {};
  tcp_info before{};
  tcp_info after{};
  if (sys(SYS_fstat, descriptor, &inode) != 0 || !get_option(descriptor, IPPROTO_TCP, TCP_INFO, before))
    return;
  for (int tries = 0; tries < 4; ++tries, before = after) {
    const uint32_t queued = queued_bytes(descriptor, queue);
    if (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, after) || after.tcpi_state != kEstablished) return;
    if (before.*counter != after.*counter) continue;
    count.bytes = position(after, queued, inode);
    count.known = true;
    return;
  }
}

int64_t timeout_option(int descriptor, int name) {
  timeval value{};
  get_option(descriptor, SOL_SOCKET, name, value);
  const int64_t timeout = Deadline::duration(value.tv_sec, value.tv_usec * kMicrosecond);
  return timeout == 0 ? Deadline::kNever : timeout;
}

// The peer's kernel sent FIN, not a reset, because the bytes that died with it were not in its queue.
bool peer_died_on_unread_bytes(const Socket& socket, Cause cause) {
  const uint32_t header = socket.mapping->shared->header.state.load();
  const uint32_t peer = peer_state(socket);
  if (socket.out.ring.unread() == 0 || (peer & Tenancy::kLeft) != 0) return false;
  if ((header & Header::died(1 - socket.side)) != 0) return true;
  // After any other seal the memory may have been parted, and then says nothing of what the peer did next.
  return cause == Cause::kKernelEnd && (header & Header::kSealed) == 0 && (peer & Tenancy::kShut) == 0;
}

// If a dead peer had shut down and its FIN is here, its stream is whole. A reset then only breaks the pipe,
// and does nothing once this end has shut down too. False if that is not the case.
bool break_after_fin(Socket& socket) {
  tcp_info info{};
  get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info);
  const uint8_t state = info.tcpi_state;
  if ((peer_state(socket) & Tenancy::kShut) == 0 || state == kEstablished || state == kFinWait1 ||
      state == kFinWait2)
    return false;
  if (state == kCloseWait) {
    sys(SYS_shutdown, socket.descriptor, SHUT_RDWR);
    socket.error.store(EPIPE);
  }
  return true;
}

// Empties the ring into a new residue, followed by the kernel's queue if asked. False if bytes were lost.
bool save_unread(Socket& socket, bool kernel_too) {
  const size_t in_ring = socket.in.ring.unread();
  const size_t in_kernel =
      kernel_too && socket.in.tcp.calls == 0 ? queued_bytes(socket.descriptor, FIONREAD) : 0;
  if (in_ring + in_kernel == 0) return true;
  Residue* residue = Residue::create(in_ring + in_kernel);
  if (residue == nullptr) return false;
  residue->grow(in_ring);
  residue->sends_in_kernel.store(socket.out.tcp.calls);
  // Before the ring says that the bytes are read: from then on only the linger tells the writer of their
  // loss.
  residue->hold_linger(socket.descriptor, socket.programs_linger);
  socket.residue.store(residue);  // likewise, or a thread in epoll_wait could find the bytes in neither place
  unsigned char* next = residue->front();
  const size_t saved = socket.in.ring.read(in_ring, false, [&](const unsigned char* bytes, uint32_t count) {
    __builtin_memcpy(next, bytes, count);
    next += count;
    return count;
  });
  if (saved != in_ring) {
    socket.residue.store(nullptr);
    residue->unmap();
    return false;
  }
  const long more =
      in_kernel > 0 ? sys(SYS_recvfrom, socket.descriptor, next, in_kernel, MSG_DONTWAIT, 0, 0) : 0;
  if (more > 0) residue->grow(more);
  return true;
}

// Rationed for the whole channel: the agent may have died, and the other side can write what is waited for.
template <typename Done>
void wait_for_agent(Mapping& mapping, Done&& done) {
  constexpr uint32_t kNapsPerSecond = 200;
  if (const int64_t now = rough_now(); now - mapping.naps_since > kSecond) {
    mapping.naps_since = now;
    mapping.naps = 0;
  }
  for (; mapping.naps < kNapsPerSecond && !done(); ++mapping.naps) nap(50 * kMicrosecond);
}

// Once this end has left, only the reader's linger can tell it of bytes that die unread. So it stays until
// that is set, or the reader has taken the bytes over, or has died.
void await_readers_linger(Socket& socket) {
  const auto is_settled = [&] {
    return socket.out.ring.unread() == 0 || socket.mapping->sealed() ||
           (peer_state(socket) & (Tenancy::kLingerDone | Tenancy::kLeft)) != 0;
  };
  if (!is_settled() && send_to_agent(wire::Unread{
                           .side = socket.side, .slot = socket.slot_index, .channel = socket.mapping->id})) {
    wait_for_agent(*socket.mapping, is_settled);
  }
}

// Gives up the slot, and undoes the agent's linger unless `keep_linger`.
void vacate(Socket& socket, bool keep_linger) {
  Tenancy& tenancy = own_tenancy(socket);
  const uint32_t state = tenancy.state.fetch_or(Tenancy::kLeft);
  if ((state & Tenancy::kLingerBegun) == 0) return;
  wait_for_agent(*socket.mapping, [&] { return (tenancy.state.load() & Tenancy::kLingerDone) != 0; });
  if (!keep_linger) set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, socket.programs_linger);
}

// Returns the incoming ring's final byte count.
uint32_t leave_slot(Socket& socket, channel::Slot& slot, Cause cause) {
  channel::seal(socket.incoming(slot));
  channel::seal(socket.outgoing(slot));
  if (cause == Cause::kChoice) await_readers_linger(socket);
  bool intact = cause != Cause::kNonsense && socket.in.ring.collect();
  const bool had_unread = socket.in.ring.unread() > 0 || !intact;
  const bool peer_lost_bytes = peer_died_on_unread_bytes(socket, cause) && !break_after_fin(socket);
  if (cause == Cause::kClose) {
    if (had_unread) set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, kResetOnClose);
    socket.in.ring.read(SIZE_MAX, false, [](const unsigned char*, uint32_t count) { return count; });
  } else {
    intact = intact && save_unread(socket, peer_lost_bytes);
    if (!intact || peer_lost_bytes) reset_connection(socket, socket.descriptor);
  }
  notify_peer(socket);
  wake_sleepers(socket.incoming(slot));
  vacate(socket, had_unread);
  socket.slot.store(nullptr);
  socket.mapping->sockets[socket.slot_index].store(nullptr);
  socket.in.tcp.known = socket.out.tcp.known = false;
  return socket.in.ring.collected();
}

}  // namespace

void open_incoming(Socket& socket) {
  TcpCount& tcp = socket.in.tcp;
  if (tcp.calls != 0 || socket.out.sleeping_calls.load() != 0) return;
  // FIONREAD stops at an urgent mark, so the count would be too high.
  if (!tcp.known && socket.blind_pollers.load() == 0 &&
      (poll_now(socket.descriptor, POLLPRI) & POLLPRI) == 0) {
    learn_count(socket.descriptor, tcp, FIONREAD, &tcp_info::tcpi_bytes_received, wire::bytes_taken);
  }
  if (!tcp.known) return;
  socket.in.ring.arm(tcp.bytes);
  if (socket.in.ring.claim_waiting_writer(tcp.bytes)) notify_peer(socket);
}

void open_outgoing(Socket& socket) {
  TcpCount& tcp = socket.out.tcp;
  if (!tcp.known && tcp.calls == 0) {
    learn_count(socket.descriptor, tcp, SIOCOUTQ, &tcp_info::tcpi_bytes_acked, wire::bytes_sent);
  }
  if (tcp.known) socket.out.ring.publish_sent(tcp.bytes + socket.out.tcp_under_way);
}

void load_read_options(Socket& socket) {
  socket.nonblocking = (sys(SYS_fcntl, socket.descriptor, F_GETFL) & O_NONBLOCK) != 0;
  socket.receive_timeout = timeout_option(socket.descriptor, SO_RCVTIMEO);
}

void load_options(Socket& socket) {
  load_read_options(socket);
  socket.send_timeout = timeout_option(socket.descriptor, SO_SNDTIMEO);
  // A program that sizes its send buffer is asking for back-pressure.
  constexpr int kSendBufferLocked = 1;
  int locks = 0;
  uint32_t size = 0;
  if (get_option(socket.descriptor, SOL_SOCKET, SO_BUF_LOCK, locks) && (locks & kSendBufferLocked) != 0 &&
      get_option(socket.descriptor, SOL_SOCKET, SO_SNDBUF, size)) {
    socket.out.ring.set_limit(size);
  }
}

bool slot_is_spent(Socket& socket) {
  return socket.mapping->sealed() || (peer_state(socket) & Tenancy::kLeft) != 0;
}

void attach(Socket& socket, Mapping& mapping, uint32_t slot_index) {
  channel::Slot& slot = mapping.shared->slots[slot_index];
  {
    const Locked watched(socket.watches_lock);
    const BothLocked locked(socket);
    socket.mapping = &mapping;
    socket.slot_index = static_cast<uint16_t>(slot_index);
    socket.side = static_cast<uint8_t>(mapping.side);
    socket.noticed = 0;
    socket.in.ring = {*mapping.shared, socket.incoming(slot), *mapping.ledger};
    socket.out.ring = {*mapping.shared, socket.outgoing(slot), mapping.ledger->spare};
    socket.out.pacing = {};
    socket.polled_for_room = false;
    socket.kernel_has_news.store(false);
    load_options(socket);
    get_option(socket.descriptor, SOL_SOCKET, SO_LINGER, socket.programs_linger);
    own_tenancy(socket).descriptor.store(socket.descriptor);
    own_tenancy(socket).state.fetch_or(Tenancy::kAttached);
    mapping.sockets[slot_index].store(&socket);
    socket.slot.store(&slot);
  }
  listen_to_mapping(socket, mapping);
  const BothLocked locked(socket);
  open_outgoing(socket);
  open_incoming(socket);
}

void detach(Socket& socket, Cause cause) {
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return;
  uint32_t arrived = 0;
  {
    const BothLocked locked(socket);
    arrived = leave_slot(socket, *slot, cause);
  }
  if (cause == Cause::kClose) return;
  notice_ring(socket, arrived, nullptr);
  wake_pollers();
  if (cause != Cause::kChoice) socket.offering.barrier = wire::Reason::kClosing;
  offer_again_later(socket);
}

void lock_and_detach(Socket& socket, Cause cause) {
  const Locked locked(process_lock);
  detach(socket, cause);
}

void detach_all(Mapping& mapping) {
  for (const auto& entry : mapping.sockets) {
    if (Socket* socket = entry.load()) detach(*socket);
  }
}

void detach_all() {
  live_mappings.for_each([](Mapping& mapping) { detach_all(mapping); });
}

void reset_connection(Socket& socket, int descriptor) {
  socket.offering.barrier = wire::Reason::kClosing;
  tcp_info info{};
  get_option(descriptor, IPPROTO_TCP, TCP_INFO, info);
  const uint8_t state = info.tcpi_state;
  const sockaddr nowhere{AF_UNSPEC, {}};
  const bool disconnected = sys(SYS_connect, descriptor, &nowhere, sizeof nowhere) == 0;
  sys(SYS_shutdown, descriptor, SHUT_RDWR);  // fails, but sets the flags that a reset sets
  if (disconnected &&
      (state == kEstablished || state == kFinWait1 || state == kFinWait2 || state == kCloseWait)) {
    return;  // the kernel has recorded ECONNRESET itself
  }
  int stale = 0;
  get_option(descriptor, SOL_SOCKET, SO_ERROR, stale);
  if (!socket.has_failed) socket.error.store(ECONNRESET);
}

}  // namespace nearwire::guest
