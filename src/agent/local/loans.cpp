#include "agent/local/loans.hpp"

#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "agent/channels/ending.hpp"
#include "agent/channels/lease.hpp"
#include "protocol/wire/marks.hpp"
#include "sockets/tickets.hpp"

namespace nearwire::agent {
namespace {

bool is_socket_of(const SlotEnd& end, int socket) {
  if (end.names[0] == 0) return socket_option<uint64_t>(socket, SO_COOKIE) == end.cookie;
  const wire::Ticket ticket = sockets::look_at_ticket(socket);
  return ticket.cookie == end.cookie && end.names == std::array<uint64_t, 2>{ticket.name, ticket.peers_name};
}

// The other side can forge an end for any socket. But it cannot mark that, and so hold up a departure.
bool may_be_socket_of(const SlotEnd& end, int socket) {
  struct flock mark {
    F_WRLCK, SEEK_SET, wire::kRingsMark.start, wire::kRingsMark.length, 0
  };
  return end.names[0] != 0 && socket_option<uint64_t>(socket, SO_COOKIE) == end.cookie &&
         sockets::look_at_ticket(socket).name == 0 && fcntl(socket, F_GETLK, &mark) == 0 &&
         mark.l_type != F_UNLCK && is_in_slot(end);
}

Loan lend(const Lender& lender, const SlotEnd& end, const std::function<void(int)>& use,
          std::optional<int> heirs = {}) {
  // The guest may move the socket to another descriptor meanwhile.
  constexpr int kTries = 3;
  for (int tries = 0; tries < kTries && end.cookie != kNoCookie && is_in_slot(end); ++tries) {
    const int descriptor = heirs.value_or(end.shared().descriptor.load());
    const base::Descriptor socket = lender.borrow(descriptor);
    if (!socket && (errno != EBADF || !lender)) return Loan::kRefused;
    if (is_socket_of(end, socket.get()) && is_in_slot(end)) {
      use(socket.get());
      return Loan::kMade;
    }
    if (may_be_socket_of(end, socket.get())) return Loan::kUnproved;
    if (heirs || end.shared().descriptor.load() == descriptor) break;
  }
  return Loan::kNeedless;
}

// Loans can overlap, so End::is_borrowed counts them. A search for orphans may have cleared it meanwhile.
void count_out(const SlotEnd& end) {
  constexpr int kTries = 32;  // a guest can keep changing it
  uint8_t loans = end.shared().is_borrowed.load();
  for (int tries = 0; tries < kTries && loans != 0; ++tries) {
    if (end.shared().is_borrowed.compare_exchange(loans, loans - 1)) return;
  }
}

}  // namespace

// A claim that is half done has an end that has not left, and the last connection's cookie.
bool is_in_slot(const SlotEnd& end) {
  if (end.names[0] == 0) return !end.shared().has_left();
  return end.shared().hold.load() == channel::Hold::kAttached && end.shared().cookie == end.cookie;
}

Loan with_loan(const Lender& lender, const SlotEnd& end, const std::function<void(int)>& use,
               std::optional<int> descriptor) {
  end.shared().is_borrowed.fetch_add(1);
  // The same connection may have left the sealed slot, and claimed it again.
  const auto seal_and_use = [&](int socket) {
    seal_slot(*end.memory, end.slot);
    use(socket);
  };
  const Loan loan = lend(lender, end, seal_and_use, descriptor);
  count_out(end);
  return loan;
}

bool with_own_descriptors(const std::function<void()>& work) try {
  bool has_table = false;
  std::jthread([&] {
    has_table = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0;
    if (has_table) work();
  }).join();
  return has_table;
} catch (const std::system_error&) {
  return false;
}

void force_send_buffer(int socket, uint32_t bytes) {
  const int locks = socket_option<int>(socket, SO_BUF_LOCK);
  const uint32_t half = bytes / 2;  // the kernel doubles it, and locks it
  setsockopt(socket, SOL_SOCKET, SO_SNDBUFFORCE, &half, sizeof half);
  setsockopt(socket, SOL_SOCKET, SO_BUF_LOCK, &locks, sizeof locks);
}

void with_loan_if_undisturbed(const Lender& lender, const SlotEnd& end, const std::function<void(int)>& use) {
  if (end.shared().hold.load() != channel::Hold::kAttached || !end.shared().is_borrowed.replace(0, 1)) return;
  lend(lender, end, use);
  count_out(end);
}

void widen_buffer(const Process& process, const SlotEnd& sender, const wire::Widen& message) {
  constexpr int kSendBufferLocked = 1;
  const uint32_t bytes = std::min(message.bytes, wire::Widen::kMostBytes);
  with_loan_if_undisturbed(Lender(process), sender, [bytes](int socket) {
    if ((socket_option<int>(socket, SO_BUF_LOCK) & kSendBufferLocked) == 0 &&
        socket_option<uint32_t>(socket, SO_SNDBUF) < bytes)
      force_send_buffer(socket, bytes);
  });
}

}  // namespace nearwire::agent

#ifdef __SANITIZE_THREAD__
// It takes all threads to share one table of descriptors, and so two files with one number for the same file.
extern "C" const char* __tsan_default_suppressions() {
  return "race:with_own_descriptors\n";
}
#endif
