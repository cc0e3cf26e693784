// What the driver of generated sequences asks of one end of a connection, and what it hears back.
#pragma once

#include <netinet/in.h>

#include <cstdint>

namespace nearwire::differential {

enum class Action : uint8_t {
  kSend,     // `size` bytes of the pattern from `offset`, by kSendWays[variant]
  kUrgent,   // the same with MSG_OOB
  kTrickle,  // as kSend, through a send buffer so small that it takes many short writes
  kAwait,  // sleeps by kAwaitWays[variant] until the other end sends `size` bytes. If that is odd, a VM moves
  kRecv,   // at most `size` bytes, by kRecvWays[variant]
  kPoll,
  kUnread,  // FIONREAD
  kAtMark,
  kError,     // SO_ERROR
  kInLine,    // SO_OOBINLINE of `variant`
  kPeer,      // getpeername
  kLowWater,  // SO_RCVLOWAT of `size`
  kWatch,     // puts the socket in the end's epoll set, in kWatchModes[variant]
  kEvents,    // epoll_wait
  kShutdown,  // `variant` is how
  kClose,
  kReset,
  kDuplicate,  // goes on with a dup, and closes the original
  kFork,       // a new process, made by kReaderWays[variant], receives at most `size` bytes and exits
  kStandBy,    // forks a child that holds the socket and waits, unless there is one
  kChildRecv,  // that child receives at most `size` bytes
  kChildSend,  // it sends, as in kSend
  kDismiss,    // it ends, by kDismissals[variant]
  kSucceed,  // the process ends by kSuccessions[variant], and another answers the later steps with its socket
  kPass,     // goes on with a copy that came through SCM_RIGHTS
  kDie,      // by SIGKILL; a new process answers the later steps
  // The driver's own.
  kMigrate,
  kRejoin,  // brings the VMs together, drains both directions, and exchanges bytes until rings carry them
  // Setting the scene.
  kPort,  // of the end's listener
  kConnect,
  kAccept,
};
inline constexpr const char* kActionNames[] = {
    "send",  "urgent",    "trickle", "await",     "recv",       "poll",       "unread",   "at_mark",
    "error", "in_line",   "peer",    "low_water", "watch",      "events",     "shutdown", "close",
    "reset", "duplicate", "fork",    "stand_by",  "child_recv", "child_send", "dismiss",  "succeed",
    "pass",  "die",       "migrate", "rejoin",    "port",       "connect",    "accept"};

inline constexpr const char* kReaderWays[] = {"fork", "exec", "exec-outside", "spawn", "spawn-outside"};
inline constexpr const char* kDismissals[] = {"exit", "close", "kill"};
inline constexpr const char* kSuccessions[] = {"exec", "exit", "close", "kill"};
inline constexpr const char* kSendWays[] = {"write", "send", "writev", "sendmsg", "sendfile", "splice"};
inline constexpr const char* kRecvWays[] = {"read",   "recv",  "readv",   "recvmsg", "peek",
                                            "splice", "trunc", "waitall", "oob"};
inline constexpr const char* kAwaitWays[] = {"read", "peek", "poll"};
inline constexpr const char* kWatchModes[] = {"level", "edge", "oneshot", "none", "edge-in", "edge-out"};

// Each socket's buffers are forced to hold this much four times over, so that only a kTrickle's
// writes are short.
inline constexpr uint32_t kMostUnread = 8 << 20;

struct Step {
  Action action = Action::kPoll;
  uint8_t end = 0;
  uint8_t variant = 0;
  uint32_t size = 0;
  uint64_t offset = 0;
  sockaddr_in6 address{};  // for kConnect; IPv4 in its mapped form
};

struct Answer {
  long result = 0;      // or -errno
  uint64_t digest = 0;  // of the bytes received
  int sigpipes = 0;
  uint64_t ring_bytes = 0;  // that the step wrote
  uint64_t short_writes = 0;

  [[nodiscard]] bool same_as(const Answer& other) const {
    return result == other.result && digest == other.digest && sigpipes == other.sigpipes;
  }
};

}  // namespace nearwire::differential
