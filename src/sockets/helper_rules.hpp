// A conntrack helper, such as FTP's, must see all of a connection's bytes. Only a rule assigns one.
#pragma once

#include <string_view>

namespace nearwire::sockets {

// Whether nftables or iptables in that namespace may assign one. It may wait for a writer of rules, and
// throws if they cannot be read.
bool has_helper_rules(int netns);

// The same for one target of iptables, by its name and its data.
bool assigns_helper(std::string_view target, std::string_view data);

}  // namespace nearwire::sockets
