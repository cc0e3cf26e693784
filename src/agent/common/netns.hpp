// A VM's network namespace as the host names it, and the address in it at which programs call the agent.
#pragma once

#include <sys/types.h>

#include <optional>
#include <stdexcept>
#include <string>

#include "base/descriptor.hpp"

namespace nearwire::agent {

struct Netns {
  explicit Netns(const std::string& name);
  // Nothing if the path no longer names that namespace. Any other failure throws, since it says nothing of
  // the VM.
  static std::optional<Netns> reopen(const std::string& path, uint64_t cookie);

  // As it has if any of its processes has met an agent.
  [[nodiscard]] bool has_unix_sockets() const;
  // Listens at an abstract Unix address. Throws AddressTaken if somebody else does.
  [[nodiscard]] base::Descriptor listen(const char* name, const std::string& vm) const;

  std::string path;
  base::Descriptor descriptor;
  ino_t inode = 0;      // as processes name it; reused once the namespace is gone
  uint64_t cookie = 0;  // never reused
};

struct AddressTaken : std::runtime_error {
  AddressTaken(const std::string& what, bool root) : std::runtime_error(what), by_root(root) {}
  bool by_root;  // and so, presumably, by another host's agent
};

}  // namespace nearwire::agent
