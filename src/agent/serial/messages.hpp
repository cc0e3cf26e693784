// What a host's agent and the agent inside a VM say to each other over the VM's serial port: the messages of
// messages/messages.hpp, with numbers in place of their handles, and those about slices (slices.hpp).
//
// The port names the VM, so either side ignores the `vm` that it receives. The VM believes the host.
#pragma once

#include <span>

#include "agent/fleet/check/remote_checks.hpp"
#include "agent/messages/messages.hpp"
#include "agent/serial/slices.hpp"
#include "protocol/wire/mailbox.hpp"
#include "sockets/traffic.hpp"

namespace nearwire::agent::serial {

inline constexpr char kPortName[] = "org.nearwire.agent";
inline constexpr char kOwnName[] = "this VM";  // in its agent's log

// The host's first message, which the VM returns with its own versions. What came before the answer was meant
// for an earlier host.
struct Hello {
  // Raise it with any change to these messages.
  static constexpr uint32_t kRevision = 1;

  uint64_t nonce;
  uint32_t wire_version = kRevision << 16 | wire::kVersion;
  uint32_t layout_version = channel::kLayoutVersion;

  bool operator==(const Hello&) const = default;
};

// From the host.

// It follows each Hello to a VM that has been restored from a file.
struct Restored {
  uint32_t number;  // as in MachineRecord
};
struct Plugged {
  uint32_t device;
  uint32_t root_port;   // its slot and function on bus 0
  uint32_t interrupts;  // of the device
};
// No slice of the region is used again. Answered by Drained.
struct Retire {
  uint32_t device;
};
// It comes before that side's Grant, and holds until the channel's EndSeal.
struct Assign {
  uint64_t channel;
  uint32_t side;
  uint32_t device;
  uint32_t slice;
};
// KeptSlots, and some of their ends. Answered by Released.
struct Slots {
  struct End {
    uint32_t slot;
    uint32_t side;
    uint64_t cookie;
  };
  Ticket ticket;
  uint64_t channel;
  std::vector<End> ends;
};
struct Recall {
  SessionId session;
  Slots slots;
};
struct Wake {
  SessionId session;
  Slots slots;
};
struct Probe {
  SessionId session;
  Slots slots;
  uint32_t patience_ms;
};
struct Widen {
  SessionId session;
  Slots slots;
  wire::Widen request;
};
struct BeginSeal {
  SessionId session;
  Slots slots;
  uint32_t side;
};
// Answered by Synced, once all earlier messages have been acted on.
struct Sync {
  Ticket ticket;
  uint64_t nonce;  // of this host's Hello
};
// Answered by Listed.
struct List {
  Ticket ticket;
};
// The answer to Consult, in the VM's time.
struct Ruled {
  Ticket ticket;
  fleet::Ruling ruling;
};

// From the VM.

// It follows each Hello.
struct Booted {
  uint64_t boot;  // differs for each run of the kernel
};
struct Synced {
  Ticket ticket;
  std::optional<uint64_t> stranger;  // a nonce, if the VM has forgotten that Hello or never had it
};
struct Listed {
  struct Row {
    sockets::Traffic::Connection socket;
    pid_t pid;  // 0 unless a process under Nearwire reports the socket. The rest is what that says
    wire::Reason reason;
    uint64_t ring_sent;
    uint64_t ring_received;
    uint32_t ring_writes;
  };
  Ticket ticket;
  std::vector<Row> rows;
  bool is_last;
};
// Now and then, of the VM's own.
struct Firewall {
  uint32_t timeout;  // the seconds after which it forgets a silent connection, or 0
};
// These two are the callbacks of fleet::Sweeper.
struct Consult {
  Ticket ticket;
  sockets::Address peer;
  fleet::Time heard;
  fleet::Time now;
};
struct Relay {
  std::vector<fleet::SocketQuery> queries;
};
// No process can reach the slice, and it is ready for an Assign.
struct SliceFree {
  uint32_t device;
  uint32_t slice;
};
// The device may be unplugged.
struct Drained {
  uint32_t device;
};
struct Released {
  Ticket ticket;
};
// What its processes have written since the last such message.
struct Counted {
  uint64_t on_rings;
  uint64_t on_tcp;
};

using ToVm = std::variant<Hello, Plugged, Retire, Assign, Recall, Wake, Probe, Widen, BeginSeal, Sync, List,
                          Ruled, fleet::RemoteNews, to_local::EndSeal, to_local::OpenDoor, to_local::ShutDoor,
                          to_local::Dismiss, to_local::Arrival, to_local::Examine, to_local::Tell,
                          to_local::Notify, to_local::HangUp, Restored>;
using ToHost =
    std::variant<Hello, SliceFree, Drained, Released, Counted, Booted, Synced, Firewall,
                 to_broker::NetworkChanged, Listed, Consult, Relay, to_broker::Examined, to_broker::Began,
                 to_broker::Said, to_broker::AskedRecall, to_broker::Ended, to_broker::Unanswered>;

template <typename Message, typename Variant>
inline constexpr bool kIsAmong = false;
template <typename Message, typename... Alternatives>
inline constexpr bool kIsAmong<Message, std::variant<Alternatives...>> =
    (std::is_same_v<Message, Alternatives> || ...);

// Calls `send` at least once, each time with as many items as fit a line.
template <typename Item, typename Send>
void in_parts(std::span<const Item> items, Send send) {
  constexpr size_t kMost = 256;
  do {
    const auto part = items.first(std::min(kMost, items.size()));
    items = items.subspan(part.size());
    send(std::vector<Item>(part.begin(), part.end()), items.empty());
  } while (!items.empty());
}

// A message is one line, so that a reader who joins in the middle of the stream finds the next. `Message` is
// ToVm or ToHost.
template <typename Message>
std::string encode(const Message& message);
// Throws unless each field is of its type.
template <typename Message>
Message decode(std::string_view line);

}  // namespace nearwire::agent::serial
