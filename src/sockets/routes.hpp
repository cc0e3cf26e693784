#pragma once

#include <map>

#include "sockets/flow.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

// The routing tables of the network namespace that the constructing thread is in. It asks each thing once.
class Routes {
 public:
  // True if two packets for `peer` may leave by different ways: there are rules of the operator's, or the
  // route has several next hops. Also if the kernel does not say.
  bool may_fork(const Address& peer);

 private:
  bool has_rules(int family);
  bool has_several_hops(const Address& peer);

  Netlink netlink_{NETLINK_ROUTE};
  std::map<int, bool> rules_;  // by address family
  std::map<Address, bool> hops_;
};

struct Subnet {
  Address address;
  int prefix = 0;  // in bits, of the address in its own family
  int link = 0;    // its index

  [[nodiscard]] bool contains(const Address& other) const;
};

// Of the calling thread's links. From Linux 6.9 on this waits for no lock, whereas `getifaddrs` does.
std::vector<Subnet> own_subnets(int family);

}  // namespace nearwire::sockets
