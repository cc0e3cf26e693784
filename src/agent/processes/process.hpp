// Other processes, through /proc. Any of them may end at any moment, which reads as an empty result.
#pragma once

#include <sys/socket.h>
#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "agent/processes/traffic_class.hpp"
#include "base/descriptor.hpp"

namespace nearwire::agent {

// How often a look into /proc has failed for want of files or memory, on any thread. That too reads as an
// empty result, so a search is whole only if this has not changed meanwhile.
uint64_t failed_looks();

// An entry of a folder in /proc whose name is a number.
struct Numbered {
  int number;
  ino_t inode;
};
std::vector<Numbered> all_processes();
// The id of the newest process or thread. Ids rise until they wrap around.
pid_t newest_task();

// A process that is not a zombie. `task` is its id, or that of a live thread if its first thread has ended.
struct Located {
  pid_t task;
  ino_t netns;
};
std::optional<Located> locate(pid_t pid);
std::vector<Located> live_processes();

// Stays with one process even if its id is reused.
class Process {
 public:
  struct Socket {
    uint64_t inode;
    uid_t uid;
  };
  struct Memfd {
    std::string name;
    std::string range;  // its entry in map_files
    ino_t inode;
  };

  explicit Process(pid_t pid);

  [[nodiscard]] pid_t pid() const { return pid_; }
  // A file under /proc/PID.
  [[nodiscard]] std::string read(const std::string& file) const;
  [[nodiscard]] std::optional<Socket> socket_at(int descriptor) const;
  // By its path alone, which asks nothing of a driver or a file system.
  [[nodiscard]] bool has_terminal_at(int descriptor) const;
  // `visit` gets each descriptor and its link's text, such as "socket:[17]". It stops soon after `most`.
  void each_descriptor(const std::function<void(int, std::string_view)>& visit, size_t most = SIZE_MAX) const;
  // These are 0 if it has ended.
  [[nodiscard]] pid_t thread_group() const { return status_field("Tgid"); }
  [[nodiscard]] pid_t tracer() const { return status_field("TracerPid"); }
  [[nodiscard]] std::vector<pid_t> children() const;
  // Whether it has ended, or all its threads have begun to.
  [[nodiscard]] bool is_ending() const;
  // Whether all its threads have got so far with that as to have no memory. This never waits for an exec.
  [[nodiscard]] bool has_exited() const;
  // Whether it lives, and surely no longer maps that memfd.
  [[nodiscard]] bool has_unmapped(ino_t memfd) const;

  // The memfds whose start it maps shared, and whose names begin with "nearwire-".
  [[nodiscard]] std::vector<Memfd> memfds() const;
  // Nothing if it is no longer mapped.
  [[nodiscard]] base::Descriptor open(const Memfd& memfd) const;

  // A descriptor that stands for it, and becomes readable when it ends.
  [[nodiscard]] base::Descriptor pidfd() const;
  // As Lender::borrow.
  [[nodiscard]] base::Descriptor borrow(int descriptor) const;

 private:
  [[nodiscard]] pid_t status_field(const char* name) const;

  pid_t pid_;
  base::Descriptor folder_;
};

// Lends a process's sockets. A call waits while the process is in the middle of an exec.
class Lender {
 public:
  explicit Lender(const Process& process) : pidfd_(process.pidfd()), class_(process.pid()) {}
  // It uses none of the caller's descriptors, and so may meet a later process with that id.
  explicit Lender(pid_t pid);

  // False if the process could not be reached.
  explicit operator bool() const { return static_cast<bool>(pidfd_); }

  // Duplicates one of the process's descriptors. The number may have been reused, even for another kind of
  // file, so the caller checks what it got.
  [[nodiscard]] base::Descriptor borrow(int descriptor) const;

 private:
  base::Descriptor pidfd_;
  TrafficClass class_;
};

// A socket-level option, or -1.
template <typename T>
T socket_option(int socket, int option) {
  T value{};
  socklen_t size = sizeof value;
  return getsockopt(socket, SOL_SOCKET, option, &value, &size) == 0 ? value : static_cast<T>(-1);
}

}  // namespace nearwire::agent
