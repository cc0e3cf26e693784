// Why bytes went over TCP, as operators are told. docs/reasons.md gives the cure for each.
#pragma once

#include <array>
#include <cstddef>
#include <string_view>

#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent {

// The running totals are stored by these numbers, so a new cause goes last.
enum class Cause : size_t {
  kRemote,
  kUnseen,  // the connection had closed before anyone looked
  kOnRings,
  kNotUnderNearwire,
  kUnused,
  kNotAccepted,
  kOtherTenant,
  kUnregistered,
  kMigrating,
  kLittleTraffic,
  kPairing,
  kShared,
  kOneProcess,
  kSocketOption,
  kClosing,
  kIoUring,
  kSeccomp,
  kDescriptors,
  kRawSystemCalls,
  kBudget,
  kPolicy,
  kUnverified,
  kSpliced,
  kUnknown,
  kNoBpf,
  kRerouted,
  kManyPollers,
  kTooQuiet,  // only in the totals of release 0.5.0
  kOtherKernel,
  kBlocked,
};

struct CauseText {
  Cause cause;
  std::string_view code;  // for JSON and metrics
  std::string_view words;
};

inline constexpr std::array kCauses{
    CauseText{Cause::kRemote, "remote", "peer is on another host, or is not registered"},
    CauseText{Cause::kUnseen, "unseen", "closed before the agent looked"},
    CauseText{Cause::kOnRings, "on_rings", "sent before the move to rings, or when a ring was full"},
    CauseText{Cause::kNotUnderNearwire, "not_under_nearwire",
              "process is not under Nearwire, or cannot reach the agent"},
    CauseText{Cause::kUnused, "unused", "nothing has been sent yet"},
    CauseText{Cause::kNotAccepted, "not_accepted", "not accepted yet"},
    CauseText{Cause::kOtherTenant, "other_tenant", "peer belongs to another tenant"},
    CauseText{Cause::kUnregistered, "unregistered", "address not registered to the VM"},
    CauseText{Cause::kMigrating, "migrating", "VM is leaving this host"},
    CauseText{Cause::kLittleTraffic, "little_traffic", "little traffic so far"},
    CauseText{Cause::kPairing, "pairing", "offered, and not yet paired"},
    CauseText{Cause::kShared, "shared", "another process holds the socket, or has held it"},
    CauseText{Cause::kOneProcess, "one_process", "both ends are in one process"},
    CauseText{Cause::kSocketOption, "socket_option", "socket option that needs the kernel"},
    CauseText{Cause::kClosing, "closing", "opening, half closed or closing"},
    CauseText{Cause::kIoUring, "io_uring", "process uses io_uring"},
    CauseText{Cause::kSeccomp, "seccomp", "process has a seccomp filter"},
    CauseText{Cause::kDescriptors, "descriptors", "no descriptors to spare"},
    CauseText{Cause::kRawSystemCalls, "system_calls", "system calls that cannot be redirected"},
    CauseText{Cause::kBudget, "budget", "budget is spent"},
    CauseText{Cause::kPolicy, "switch", "operator's switch"},
    CauseText{Cause::kUnverified, "unverified", "the agent could not confirm the offer"},
    CauseText{Cause::kSpliced, "spliced", "spliced by its program"},
    CauseText{Cause::kUnknown, "unknown", "unknown"},
    CauseText{Cause::kNoBpf, "bpf", "BPF is refused to the agent"},
    CauseText{Cause::kRerouted, "rerouted", "a BPF socket map or a packet rewriter handles its bytes"},
    CauseText{Cause::kManyPollers, "many_pollers", "too many threads each poll several descriptors"},
    CauseText{Cause::kTooQuiet, "too_quiet", "used too rarely for rings to pay"},
    CauseText{Cause::kOtherKernel, "other_kernel", "one end is in a VM under QEMU, and the other is not"},
    CauseText{Cause::kBlocked, "blocked", "blocked by the network"},
};

static_assert([] {
  for (size_t index = 0; index < kCauses.size(); ++index) {
    if (kCauses.at(index).cause != static_cast<Cause>(index)) return false;
  }
  return true;
}());

inline const CauseText& text_of(Cause cause) {
  return kCauses.at(static_cast<size_t>(cause));
}

// Whether a connection with that cause lacks only traffic that the network carries.
inline bool would_get_rings(Cause cause) {
  return cause == Cause::kOnRings || cause == Cause::kLittleTraffic || cause == Cause::kPairing ||
         cause == Cause::kBlocked;
}

// A guest writes the reason, so it may be any number.
inline Cause cause_of(wire::Reason reason) {
  using wire::Reason;
  switch (reason) {
    case Reason::kNone:
      return Cause::kOnRings;
    case Reason::kLittleTraffic:
      return Cause::kLittleTraffic;
    case Reason::kOffered:
      return Cause::kPairing;
    case Reason::kShared:
    case Reason::kForked:
      return Cause::kShared;
    case Reason::kSocketOption:
      return Cause::kSocketOption;
    case Reason::kClosing:
      return Cause::kClosing;
    case Reason::kIoUring:
      return Cause::kIoUring;
    case Reason::kSeccomp:
      return Cause::kSeccomp;
    case Reason::kDescriptors:
      return Cause::kDescriptors;
    case Reason::kRawSystemCalls:
    case Reason::kGeneratedCode:
    case Reason::kDriver:
    case Reason::kUnknownCall:
    case Reason::kUnseenCall:
      return Cause::kRawSystemCalls;
    case Reason::kBudget:
      return Cause::kBudget;
    case Reason::kPolicy:
      return Cause::kPolicy;
    case Reason::kUnverified:
      return Cause::kUnverified;
    case Reason::kOneProcess:
      return Cause::kOneProcess;
    case Reason::kSpliced:
      return Cause::kSpliced;
    case Reason::kRerouted:
      return Cause::kRerouted;
    case Reason::kManyPollers:
      return Cause::kManyPollers;
    case Reason::kOtherKernel:
      return Cause::kOtherKernel;
    case Reason::kBlocked:
      return Cause::kBlocked;
    default:
      return Cause::kUnknown;
  }
}

// What `ss` adds to the words of a cause that several reasons share.
inline std::string_view detail_of(wire::Reason reason) {
  using wire::Reason;
  switch (reason) {
    case Reason::kForked:
      return "a forked child or its parent";
    case Reason::kRawSystemCalls:
      return "an instruction that is not shown to be safe, or code that cannot be read";
    case Reason::kGeneratedCode:
      return "code that is generated at run time";
    case Reason::kDriver:
      return "a kernel driver may be given the socket";
    case Reason::kUnknownCall:
      return "io_submit, or a call newer than Nearwire";
    case Reason::kUnseenCall:
      return "the backstop has met a call that goes round Nearwire, or cannot guard the socket";
    default:
      return {};
  }
}

}  // namespace nearwire::agent
