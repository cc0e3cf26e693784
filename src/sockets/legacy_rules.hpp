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
  //
  // A set does nothing until a rule names it, and no rule can name one that is not there. So once it has
  // found no sets, it looks for them again only if the tables have changed, or `has_news` of any other rule.
  size_t digest(bool has_news);
  // See helper_rules.hpp.
  bool has_helper_target();

  // False if the kernel has none of their modules, so that no namespace needs a look.
  static bool may_exist();

 private:
  int netns_;
  std::array<base::Descriptor, 2> table_lists_;  // of IPv4 and IPv6
  std::optional<Netlink> sets_;
  std::optional<size_t> tables_without_sets_;  // their digest, if the last look found no set
};

}  // namespace nearwire::sockets
