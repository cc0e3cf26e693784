// Facts about a network namespace.
#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"

namespace nearwire::sockets {

// Throws unless `path` names a network namespace.
base::Descriptor open_netns(const std::filesystem::path& path);
// Opens whatever is there, or sets errno. /proc/PID/ns/net is found even if the main thread has ended.
base::Descriptor try_open_netns(const std::filesystem::path& path);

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
// By each link besides the loopback. Unlike a look at links or addresses, this waits for no lock of the whole
// machine's, which others can hold for seconds.
std::map<std::string, uint64_t> packets_sent(int netns);
std::map<std::string, uint64_t> packets_received(int netns);
// That takes no lock either. The kernel brings it up to date a while after a carrier has changed.
bool has_running_link(int netns);
// Whether one of its links besides the loopback has a carrier. Nothing if it has no such link. A new carrier
// counts once the link is running, since until then its queue and its bridge's port pass nothing.
std::optional<bool> has_carrier(int netns);
inline bool is_unplugged(int netns) {
  return has_carrier(netns) == false;
}

// The kernel's counts of its packets, by names such as TcpInSegs.
using Counters = std::map<std::string, int64_t>;
Counters counters_of_netns(int netns);

// True if connections to its addresses may end somewhere else: it has forwarded packets, or a link that is up
// has no address, as a bridge's port or a sandbox's tap has none.
bool passes_traffic_on(int netns);

// Whether its only links are taps, from which a program such as slirp4netns makes connections of its own.
bool is_behind_proxy(int netns);
// A bridge passes packets on without counting them.
bool has_bridge(int netns);

}  // namespace nearwire::sockets
