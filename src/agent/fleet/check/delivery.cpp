#include "agent/fleet/check/delivery.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "agent/processes/program_ends.hpp"
#include "sockets/routes.hpp"

namespace nearwire::fleet {
namespace {

// The end of a VM's link that has been taken off its bridge is not among them.
std::set<int> addressed_links() {
  std::set<int> links;
  for (const int family : {AF_INET, AF_INET6}) {
    for (const sockets::Subnet& subnet : sockets::own_subnets(family)) {
      if (!subnet.address.is_link_local() && !subnet.address.is_loopback()) links.insert(subnet.link);
    }
  }
  return links;
}

}  // namespace

Delivery::Delivery(int netns, const std::vector<AddressKey>& keys, Time now)
    : netns_(netns),
      began_(now),
      payload_(std::to_string(sockets::cookie_of_netns(netns))),
      counters_(sockets::counters_of_netns(netns)) {
  for (const AddressKey& key : keys) {
    if (key.address.is_link_local()) continue;
    addresses_.push_back(key.address);
    pingers_.try_emplace(key.address.family(), key.address.family());
  }
}

bool Delivery::ping(Time now) {
  if (was_answered()) answered_ = now;
  for (const Address& address : addresses_) {
    pingers_.at(address.family()).send(address, payload_);
  }
  // Within one kernel an answer has usually come by now.
  if (was_answered()) answered_ = now;
  if (answered_ == now) return true;
  // A host that bridges its VMs need have no route to them.
  for (const int link : addressed_links()) {
    for (const Address& address : addresses_)
      pingers_.at(address.family()).send_on_link(link, address, payload_);
  }
  if (was_answered()) answered_ = now;
  return answered_ == now;
}

bool Delivery::is_over(const std::string& vm, Time now) const {
  return now - began_ >= kLongestDrain || (now - std::max(began_, answered_) >= kPatience && !may_return(vm));
}

// A VM that is killed and then fenced looks the same on the network, so this needs its programs' word.
bool Delivery::may_return(const std::string& vm) const {
  constexpr Time kStopping = 10s;  // from its programs' ends to its own
  const std::chrono::steady_clock::time_point since(began_ - kStopping);
  return answered_ != kNever && agent::have_programs_succeeded(vm, since) &&
         !sockets::packets_sent(netns_).empty();
}

// A next owner may answer at the address, so the VM's own kernel must have counted a ping. If it has made no
// reply, it has no route to the host. If its bytes are being acknowledged, the reply waits behind them.
bool Delivery::was_answered() {
  bool has_reply = false;
  for (const auto& [family, pinger] : pingers_)
    pinger.receive([&](const Address&, std::string_view payload) { has_reply |= payload == payload_; });
  sockets::Counters before = std::exchange(counters_, sockets::counters_of_netns(netns_));
  const auto has_risen = [&](const char* v4, const char* v6) {
    return counters_[v4] != before[v4] || counters_[v6] != before[v6];
  };
  return has_risen("IcmpInEchos", "Icmp6InEchos") &&
         (has_reply || !has_risen("IcmpOutEchoReps", "Icmp6OutEchoReplies") ||
          counters_["TcpExtTCPDelivered"] != before["TcpExtTCPDelivered"]);
}

}  // namespace nearwire::fleet
