#include "agent/channels/tenant.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "agent/channels/lease.hpp"
#include "agent/repair/exclusive.hpp"
#include "agent/repair/hand_back.hpp"

namespace nearwire::agent {
namespace {

using channel::Tenancy;

// Nothing if the socket is not to be had, as in a dying process.
base::Descriptor borrow(const Lender& lender, const Tenant& tenant) {
  // The guest may move the socket to another descriptor meanwhile.
  constexpr int kTries = 3;
  for (int tries = 0; tries < kTries && tenant.cookie != kNoCookie; ++tries) {
    const int descriptor = tenant.descriptor->load();
    base::Descriptor socket = lender.borrow(descriptor);
    if (socket_option<uint64_t>(socket.get(), SO_COOKIE) == tenant.cookie) return socket;
    if (tenant.descriptor->load() == descriptor) break;
  }
  return {};
}

// Only while nothing else is happening to the tenant.
template <typename Use>
void with_loan(const Lender& lender, const Tenant& tenant, Use use) {
  uint32_t undisturbed = Tenancy::kAttached | (tenant.state->load() & Tenancy::kHasDialled);
  if (!tenant.state->compare_exchange(undisturbed, undisturbed | Tenancy::kLingerBegun)) return;
  if (const base::Descriptor socket = borrow(lender, tenant)) {
    // The guest waits only so long for a loan, and a probe would take a hand-back out of repair mode.
    const sockets::Exclusive exclusive(tenant.cookie);
    use(socket.get());
  }
  end_loan(tenant);
}

// A reader that has saved its ring's bytes leaves the slot, and counts them down in a mark on the socket.
bool has_read_everything(int socket, const Tenant& reader) {
  return (reader.state->load() & Tenancy::kDrained) != 0 ||
         (sockets::has_mark(socket, wire::kUnreadMark, 0) &&
          !sockets::has_mark(socket, wire::kUnreadMark, 1));
}

// The reader may have read its last byte and put the program's value back just before this took effect. So
// this undoes its own change then, and never one that someone else made.
template <typename Value, typename Equal>
void hold_option(int socket, int name, const Value& held, Equal equal, const Tenant& reader) {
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

}  // namespace

void ResetOnClose::add(const Tenant& reader) {
  // A guest that leaves does not wait for a second time.
  // One that answers for its unread bytes may have read them from a copy, and put the options back for good.
  if ((reader.state->load() & (Tenancy::kLingerDone | Tenancy::kAnswersForUnread)) != 0) return;
  if ((reader.state->fetch_or(Tenancy::kLingerBegun | Tenancy::kLingerWanted) & Tenancy::kLeft) != 0) {
    reader.state->fetch_or(Tenancy::kLingerDone);
  } else {
    readers_.push_back(reader);
  }
}

// One socket at a time, so that a seal needs only one spare descriptor.
void ResetOnClose::apply(const Process& process) const {
  const Lender lender(process);
  for (const Tenant& reader : readers_) {
    uint32_t outcome = Tenancy::kLingerDone | Tenancy::kLingerFailed;
    if (const base::Descriptor socket = borrow(lender, reader)) {
      hold_option(socket.get(), SO_OOBINLINE, 1, std::equal_to(), reader);
      hold_option(socket.get(), SO_LINGER, linger{1, 0}, same_linger, reader);
      outcome = Tenancy::kLingerDone;
    }
    reader.state->fetch_or(outcome);
  }
}

void send_loans(const Process& process, const std::vector<Tenant>& senders) {
  const Lender lender(process);
  for (const Tenant& sender : senders) {
    with_loan(lender, sender, [](int socket) {
      // Leaving repair mode sends a probe even if the socket never entered it. It also clears SO_REUSEADDR.
      const int reuse = socket_option<int>(socket, SO_REUSEADDR);
      const int off = TCP_REPAIR_OFF;
      setsockopt(socket, IPPROTO_TCP, TCP_REPAIR, &off, sizeof off);
      if (reuse > 0) setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &reuse, sizeof reuse);
    });
  }
}

void widen_send_buffer(const Process& process, const Tenant& sender, uint32_t bytes) {
  with_loan(Lender(process), sender, [bytes](int socket) {
    constexpr int kSendBufferLocked = 1;
    const int locks = socket_option<int>(socket, SO_BUF_LOCK);
    if ((locks & kSendBufferLocked) != 0 || socket_option<uint32_t>(socket, SO_SNDBUF) >= bytes) return;
    const uint32_t half = bytes / 2;  // the kernel doubles it, and locks it
    setsockopt(socket, SOL_SOCKET, SO_SNDBUFFORCE, &half, sizeof half);
    setsockopt(socket, SOL_SOCKET, SO_BUF_LOCK, &locks, sizeof locks);
  });
}

void end_loan(const Tenant& sender) {
  constexpr int kTries = 8;  // honest parties set a few bits, once each
  uint32_t state = sender.state->load();
  for (int tries = 0; tries < kTries; ++tries) {
    if ((state & (Tenancy::kLingerBegun | Tenancy::kLingerWanted)) != Tenancy::kLingerBegun) return;
    // To a guest that stays, kLingerDone would say that the option is set.
    const uint32_t done = (state & Tenancy::kLeft) != 0 ? Tenancy::kLingerDone : 0;
    if (sender.state->compare_exchange(state, (state & ~Tenancy::kLingerBegun) | done)) return;
  }
}

}  // namespace nearwire::agent
