#include "capture/capture.hpp"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/wait.h>

#include <csignal>

#include "base/error.hpp"
#include "base/paths.hpp"

namespace nearwire::capture {
namespace {

pid_t start_writer(int input, int output) {
  std::string program = base::installed_part("nearwire-pcapng");
  char* const arguments[] = {program.data(), nullptr};
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input, STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output, STDOUT_FILENO);
  pid_t writer = 0;
  errno = posix_spawn(&writer, program.c_str(), &actions, nullptr, arguments, environ);
  const int error = errno;
  posix_spawn_file_actions_destroy(&actions);
  if (errno = error; error != 0) base::fail_errno("cannot start {}", program);
  return writer;
}

bool write_all(int pipe, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t count = write(pipe, bytes.data(), bytes.size());
    if (count < 0 && errno != EINTR) return false;
    bytes.remove_prefix(std::max<ssize_t>(count, 0));
  }
  return true;
}

}  // namespace

Tally capture(Taps& taps, int file, const std::function<bool()>& is_over) {
  int ends[2];
  base::check(pipe2(ends, O_CLOEXEC), "cannot make a pipe");
  base::Descriptor pipe(ends[1]);
  fcntl(pipe.get(), F_SETPIPE_SZ, 1 << 20);
  const pid_t writer = start_writer(base::Descriptor(ends[0]).get(), file);
  signal(SIGPIPE, SIG_IGN);
  Packets packets;
  CounterClock clock;
  for (bool is_last = false; !is_last;) {
    is_last = is_over();
    if (is_last) taps.stop_searching();
    const std::vector<Transfer> transfers = taps.take();
    // It rests, and hears if the writer has ended.
    if (pollfd end{pipe.get(), 0, 0}; transfers.empty() && poll(&end, 1, 1) > 0) break;
    clock.calibrate();
    std::string batch;
    for (const Transfer& transfer : transfers) packets.add(transfer, clock.time_of(transfer.counter), batch);
    is_last |= !write_all(pipe.get(), batch);
  }
  pipe.reset();
  int status = 0;
  base::check(TEMP_FAILURE_RETRY(waitpid(writer, &status, 0)), "cannot wait for the writer");
  if (status != 0 && !(WIFSIGNALED(status) && WTERMSIG(status) == SIGPIPE))
    base::fail("the capture is not whole");
  const Taps::Figures figures = taps.figures();
  return {packets.connections, packets.bytes, figures.dropped_bytes + packets.unseen_bytes, figures.lapses};
}

}  // namespace nearwire::capture
