#include "agent/fleet/check/counters.hpp"

#include <fcntl.h>

#include <algorithm>
#include <array>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::fleet {
namespace {

// Segments go on arriving while the counters are read, which makes a few of them look like strays.
constexpr int64_t kSegmentsPerMiscount = 128;

std::string read_all(const base::Descriptor& file) {
  // A namespace that has seen every type of ICMP message needs half of this.
  std::array<char, 1 << 16> bytes;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  size_t size = 0;
  for (ssize_t part = 1; part > 0; size += part) {
    part = base::check(pread(file.get(), bytes.data() + size, bytes.size() - size, static_cast<off_t>(size)),
                       "cannot read a VM's counters");
  }
  return {bytes.data(), size};
}

// A group's counts are in the second line with its name.
int64_t count(const std::string& snmp, std::string_view group, int place) {
  size_t begin = snmp.rfind(group);
  for (; place >= 0 && begin < snmp.size(); --place) begin = snmp.find(' ', begin + 1);
  if (begin >= snmp.size()) base::fail("the kernel's counters have an unknown form");
  return std::strtoll(&snmp[begin], nullptr, 10);
}

constexpr int kInReceives = 2;
constexpr int kActiveOpens = 4;
constexpr int kPassiveOpens = 5;
constexpr int kEstabResets = 7;
constexpr int kCurrEstab = 8;
constexpr int kInSegs = 9;
constexpr int kOutRsts = 13;

}  // namespace

TrafficCounters::TrafficCounters(int netns)
    : netns_(netns),
      ipv4_and_tcp_(
          base::in_netns(netns, [] { return base::open_file("/proc/thread-self/net/snmp", O_RDONLY); })) {}

TrafficCounters::Connections TrafficCounters::connections(int64_t* segments) const {
  const std::string snmp = read_all(ipv4_and_tcp_);
  const auto of_tcp = [&](int place) { return count(snmp, "\nTcp:", place); };
  if (segments != nullptr) *segments = of_tcp(kInSegs);
  return {of_tcp(kActiveOpens), of_tcp(kPassiveOpens), of_tcp(kEstabResets), of_tcp(kCurrEstab)};
}

bool TrafficCounters::show_strays() {
  // A kernel may have no IPv6.
  if (!first_)
    ipv6_ = base::in_netns(
        netns_, [] { return base::Descriptor(open("/proc/thread-self/net/snmp6", O_RDONLY | O_CLOEXEC)); });
  const std::string snmp = read_all(ipv4_and_tcp_);
  const int64_t segments = count(snmp, "\nTcp:", kInSegs);
  int64_t strays = count(snmp, "Ip:", kInReceives) - segments + count(snmp, "\nTcp:", kOutRsts);
  if (ipv6_) strays += std::stoll(read_all(ipv6_).substr(sizeof "Ip6InReceives"));
  if (!first_) first_ = {strays, segments};
  return strays - first_->first > (segments - first_->second) / kSegmentsPerMiscount;
}

// The count's place differs between kernels.
WindowProbes::WindowProbes()
    : file_(base::open_file("/proc/thread-self/net/netstat", O_RDONLY)),
      own_(sockets::OwnProbes::count_in(sockets::cookie_of_netns(base::current_netns().get()))) {
  const std::string netstat = read_all(file_);
  place_ = static_cast<int>(std::ranges::count(netstat.substr(0, netstat.find(" TCPWinProbe ")), ' '));
  others_ = count(netstat, "\nTcpExt:", place_) - own_->begun;
}

// In this order, so that a probe of the agent's that is under way can stand in for nobody's.
bool WindowProbes::has_more() {
  const int64_t sent = own_->sent;
  const int64_t all = count(read_all(file_), "\nTcpExt:", place_);
  return all - sent != std::exchange(others_, all - own_->begun);
}

}  // namespace nearwire::fleet
