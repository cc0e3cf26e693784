#include "agent/local/loans.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>

#include "agent/channels/channel_file.hpp"
#include "agent/channels/lease.hpp"
#include "agent/repair/exclusive.hpp"
#include "agent/repair/hand_back.hpp"
#include "protocol/wire/window.hpp"

namespace nearwire::agent {
namespace {

using channel::Tenancy;

// Nothing if the socket is not to be had, as in a dying process.
base::Descriptor borrow(const Lender& lender, const SlotEnd& end) {
  // The guest may move the socket to another descriptor meanwhile.
  constexpr int kTries = 3;
  for (int tries = 0; tries < kTries && end.cookie != kNoCookie; ++tries) {
    const int descriptor = end.descriptor->load();
    base::Descriptor socket = lender.borrow(descriptor);
    if (socket_option<uint64_t>(socket.get(), SO_COOKIE) == end.cookie) return socket;
    if (end.descriptor->load() == descriptor) break;
  }
  return {};
}

// A reader that has saved its ring's bytes leaves the slot, and counts them down in a mark on the socket.
bool has_read_everything(int socket, const SlotEnd& reader) {
  return (reader.state->load() & Tenancy::kDrained) != 0 ||
         (sockets::has_mark(socket, wire::kUnreadMark, 0) &&
          !sockets::has_mark(socket, wire::kUnreadMark, 1));
}

// The reader may have read its last byte and put the program's value back just before this took effect. So
// this undoes its own change then, and never one that someone else made.
template <typename Value, typename Equal>
void hold_option(int socket, int name, const Value& held, Equal equal, const SlotEnd& reader) {
  // Such a reader may be on rings again by now, and have taken its marks off the socket.
  if ((reader.state->load() & Tenancy::kAnswersForUnread) != 0) return;
  Value before{};
  socklen_t size = sizeof before;
  if (getsockopt(socket, SOL_SOCKET, name, &before, &size) != 0 || equal(before, held) ||
      has_read_everything(socket, reader))
    return;
  setsockopt(socket, SOL_SOCKET, name, &held, sizeof held);
  if (has_read_everything(socket, reader)) setsockopt(socket, SOL_SOCKET, name, &before, size);
}

bool same_linger(const linger& one, const linger& other) {
  return one.l_onoff == other.l_onoff && one.l_linger == other.l_linger;
}

void force_size(int socket, int option, uint32_t bytes) {
  const int locks = socket_option<int>(socket, SO_BUF_LOCK);
  const uint32_t half = bytes / 2;  // the kernel doubles it, and locks it
  setsockopt(socket, SOL_SOCKET, option, &half, sizeof half);
  setsockopt(socket, SOL_SOCKET, SO_BUF_LOCK, &locks, sizeof locks);
}

void widen_send_buffer(int socket, uint32_t wanted) {
  constexpr int kSendBufferLocked = 1;
  const uint32_t bytes = std::min(wanted, wire::Widen::kMostBytes);
  if ((socket_option<int>(socket, SO_BUF_LOCK) & kSendBufferLocked) == 0 &&
      socket_option<uint32_t>(socket, SO_SNDBUF) < bytes) {
    force_size(socket, SO_SNDBUFFORCE, bytes);
  }
}

// The reader may have opened its window again since it asked for a smaller buffer.
bool has_promised_more_than(int socket, uint32_t size) {
  wire::AnnouncedWindow window{};
  socklen_t length = sizeof window;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &window, &length);
  const auto used = socket_option<uint32_t>(socket, SO_MEMINFO);  // its first field
  return window.is_open() && used > 0 && used + window.bytes > size;
}

// The window's limit must not follow room that is only lent.
void resize_receive_buffer(int socket, uint32_t from, uint32_t to) {
  int limit = 0;
  socklen_t size = sizeof limit;
  if (socket_option<uint32_t>(socket, SO_RCVBUF) != from ||
      (to < from && has_promised_more_than(socket, to)) ||
      getsockopt(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, &limit, &size) != 0) {
    return;
  }
  force_size(socket, SO_RCVBUFFORCE, std::min(to, wire::Widen::kMostToReceive));
  setsockopt(socket, IPPROTO_TCP, TCP_WINDOW_CLAMP, &limit, size);
}

// The processes that have inherited a channel of this one's (guest/socket/idle_child.hpp). They are no longer
// its children once it has died.
std::vector<pid_t> heirs_of(pid_t parent, ino_t netns) {
  std::vector<pid_t> heirs;
  for (const Located& each : live_processes()) {
    const auto is_inherited = [&](const Process::Memfd& memfd) {
      const auto name = ChannelName::parse(memfd.name);
      return name && std::ranges::count(name->pids, parent) != 0 &&
             std::ranges::count(name->pids, each.task) == 0;
    };
    if (each.netns == netns && std::ranges::any_of(Process(each.task).memfds(), is_inherited))
      heirs.push_back(each.task);
  }
  return heirs;
}

base::Descriptor borrow_from_any(const std::vector<pid_t>& holders, const SlotEnd& end) {
  for (const pid_t holder : holders) {
    const Process process(holder);
    if (base::Descriptor socket = borrow(Lender(process), end)) return socket;
  }
  return {};
}

}  // namespace

// One socket at a time, so that a seal needs only one spare descriptor.
void reset_on_close(const Process& process, const std::vector<SlotEnd>& readers, ino_t netns) {
  const Lender lender(process);
  std::optional<std::vector<pid_t>> heirs;
  for (const SlotEnd& reader : readers) {
    uint32_t outcome = Tenancy::kLingerDone | Tenancy::kLingerFailed;
    base::Descriptor socket = borrow(lender, reader);
    if (!socket && netns != 0 &&
        (reader.state->load() & (Tenancy::kHasIdleChild | Tenancy::kAnswersForUnread)) ==
            Tenancy::kHasIdleChild) {
      if (!heirs) heirs = heirs_of(process.pid(), netns);
      socket = borrow_from_any(*heirs, reader);
    }
    if (socket) {
      hold_option(socket.get(), SO_OOBINLINE, 1, std::equal_to(), reader);
      hold_option(socket.get(), SO_LINGER, linger{1, 0}, same_linger, reader);
      outcome = Tenancy::kLingerDone;
    }
    reader.state->fetch_or(outcome);
  }
}

void with_loan(const Lender& lender, const SlotEnd& end, const std::function<void(int socket)>& use) {
  uint32_t undisturbed =
      Tenancy::kAttached |
      (end.state->load() & (Tenancy::kHasDialled | Tenancy::kHasIdleChild | Tenancy::kAwaitsRoom));
  if (!end.state->compare_exchange(undisturbed, undisturbed | Tenancy::kLingerBegun)) return;
  if (const base::Descriptor socket = borrow(lender, end)) {
    // The guest waits only so long for a loan, and a probe would take a hand-back out of repair mode.
    const sockets::Exclusive exclusive(end.cookie);
    use(socket.get());
  }
  end_loan(end);
}

void widen_buffer(const Process& process, const SlotEnd& sender, const wire::Widen& message) {
  with_loan(Lender(process), sender, [&](int socket) {
    if (message.receive_buffer == 0) return widen_send_buffer(socket, message.bytes);
    resize_receive_buffer(socket, message.receive_buffer, message.bytes);
  });
}

}  // namespace nearwire::agent
