// The tables of iptables-legacy and the ipsets of one network namespace. The kernel has no event for a change
// in those, so they are read again and compared.
#pragma once

#include <array>
#include <optional>

#include "base/descriptor.hpp"
#include "sockets/netlink.hpp"

namespace nearwire::sockets {

class LegacyRules {
 public:
  static constexpr int kDescriptors = 3;  // that it keeps at most

  // `netns` must outlive it.
  explicit LegacyRules(int netns) : netns_(netns) {}

  // It changes when a rule or a set does, and is 0 if there are none. The table `nat` is left out, since only
  // a connection's first packet meets it. This loads no module, and makes no table. It may wait for a writer.
  size_t digest();
  // See helper_rules.hpp.
  bool has_helper_target();

  // False if the kernel has none of their modules, so that no namespace needs a look.
  static bool may_exist();

 private:
  int netns_;
  std::array<base::Descriptor, 2> table_lists_;  // of IPv4 and IPv6
  std::optional<Netlink> sets_;
};

}  // namespace nearwire::sockets
