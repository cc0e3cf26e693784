// What the fleet knows about each VM address.
#pragma once

#include <chrono>
#include <cstdint>
#include <tuple>

#include "sockets/flow.hpp"

namespace nearwire::fleet {

using sockets::Address;
using sockets::Endpoint;
using namespace std::chrono_literals;

// A moment on this host's steady clock, or a span. Hosts tell each other ages, so clocks need not agree.
using Time = std::chrono::milliseconds;
inline constexpr Time kNever = Time::min() / 2;  // earlier than everything

struct Key {
  uint64_t tenant = 0;  // a hash of its name
  Address address;

  auto operator<=>(const Key&) const = default;  // NOLINT(modernize-use-nullptr)
};

struct Host {
  Endpoint endpoint;  // where its agent listens
  uint64_t boot = 0;  // changes when the host restarts, and not when only its agent does

  auto operator<=>(const Host&) const = default;  // NOLINT(modernize-use-nullptr)
};

// The process whose end is the VM's crash. It means something on the VM's own host alone, which can thus go
// on watching it after losing its state folder.
struct Anchor {
  int32_t pid = 0;       // 0 for none
  uint64_t started = 0;  // tells it from a later process with that number

  auto operator<=>(const Anchor&) const = default;  // NOLINT(modernize-use-nullptr)
};

enum class Fate : uint8_t {
  kRunning,
  kRemoved,  // Nearwire no longer watches it. It may well be alive
  kDead,
};

struct Record {
  Key key;
  uint64_t version = 0;
  uint64_t incarnation = 0;
  Fate fate = Fate::kRunning;
  Time since{};  // when the incarnation began, or when it met its fate
  Host host;
  Anchor anchor;

  // Of two records for one key, every host keeps the same one, in whatever order they come.
  [[nodiscard]] bool supersedes(const Record& other) const {
    return std::tie(version, fate, incarnation, host) >
           std::tie(other.version, other.fate, other.incarnation, other.host);
  }
};

inline constexpr Time kGreatestAge = 100 * 365 * 24h;

// What a witness knows at first hand of another host.
struct Testimony {
  Endpoint host;
  Time heard_ago = kGreatestAge;
  Time silent_for{};  // 0 unless the witness's probes are going unanswered
};

// What becomes of a socket whose peer has some address, by when the socket last heard from it. One that has
// heard since a death belongs to the address's next owner, so a ruling can be applied any time later.
struct Ruling {
  Time reset_before = kNever;
  Time challenge_before = kNever;  // may have lost its peer: sockets::Injector::challenge finds out
  Time parted_before = kNever;     // the same, if a verdict in a partition has reset the peer's ends
  bool reset_connecting = false;   // for sockets that have heard nothing yet
  bool pending = false;            // ask again shortly
  // Nobody has seen the peer die. Its sockets are asked for a sign of life, and it keeps all its connections
  // to a VM if any of them has heard from it since `reset_before`.
  bool presumed = false;
  // Any other socket that is found before this time is reset then, unless the ruling has changed.
  Time final_at = kNever;
};

}  // namespace nearwire::fleet
