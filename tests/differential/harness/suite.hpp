// One case body, run in every state that a connection can be in. A case is written against the kernel and
// must pass there first. Each run has a process and a connected pair of sockets, `a` and `b`, of its own.
#pragma once

#include <fcntl.h>
#include <gtest/gtest.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <functional>
#include <string>
#include <string_view>

#include "harness/calls.hpp"

namespace nearwire::differential {

enum class State {
  kKernel,     // without Nearwire
  kTcp,        // under Nearwire, never paired
  kRings,      // on rings in both directions
  kSealed,     // the first `put` is cut in two by a migration: half is unread in a sealed ring, half in TCP
  kSpilled,    // the first `put` follows so much unread filler that the writer has gone back to TCP
  kMigrating,  // on rings, and run once for each step, with a migration just before that step
};

using Body = void (*)(int a, int b);
enum class Sweep { kEveryStep, kEveryState, kKernelAndRings };
bool register_case(const char* suite, const char* name, Body body, Sweep sweep);

#define NEARWIRE_CASE(suite, name, sweep)                                                                   \
  void suite##_##name(int a, int b);                                                                        \
  [[maybe_unused]] const bool suite##_##name##_known = register_case(#suite, #name, suite##_##name, sweep); \
  void suite##_##name([[maybe_unused]] int a, [[maybe_unused]] int b)
#define CASE(suite, name) NEARWIRE_CASE(suite, name, Sweep::kEveryStep)
// For a case that takes too long to be run once a step.
#define HEAVY_CASE(suite, name) NEARWIRE_CASE(suite, name, Sweep::kEveryState)
// For one that takes seconds.
#define HUGE_CASE(suite, name) NEARWIRE_CASE(suite, name, Sweep::kKernelAndRings)

// A point at which a migration may be forced. Every check below is one.
void step();

// `expected` is a count or -errno.
#define EXPECT_GIVES(call, expected) \
  EXPECT_EQ((step(), outcome_of(call)), Outcome{static_cast<long>(expected)})

// Receives exactly as many bytes as `text` has, in one call, and compares them.
#define EXPECT_TAKES(socket, text) EXPECT_TRUE(takes(socket, text))

// Also checks, if the run is still on rings, that the bytes which `call` wrote went there.
#define EXPECT_SENDS(call, count)                  \
  do {                                             \
    step();                                        \
    const RingWatch watch;                         \
    const Outcome got = outcome_of(call);          \
    EXPECT_EQ(got, Outcome{count}) << "of " #call; \
    EXPECT_TRUE(watch.carried(count));             \
  } while (false)

class RingWatch {
 public:
  RingWatch();
  // Always true outside State::kRings, where no particular write is promised a ring.
  [[nodiscard]] testing::AssertionResult carried(uint64_t count) const;

 private:
  uint64_t before_;
};

testing::AssertionResult same_bytes(std::string_view got, std::string_view wanted);
testing::AssertionResult takes(int socket, std::string_view wanted);

// Writes all of `text`. The first use in a run brings about the run's state, so it needs both ends open and
// nothing unread, and checks the path that the bytes took.
void put(int socket, std::string_view text);
// Writes with no step before it. On plain TCP too, a freeze cuts short a call that has part of its bytes.
void put_at_once(int socket, std::string_view text);
// The bytes of one recv, or the error's name in angle brackets.
std::string take(int socket, size_t size, int flags = MSG_DONTWAIT);
// Reads to the end of the stream or an error, which goes to `end`.
std::string take_rest(int socket, Outcome* end);
// Writes `pattern` until the socket takes no more, and returns how much it took.
size_t fill(int socket);
// Also uses up the room that is too little for poll to report at once. Rings report that after 200 ms.
size_t fill_to_the_brim(int socket);

// Exchanges bytes until, in a state that has rings, both directions use them.
void warm_up(int one, int other);
// The same with a peer in another process, which sends each byte back.
void warm_up_with_echo(int socket);

// The same exchange, for a connection that must stay on TCP.
void expect_both_ways(int one, int other);
// For one that has changed hands, and has one holder again. Only a hand-back keeps it on TCP.
void expect_rings_unless_rebuilt(int one, int other);

// Traffic for long enough that the connection would be back on rings, if it were allowed to be.
void keep_busy(int a, int b);

// Makes `call`, and once that sleeps runs `action` in another thread.
long meanwhile(const std::function<long()>& call, const std::function<void()>& action);
// Makes `call`, and once that sleeps sends its thread SIGUSR1, with a handler that has `flags`. After the
// handler has run and the thread sleeps again, runs `action`.
long interrupted(
    const std::function<long()>& call, int flags, const std::function<void()>& action = [] {});
// Whether the thread sleeps in the kernel.
bool sleeps(pid_t thread);
// Returns once it does.
void await_sleep(pid_t thread);

void on_signal(int signal, void (*handler)(int), int flags = 0);
// How many SIGPIPEs have come since the last call.
int sigpipes();

// Runs `body` in a child process, whose checks count towards `exit_status`.
pid_t in_child(const std::function<void()>& body);
int exit_status(pid_t child);
// A child that owns one end of a connection on rings, and does `last` once "unread" has been written to it.
// Returns the other end.
int connection_to_child_that(const std::function<void(int)>& last, pid_t* child);

// A socket of the run's family, and a listener on loopback.
int new_socket(int flags = 0);
int new_listener();
int connect_to(int socket, int listener);
struct Pair {
  int a, b;
};
Pair unix_pair();
// Another connection, warmed up.
Pair new_pair();

// Somewhere to read into when the bytes do not matter.
inline char scratch[4096];

}  // namespace nearwire::differential
