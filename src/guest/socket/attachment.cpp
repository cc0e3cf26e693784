#include "guest/socket/attachment.hpp"

#include <fcntl.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <sys/ioctl.h>
#include <sys/time.h>

#include <optional>

#include "guest/link/session.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/own_name.hpp"
#include "guest/socket/readiness.hpp"
#include "guest/wait/echoes.hpp"
#include "guest/wait/epoll.hpp"
#include "guest/wait/epoll_bells.hpp"
#include "guest/wait/poll.hpp"
#include "guest/wait/waiting.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {
namespace {

using channel::Tenancy;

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
    if (!get_option(descriptor, IPPROTO_TCP, TCP_INFO, after) ||
        static_cast<TcpState>(after.tcpi_state) != TcpState::kEstablished)
      return;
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

// Empties the ring into a new residue, followed by the kernel's queue if asked. False if bytes were lost.
bool save_unread(Socket& socket, bool kernel_too) {
  const size_t in_ring = socket.in.ring.unread();
  const size_t in_kernel =
      kernel_too && socket.in.tcp.calls == 0 ? queued_bytes(socket.descriptor, FIONREAD) : 0;
  if (in_ring + in_kernel == 0) return true;
  Residue* residue = Residue::create(in_ring + in_kernel);
  if (residue == nullptr) return false;
  residue->grow(in_ring);
  // Before the ring says that the bytes are read: from then on only the linger tells the writer of their
  // loss.
  residue->hold_options(socket.descriptor, socket.programs_options);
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

// Gives up the slot, and undoes the agent's options unless `keep_options`.
void vacate(Socket& socket, bool keep_options) {
  Tenancy& tenancy = own_tenancy(socket);
  const uint32_t state = tenancy.state.fetch_or(Tenancy::kLeft | (keep_options ? 0 : Tenancy::kDrained));
  if ((state & Tenancy::kLingerBegun) == 0) return;
  wait_for_agent(*socket.mapping, [&] { return (tenancy.state.load() & Tenancy::kLingerDone) != 0; });
  if (!keep_options) socket.programs_options.apply(socket.descriptor);
}

struct Departure {
  uint32_t arrived;  // the incoming ring's final byte count
  bool was_reset;
};

Departure leave_slot(Socket& socket, channel::Slot& slot, Cause cause) {
  channel::seal(socket.incoming(slot));
  channel::seal(socket.outgoing(slot));
  if (cause == Cause::kChoice) have_sent_bytes_guarded(socket);
  bool intact = cause != Cause::kNonsense && socket.in.ring.collect();
  const bool had_unread = socket.in.ring.unread() > 0 || !intact;
  const Fate fate = cause == Cause::kClose
                        ? Fate::kSafe
                        : fate_of_sent(socket, socket.descriptor, cause == Cause::kKernelEnd);
  const bool peer_lost_bytes = fate == Fate::kLost && !break_after_fin(socket, socket.descriptor);
  if (cause == Cause::kClose) {
    if (had_unread) set_option(socket.descriptor, SOL_SOCKET, SO_LINGER, kWhileUnread.on_close);
    socket.in.ring.read(SIZE_MAX, false, [](const unsigned char*, uint32_t count) { return count; });
  } else {
    intact = intact && save_unread(socket, peer_lost_bytes);
    if (!intact || peer_lost_bytes) reset_connection(socket, socket.descriptor);
  }
  notify_peer(socket);
  wake_sleepers(socket.incoming(slot));
  vacate(socket, had_unread);
  if (fate == Fate::kUnknown && intact) begin_doubt(socket);
  socket.slot.store(nullptr);
  socket.mapping->sockets[socket.slot_index].store(nullptr);
  socket.in.tcp.known = socket.out.tcp.known = false;
  return {socket.in.ring.collected(), intact && peer_lost_bytes};
}

// Whether epoll sets have had an error to report.
bool has_shown_error(Socket& socket, channel::Slot& slot) {
  return socket.watches != nullptr && has_unread(socket.outgoing(slot)) &&
         (socket.loss_was_shown.load() || (poll_now(socket.descriptor, 0) & POLLERR) != 0);
}

}  // namespace

TcpState tcp_state(int descriptor) {
  uint8_t state = 0;  // the first field of tcp_info
  get_option(descriptor, IPPROTO_TCP, TCP_INFO, state);
  return static_cast<TcpState>(state);
}

void open_incoming(Socket& socket) {
  TcpCount& tcp = socket.in.tcp;
  if (tcp.calls != 0 || socket.out.sleeping_calls.load() != 0) return;
  if (!tcp.known && socket.blind_pollers.load() == 0 &&
      !channel::Tail{socket.incoming(*socket.slot.load()).tail.load()}.sealed()) {
    // Otherwise FIONREAD stops at an urgent mark, and the count would be too high.
    set_option(socket.descriptor, SOL_SOCKET, SO_OOBINLINE, 1);
    learn_count(socket.descriptor, tcp, FIONREAD, &tcp_info::tcpi_bytes_received, wire::bytes_taken);
    set_option(socket.descriptor, SOL_SOCKET, SO_OOBINLINE, socket.programs_options.urgent_in_line);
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
    socket.out.limit = std::clamp(size, channel::kMaxRecordBytes, kRingBytes);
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
    end_doubt(socket);  // the peer has left the old slot, to take this one
    socket.mapping = &mapping;
    socket.slot_index = static_cast<uint16_t>(slot_index);
    socket.side = static_cast<uint8_t>(mapping.side);
    socket.noticed = 0;
    socket.in.ring = {mapping.view, socket.incoming(slot)};
    socket.out.ring = {mapping.view, socket.outgoing(slot)};
    socket.out.limit = kRingBytes;
    socket.out.pacing = {};
    socket.polled_for_room = false;
    socket.kernel_has_news.store(false);
    load_options(socket);
    socket.programs_options.load(socket.descriptor);
    own_tenancy(socket).descriptor.store(socket.descriptor);
    own_tenancy(socket).state.fetch_or(Tenancy::kAttached);
    mapping.sockets[slot_index].store(&socket);
    socket.slot.store(&slot);
    open_outgoing(socket);  // or another thread's write could find a slot that it cannot use
  }
  listen_to_mapping(socket, mapping);
  const BothLocked locked(socket);
  open_incoming(socket);
}

void detach(Socket& socket, Cause cause) {
  channel::Slot* slot = socket.slot.load();
  if (slot == nullptr) return;
  std::optional<Hush> hush;
  if (cause != Cause::kClose && has_shown_error(socket, *slot)) hush.emplace(socket);
  Departure departure{};
  {
    const BothLocked locked(socket);
    departure = leave_slot(socket, *slot, cause);
  }
  if (cause == Cause::kClose) return;
  if (hush && departure.was_reset) hush->after_reset();
  notice_last_bytes(socket, departure.arrived);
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
  const TcpState state = tcp_state(descriptor);
  keep_own_name(socket, descriptor);
  const sockaddr nowhere{AF_UNSPEC, {}};
  const bool disconnected = sys(SYS_connect, descriptor, &nowhere, sizeof nowhere) == 0;
  sys(SYS_shutdown, descriptor, SHUT_RDWR);  // fails, but sets the flags that a reset sets
  if (disconnected && (state == TcpState::kEstablished || state == TcpState::kFinWait1 ||
                       state == TcpState::kFinWait2 || state == TcpState::kCloseWait)) {
    return;  // the kernel has recorded ECONNRESET itself
  }
  hold_reset(socket, descriptor);
}

void hold_reset(Socket& socket, int descriptor) {
  int stale = 0;
  get_option(descriptor, SOL_SOCKET, SO_ERROR, stale);
  if (!socket.has_failed) socket.error.store(ECONNRESET);
}

}  // namespace nearwire::guest
