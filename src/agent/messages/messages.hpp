// All that passes between a host's broker and the local part in a kernel.
//
// The broker decides: which VMs are here, which offers pair, who gets memory, and when rings end. The local
// part does what needs the VMs' kernel: doors, sessions, mailboxes, lookups, loans and recalls. No message
// returns anything. Each direction keeps its order, and a message about something that is gone is dropped.
//
// Messages hold values, descriptors, and handles of memory or of a quota that both parts have.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <variant>

#include "agent/channels/slot_end.hpp"
#include "agent/common/memory_group.hpp"
#include "agent/common/netns.hpp"
#include "protocol/wire/messages.hpp"
#include "sockets/conntrack.hpp"
#include "sockets/sequences.hpp"

namespace nearwire::agent {

// None is ever used again. The local part numbers sessions, and the broker the rest.
enum class VmId : uint64_t {};
enum class SessionId : uint64_t {};
using Ticket = uint64_t;  // joins a request and its answer

// Kept open until the messages that carry them have left.
using Enclosures = std::vector<std::shared_ptr<const base::Descriptor>>;

namespace to_local {

// About a VM.
struct AddVm {
  VmId vm;
  std::string name;
  std::shared_ptr<const Netns> netns;
  std::shared_ptr<Share> descriptors;
  std::shared_ptr<Share> offers;
};
struct DropVm {
  VmId vm;
};
// Callers queue up until OpenDoor.
struct TakeDoor {
  VmId vm;
  base::Descriptor listener;
};
struct OpenDoor {
  VmId vm;
};
struct ShutDoor {
  VmId vm;
};
// Hangs up all its sessions. The broker has sealed their channels.
struct Dismiss {
  VmId vm;
};
// Seals whatever its processes have mapped. The VM has no sessions. Answered by OrphansSealed.
struct SealOrphans {
  VmId vm;
  Ticket ticket;
};
// The same for the VMs that an earlier agent had, but channels that both of their processes have are Found.
// It comes once.
struct Recover {
  std::map<VmId, Ticket> vms;
};
// The VM has had another agent. Any of its processes may be a guest from then, and never call.
struct ExpectUnmetGuests {
  VmId vm;
};
// Answered by Firewalls.
struct AskFirewalls {
  std::set<VmId> vms;
};
// While it is wanted, changes are told by NetworkChanged and HostsNetworkChanged.
struct WatchNetworks {
  bool is_wanted;
};
// A VM with that address is here now. See protocol/wire/far_addresses.hpp.
struct Arrival {
  uint32_t address_hash;
};

// The ports that the operator keeps on TCP. Answered by PortsKept, once every mailbox has them.
struct KeepPorts {
  std::set<uint16_t> ports;
  bool first_exchange;  // of every connection
};

// About offers. Answered by Examined.
struct Examine {
  struct Item {
    Ticket ticket;
    SessionId session;
    wire::Offer offer;
    std::vector<sockets::Endpoint> guesses;  // at its true peer, if the kernel lacks it under its own name
    bool wants_translations;
  };
  VmId vm;
  std::vector<Item> items;
};

// About a session.
struct Tell {
  SessionId session;
  std::variant<wire::Grant, wire::Attach, wire::Refuse, wire::Far, wire::Decline, wire::Introduction> message;
  Enclosures enclosures{};
  uint64_t cookie = 0;  // with an Attach: of its socket
};
struct Notify {
  SessionId session;
  uint32_t notices;  // of wire::Mailbox
  bool wakes;
};
// By the operator's switch for its VM or the whole host. A new session is not.
struct KeepOnTcp {
  SessionId session;
  bool is_kept;
};
struct HangUp {
  SessionId session;
};

// About the sockets of a session's slots. See local/loans.hpp and local/recalls.hpp.
struct Recall {
  SessionId session;
  KeptSlots slots;
  SlotEnd writer;
};
// Has the guest look at a sealed slot.
struct Wake {
  SessionId session;
  KeptSlots slots;
  SlotEnd end;
};
// Answered by Unanswered, if any of them gets no answer from its peer within that time.
struct Probe {
  SessionId session;
  uint64_t channel;
  KeptSlots slots;
  std::vector<SlotEnd> senders;
  uint32_t patience_ms;
};
struct Widen {
  SessionId session;
  KeptSlots slots;
  SlotEnd end;
  wire::Widen request;
};
// One desk's part in broker/sealing.hpp. It is tried until it succeeds, even if the session ends.
struct BeginSeal {
  SessionId session;
  KeptSlots slots;
  std::vector<SlotEnd> writers;
  uint64_t channel;  // or another number of that kind, if the channel goes on
  int side;
  uint32_t desk = 0;
  bool has_vm_ended = false;
  PeersVm peers_vm{};
};
// Pages the processes, even if their sessions have ended since BeginSeal.
struct EndSeal {
  uint64_t channel;
};

using Message = std::variant<AddVm, DropVm, TakeDoor, OpenDoor, ShutDoor, Dismiss, SealOrphans, Recover,
                             AskFirewalls, Arrival, Examine, Tell, Notify, HangUp, Recall, Wake, Probe, Widen,
                             BeginSeal, EndSeal, ExpectUnmetGuests, WatchNetworks, KeepPorts, KeepOnTcp>;
using Line = std::function<void(Message)>;

}  // namespace to_local

namespace to_broker {

// About a VM.
struct OrphansSealed {
  enum class Outcome {
    kAll,
    kNotAll,
    kGivenUp,  // only after Recover: it took too long, and may be under way
  };
  VmId vm;
  Ticket ticket;
  Outcome outcome;
};
// The namespaces that had processes at Recover, and are no VM's.
struct OlderNamespaces {
  std::set<ino_t> inodes;
};
// How soon the host's firewall or the VM's own forgets a silent connection, for each VM where one does.
struct Firewalls {
  std::map<VmId, std::chrono::seconds> timeouts;
};
// Its rules, links, routes or conntrack's table may no longer carry some connection.
struct NetworkChanged {
  // For `since`: no change was seen, but nobody was watching for one.
  static constexpr uint64_t kUnwatched = 0;

  VmId vm;
  uint64_t since;  // the time-stamp counter, somewhat before the change
};
struct HostsNetworkChanged {
  uint64_t since;
};
struct PortsKept {};
// The host has so many processes that only the busy ones are heard from now on.
struct CrowdBegan {};
// Its rules may give a connection a conntrack helper (sockets/helper_rules.hpp).
struct HelpersFound {
  VmId vm;
};
struct HostsHelpersFound {};

// What the kernel says of one offer.
struct Finding {
  using Translation = std::optional<sockets::Conntrack::Entry>;

  Ticket ticket;
  wire::Offer offer;            // with a guess for its peer, if that was right
  bool is_examined = false;     // otherwise nothing below is known, or can be
  bool is_named_right = false;  // the VM has a socket with its addresses and cookie
  bool is_true = false;         // which is established, and the process holds it
  bool is_shared = false;       // the kernel does not confirm the references that the offer states
  std::optional<sockets::Sequences> sequences{};
  Translation in_vm{};
  Translation in_host{};  // of the flow beyond the VM's firewall
};
struct Examined {
  VmId vm;
  std::vector<Finding> findings;
};

// About a session.
struct Began {
  VmId vm;
  SessionId session;
  pid_t pid;
};
// It comes before the session's first offer or channel.
struct InGroup {
  SessionId session;
  std::shared_ptr<MemoryGroup> group;
};
// A channel of an earlier agent. Each side has a desk with a session.
struct Found {
  struct Desk {
    SessionId session;  // 0 if it has ended
    uint64_t name;
    uint32_t lane;
  };
  ChannelName name;
  std::shared_ptr<ChannelFile> file;
  std::array<std::vector<Desk>, 2> desks;
};
// One that is sealed and has unread bytes. The session's process is that side of it.
struct FoundSealed {
  SessionId session;
  uint64_t channel;
  std::shared_ptr<ChannelFile> file;
  int side;
  std::array<std::vector<Found::Desk>, 2> desks;  // only that process's have a session
};
// The session's process has called, and still has the channels that were Found.
struct Resumed {
  SessionId session;
};
struct Said {
  SessionId session;
  std::variant<wire::Offer, wire::Mapped, wire::Grow, wire::Widen, wire::Probe> message;
};
struct Kinship {
  std::string traits;        // the same for the workers of one service. Empty if it keeps apart
  bool is_readable = false;  // the kernel lets them read each other's memory
};
struct AskedToMeet {
  SessionId session;
  uint64_t own_name;  // by the kernel, or 0
  wire::Meet message;
  Kinship kinship{};  // with its first
};
// It may come from a process that has no session.
struct AskedRecall {
  VmId vm;
  std::variant<wire::Recall, wire::RecallSocket> message;
};
// Nothing more comes from the session, which lasts until HangUp or Dismiss.
struct Ended {
  SessionId session;
  bool has_died;
  bool has_exited = false;  // it has no memory any more
};
struct Unanswered {
  SessionId session;
  uint64_t channel;
  std::vector<uint64_t> cookies;  // of the sockets
};

using Message = std::variant<OrphansSealed, OlderNamespaces, Firewalls, NetworkChanged, HostsNetworkChanged,
                             Examined, Began, InGroup, Found, FoundSealed, Resumed, Said, AskedRecall, Ended,
                             Unanswered, AskedToMeet, PortsKept, HelpersFound, HostsHelpersFound, CrowdBegan>;
using Line = std::function<void(Message)>;

}  // namespace to_broker

}  // namespace nearwire::agent
