#include "guest/process/identity.hpp"

#include "guest/process/following.hpp"

namespace nearwire::guest {
namespace {

// A hash table with chains. A link is 1 more than a socket's index, or 0 at the end of a chain.
uint32_t first_links[4096];
Atomic<bool> is_built;  // set last, since the child of a vfork may be killed as it builds the table

// Two machines count their cookies alike, so one alone could come again.
Socket* witness;
uint32_t witness_inode;

uint32_t followed;  // how many sockets have a descriptor
uint32_t changes;   // of any socket's descriptor

// The kernel counts cookies up, so their low bits are spread well.
uint32_t& chain_for(uint64_t cookie) {
  return first_links[cookie % std::size(first_links)];
}

void link_in(Socket& socket) {
  socket.identity.next = std::exchange(chain_for(socket.identity.cookie), socket.index() + 1);
}

Socket* find(uint64_t cookie) {
  for (uint32_t link = chain_for(cookie); link != 0; link = sockets.at(link - 1)->identity.next) {
    if (Socket* socket = sockets.at(link - 1); socket->identity.cookie == cookie) return socket;
  }
  return nullptr;
}

bool is_followed(const Socket& socket) {
  return socket.kind == File::Kind::kSocket && socket.descriptor_count > 0;
}

bool bears_witness(int descriptor) {
  return cookie_of(descriptor) == witness->identity.cookie && inode_of(descriptor) == witness_inode;
}

// No process is dumped with a channel that is in use.
bool may_be_restored(const Socket& socket, uint64_t cookie) {
  int protocol = 0;
  return cookie != 0 && (!socket.is(State::kRing) || socket.mapping->sealed()) && find(cookie) == nullptr &&
         get_option(socket.descriptor, SOL_SOCKET, SO_PROTOCOL, protocol) && protocol == IPPROTO_TCP;
}

// Only the sockets that `is_readable` accepts have their descriptors in the caller's table. Those that have
// kept their cookies come first, since a copy of one may have taken another socket's number unseen.
template <typename IsReadable>
void read_cookies(IsReadable is_readable) {
  is_built.store(false);
  witness = nullptr;
  __builtin_memset(first_links, 0, sizeof first_links);
  for (Socket& socket : sockets) {
    if (!is_followed(socket)) continue;
    SocketIdentity& identity = socket.identity;
    identity.has_other_file = is_readable(socket) && cookie_of(socket.descriptor) != identity.cookie;
    if (!identity.has_other_file) link_in(socket);
  }
  for (Socket& socket : sockets) {
    if (!is_followed(socket) || !socket.identity.has_other_file) continue;
    if (const uint64_t cookie = cookie_of(socket.descriptor); may_be_restored(socket, cookie)) {
      socket.identity.cookie = cookie;
      socket.holders.note_restore(cookie);
      // Of the relatives' marks on one socket, CRIU restores only the first.
      if (socket.holders.has_relatives()) socket.holders.disown(socket.descriptor);
      socket.offering.direct_calls = socket.direct_calls_left = 0;  // so that its next call offers it
      socket.identity.has_other_file = false;
    }
    link_in(socket);
  }
  is_built.store(true);
}

void make_witness(Socket& socket) {
  witness_inode = inode_of(socket.descriptor);
  witness = &socket;
}

// While all cookies are known to be right. The kernel keeps the low numbers in use, so the search is short.
void choose_witness() {
  witness = nullptr;
  for (int descriptor = 0; followed > 0 && descriptor < descriptor_limit(); ++descriptor) {
    Socket* socket = socket_at(descriptor);
    if (socket != nullptr && !socket->identity.has_other_file) return make_witness(*socket);
  }
}

void check_identities() {
  if (followed == 0 || !may_follow_descriptors()) return;
  if (witness != nullptr && bears_witness(witness->descriptor)) return;
  read_cookies([](const Socket& /*socket*/) { return true; });
  choose_witness();
}

}  // namespace

// No process is dumped in a session, so any socket that was offered in an earlier one can tell.
void renew_offered_cookies() {
  bool is_restored = false;
  for (Socket& socket : sockets) {
    if (!is_followed(socket) || socket.offering.cookie == 0 || socket.is(State::kOffered)) continue;
    if (!is_restored && cookie_of(socket.descriptor) == socket.offering.cookie) return;
    if (!std::exchange(is_restored, true)) check_identities();
    socket.offering.cookie = socket.identity.cookie;
  }
}

void notice_restore() {
  if (!in_vfork_child(front::this_thread())) check_identities();
}

void check_identities_before_vfork(Thread& thread) {
  check_identities();
  thread.vfork_loan.changes_before = changes;
  thread.vfork_loan.has_checked_identities = false;
}

// The process may have been dumped between its parent's check and the vfork. The parent's other threads may
// have changed descriptors since then, and it makes a whole check of its own later.
void check_identities_in_vfork_child() {
  VforkLoan& loan = front::this_thread().vfork_loan;
  if (std::exchange(loan.has_checked_identities, true) || followed == 0) return;
  const Locked locked(process_lock);
  if (witness != nullptr && bears_witness(witness->descriptor)) return;
  read_cookies([&loan](const Socket& socket) {
    return static_cast<int32_t>(socket.identity.changed_at - loan.changes_before) <= 0;
  });
}

Socket* socket_with_cookie(uint64_t cookie) {
  if (cookie == 0 || followed == 0) return nullptr;
  notice_restore();
  if (!is_built.load()) read_cookies([](const Socket& /*socket*/) { return false; });
  return find(cookie);
}

// A security module may refuse the question.
bool was_closed_unseen(Socket& socket, int descriptor) {
  const auto has_other_file = [&] {
    uint64_t cookie = 0;
    socklen_t size = sizeof cookie;
    const long result = sys(SYS_getsockopt, descriptor, SOL_SOCKET, SO_COOKIE, &cookie, &size);
    return result == 0 ? cookie != socket.identity.cookie : result == -EBADF || result == -ENOTSOCK;
  };
  if (socket.identity.cookie == 0 || !has_other_file()) return false;
  const Locked locked(process_lock);
  if (file_at(descriptor) != &socket || !may_follow_descriptors()) return false;
  check_identities();
  return has_other_file();
}

void begin_identity(Socket& socket) {
  socket.identity = {.cookie = socket.holders.cookie(), .changed_at = ++changes};
  ++followed;
  if (!is_built.load()) return;
  link_in(socket);
  if (followed == 1) make_witness(socket);
}

void note_new_descriptor(Socket& socket) {
  socket.identity.changed_at = ++changes;
}

void end_identity(Socket& socket, int last) {
  --followed;
  if (!is_built.load()) return;
  uint32_t* link = &chain_for(socket.identity.cookie);
  while (*link != 0 && *link != socket.index() + 1) link = &sockets.at(*link - 1)->identity.next;
  if (*link != 0) *link = socket.identity.next;
  if (witness != &socket) return;
  last >= 0 && bears_witness(last) ? choose_witness() : static_cast<void>(witness = nullptr);
}

}  // namespace nearwire::guest
