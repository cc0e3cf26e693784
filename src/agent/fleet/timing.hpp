// The times of crash detection, as they follow from its promise.
//
//   0            kAlarmAt         kPressingAt        kShortCut    kPatience     kErrorDue
//   last heard   everybody asked  connections asked  still kept   the verdict   the last error
#pragma once

#include <chrono>

namespace nearwire::fleet {

using namespace std::chrono_literals;

// A moment on this host's steady clock, or a span. Hosts tell each other ages, so their clocks need not
// agree, and nothing in the fleet reads a wall clock.
using Time = std::chrono::milliseconds;
inline constexpr Time kNever = Time::min() / 4;    // earlier than everything
inline constexpr Time kForever = Time::max() / 4;  // later than everything
inline constexpr Time kGreatestAge = 100 * 365 * 24h;

inline constexpr Time kErrorDue = 2s;             // from a crash to its errors
inline constexpr Time kShortCut = kErrorDue / 2;  // a partition that costs no connection
inline constexpr Time kTick = kErrorDue / 20;     // from a probe to the look for its answer
inline constexpr Time kHeartbeat = 2 * kTick;     // between two probes of what is in no doubt
// From the last sign of life to a verdict. It outlasts a short cut with a heartbeat on either side, and
// leaves the rest of the promise for the resets.
inline constexpr Time kPatience = kShortCut + 2 * kHeartbeat;
// A host that is cut off just before the alarm counts from its own cut, and must still be in time.
inline constexpr Time kAlarmAt = kErrorDue - kPatience - kHeartbeat;
inline constexpr Time kPressingAt = 3 * kHeartbeat;
inline constexpr int kLeastRounds = 3;           // of pressing, before a verdict
inline constexpr Time kHeldUp = 2 * kHeartbeat;  // a longer time between two rounds: the agent stood still
inline constexpr Time kAskingThroughACut = kShortCut + kTick;  // for a peer that has no host to vouch for it

// How long a silence may last before it costs connections.
struct Patience {
  Time with_one = kPatience;  // of a host, or of a VM that is between two hosts
  Time with_several =
      with_one;  // of hosts that fell silent together, which is more often the network's doing
};
// The setting "patient". It keeps connections through a cloud's pauses and a switch's restart. It is not the
// default, since a host's crash is owed its errors within kErrorDue. Choose it where a needless reset costs
// more than a late error: see journal/patience.md.
inline constexpr Patience kPatient{1min + kPatience, 2min + kPatience};

// Following addresses.
inline constexpr Time kCensus = 2 * kHeartbeat;  // between two looks for the peers of new connections
inline constexpr Time kForgetting = 1min;        // in which all records are searched for the needless ones
inline constexpr Time kBetweenLookups = 4ms;     // of one VM's new peers, beyond a second's worth
inline constexpr Time kInterest = 3min;          // in an address, after a census has last found it
inline constexpr Time kLease = 30min;            // of a request to follow one, at the longest
inline constexpr Time kPublicNews = 10min;       // the end of a migration is told to every host for so long

// These come from networks and kernels, and not from the promise.
inline constexpr Time kLongestQueue = 10s;    // no packet is taken to wait longer than this
inline constexpr Time kLongestDrain = 3min;   // nor a dead VM's kernel to go on delivering
inline constexpr Time kLongestPause = 10min;  // of a whole machine, with the notice before it
// A link that has just come back may lose an ARP request, which its kernel repeats after a second.
inline constexpr Time kReconnecting = kAskingThroughACut + kHeartbeat;
inline constexpr Time kSocketRest = 550ms;  // a socket answers one keepalive in 500 ms at most

}  // namespace nearwire::fleet
