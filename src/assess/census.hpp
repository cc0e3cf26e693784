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

// Adds the name of a program that holds each socket, by the socket's inode.
void add_programs(std::unordered_map<uint64_t, std::string>& programs);

}  // namespace nearwire::assess
