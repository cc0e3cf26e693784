// How a guest tells a connection that an agent has reset after a crash from one that an operator has ended.
//
// The agent uses the same call as `ss -K`, which leaves ECONNABORTED, and a crashed VM's partner is promised
// ECONNRESET. So the agent first marks the VM: it sends one ICMP message over the VM's loopback, of a type
// that is set aside for experiments (RFC 4727). The kernel counts each type by name in /proc/net/snmp. That
// count belongs to the VM, so the mark outlasts any agent and moves with the VM.
#pragma once

#include <cstdint>

namespace nearwire::wire {

inline constexpr uint8_t kCrashMarkType = 254;
inline constexpr char kCrashMarkCounter[] = "OutType254";
inline constexpr char kCrashMarkFile[] = "/proc/thread-self/net/snmp";

}  // namespace nearwire::wire
