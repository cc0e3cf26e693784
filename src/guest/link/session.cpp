#include "guest/link/session.hpp"

#include <sys/ioctl.h>

#include <algorithm>

#include "guest/link/far_addresses.hpp"
#include "guest/link/home.hpp"
#include "guest/link/meeting.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/signals.hpp"
#include "guest/sys/standard_numbers.hpp"
#include "protocol/wire/ticket.hpp"

namespace nearwire::guest {
namespace {

using wire::Mailbox;

constexpr int64_t kFirstRetry = 2 * kMillisecond;
constexpr int64_t kLastRetry = 500 * kMillisecond;

int agent = -1;
int stranger = -1;  // becomes `agent` once its other end has proved to be one
int bell = -1;
bool awaits_proof;   // `agent` is root's, and nothing that it says counts yet
bool agent_is_gone;  // a message could not be sent, and what the agent had queued is still to be read
Atomic<int64_t> retry_at;
int64_t retry_delay;  // the last one, or 0
wire::Reason barrier;

bool send_mapped(const wire::Grant& grant, bool accepted) {
  const wire::Mapped answer{.side = static_cast<uint16_t>(grant.side % 2),
                            .accepted = accepted,
                            .channel = grant.channel,
                            .desk = grant.desk};
  if (send_to_agent(answer)) return true;
  // A living agent would wait for the answer for ever.
  if (has_agent()) post_notice(Mailbox::kSessionStuck);
  return false;
}

std::span<int> descriptors_in(const msghdr& header) {
  cmsghdr* control = CMSG_FIRSTHDR(&header);
  if (control == nullptr || control->cmsg_type != SCM_RIGHTS) return {};
  return {reinterpret_cast<int*>(CMSG_DATA(control)), (control->cmsg_len - CMSG_LEN(0)) / sizeof(int)};
}

// False if the channel is not mapped after all. A successor of the agent may have looked for the process's
// channels already, so one is kept only if the agent that made it has been told.
bool accept_grant(const wire::Grant& grant, const msghdr& header) {
  int descriptors[3] = {-1, -1, -1};
  std::copy_n(descriptors_in(header).begin(), std::min(descriptors_in(header).size(), std::size(descriptors)),
              descriptors);
  Mapping* mapping = map_channel(grant, descriptors, agent);
  const bool was_told = send_mapped(grant, mapping != nullptr);
  if (mapping != nullptr && !was_told) end_mapping(*mapping);
  return mapping != nullptr && was_told;
}

long receive_with_descriptors(msghdr& header) {
  const GuestTakesNumbers taking;
  const size_t room = header.msg_controllen;
  long size = 0;
  // The kernel can report the end ahead of a message that came just before it.
  for (int look = 0; size == 0 && look < 2; ++look) {
    header.msg_controllen = room;
    size = sys(SYS_recvmsg, agent, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  }
  if (size <= 0) return size;
  for (int& descriptor : descriptors_in(header)) descriptor = static_cast<int>(taking.move_far(descriptor));
  return size;
}

bool send_hello() {
  const int mailbox_file = make_process_bell() >= 0 ? share_mailbox() : -1;
  if (mailbox_file < 0) return false;
  mailbox->is_tied.store(listen_for_rousing() ? 1 : 0);
  mailbox->bell_descriptor.store(bell);
  // The agent reads the process's name there.
  wire::ask_for_ticket(wire::Question::kSign, [](void* value, socklen_t* size) {
    sys(SYS_getsockopt, bell, SOL_SOCKET, SO_COOKIE, value, size);
  });
  const wire::Hello hello{.wire_version = wire::kVersion,
                          .layout_version = channel::kLayoutVersion,
                          .keeps_channels = !live_mappings.empty()};
  if (!send_with_descriptors(agent, &hello, sizeof hello, mailbox_file, bell)) return false;
  post_notice(Mailbox::kRecordsLost);  // their cookies, if the process has been restored
  return true;
}

}  // namespace

int process_bell() {
  return bell;
}

int make_process_bell() {
  if (bell >= 0) return bell;
  bell = make_private(open_own(SYS_socket, AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  if (bell >= 0) ring_bell(bell);
  return bell;
}

void move_process_bell() {
  int old = std::exchange(bell, private_copy(bell));
  mailbox->bell_descriptor.store(bell);
  close_private(old);
}

void close_process_bell() {
  close_private(bell);
}

bool session_is_due() {
  return agent < 0 && barrier != wire::Reason::kSeccomp && barrier != wire::Reason::kDescriptors &&
         rough_now() >= retry_at.load();
}

bool begin_session() {
  if (!session_is_due()) return has_agent();
  if (retry_delay == kLastRetry) leave_home_if_agent_is_silent();
  retry_delay = std::clamp(retry_delay * 2, kFirstRetry, kLastRetry);
  retry_at.store(rough_now() + retry_delay);
  if (stranger < 0) stranger = make_private(dial_for_session(SOCK_NONBLOCK));
  if (stranger < 0) return false;
  const Identity identity = identify(stranger);
  awaits_proof = identity == Identity::kNotYetKnown;
  if (awaits_proof && !is_roots(stranger)) return false;
  agent = std::exchange(stranger, -1);
  if (identity == Identity::kImpostor || !send_hello()) close_private(agent);
  return has_agent();
}

void expect_agent() {
  retry_at.store(0);
  retry_delay = 0;
}

bool send_to_agent(const void* message, size_t size) {
  if (!has_agent()) return false;
  const long result = sys(SYS_sendto, agent, message, size, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
  if (result == -EPIPE || result == -ECONNRESET) {
    agent_is_gone = true;
    post_notice(Mailbox::kAgentGone);
  }
  return result > 0;
}

bool session_has_room_for_offer() {
  uint32_t capacity = 0;
  return get_option(agent, SOL_SOCKET, SO_SNDBUF, capacity) &&
         queued_bytes(agent, TIOCOUTQ) < capacity / 4 * 3;
}

std::optional<AgentMessage> receive_from_agent() {
  if (agent >= 0 && awaits_proof) {
    const Identity identity = identify(agent);
    if (identity == Identity::kNotYetKnown) return std::nullopt;
    if (identity == Identity::kImpostor) close_session();
    awaits_proof = false;
  }
  while (agent >= 0) {
    AgentMessage message{};
    iovec body{&message, sizeof message};
    alignas(cmsghdr) char control[CMSG_LEN(wire::Introduction::kMost * sizeof(int))]{};
    msghdr header{nullptr, 0, &body, 1, control, sizeof control, 0};
    const long size = receive_with_descriptors(header);
    // An agent that dies on unread requests leaves this error in front of the messages that it had sent.
    if (size == -ECONNRESET) continue;
    if (size == 0) close_session();
    if (size <= 0) break;
    if (message.type == wire::Type::kIntroduction)
      return introduce(message.introduction, descriptors_in(header)), message;
    if (message.type != wire::Type::kGrant) {
      for (const int descriptor : descriptors_in(header)) sys(SYS_close, descriptor);
      return message;
    }
    if (accept_grant(message.grant, header)) return message;
  }
  return std::nullopt;
}

bool has_agent() {
  return agent >= 0 && !agent_is_gone;
}

void close_session() {
  forget_strangers();
  forget_far_addresses();
  close_private(stranger);
  close_private(agent);
  agent_is_gone = false;
  post_notice(Mailbox::kOffersLost);
}

void forget_session() {
  forget_mappings();
  forget_family();
  forget_strangers();
  forget_far_addresses();
  close_private(stranger);
  close_private(agent);
  close_private(bell);
  agent_is_gone = false;
  expect_agent();
}

bool ask_for_blocks(const Mapping& mapping) {
  if (front::this_thread().in_vfork || !process_lock.try_lock()) return false;
  begin_session();  // with the agent's successor, if the first try came too soon
  Atomic<uint32_t>& starved = mapping.shared->header.starved;
  // With no agent it stays set, and a successor clears it.
  if (starved.exchange(1) == 0 && !send_to_agent(wire::Grow{.channel = mapping.id}) && has_agent())
    starved.store(0);
  process_lock.unlock();
  return true;
}

wire::Reason process_barrier() {
  return barrier;
}

void set_process_barrier(wire::Reason reason) {
  if (barrier != wire::Reason::kSeccomp) barrier = reason;
  mailbox->reason.store(static_cast<uint32_t>(barrier));
}

}  // namespace nearwire::guest
