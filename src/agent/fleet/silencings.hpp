// Notes of the dead VMs whose own sockets have yet to be reset. Until then their kernels answer for those
// connections, and no partner gets an error. So a worker that ends meanwhile leaves the work to the next.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "agent/fleet/record.hpp"
#include "base/descriptor.hpp"

namespace nearwire::fleet {

// A network namespace. A later one may get its inode, but never its cookie.
struct NetnsName {
  ino_t inode = 0;
  uint64_t cookie = 0;  // 0 for none

  static NetnsName of(int netns);
};

struct Silencing {
  // Its file is deleted with the last copy of this.
  using Note = std::shared_ptr<const void>;
  struct Unfinished;

  std::string name;
  std::vector<AddressKey> keys;
  NetnsName netns;
  Time seen_alive;  // a process that has started since may be the next run's

  // Null if it cannot be written. The folder must be in memory.
  [[nodiscard]] Note note_in(const std::filesystem::path& folder) const;
  // What the last worker left. It omits the namespaces with no process, in which nobody holds a socket.
  static std::vector<Unfinished> unfinished_in(const std::filesystem::path& folder);
};

struct Silencing::Unfinished {
  Silencing work;
  Note note;
  base::Descriptor netns{};
};

}  // namespace nearwire::fleet
