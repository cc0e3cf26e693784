// What a guest and its host's agent say to each other. The guest never waits for an answer.
//
// A process connects (SOCK_SEQPACKET) to the abstract address kAgentAddress in its own network namespace, and
// sends Hello. That begins a session, which ends when either closes the socket. A guest closes it only by
// dying or after leaving all its slots. An agent that closes it has sealed the process's channels, and sets
// Mailbox::kHungUp. One that dies has not: its successor adopts them, and sets that notice.
//
//   Offer    ->   from each end of a connection. The agent keeps an offer until it is paired or refused, the
//                 session ends, or another names the same descriptor. So an offer whose peer is on another
//                 host gets no answer, and is paired when that peer arrives and offers.
//   <- Grant      if the two (process, lane) pairs share no channel with a free slot
//   Mapped   ->   from both. Only then does the agent enable the channel, by giving out its slots.
//   <- Attach     to both. An end that no longer wants the slot marks it left; the other end offers again.
//
// After each message the agent sets Mailbox::kMessages. It does not wake the guest, which looks at its next
// call. To seal a channel, the agent seals every ring it gave out, recalls each run (channel/recall.hpp),
// sets Header::kSealed, wakes the futex sleepers of every such ring, and then for each side sets
// Mailbox::kSeals and rings the process's bell.
//
// A bell is an unconnected Unix datagram socket, shut down for reading. It is always readable, and is watched
// edge-triggered. Ringing it is shutdown(SHUT_RD) again: that wakes the watchers, queues nothing, and, unlike
// a write to an eventfd, cannot be made to block by whoever else holds it.
//
// Programs outlive agents, so either side may be of a later release. These rules leave it room:
//
//   A message may be longer than its structure here, and the receiver ignores the rest. A release that
//   lengthens one must go on accepting the shorter form.
//   In a session, a message of an unknown type is skipped, and its descriptors are closed.
//   Unknown flags and notices are ignored. An unknown Reason is a refusal like any other.
//   What the other side must not ignore needs a bit in its word of features (Mailbox, channel::Channel), and
//   is used only if that bit is set.
#pragma once

#include <array>
#include <cstdint>

namespace nearwire::wire {

// Raising this sends every running program to TCP at the upgrade. Do so only for a change that the rules
// above cannot express.
inline constexpr uint32_t kVersion = 8;

// The abstract address, without its leading zero byte and with no trailing one.
inline constexpr char kAgentAddress[] = "nearwire-agent";

// A process with more peers than this reaches the rest over TCP.
inline constexpr uint32_t kMostChannels = 1024;

enum class Type : uint32_t {
  kHello = 1,
  kOffer,
  kMapped,
  kGrow,
  kRecall,
  kGrant,
  kAttach,
  kRefuse,
  kRecallSocket,
  kChallenge = 12,
  kWiden,
  kFar,
  kProbe,
  kMeet,
  kDecline,
  kIntroduction,
};

// Sent first, by a guest that cannot see that the other end is root. The agent
// sends it back with the guest's own process id as its SCM_CREDENTIALS. The kernel allows that only to an
// administrator of a PID namespace that contains the guest. What follows is then the connection's first
// message.
struct Challenge {
  Type type = Type::kChallenge;
};

// Carries two descriptors: the mailbox (a memfd sealed against shrinking) and the process's bell. If a
// version is not the agent's own, the agent closes the socket without touching the mailbox, and the process
// stays on TCP.
struct Hello {
  Type type = Type::kHello;
  uint32_t wire_version;
  uint32_t layout_version;
  // 1 if the process still has every unsealed channel that it had in its last session, and 0 if it has none.
  uint32_t keeps_channels = 0;
};

struct Endpoint {
  uint8_t address[16];  // IPv4 in its mapped form, ::ffff:a.b.c.d
  uint16_t port;        // in host order
  uint16_t unused;
};

// What one process has of a socket.
struct References {
  uint16_t descriptors;
  uint16_t registrations;  // in epoll sets

  bool operator==(const References&) const = default;
};

// Only from the one process that holds the socket (guest/socket/holders.hpp).
struct Offer {
  // NEARWIRE_EAGER: the other end may be in this same process, or at an address of the VM that is not
  // registered.
  static constexpr uint8_t kWithinVm = 2;
  // No offer has this lane. It stands for the channels whose guests take their slots by themselves.
  static constexpr uint32_t kLaneOfClaims = ~0U;

  Type type = Type::kOffer;
  uint8_t flags;
  uint8_t unused[3];
  uint64_t token;   // the guest's own, returned in Attach or Refuse
  uint64_t cookie;  // SO_COOKIE
  int32_t descriptor;
  // Zeros if the guest knows that it is the only holder. Otherwise the agent refuses the offer unless the
  // kernel counts just these.
  References references;
  uint32_t lane;      // connections of different lanes get different channels, so that threads share little
  int32_t interface;  // SO_BINDTOIFINDEX, without which the kernel does not find a socket that has one
  Endpoint local;
  Endpoint remote;
};

// The sender has a connection with the process of that name, by its ticket (ticket.h), and no room in a
// channel with it. The answer is a Grant, an Introduction or a Decline. It comes once that process has asked
// for one in the sender's VM, or if their families have a channel.
struct Meet {
  static constexpr int64_t kRepeatMs = 1000;
  // The first Meet of a session decides its family. The guest ends the session if its rights change.
  static constexpr uint8_t kIsNotDumpable = 1;
  static constexpr uint8_t kKeepsApart = 2;
  // The agent hears no other from a process that it has not let in, which may not know that yet.
  static constexpr uint8_t kIsBusy = 4;

  Type type = Type::kMeet;
  uint16_t may_be_itself;  // NEARWIRE_EAGER
  uint8_t flags = 0;
  uint8_t lane = 0;  // whose desk it wants, beside that of lane 0
  uint64_t name;
  uint64_t netns;  // of the other socket
};

// The guest offers its connections with that process for a while, unless there is a reason.
struct Decline {
  Type type = Type::kDecline;
  uint32_t reason = 0;  // a Reason for which offers would be refused too
  uint64_t name;
};

// Gives a desk, and carries three descriptors: the channel's memfd, the desk's bell and that of a desk of the
// other side. If both sides are one process, it gets two Grants.
struct Grant {
  Type type = Type::kGrant;
  uint32_t side;
  uint64_t channel;  // unique among all that this agent grants
  // Both are 0 unless the other side has a kernel of its own. The descriptors are then device memory that
  // ends after so many blocks, an eventfd, and the device's registers, where this value rings the other side.
  uint32_t most_blocks = 0;
  uint32_t doorbell_value = 0;
  // The rest are 0 unless the guests take its slots by themselves.
  uint64_t peers_name = 0;
  uint64_t peers_netns = 0;
  uint16_t desk = 0;
  uint16_t peers_desk = 0;
  uint16_t lane = 0;
  uint16_t maps_whole = 0;  // the guest must map all of the pool, whose growth then never waits for it
};

// Tells a desk of more desks of the other side, and carries their bells in the same order.
struct Introduction {
  static constexpr uint32_t kMost = 16;

  Type type = Type::kIntroduction;
  uint16_t side;
  uint16_t desk;
  uint64_t channel;
  uint64_t peers_desks = 0;  // a bit for each
  std::array<uint64_t, kMost> names{};
};

// With `accepted` 0 the guest has no room for the channel: the agent drops the desk, and refuses any offers.
struct Mapped {
  Type type = Type::kMapped;
  uint16_t side;
  uint16_t accepted;
  uint64_t channel;
  uint64_t desk = 0;
};

struct Attach {
  Type type = Type::kAttach;
  uint16_t side;
  uint16_t slot;
  uint64_t channel;
  uint64_t token;
  // For at least this long, the connection has been on the same network, and that has not changed.
  uint32_t settled_ms = 0;
  uint32_t network_changes = 0;  // the channel's count just then
  uint32_t unused = 0;
  // If the socket was in the file from which its VM was last restored, that restore's number. Otherwise 0.
  uint32_t restore = 0;
};

// As a rule the agent has dropped the offer. The guest offers again later, ever less often, if traffic goes
// on.
struct Refuse {
  Type type = Type::kRefuse;
  uint32_t reason;  // a Reason
  uint64_t token;
  uint64_t is_kept = 0;  // 1 if the agent keeps the offer after all, and pairs it when there is room
};

// No VM on this host has the address that an offer named (far_addresses.hpp). The agent keeps that offer.
// With a hash of 0, a Meet has had no answer.
struct Far {
  Type type = Type::kFar;
  uint32_t address_hash;
};

// A writer found the pool empty, or nearly so. The agent grants more blocks if the budget allows and both
// sides have them mapped. Header::starved is cleared when it is worth asking again.
struct Grow {
  Type type = Type::kGrow;
  uint32_t unused = 0;
  uint64_t channel;
};

// The sender's socket in this slot needs a larger send buffer, for its ring or because TCP's would have grown
// by now. The guest may set no more than net.core.wmem_max, so the agent sets it, unless the program has
// chosen a size.
struct Widen {
  static constexpr uint32_t kMostBytes = 4 << 20;  // the default of net.ipv4.tcp_wmem

  Type type = Type::kWiden;
  uint16_t side;
  uint16_t slot;
  uint64_t channel;
  uint32_t bytes;
  uint32_t unused = 0;
};

// The sender has dialled the connection in this slot, and NEARWIRE_EAGER lets it use its ring before it has
// tried TCP. The network may have stopped carrying it, or have a new firewall, which would drop what the
// server sends until it has seen a packet from this end. So the agent sends one now.
struct Probe {
  Type type = Type::kProbe;
  uint16_t side;
  uint16_t slot;
  uint64_t channel;
};

// The next two ask the agent to seal a slot, recall both its runs, and wake both its ends. Each may also be
// the only message on a connection of its own, with no Hello. Neither has an answer.

// From one of the slot's own guests. `side` is the sender's, which sees to its own run.
struct Recall {
  Type type = Type::kRecall;
  uint16_t side;
  uint16_t slot;
  uint64_t channel;
};

// From any other holder of one of the two sockets, in that socket's VM. The agent then removes the socket's
// kRingsMark (marks.hpp).
struct RecallSocket {
  Type type = Type::kRecallSocket;
  // The asker's own, if the agent is to rouse the relative that has the slot (rousing.hpp). With no session.
  int32_t descriptor = -1;
  uint64_t cookie;  // SO_COOKIE
};

}  // namespace nearwire::wire
