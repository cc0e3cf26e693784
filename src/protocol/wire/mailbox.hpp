// A process's own memfd, which it lends to the agent of whichever host it is on. The agent leaves notices in
// it, and reads figures from it. It is the VM's memory: the agent unmaps it when the VM departs, and trusts
// nothing in it. The memfd's first page is a Mailbox. An array of SocketRecords follows, and grows with the
// number of sockets.
#pragma once

#include <cstddef>
#include <cstdint>

#include "protocol/channel/atomic.hpp"
#include "protocol/wire/far_addresses.hpp"
#include "protocol/wire/home.hpp"
#include "protocol/wire/port_ranges.hpp"

namespace nearwire::wire {

using channel::Atomic;

inline constexpr char kMailboxName[] = "nearwire-mailbox";

// Why a connection, or a whole process, is on TCP.
enum class Reason : uint32_t {
  kNone,
  kLittleTraffic,   // not yet worth offering
  kOffered,         // waiting for the other end, which may be on another host or lack Nearwire
  kShared,          // another process holds the socket
  kSocketOption,    // an option or flag that only the kernel can honour
  kClosing,         // shut down or reset
  kIoUring,         // the process uses io_uring
  kSeccomp,         // the process has installed a seccomp filter
  kDescriptors,     // no room for Nearwire's own descriptors
  kRawSystemCalls,  // the program makes system calls that cannot be redirected with certainty
  kBudget,          // no memory or channel to spare
  kPolicy,          // an operator's switch
  kUnverified,      // the agent could not confirm the offer
  kSpliced,         // the program has spliced to it or from it
  kOneProcess,      // both ends are in this process
  kRerouted,        // a BPF socket map or a packet rewriter may add, drop or reroute its bytes
  kManyPollers,     // its thread polls several descriptors, and so do too many others
  kForked,          // as kShared, and that process is a parent, child or sibling
  // As kRawSystemCalls, for a cause other than the program's own instructions.
  kGeneratedCode,
  kDriver,
  kUnknownCall,
  kUnseenCall,

  kOtherKernel,  // only one of its ends is in a VM with a kernel of its own
  kBlocked,      // the network did not carry its probes
};

// One TCP socket of the process.
struct SocketRecord {
  static constexpr int kUnused = -1;
  static constexpr uint32_t kOfferedAgain = 0x80;  // beside the reason for which the last offer was refused

  [[nodiscard]] int descriptor() const { return static_cast<int>(label.load() >> 8) - 1; }
  // kNone while it has a slot. A refused socket is offered again and again, and with `refusal_stands` it
  // keeps the refusal's reason meanwhile.
  [[nodiscard]] Reason reason(bool refusal_stands = false) const {
    const uint32_t code = label.load() & 0xff;
    return code < kOfferedAgain || refusal_stands ? static_cast<Reason>(code & ~kOfferedAgain)
                                                  : Reason::kOffered;
  }
  void set(int descriptor, Reason reason) { label.store_release(label_of(descriptor, reason)); }
  void set_reason(Reason reason) { set(descriptor(), reason); }
  void set_offered_again(int descriptor, Reason refusal) {
    label.store_release(label_of(descriptor, refusal) | kOfferedAgain);
  }
  // Unlike the three above, this needs no lock.
  void replace_reason(Reason from, Reason to) {
    const int number = descriptor();
    label.replace(label_of(number, from), label_of(number, to));
  }
  static uint32_t label_of(int descriptor, Reason reason) {
    return static_cast<uint32_t>(descriptor + 1) << 8 | static_cast<uint32_t>(reason);
  }

  Atomic<uint32_t> label;  // a record of zeros is unused
  Atomic<uint32_t> ring_writes;
  Atomic<uint64_t> cookie;  // SO_COOKIE, or 0 if the guest does not know it
  Atomic<uint64_t> ring_sent;
  Atomic<uint64_t> ring_received;
};
static_assert(sizeof(SocketRecord) == 32, "a record must not straddle cache lines");

// Bytes that the process has written, ever. Threads add to different shards.
struct alignas(64) Totals {
  channel::PrivateAtomic<uint64_t> ring_bytes;
  channel::PrivateAtomic<uint64_t> tcp_bytes;
  channel::PrivateAtomic<uint64_t> spin_nanoseconds;  // the time that it has spun while it waited
};

struct Mailbox {
  // The agent's notices.
  static constexpr uint32_t kMessages = 1;   // the session's socket has something to read
  static constexpr uint32_t kSeals = 2;      // one of the process's channels is sealed
  static constexpr uint32_t kHungUp = 4;     // the session is over, and an agent may be there for the next
  static constexpr uint32_t kGrowth = 8;     // a channel would grow if the process mapped more of it
  static constexpr uint32_t kArrivals = 16;  // `arrivals` has marks
  // 1 << 7 is kTapNotice (tap.hpp).
  // The guest's notices to itself, which no agent sets or reads.
  static constexpr uint32_t kSocketNews = 1 << 8;      // a socket has posted news
  static constexpr uint32_t kAgentGone = 1 << 9;       // a message found the session closed
  static constexpr uint32_t kOffersLost = 1 << 10;     // a session has ended, and its offers with it
  static constexpr uint32_t kRecordsLost = 1 << 11;    // the memfd is new
  static constexpr uint32_t kSessionStuck = 1 << 12;   // the process must leave its channels and its session
  static constexpr uint32_t kRelativeWaits = 1 << 13;  // for some socket's rings to end

  static constexpr uint64_t kAgentFeatures = 0;

  // In `reason`, beside no other: the process has given io_uring a socket, and may have some that it made.
  static constexpr uint32_t kHasUnseenSockets = 1 << 16;

  static constexpr size_t kBytes = 4096;   // the records begin here
  static constexpr uint32_t kShards = 48;  // each thread has one to itself, until there are more threads
  static constexpr uint32_t kSockets = 65536;

  uint32_t wire_version;
  Atomic<uint32_t> notices;         // anyone sets bits, and the guest clears them
  Atomic<int32_t> bell_descriptor;  // lets a restarted agent fetch the process's bell with pidfd_getfd
  Atomic<uint32_t> reason;          // a Reason that keeps every socket of the process on TCP
  Atomic<uint32_t> socket_limit;    // no record at or past this one is in use
  // An agent that stops sets this, and the next clears it. See guest/link/abandonment.hpp.
  Atomic<uint32_t> seconds_to_leave;
  Atomic<uint64_t> stopped_at;  // the time-stamp counter from which they count
  // What each can do beyond release 0.5.0, a bit for each thing. The guest's stand from its first Hello on.
  // The agent writes its own as each session begins.
  Atomic<uint64_t> guest_features;
  Atomic<uint64_t> agent_features;
  Atomic<uint64_t> mapless_at;  // agent: the time-stamp counter when the kernel last had no BPF socket map
  Totals counted;               // agent: how much of `totals` some agent has already added to its own
  Totals totals[kShards];
  Home home;
  Atomic<uint64_t> arrivals[kAddressBuckets / 64];  // a bit for each bucket of addresses (far_addresses.hpp)

  Atomic<uint32_t> is_tied;  // to an agent, by a session or a channel. See rousing.hpp

  // The agent's, for sockets that take slots by their tickets.
  PortRanges tcp_ports;
  Atomic<uint32_t> keeps_first_exchange;  // on TCP
  Atomic<uint64_t> network_changed_at;    // the host's, its own or a peer's. Like nearwire_ticket::dialled_at
  Atomic<uint32_t> busy_from;  // if not 0, the process needs so much traffic (guest/link/meeting.hpp)

  // The agent's, so that a guest does not ask for what the operator's switches forbid.
  Atomic<uint32_t> is_kept_on_tcp;
  Atomic<uint32_t> refuses_ports;  // all of `tcp_ports` but kHelpersPorts. Not if the ranges are too many

  // A tap's reader sets these before its notice: the first values of Tap::port and Tap::filled.
  Atomic<uint32_t> tap_port;
  Atomic<uint32_t> tap_filled;

  Atomic<uint32_t> has_succeeded;  // guest: the program is exiting with status 0

  void mark_arrival(uint32_t address_hash) {
    arrivals[bucket_of(address_hash) / 64].fetch_or(uint64_t{1} << bucket_of(address_hash) % 64);
    notices.fetch_or(kArrivals);
  }
};
static_assert(sizeof(Mailbox) <= Mailbox::kBytes);

}  // namespace nearwire::wire
