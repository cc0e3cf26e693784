#include "guest/link/session.hpp"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/un.h>

#include <algorithm>

#include "guest/process/taking.hpp"
#include "guest/process/witness.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/socket/offers.hpp"
#include "guest/wait/epoll_bells.hpp"
#include "guest/wait/epoll_sharing.hpp"
#include "guest/wait/poll.hpp"

namespace nearwire::guest {

wire::Mailbox* mailbox;

namespace {

using wire::Mailbox;

constexpr int64_t kFirstRetry = 2 * kMillisecond;
constexpr int64_t kLastRetry = 500 * kMillisecond;

int agent = -1;
int mailbox_file = -1;
int bell = -1;
bool agent_is_gone;  // it died. Channels carry on until its successor is there
Atomic<int64_t> retry_at;
int64_t retry_delay = kFirstRetry;
wire::Reason barrier;
Atomic<uint32_t> threads;
// Sharing the mailbox replaces its pages, and would lose what other threads add to them meanwhile.
Atomic<bool> mailbox_is_shared;
PrivateAtomic<uint64_t> early_tcp_bytes;

void move_early_bytes() {
  totals().tcp_bytes.fetch_add(early_tcp_bytes.exchange(0));
}

// Returns the bytes written that no agent has counted.
wire::Totals uncounted() {
  wire::Totals sum{};
  for (const wire::Totals& shard : mailbox->totals) {
    sum.ring_bytes.fetch_add(shard.ring_bytes.load());
    sum.tcp_bytes.fetch_add(shard.tcp_bytes.load());
  }
  sum.ring_bytes.fetch_sub(mailbox->counted.ring_bytes.load());
  sum.tcp_bytes.fetch_sub(mailbox->counted.tcp_bytes.load());
  return sum;
}

bool share_mailbox() {
  if (mailbox_file >= 0) return true;
  if (!file_may_hold(sizeof(Mailbox))) return false;
  mailbox_file = make_private(sys(SYS_memfd_create, wire::kMailboxName, MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const wire::Totals carried = uncounted();
  if (mailbox_file < 0 || sys(SYS_ftruncate, mailbox_file, sizeof(Mailbox)) != 0 ||
      sys(SYS_fcntl, mailbox_file, F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0 ||
      map_memory(sizeof(Mailbox), MAP_SHARED, mailbox_file, mailbox) == nullptr) {
    close_private(mailbox_file);
    return false;
  }
  sys(SYS_madvise, mailbox, sizeof(Mailbox), MADV_DONTDUMP);
  mailbox->wire_version = wire::kVersion;
  mailbox->reason.store(static_cast<uint32_t>(barrier));
  totals().ring_bytes.fetch_add(carried.ring_bytes.load());
  totals().tcp_bytes.fetch_add(carried.tcp_bytes.load());
  mailbox_is_shared.store(true);
  move_early_bytes();
  for (const Socket& socket : sockets) fill_record(socket);
  return true;
}

union Incoming {
  wire::Type type;
  wire::Grant grant;
  wire::Attach attach;
  wire::Refuse refuse;
  wire::Taken taken;
};

void accept_grant(const wire::Grant& grant, const msghdr& header) {
  int descriptors[3] = {-1, -1, -1};
  if (const cmsghdr* control = CMSG_FIRSTHDR(&header);
      control != nullptr && control->cmsg_type == SCM_RIGHTS) {
    __builtin_memcpy(descriptors, CMSG_DATA(control),
                     std::min(control->cmsg_len - CMSG_LEN(0), sizeof descriptors));
  }
  const auto side = static_cast<uint16_t>(grant.side % 2);
  const bool accepted = map_channel(grant.channel, side, descriptors);
  if (!send_to_agent(wire::Mapped{.side = side, .accepted = accepted, .channel = grant.channel}))
    end_session();
}

void read_messages() {
  while (agent >= 0) {
    Incoming message{};
    iovec body{&message, sizeof message};
    alignas(cmsghdr) char control[CMSG_LEN(3 * sizeof(int))]{};
    msghdr header{nullptr, 0, &body, 1, control, sizeof control, 0};
    if (sys(SYS_recvmsg, agent, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC) <= 0) return;
    if (message.type == wire::Type::kGrant) accept_grant(message.grant, header);
    if (message.type == wire::Type::kAttach) accept_slot(message.attach);
    if (message.type == wire::Type::kRefuse) accept_refusal(message.refuse);
    if (message.type == wire::Type::kTaken) accept_taking(message.taken);
  }
}

}  // namespace

uint32_t thread_number() {
  Thread& thread = front::this_thread();
  if (thread.number == 0) thread.number = threads.fetch_add(1) + 1;
  return thread.number;
}

void add_tcp_bytes(size_t bytes) {
  if (mailbox_is_shared.load()) {
    totals().tcp_bytes.fetch_add(bytes);
    return;
  }
  early_tcp_bytes.fetch_add(bytes);
  if (mailbox_is_shared.load()) move_early_bytes();
}

bool map_mailbox() {
  if (mailbox == nullptr) mailbox = static_cast<Mailbox*>(map_private(sizeof(Mailbox)));
  return mailbox != nullptr;
}

void fill_record(const Socket& socket) {
  const bool shown = socket.kind == File::Kind::kSocket && !socket.listening && socket.descriptor >= 0;
  wire::SocketRecord& record = record_of(socket);
  record.descriptor.store_release(shown ? socket.descriptor : 0);
  record.reason.store_release(static_cast<uint32_t>(reason_for_tcp(socket)));
  if (mailbox->socket_limit.load() <= sockets.index_of(socket))
    mailbox->socket_limit.store(sockets.index_of(socket) + 1);
}

int process_bell() {
  return bell;
}

int make_process_bell() {
  if (bell >= 0) return bell;
  bell = make_private(sys(SYS_socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (bell >= 0) ring_bell(bell);
  return bell;
}

long connect_to_agent(int flags) {
  const long socket = sys(SYS_socket, AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | flags, 0);
  if (socket < 0) return socket;
  sockaddr_un address{AF_UNIX, {}};
  __builtin_memcpy(address.sun_path + 1, wire::kAgentAddress, sizeof wire::kAgentAddress - 1);
  long result =
      sys(SYS_connect, socket, &address, offsetof(sockaddr_un, sun_path) + sizeof wire::kAgentAddress);
  // Anyone in the VM can take the name while no agent has it. An agent is root, or outside the VM's
  // processes.
  ucred peer{};
  if (result == 0 && !(get_option(static_cast<int>(socket), SOL_SOCKET, SO_PEERCRED, peer) &&
                       (peer.uid == 0 || peer.pid == 0))) {
    result = -EPERM;
  }
  if (result != 0) sys(SYS_close, socket);
  return result == 0 ? socket : result;
}

bool send_with_descriptors(long socket, const void* message, size_t size, int first, int second) {
  const int descriptors[] = {first, second};
  iovec body{const_cast<void*>(message), size};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof descriptors)] = {};
  const size_t bytes = second < 0 ? sizeof first : sizeof descriptors;
  const msghdr header{nullptr, 0, &body, 1, control, CMSG_SPACE(bytes), 0};
  cmsghdr& rights = *CMSG_FIRSTHDR(&header);
  rights.cmsg_len = CMSG_LEN(bytes);
  rights.cmsg_level = SOL_SOCKET;
  rights.cmsg_type = SCM_RIGHTS;
  __builtin_memcpy(CMSG_DATA(&rights), descriptors, sizeof descriptors);
  return sys(SYS_sendmsg, socket, &header, MSG_DONTWAIT | MSG_NOSIGNAL) > 0;
}

bool session_is_due() {
  if (agent >= 0 && !agent_is_gone) return false;
  return barrier != wire::Reason::kSeccomp && barrier != wire::Reason::kDescriptors &&
         rough_now() >= retry_at.load();
}

bool begin_session() {
  if (!session_is_due()) return agent >= 0 && !agent_is_gone;
  retry_at.store(rough_now() + retry_delay);
  retry_delay = std::min(retry_delay * 2, kLastRetry);
  const long connected = connect_to_agent(SOCK_NONBLOCK);
  if (connected < 0) return false;
  end_session();
  agent = make_private(connected);
  if (agent >= 0 && make_process_bell() >= 0 && share_mailbox()) {
    mailbox->notices.store(0);
    mailbox->bell_descriptor.store(bell);
    const wire::Hello hello{.wire_version = wire::kVersion, .layout_version = channel::kLayoutVersion};
    if (send_with_descriptors(agent, &hello, sizeof hello, mailbox_file, bell)) return true;
  }
  close_private(agent);
  return false;
}

bool send_to_agent(const void* message, size_t size) {
  if (agent < 0 || agent_is_gone) return false;
  const long result = sys(SYS_sendto, agent, message, size, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
  if (result < 0 && result != -EAGAIN) agent_is_gone = true;
  return result > 0;
}

bool session_has_room_for_offer() {
  uint32_t capacity = 0;
  return get_option(agent, SOL_SOCKET, SO_SNDBUF, capacity) &&
         queued_bytes(agent, TIOCOUTQ) < capacity / 4 * 3;
}

bool has_agent() {
  return agent >= 0 && !agent_is_gone;
}

bool agent_has_caught_up() {
  return has_agent() && queued_bytes(agent, TIOCOUTQ) == 0;
}

void end_session() {
  live_mappings.for_each(unmap_channel);
  close_private(agent);
  agent_is_gone = false;
  void_offers();
}

void give_up_descriptors(int needed) {
  end_session();
  close_sleepers();
  dismiss_witnesses();
  for (EpollSet& set : epoll_sets) close_own_sets(set);
  close_private(mailbox_file);
  // The bell has just been used to wake epoll sets for the residues, and closing it would take that back.
  const bool any_residue = std::any_of(sockets.begin(), sockets.end(),
                                       [](const Socket& socket) { return socket.residue.load() != nullptr; });
  if (any_residue && bell != needed) return;
  int old = bell;
  bell = any_residue ? private_copy(old) : -1;
  close_private(old);
}

void forget_session() {
  forget_mappings();
  close_private(agent);
  close_private(mailbox_file);
  close_private(bell);
  if (mailbox != nullptr) map_private(sizeof(Mailbox), mailbox);
  mailbox_is_shared.store(false);
  early_tcp_bytes.store(0);
  agent_is_gone = false;
  retry_at.store(0);
  retry_delay = kFirstRetry;
}

void read_notices() {
  if (in_vfork_child(front::this_thread())) return;  // it would open and close descriptors in the wrong table
  const Locked locked(process_lock);
  const uint32_t notices = mailbox->notices.exchange(0);
  if ((notices & Mailbox::kFins) != 0) review_fins();
  if (notices == Mailbox::kFins) return;
  review_ended_mappings();
  // Only an agent that speaks this version leaves notices, so it is worth coming back to soon.
  retry_delay = kFirstRetry;
  if ((notices & Mailbox::kHungUp) != 0) {
    end_session();
    retry_at.store(0);
    // A write that spanned the migration may be the last, and no later one would begin a session to count it.
    const wire::Totals owed = uncounted();
    if (owed.ring_bytes.load() + owed.tcp_bytes.load() > 0) begin_session();
    return;
  }
  if ((notices & Mailbox::kSeals) != 0) {
    live_mappings.for_each([](Mapping& mapping) {
      if (mapping.sealed()) unmap_channel(mapping);
    });
  }
  if ((notices & Mailbox::kMessages) != 0) read_messages();
  check_registrations();
}

bool ask_for_blocks(const Mapping& mapping) {
  if (!process_lock.try_lock()) return false;  // out of order: the caller holds a socket's lock
  Atomic<uint32_t>& starved = mapping.shared->header.starved;
  const bool asked =
      starved.exchange(1) != 0 || send_to_agent(wire::Grow{.unused = 0, .channel = mapping.id});
  if (!asked && !agent_is_gone) starved.store(0);
  process_lock.unlock();
  return asked;
}

wire::Reason process_barrier() {
  return barrier;
}

void set_process_barrier(wire::Reason reason) {
  report_spread();
  if (barrier != wire::Reason::kSeccomp) barrier = reason;
  if (mailbox != nullptr) mailbox->reason.store(static_cast<uint32_t>(barrier));
}

}  // namespace nearwire::guest
