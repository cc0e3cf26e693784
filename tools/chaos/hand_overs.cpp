#include "chaos/hand_overs.hpp"

#include <linux/sock_diag.h>
#include <poll.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.hpp"
#include "base/passing.hpp"

namespace nearwire::chaos {
namespace {

// The key has been read by then, and most connections that will use rings do.
constexpr uint64_t kFewestCalls = 32;
constexpr uint64_t kMostCalls = 4096;

void await(pid_t child) {
  int status = 0;
  base::check(TEMP_FAILURE_RETRY(waitpid(child, &status, 0)), "cannot wait for a child");
  // A crash kills a VM's processes one by one.
  if (WIFSIGNALED(status) && WTERMSIG(status) == SIGKILL) kill(getpid(), SIGKILL);
  if (status != 0) base::fail("a child ended with status {:#x}", status);
}

}  // namespace

HandOvers::HandOvers(Connection& connection)
    : connection_(connection),
      dice_(static_cast<uint64_t>(connection.end().opened)),
      calls_left_(dice_.scaled(kFewestCalls, kMostCalls)) {}

void HandOvers::make_one(std::span<std::byte> buffer) {
  calls_left_ = dice_.scaled(kFewestCalls, kMostCalls);
  if (!connection_.conversation().wants_write()) {
    pollfd readable{connection_.socket(), POLLIN, 0};
    TEMP_FAILURE_RETRY(poll(&readable, 1, -1));
  }
  note_unread_ring_bytes();
  if (dice_.chance(60)) return let_a_child_call(buffer);
  dice_.chance(50) ? lend_to_another_program() : pass_over_a_unix_socket();
}

// They can be read, yet take none of the kernel's memory.
void HandOvers::note_unread_ring_bytes() {
  int unread = 0;
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t size = sizeof memory;
  base::check(ioctl(connection_.socket(), FIONREAD, &unread), "cannot count unread bytes");
  base::check(getsockopt(connection_.socket(), SOL_SOCKET, SO_MEMINFO, memory.data(), &size),
              "cannot read SO_MEMINFO");
  connection_.conversation().note_hand_over(unread > 0 && memory[SK_MEMINFO_RMEM_ALLOC] == 0);
}

// The child writes to the same record. It closes the other connections, whose ends it would hold up.
void HandOvers::let_a_child_call(std::span<std::byte> buffer) {
  const pid_t parent = getpid();
  const pid_t child = fork();
  if (child < 0) return;
  if (child > 0) return await(child);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) _exit(0);
  close_range(STDERR_FILENO + 1, connection_.socket() - 1, 0);
  close_range(connection_.socket() + 1, ~0U, 0);
  connection_.transfer_some(buffer);
  _exit(0);
}

void HandOvers::lend_to_another_program() {
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, connection_.socket(), STDIN_FILENO);
  std::string program = "/bin/true";
  const std::array<char*, 2> words{program.data(), nullptr};
  pid_t child = 0;
  const int error = posix_spawn(&child, program.c_str(), &actions, nullptr, words.data(), environ);
  posix_spawn_file_actions_destroy(&actions);
  if (error == 0) await(child);
}

// The conversation goes on with the copy.
void HandOvers::pass_over_a_unix_socket() {
  std::array<int, 2> numbers{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, numbers.data()) != 0) return;
  const base::Descriptor sender(numbers[0]);
  const base::Descriptor receiver(numbers[1]);
  std::array<std::byte, 1> message{};
  std::vector<base::Descriptor> copies;
  base::check(TEMP_FAILURE_RETRY(base::send_message(sender.get(), message, std::array{connection_.socket()})),
              "cannot pass a socket");
  base::check(TEMP_FAILURE_RETRY(base::receive_message(receiver.get(), message, copies)),
              "cannot receive a socket");
  if (!copies.empty()) connection_.replace_socket(std::move(copies.front()));
}

}  // namespace nearwire::chaos
