#include "sockets/namespaces.hpp"

#include <fcntl.h>
#include <ifaddrs.h>
#include <linux/ethtool.h>
#include <linux/nsfs.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <fstream>
#include <memory>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "sockets/flow.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

constexpr unsigned kHasCarrier = 1U << 16;  // IFF_LOWER_UP, whose header clashes with <net/if.h>
constexpr unsigned kPassesPackets = kHasCarrier | IFF_RUNNING;

std::unique_ptr<ifaddrs, void (*)(ifaddrs*)> links_and_addresses(int netns) {
  const base::NetnsVisit visit(netns);
  ifaddrs* first = nullptr;
  base::check(getifaddrs(&first), "cannot list addresses");
  return {first, freeifaddrs};
}

// Of those that are up, besides the loopback. One that does not say has empty names.
std::vector<ethtool_drvinfo> drivers_of_links(int netns) {
  const auto list = links_and_addresses(netns);
  const base::NetnsVisit visit(netns);
  const base::Descriptor probe(
      base::check(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  std::vector<ethtool_drvinfo> drivers;
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    if ((entry->ifa_flags & (IFF_LOOPBACK | IFF_UP)) != IFF_UP) continue;
    ethtool_drvinfo& driver = drivers.emplace_back();
    driver.cmd = ETHTOOL_GDRVINFO;
    ifreq request{};
    std::string_view(entry->ifa_name).copy(request.ifr_name, IFNAMSIZ - 1);
    request.ifr_data = reinterpret_cast<char*>(&driver);
    ioctl(probe.get(), SIOCETHTOOL, &request);
  }
  return drivers;
}

// Reads pairs of lines such as "Tcp: InSegs OutSegs" and "Tcp: 4 5", as TcpInSegs and TcpOutSegs.
void read_table(const char* path, Counters& counters) {
  std::ifstream file(path);
  for (std::string heading, figures; std::getline(file, heading) && std::getline(file, figures);) {
    std::istringstream names(heading);
    std::istringstream values(figures);
    std::string group;
    names >> group;
    values >> group;
    group.pop_back();
    for (std::string name; names >> name;) values >> counters[group + name];
  }
}

// `column` is one of /proc/net/dev, from 1.
std::map<std::string, uint64_t> counts_by_link(int netns, int column) {
  const base::NetnsVisit visit(netns);
  std::ifstream file("/proc/thread-self/net/dev");
  std::map<std::string, uint64_t> counts;
  for (std::string line; std::getline(file, line);) {
    const size_t colon = line.find(':');
    if (colon == std::string::npos) continue;
    const size_t name = line.find_first_not_of(' ');
    std::istringstream figures(line.substr(colon + 1));
    uint64_t& packets = counts[line.substr(name, colon - name)];
    for (int read = 0; read < column; ++read) figures >> packets;
  }
  counts.erase("lo");
  return counts;
}

}  // namespace

base::Descriptor try_open_netns(const std::filesystem::path& path) {
  constexpr int kFlags = O_RDONLY | O_NONBLOCK | O_CLOEXEC;
  base::Descriptor netns(open(path.c_str(), kFlags));
  if (netns || errno != ENOENT || !path.native().starts_with("/proc/") || !path.native().ends_with("/ns/net"))
    return netns;
  std::error_code ended;
  for (std::filesystem::directory_iterator thread(path.parent_path().parent_path() / "task", ended), end;
       !netns && thread != end; thread.increment(ended))
    netns.reset(open((thread->path() / "ns/net").c_str(), kFlags));
  errno = ENOENT;
  return netns;
}

base::Descriptor open_netns(const std::filesystem::path& path) {
  base::Descriptor netns = try_open_netns(path);
  if (!netns) base::fail_errno("cannot open {}", path.native());
  if (ioctl(netns.get(), NS_GET_NSTYPE) != CLONE_NEWNET)
    base::fail("{} is not a network namespace", path.native());
  return netns;
}

uint64_t cookie_of_netns(int netns) {
  const base::NetnsVisit visit(netns);
  const base::Descriptor probe(
      base::check(socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  return get_option<uint64_t>(probe.get(), SOL_SOCKET, SO_NETNS_COOKIE);
}

std::vector<std::string> addresses_of_netns(int netns, Reach reach) {
  const auto list = links_and_addresses(netns);
  std::vector<std::string> addresses;
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    if (entry->ifa_addr == nullptr) continue;
    const auto* v4 = reinterpret_cast<const sockaddr_in*>(entry->ifa_addr);
    const auto* v6 = reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr);
    const bool is_v6 = v6->sin6_family == AF_INET6;
    const bool is_private =
        (entry->ifa_flags & IFF_LOOPBACK) != 0 || (is_v6 && IN6_IS_ADDR_LINKLOCAL(&v6->sin6_addr));
    if (is_private && reach == Reach::kOtherNamespaces) continue;
    if (is_v6) addresses.push_back(Address::from(AF_INET6, &v6->sin6_addr).text());
    if (v4->sin_family == AF_INET) addresses.push_back(Address::from(AF_INET, &v4->sin_addr).text());
  }
  return addresses;
}

std::vector<Address> link_local_addresses(int netns) {
  // A VM chooses these itself, and each is a record on every host. It may have as many of other kinds.
  constexpr size_t kMostLinkLocal = 256;
  std::vector<Address> addresses;
  const base::NetnsVisit visit(netns);
  // Unlike netlink, this file waits for no lock. Each line begins with an address in 32 hexadecimal digits.
  std::ifstream table("/proc/thread-self/net/if_inet6");
  for (std::string line; std::getline(table, line);) {
    Address address;
    for (size_t index = 0; index < address.bytes.size(); ++index)
      address.bytes.at(index) = std::stoul(line.substr(2 * index, 2), nullptr, 16);
    if (address.is_link_local() && addresses.size() < kMostLinkLocal &&
        std::ranges::count(addresses, address) == 0)
      addresses.push_back(address);
  }
  return addresses;
}

bool is_behind_proxy(int netns) {
  const std::vector<ethtool_drvinfo> drivers = drivers_of_links(netns);
  return !drivers.empty() && std::ranges::all_of(drivers, [](const ethtool_drvinfo& each) {
    return std::string_view(each.bus_info) == "tap";
  });
}

std::map<std::string, uint64_t> packets_sent(int netns) {
  return counts_by_link(netns, 10);
}

std::map<std::string, uint64_t> packets_received(int netns) {
  return counts_by_link(netns, 2);
}

bool has_running_link(int netns) {
  const base::Descriptor probe(
      base::check(base::in_netns(netns, [] { return socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0); }),
                  "cannot make a socket"));
  return std::ranges::any_of(packets_sent(netns), [&](const auto& link) {
    ifreq request{};
    link.first.copy(request.ifr_name, IFNAMSIZ - 1);
    return ioctl(probe.get(), SIOCGIFFLAGS, &request) != 0 || (request.ifr_flags & IFF_RUNNING) != 0;
  });
}

bool has_bridge(int netns) {
  return packets_sent(netns).size() > 1 &&
         std::ranges::any_of(drivers_of_links(netns), [](const ethtool_drvinfo& each) {
           return std::string_view(each.driver) == "bridge";
         });
}

std::optional<bool> has_carrier(int netns) {
  const auto list = links_and_addresses(netns);
  std::optional<bool> found;
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    if ((entry->ifa_flags & IFF_LOOPBACK) != 0) continue;
    if ((entry->ifa_flags & kPassesPackets) == kPassesPackets) return true;
    found = false;
  }
  return found;
}

Counters counters_of_netns(int netns) {
  const base::NetnsVisit visit(netns);
  Counters of;
  read_table("/proc/thread-self/net/snmp", of);
  read_table("/proc/thread-self/net/netstat", of);
  std::ifstream ipv6("/proc/thread-self/net/snmp6");
  for (std::string name; ipv6 >> name;) ipv6 >> of[name];
  return of;
}

bool passes_traffic_on(int netns) {
  Counters of = counters_of_netns(netns);
  if (of["IpForwDatagrams"] + of["Ip6OutForwDatagrams"] != 0) return true;
  std::map<std::string, bool> has_address;
  const auto list = links_and_addresses(netns);
  for (const ifaddrs* entry = list.get(); entry != nullptr; entry = entry->ifa_next) {
    if ((entry->ifa_flags & IFF_UP) == 0) continue;
    const auto* v6 = reinterpret_cast<const sockaddr_in6*>(entry->ifa_addr);
    const int family = v6 != nullptr ? v6->sin6_family : AF_UNSPEC;
    const std::string_view label = entry->ifa_name;  // a second IPv4 address may have one like eth0:1
    has_address[std::string(label.substr(0, label.find(':')))] |=
        family == AF_INET || (family == AF_INET6 && !IN6_IS_ADDR_LINKLOCAL(&v6->sin6_addr));
  }
  return !std::ranges::all_of(has_address, [](const auto& link) { return link.second; });
}

}  // namespace nearwire::sockets
