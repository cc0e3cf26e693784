// Facts about a network namespace.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Throws unless `path` names a network namespace.
base::Descriptor open_netns(const std::filesystem::path& path);

// A number that no other namespace has until the machine restarts. Inodes, in contrast, are reused.
uint64_t cookie_of_netns(int netns);

enum class Reach {
  kOtherNamespaces,  // leaves out the loopback link's addresses and link-local ones
  kAny,
};

// The addresses of the namespace's links, as text.
std::vector<std::string> addresses_of_netns(int netns, Reach reach = Reach::kOtherNamespaces);
// Those of IPv6. They need not be unique, so they serve for news of a crash and never for pairing.
std::vector<Address> link_local_addresses(int netns);
// True if it has links besides the loopback, and none of them has a carrier.
bool is_unplugged(int netns);

}  // namespace nearwire::sockets
