// The machine's network namespaces, and the programs that hold its sockets, as /proc shows them.
#pragma once

#include <cstdint>
#include <string>
#include <unordered_map>
#include <vector>

#include "base/descriptor.hpp"

namespace nearwire::assess {

struct Place {
  std::string name;
  base::Descriptor netns;
  bool is_vm = true;  // false for the host's own namespace
};

// Every namespace that has a process. It is named as `ip netns` or podman names it, or else by its host name.
std::vector<Place> places_on_this_machine();

// The namespaces at these paths, named after their files.
std::vector<Place> places_at(const std::vector<std::string>& paths);

struct Holder {
  std::string program;
  pid_t pid = 0;
};
using Holders = std::unordered_map<uint64_t, Holder>;  // by the socket's inode

// Adds a process that holds each socket.
void add_holders(Holders& holders);

}  // namespace nearwire::assess
