// A child that has ended may have left its sockets to others, who must go on seeing every byte.
#include <algorithm>
#include <filesystem>
#include <fstream>

#include "harness/run.hpp"
#include "protocol/channel/layout.hpp"

namespace nearwire::differential {
namespace {

// `leave_to_heir` gets a shell command which, once it has read a line, echoes five bytes of `heirs_b`.
void expect_heir_sees_bytes(int a, int b, int heirs_b,
                            const std::function<void(const char*)>& leave_to_heir) {
  const Pair gate = unix_pair();
  must(dup2(gate.b, STDIN_FILENO), "dup2");
  leave_to_heir(("read line; exec '" ECHO_PROGRAM "' " + std::to_string(heirs_b) + " 5").c_str());
  keep_busy(a, b);
  put_at_once(a, "hello");
  put_at_once(gate.a, "\n");
  ASSERT_EQ(mask(a, kIn, 10'000), kIn);
  EXPECT_TAKES(a, "hello");
  expect_rings_unless_rebuilt(a, b);
}

[[noreturn]] void run_shell(const char* command) {
  char* nothing = nullptr;
  _exit(execle("/bin/sh", "sh", "-c", command, nullptr, &nothing));
}

HEAVY_CASE(Heir, IsAProgramThatTheChildBecame) {
  expect_heir_sees_bytes(a, b, b, [](const char* command) { in_child([&] { run_shell(command); }); });
}

HEAVY_CASE(Heir, IsAGrandchild) {
  expect_heir_sees_bytes(a, b, b, [](const char* command) {
    EXPECT_EQ(exit_status(in_child([&] { in_child([&] { run_shell(command); }); })), 0);
  });
}

HEAVY_CASE(Heir, GotADuplicateThroughVfork) {
  for (const int socket : {a, b}) fcntl(socket, F_SETFD, FD_CLOEXEC);
  expect_heir_sees_bytes(a, b, 70, [b](const char* command) {
    if (vfork() != 0) return;
    dup2(b, 70);
    run_shell(command);
  });
}

HEAVY_CASE(Heir, IsAnEarlierChild) {
  expect_heir_sees_bytes(a, b, b, [&](const char* command) {
    in_child([&] { run_shell(command); });
    new_pair();
    EXPECT_EQ(exit_status(in_child([] {})), 0);
  });
}

// The parent gives the connection to a child and closes it, having made another holder before or after.
void expect_sibling_sees_bytes(int a, int b, bool sibling_is_older) {
  const Pair gate = unix_pair();
  const auto start_sibling = [&] {
    return in_child([&] {
      EXPECT_TAKES(gate.b, "x");
      EXPECT_EQ(take(b, 100), "hello");
    });
  };
  const Pair closed = unix_pair();
  pid_t sibling = sibling_is_older ? start_sibling() : 0;
  const pid_t child = in_child([&] {
    EXPECT_TAKES(closed.b, "x");
    keep_busy(a, b);
    put_at_once(a, "hello");
    put_at_once(gate.a, "x");
    EXPECT_TAKES(closed.b, "x");
  });
  if (!sibling_is_older) sibling = start_sibling();
  EXPECT_GIVES(close(a) + close(b), 0);
  put_at_once(closed.a, "x");
  EXPECT_EQ(exit_status(sibling), 0);
  put_at_once(closed.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

HEAVY_CASE(Heir, HasAnOlderSibling) {
  expect_sibling_sees_bytes(a, b, true);
}

HEAVY_CASE(Heir, HasAYoungerSibling) {
  expect_sibling_sees_bytes(a, b, false);
}

// As in a forking server whose child starts a program.
HEAVY_CASE(Heir, IsTheChildOfAChildThatWasGivenTheSocket) {
  const Pair closed = unix_pair();
  const pid_t child = in_child([&] {
    EXPECT_TAKES(closed.b, "x");
    expect_heir_sees_bytes(a, b, b, [](const char* command) { in_child([&] { run_shell(command); }); });
  });
  EXPECT_GIVES(close(a) + close(b), 0);
  put_at_once(closed.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

HEAVY_CASE(Heir, IsTheParentOfAChildWhoseOwnChildHasGone) {
  const Pair gate = unix_pair();
  const pid_t child = in_child([&] {
    EXPECT_EQ(exit_status(in_child([] {})), 0);
    keep_busy(a, b);
    put_at_once(a, "hello");
    put_at_once(gate.b, "x");
    EXPECT_TAKES(gate.b, "x");
  });
  EXPECT_TAKES(gate.a, "x");
  EXPECT_EQ(take(b, 100), "hello");
  put_at_once(gate.a, "x");
  EXPECT_EQ(exit_status(child), 0);
}

// The child has its parent's memory and descriptors of its own, so it must leave the agent's notices alone.
HUGE_CASE(Spawn, VforkChildThatClosesARangeLeavesNoDescriptorBehind) {
  // Bells and the session are sockets. The one epoll set that poll sleeps on may come at any time. So may a
  // second channel, for new connections, with four more bells. Neither may be one that has been sealed.
  const auto open_sockets = [] {
    const auto count = std::ranges::count_if(std::filesystem::directory_iterator("/proc/self/fd"),
                                             [](const auto& entry) { return entry.is_socket(); });
    int live_sides = 0;
    std::ifstream maps("/proc/self/maps");
    for (std::string line; getline(maps, line);) {
      if (line.find("nearwire-channel") == line.npos || line.find(" 00000000 ") == line.npos) continue;
      // NOLINTNEXTLINE(performance-no-int-to-ptr)
      const auto* header = reinterpret_cast<const channel::Header*>(std::stoul(line, nullptr, 16));
      live_sides += (header->state.load() & channel::Header::kSealed) == 0 ? 1 : 0;
    }
    return count - (live_sides == 4 ? 4 : 0);
  };
  const auto before = open_sockets();
  for (int round = 0; round < 3; ++round) {
    migrate();
    const pid_t child = vfork();
    if (child == 0) _exit(close_range(100, 100, 0));
    EXPECT_EQ(exit_status(child), 0);
    warm_up(a, b);
  }
  EXPECT_LE(open_sockets(), before);
}

}  // namespace
}  // namespace nearwire::differential
