// What the fleet knows about each VM address, and what follows from that for the sockets connected to it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <tuple>

#include "agent/fleet/timing.hpp"
#include "sockets/flow.hpp"

namespace nearwire::fleet {

using sockets::Address;
using sockets::Endpoint;

struct AddressKey {
  uint64_t tenant = 0;  // a hash of its name
  Address address;

  auto operator<=>(const AddressKey&) const = default;  // NOLINT(modernize-use-nullptr)
};

// One run of a host's kernel.
struct HostBoot {
  Endpoint endpoint;  // where its agent listens
  uint64_t boot = 0;  // changes when the host restarts, and not when only its agent does

  // A host may come back with another port.
  [[nodiscard]] bool is_other_boot_of(const HostBoot& other) const {
    return endpoint.address == other.endpoint.address && boot != other.boot;
  }
  auto operator<=>(const HostBoot&) const = default;  // NOLINT(modernize-use-nullptr)
};

// The process whose end is the VM's crash. It means something on the VM's own host alone, which can thus go
// on watching it after losing its state folder.
struct Anchor {
  int32_t pid = 0;       // 0 for none
  uint64_t started = 0;  // tells it from a later process with that number

  auto operator<=>(const Anchor&) const = default;  // NOLINT(modernize-use-nullptr)
};

// The agent's own numbers are at least this. They come from the wall clock only so that they differ, and
// nothing may take one for newer than another. Microseconds stay exact in any JSON reader.
inline constexpr uint64_t kLeastChosenIncarnation = uint64_t{1} << 50;

// Stands in the record of a death that nobody saw: the VM left its host, its process there ended, and no
// other host announced it. It may be running on a host that cannot say so yet.
inline constexpr Anchor kVanished{-1, 0};
// Stands in the record of a death that a host concludes from its own reboot. The VM may have left it just
// before.
inline constexpr Anchor kRebooted{-2, 0};
// Stands in the record of a VM that has ended and may not have crashed, such as a container.
inline constexpr Anchor kExited{-3, 0};

// Stands in the record of a departed VM that CRIU is dumping, and may restore on any host within that time.
// It has no process meanwhile, and does not depend on its host.
constexpr Anchor awaited_for(Time limit) {
  return {0, static_cast<uint64_t>(limit.count())};
}

enum class VmFate : uint8_t {
  kRunning,
  kRemoved,  // Nearwire no longer watches it. It may well be alive
  kDead,
};

// A record with any but the first is a notice. It follows the record that it repeats, and replaces
// nothing.
enum class Stage : uint8_t {
  kSettled,
  kDeparted,  // the VM is leaving its host
  kMissing,   // and its process there ended at `since`
  // These two are only stored, by a dead VM's own host: see check/delivery.hpp.
  kDelivering,
  kDelivered,
  // This one is only sent. Its sender asks for each change to the address, for `incarnation` milliseconds,
  // and `version` is the digest of what it knows.
  kFollowed,
};

// In a fleet of up to so many hosts, each takes the record of every VM. With 110 VMs a host, that is where
// following starts to cost fewer packets: see journal/keepers.md.
inline constexpr size_t kDirectoryHosts = 256;

// A record of this tenant is no VM's. It says where the last host with that address is now, and its
// `incarnation` for how many milliseconds that host may be paused.
inline constexpr uint64_t kHostsTenant = ~uint64_t{0};
// To follow an address under this tenant is to follow it under all, and each VM of a host that has it.
inline constexpr uint64_t kEveryTenant = kHostsTenant - 1;

struct AddressRecord {
  AddressKey key;
  uint64_t version = 0;      // each change takes a higher one than any that its maker has seen
  uint64_t incarnation = 0;  // names one run of the VM. Nothing depends on which of two is higher
  VmFate fate = VmFate::kRunning;
  Time since{};  // when the incarnation began, or when it met its fate
  HostBoot host;
  Anchor anchor;
  Stage stage = Stage::kSettled;

  // Of two records for one key, every host keeps the same one, in whatever order they come.
  [[nodiscard]] bool supersedes(const AddressRecord& other) const {
    return std::tie(version, fate, incarnation, host) >
           std::tie(other.version, other.fate, other.incarnation, other.host);
  }
  // 0 unless it was last known to be between a dump and a restore.
  [[nodiscard]] Time time_to_restore() const {
    return Time(anchor.pid == 0 && fate != VmFate::kDead ? anchor.started : 0);
  }
  [[nodiscard]] bool is_awaited() const { return fate == VmFate::kRunning && time_to_restore() != Time(); }
  [[nodiscard]] bool is_death_on_a_host() const { return fate == VmFate::kDead && anchor != kVanished; }
  [[nodiscard]] bool is_seen_death() const { return is_death_on_a_host() && anchor != kRebooted; }
};

// What a witness knows of another host.
struct WitnessReport {
  Endpoint host;
  Time heard_ago = kGreatestAge;  // by the witness, or by one that it has asked
  Time silent_for{};              // 0 unless the witness's own probes are going unanswered
};

// What those who probe a host have found, if it is silent or late.
struct HostAlarm {
  uint64_t place = 0;  // the host's, in the ring
  Time since{};        // probes have gone unanswered from then on,
  Time until{};        // up to then
  Time heard{};        // the host or its VMs, last
  Time prompt{};       // it has answered what it was asked then,
  Time answered{};     // and that answer came then

  [[nodiscard]] Time alive() const { return std::max(since, heard); }
  [[nodiscard]] bool is_of_silence() const { return until - alive() >= kAlarmAt - kTick / 2; }
  [[nodiscard]] bool shows_a_queue() const { return answered - prompt >= kAlarmAt - kTick / 2; }
  [[nodiscard]] bool is_of_lateness() const { return until - prompt >= kAlarmAt - kTick / 2; }
};

// A VM has been heard on a connection. That shows that its host lives, if this version of its record holds.
struct VmSighting {
  AddressKey key;
  uint64_t version = 0;
  Time heard_ago{};
};

// A question to a peer's agent, whether its VM has the other end of a connection, or the reply to that.
struct SocketQuery {
  enum class State : uint8_t {
    kAsked,
    kPresent,
    kGone,
    kUnknown,      // the other end may be somewhere that the agent cannot see
    kSilenced,     // needs no reply: the VM at `flow.local` is dead, and has nothing left to deliver
    kAskedOfDead,  // whether any dead VM of the host had the other end. Its numbers are those of the
                   // beginning
    kWasDeads,
    kWasNotDeads,
    kMayBeDeads,      // a dead VM may have had connections that its agent could not see
    kAskedOfRemains,  // what the kernel of the dead VM at `flow.remote` was left with
    kRemainsUnknown,
    kNothingRemains,
    kLinkRemains,  // it had a carrier, so it can send a FIN again
    kBytesRemain,  // and closed sockets with bytes to deliver
    // The rest are never sent.
    kPinged,     // `flow.remote` has answered the ping that left at `asked`
    kDelivers,   // the dead VM at `flow.remote` has closed sockets, and has just answered its host
    kDelivered,  // no longer
    kConnected,  // a census has found a connection to `flow.remote`
  };

  State state = State::kAsked;
  uint64_t tenant = 0;
  uint64_t incarnation = 0;  // of the VM that asks
  uint64_t peer_incarnation = 0;
  sockets::Flow flow{};  // as the asker has it, behind the translations that its host can see
  uint32_t unacknowledged = 0;
  uint32_t expected = 0;        // with the last, its sequence numbers
  bool is_unconfirmed = false;  // it has had nothing but a SYN, so its peer may have no socket yet
  bool is_delivering = false;   // in any word of a dead VM: see kDelivers
  uint64_t cookie = 0;
  Time asked{};     // by the asker's clock
  Endpoint host{};  // that it came from. This is not sent

  [[nodiscard]] bool is_reply_of_dead() const {
    return state > State::kAskedOfDead && state <= State::kMayBeDeads;
  }
  [[nodiscard]] bool is_about_remains() const {
    return state >= State::kAskedOfRemains && state < State::kPinged;
  }
};

// How far silence counts against a peer.
enum class Presumption : uint8_t {
  kNone,
  kInDoubt,  // ask the peer for a sign of life, and reset nothing yet
  kLost,     // ask, and reset its connections if it does not answer
};

// What becomes of the sockets whose peer has some address. Dates only choose whom to ask: a death's is often
// a guess, and the address may have a next owner that no agent knows.
struct Ruling {
  Time settled_at = kNever;        // nothing is reset before this, so that a dead VM's last bytes can arrive
  Time reset_before = kNever;      // a socket last heard before this is reset if it stays silent when asked
  Time challenge_before = kNever;  // such a socket may have lost its peer, and a challenge finds out
  Time parted_before = kNever;     // the same, if a verdict in a partition has reset the peer's ends
  Presumption presumption = Presumption::kNone;
  Time doubted_from = kNever;  // only what is heard from this time on answers the presumption
  Time vacant_since = kNever;  // set while the address of a VM whose death was seen has no next owner
  Time last_call = kForever;   // a `connect` that began later never called the dead VM
  // What is heard from this time on may come from a next owner that has not been announced. That one is lost
  // only if it stays silent for as long as a host may.
  Time successor_from = kForever;
  // What answers at a dead VM's address may be a machine outside Nearwire, which may be paused for any time.
  // So its silence counts only as far as that of some host, which may have had it unannounced.
  Presumption on_strangers = Presumption::kLost;
  // Only the peer's own silence speaks against it, which says nothing while the asker has no link.
  bool rests_on_asking = false;
  Time drained_by = kNever;        // the last packets of the address's dead last owner had come by then
  bool wants_ping = false;         // to show that no queue is in front of the peer's host
  Time answered_until = kForever;  // a later question to a dead VM's kernel may still be in a queue
  bool needs_link = false;         // silence after that death counts only while the asker has one
  bool needs_claim = false;        // the death counts only for the connections that the dead VM's host names
  bool takes_maybe = false;        // or that it cannot rule out, since the VM had the peer's very address
  bool is_delivering =
      false;               // the dead VM's host says that its kernel is within reach, and has more to send
  bool has_agent = false;  // which can be asked about single connections
  SocketQuery::State remains = SocketQuery::State::kNothingRemains;

  [[nodiscard]] bool owes_bytes() const { return remains == SocketQuery::State::kBytesRemain; }
};

}  // namespace nearwire::fleet
