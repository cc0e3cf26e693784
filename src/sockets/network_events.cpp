#include "sockets/network_events.hpp"

#include <arpa/inet.h>
#include <linux/filter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cerrno>

#include "base/error.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

// Each call walks all the machine's subscribers, so one `bind` joins all the groups that its mask has room
// for.
void subscribe(const Netlink& netlink, std::initializer_list<int> groups) {
  constexpr int kInMask = 32;
  sockaddr_nl own{};
  socklen_t size = sizeof own;
  auto* const address = reinterpret_cast<sockaddr*>(&own);
  base::check(getsockname(netlink.descriptor(), address, &size), "cannot name a netlink socket");
  for (const int group : groups) own.nl_groups |= group <= kInMask ? 1U << (group - 1) : 0;
  base::check(bind(netlink.descriptor(), address, sizeof own), "cannot hear of changes in a network");
  for (const int group : groups) {
    if (group > kInMask) set_option(netlink.descriptor(), SOL_NETLINK, NETLINK_ADD_MEMBERSHIP, group);
  }
}

// nftables has an event for each rule, and then one for the whole commit. conntrack has one for each
// connection that ends, but names a sender only if a program has deleted it. A filter reads big-endian.
void keep_commits_and_deletions(const Netlink& netlink) {
  const uint32_t commit = htons(NFNL_SUBSYS_NFTABLES << 8 | NFT_MSG_NEWGEN);
  const uint32_t deletion = htons(NFNL_SUBSYS_CTNETLINK << 8 | IPCTNL_MSG_CT_DELETE);
  std::array<sock_filter, 7> filter{{
      BPF_STMT(BPF_LD | BPF_H | BPF_ABS, offsetof(nlmsghdr, nlmsg_type)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, commit, 3, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, deletion, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(nlmsghdr, nlmsg_pid)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, 0, 1, 0),
      BPF_STMT(BPF_RET | BPF_K, sizeof(nlmsghdr)),
      BPF_STMT(BPF_RET | BPF_K, 0),
  }};
  set_option(netlink.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, sock_fprog{filter.size(), filter.data()});
}

// Each new link gets such routes of IPv6, a second or two late, and they block nothing.
bool is_for_own_link(const nlmsghdr& event, int size) {
  if (!mnl_nlmsg_ok(&event, size) || event.nlmsg_type != RTM_NEWROUTE ||
      static_cast<const rtmsg*>(mnl_nlmsg_get_payload(&event))->rtm_protocol != RTPROT_KERNEL)
    return false;
  const auto note_target = [](const nlattr* attribute, void* is_local) {
    if (mnl_attr_get_type(attribute) == RTA_DST && mnl_attr_get_payload_len(attribute) == sizeof(in6_addr)) {
      const auto* const target = static_cast<const in6_addr*>(mnl_attr_get_payload(attribute));
      *static_cast<bool*>(is_local) = IN6_IS_ADDR_LINKLOCAL(target) || IN6_IS_ADDR_MULTICAST(target);
    }
    return MNL_CB_OK;
  };
  bool is_local = false;
  mnl_attr_parse(&event, sizeof(rtmsg), note_target, &is_local);
  return is_local;
}

// Lost events count as a change.
bool read_events(const Netlink& netlink) {
  constexpr int kMostEvents = 1024;  // more than the socket holds
  bool has_changed = false;
  for (int count = 0; count < kMostEvents; ++count) {
    alignas(nlmsghdr) std::array<char, 256> event{};
    const auto size = static_cast<int>(recv(netlink.descriptor(), event.data(), event.size(), MSG_DONTWAIT));
    if (size < 0 && errno == EAGAIN) return has_changed;
    has_changed |= size < 0 || !is_for_own_link(*reinterpret_cast<const nlmsghdr*>(event.data()), size);
  }
  return true;
}

}  // namespace

NetworkEvents::NetworkEvents() {
  subscribe(routing_, {RTNLGRP_LINK, RTNLGRP_BRVLAN, RTNLGRP_TC, RTNLGRP_NEXTHOP, RTNLGRP_IPV4_ROUTE,
                       RTNLGRP_IPV4_RULE, RTNLGRP_IPV4_NETCONF, RTNLGRP_IPV6_ROUTE, RTNLGRP_IPV6_RULE,
                       RTNLGRP_IPV6_NETCONF});  // an address comes and goes with a route
  keep_commits_and_deletions(netfilter_);
  subscribe(netfilter_, {NFNLGRP_NFTABLES, NFNLGRP_CONNTRACK_DESTROY});
}

bool NetworkEvents::take() {
  const bool has_routing_changed = read_events(routing_);
  return read_events(netfilter_) || has_routing_changed;
}

}  // namespace nearwire::sockets
