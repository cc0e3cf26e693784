// What one host's VMs sent in a few seconds: the answer to the command `traffic`, and to GET /traffic.
// An agent knows other hosts' VMs only by address. merge.hpp gives them names.
#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

namespace nearwire::traffic {

inline constexpr int kShortestSampleMs = 100;
inline constexpr int kLongestSampleMs = 30'000;

// What the processes of one VM use.
struct Usage {
  double cores = 0;
  double kernel_cores = 0;  // a part of `cores`
  uint64_t memory_bytes = 0;
  uint32_t threads = 0;
  std::set<std::string> programs;
  bool has_unlimited_go = false;  // a Go program that was started without GOMAXPROCS
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Usage, cores, kernel_cores, memory_bytes, threads, programs,
                                                has_unlimited_go)

struct Sent {
  double bytes = 0;
  double messages = 0;

  Sent& operator+=(const Sent& more) { return *this = {bytes + more.bytes, messages + more.messages}; }
  Sent operator*(double factor) const { return {bytes * factor, messages * factor}; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Sent, bytes, messages)

// A VM's connections with one peer, for one server's port.
struct Link {
  std::string peer;  // its address
  uint16_t port = 0;
  bool is_client = false;
  std::string reason;  // the code of the reason for TCP. Empty for rings
  Sent sent;
  double closed_in_a_minute = 0;  // by this end first
  // If a firewall masquerades a client: the address that its server sees, and the bytes that have come back.
  std::string seen_as{};
  double answered_bytes = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Link, peer, port, is_client, reason, sent, closed_in_a_minute,
                                                seen_as, answered_bytes)

struct VmSample {
  std::string name;
  std::string tenant;
  std::vector<std::string> addresses;
  Usage usage;
  double seconds = 0;  // between its two readings. 0 if it missed one
  std::vector<Link> links;
  Sent unseen;  // over TCP, by connections that had closed before the second reading
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VmSample, name, tenant, addresses, usage, seconds, links,
                                                unseen)

struct Sample {
  std::string host;
  double cores = 0;
  uint64_t memory_bytes = 0;
  std::vector<VmSample> vms;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Sample, host, cores, memory_bytes, vms)

}  // namespace nearwire::traffic
