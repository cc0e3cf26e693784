// All the times of crash detection. The first follow from its promise.
//
//   0            kAlarmAt         kPressingAt        kShortCut    kPatience     kErrorDue
//   last heard   the alarm        connections asked  still kept   the verdict   the last error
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

// Hosts and their datagrams.

// What is assumed of a host about which nothing is known. The rest of kPatience outlasts a short cut, even
// when the rounds fall half a tick early.
inline constexpr Time kHeadStart = kPatience - kShortCut - kTick - kTick / 2;
// A silence that began so long ago says nothing of now.
inline constexpr Time kStaleVerdict = kErrorDue + kShortCut;
// A longer gap between two agents' probes is not silence.
inline constexpr Time kShortRestart = kPatience / 2;
// Clocks drift apart, so only the last two windows of samples count.
inline constexpr Time kClockWindow = 30s;
// Deaths are remembered for this long, and a silent host for this long after its connections were reset.
inline constexpr Time kMemory = 1h;
// A death is applied only this long after the news, in which the VM's last packets arrive.
inline constexpr Time kSettling = 100ms;
// A hypervisor's process at the source ends as the VM arrives elsewhere. If no host has announced the VM
// after this long, its old host gives it up for dead.
inline constexpr Time kDepartureGrace = 500ms;
inline constexpr Time kCatchingUp = 500ms;     // after a partition, until the records are up to date
inline constexpr Time kBetweenSyncs = 1s;      // between two comparisons of rosters
inline constexpr Time kJoining = 2s;           // a new agent syncs at each tick for so long, in case of loss
inline constexpr Time kPromptGreeting = 10ms;  // a slower answer has waited for a link or a core
// A new agent looks into the changes of owner that are younger.
inline constexpr Time kLongestChallenging = 3min;
inline constexpr Time kGapMemory = 30s;   // after missed news, a new address may have had an earlier owner
inline constexpr Time kOverhearing = 1s;  // outlasts the pause in pressing that follows each sign of life
// Between two looks at the connections to a silent host.
inline constexpr Time kLeastRevisit = 1s;
inline constexpr Time kMostRevisit = 1min;
inline constexpr Time kFreshNews = 1s;  // is passed on for a host that is out of direct reach
// After so long, the last packets of a dead VM may be mixed with the first of a next owner.
inline constexpr Time kPromptSilencing = 250ms;

// Records and rulings.

inline constexpr Time kClearlyOlder = 20ms;  // more than the error of an age that has come from another host
inline constexpr Time kLatestNews = 5s;      // of a next owner that comes before a verdict
inline constexpr Time kUnknownAge = 365 * 24h;  // is given as this, so that any other VM is younger
inline constexpr Time kClockGrain = 20ms;       // the kernel times a socket in ticks of up to 10 ms
// So soon after a death, what comes from the address may be from the dead VM's kernel: a container's answers
// until its link is removed.
inline constexpr Time kLastWords = 500ms;
// A `connect` that began so soon after a death is the dead VM's, unless a next owner is announced.
inline constexpr Time kLastCalls = 50ms;
// A next owner's announcement may be lost, and is awaited until this long after the death. If the news of the
// death was late too, the wait lasts for kRepeats after it, as far as the promise of 2 s allows.
inline constexpr Time kAwaitingOwner = 1000ms;
inline constexpr Time kAwaitingOwnerAtMost = 1600ms;
inline constexpr Time kRepeats = 500ms;
inline constexpr Time kLeastAsking = 200ms;
// A review has to last until the next sweep of a VM with very many sockets. Once one VM's have been reset,
// those of the others soon follow.
inline constexpr Time kReview = 2s;
inline constexpr Time kReviewAfterReset = 400ms;
inline constexpr Time kOwnReport = 10s;          // by then a rebooted host has reported each VM that it had
inline constexpr Time kPartitionMemory = 10min;  // far longer than a VM stays in transit
// A doubt lasts for an hour, but a peer that has answered for this long is somebody else.
inline constexpr Time kLongestDoubt = 10s;

// This host's VMs and files.

inline constexpr Time kPulse = 250ms;  // between two notes that the VMs' processes are being watched
inline constexpr Time kStandstill = 2 * kPulse;  // with no pulse
inline constexpr Time kAfterStandstill = 50ms;   // all that was waiting is reported within this
// How long a host answers for a VM that has left it, if no other announces the arrival.
inline constexpr Time kUnclaimed = 60s;
inline constexpr Time kLongestSilencing = 1500ms;  // the supervisor gives a silent worker 2.2 s
inline constexpr Time kBetweenLooksAtLog = 1s;     // at whether to rewrite

// The check of connections.

// A firewall can forget a connection and translate it anew, which moves no count.
inline constexpr Time kLongestTrust = 1min;
// Handshakes are no longer overheard if no census has been needed for so long.
inline constexpr Time kLongestListening = 10s;
// A question to a dead VM's host does not say which death it is about, so a no holds only while all the
// recent listings are whole.
inline constexpr Time kRecentDeath = 10s;
// Between two looks at the sockets that still have unread bytes.
inline constexpr Time kLeastSubflowRest = 20ms;
inline constexpr Time kMostSubflowRest = 320ms;
inline constexpr Time kBetweenReadings = 50ms;      // of the taps
inline constexpr Time kGrain = 10ms;                // sweeps that fall due within it are merged
inline constexpr Time kLately = 150ms;              // a peer that was heard within this is not asked
inline constexpr Time kLongestAnswerDelay = 400ms;  // where a listing takes long
inline constexpr Time kStaleQuestion = 1s;          // says nothing of the sockets that there are now
// Between two looks at whether a finished socket has been written to.
inline constexpr Time kWatchingFinished = 1s;
inline constexpr Time kLazyChallengeDelay = 2s;  // once the eager ones are spent
inline constexpr Time kLastChallengeDelay = 1min;
inline constexpr Time kPromptNote = 100ms;  // after a death, too soon for a next owner to have connections
// Resets are lost until the network has learnt where a VM is.
inline constexpr Time kQueryAfterArrival = 500ms;
// It leaves the time to ask a connection that the next round finds.
inline constexpr Time kLongestCensusRest = kErrorDue - kAskingThroughACut - 2 * kHeartbeat;
inline constexpr Time kLeastReviewRest = 10ms;   // between two VMs' reviews
inline constexpr Time kLongestRetryDelay = 10s;  // after sweeps that failed
// Questions that took this long to send are given as long for their answers.
inline constexpr Time kSlowSending = kTick / 2;
// The witness's wait outlasts a delayed acknowledgement and a repeat of the FIN. And a partner that dials
// again at once must do so clearly after the fleet's date of the death, or that call would count as the dead
// VM's.
inline constexpr Time kUnheard = kHeartbeat + kTick / 2;

}  // namespace nearwire::fleet
