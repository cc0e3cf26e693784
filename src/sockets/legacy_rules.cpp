#include "sockets/legacy_rules.hpp"

// The kernel's headers give way to these.
#include <fcntl.h>
#include <net/if.h>
#include <netinet/in.h>
#include <unistd.h>
//
#include <linux/netfilter/ipset/ip_set.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter_ipv4/ip_tables.h>
#include <linux/netfilter_ipv6/ip6_tables.h>

#include <algorithm>
#include <sstream>

#include "base/error.hpp"
#include "base/netns.hpp"
#include "sockets/helper_rules.hpp"

namespace nearwire::sockets {
namespace {

constexpr const char* kSetsModule = "/sys/module/ip_set";

void mix(size_t& digest, const void* bytes, size_t size) {
  digest = digest * 31 + std::hash<std::string_view>()({static_cast<const char*>(bytes), size});
}

struct Ipv4 {
  using Info = ipt_getinfo;
  using Table = ipt_get_entries;
  using Rule = ipt_entry;
  static constexpr int kFamily = AF_INET;
  static constexpr int kLevel = IPPROTO_IP;
  static constexpr const char* kList = "/proc/thread-self/net/ip_tables_names";
  static constexpr const char* kModule = "/proc/net/ip_tables_names";
};
struct Ipv6 {
  using Info = ip6t_getinfo;
  using Table = ip6t_get_entries;
  using Rule = ip6t_entry;
  static constexpr int kFamily = AF_INET6;
  static constexpr int kLevel = IPPROTO_IPV6;
  static constexpr const char* kList = "/proc/thread-self/net/ip6_tables_names";
  static constexpr const char* kModule = "/proc/net/ip6_tables_names";
};

// Both versions number their options alike.
template <typename Version, typename Visit>
void read_table(int socket, const std::string& name, Visit visit) {
  using Table = typename Version::Table;
  typename Version::Info info{};
  name.copy(info.name, sizeof info.name - 1);
  socklen_t size = sizeof info;
  base::check(getsockopt(socket, Version::kLevel, IPT_SO_GET_INFO, &info, &size), "cannot find {}", name);
  size = sizeof(Table) + info.size;
  std::vector<char> bytes(size);
  auto* const table = reinterpret_cast<Table*>(bytes.data());
  name.copy(table->name, sizeof table->name - 1);
  table->size = info.size;
  base::check(getsockopt(socket, Version::kLevel, IPT_SO_GET_ENTRIES, table, &size), "cannot read {}", name);
  for (size_t offset = sizeof(Table); offset < bytes.size();) {
    auto* const rule = reinterpret_cast<typename Version::Rule*>(&bytes[offset]);
    rule->counters = {};
    visit(std::string_view(&bytes[offset], rule->next_offset), rule->target_offset);
    offset += rule->next_offset;
  }
}

// Shows `visit` each rule, and where its target begins, in the tables whose names `is_wanted` accepts.
template <typename Version, typename IsWanted, typename Visit>
void read_tables(int netns, base::Descriptor& list, IsWanted is_wanted, Visit visit) {
  if (!list && access(Version::kModule, F_OK) != 0) return;
  if (!list) {
    const base::NetnsVisit inside(netns);
    list = base::Descriptor(base::check(open(Version::kList, O_RDONLY | O_CLOEXEC), "cannot list tables"));
  }
  std::array<char, 128> text{};
  if (base::check(pread(list.get(), text.data(), text.size() - 1, 0), "cannot list tables") == 0) return;
  const base::Descriptor socket = base::in_netns(netns, [] {
    return base::Descriptor(
        base::check(::socket(Version::kFamily, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot open a socket"));
  });
  std::istringstream names(text.data());
  for (std::string name; names >> name;) {
    if (is_wanted(name)) read_table<Version>(socket.get(), name, visit);
  }
}

// False if there are none.
bool mix_sets(size_t& digest, Netlink& netlink) {
  alignas(nlmsghdr) std::array<char, 64> buffer{};
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = NFNL_SUBSYS_IPSET << 8 | IPSET_CMD_LIST;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, sizeof(nfgenmsg));
  mnl_attr_put_u8(request, IPSET_ATTR_PROTOCOL, IPSET_PROTOCOL_MIN);
  bool has_any = false;
  const int error = netlink.ask(request, request->nlmsg_len, [&](const nlmsghdr& part) {
    has_any = true;
    mix(digest, mnl_nlmsg_get_payload(&part), mnl_nlmsg_get_payload_len(&part));
  });
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot list ipsets");
  return has_any;
}

}  // namespace

bool LegacyRules::may_exist() {
  return std::ranges::any_of(std::array{Ipv4::kModule, Ipv6::kModule, kSetsModule},
                             [](const char* module) { return access(module, F_OK) == 0; });
}

size_t LegacyRules::digest(bool has_news) {
  if (has_news) tables_without_sets_.reset();
  size_t digest = 0;
  const auto is_wanted = [](const std::string& table) { return table != "nat"; };
  const auto add = [&](std::string_view rule, size_t) { mix(digest, rule.data(), rule.size()); };
  read_tables<Ipv4>(netns_, table_lists_[0], is_wanted, add);
  read_tables<Ipv6>(netns_, table_lists_[1], is_wanted, add);
  if (tables_without_sets_ == digest) return digest;
  tables_without_sets_.reset();
  if (!sets_ && access(kSetsModule, F_OK) == 0)
    base::in_netns(netns_, [this] { sets_.emplace(NETLINK_NETFILTER); });
  if (!sets_ || !mix_sets(digest, *sets_)) tables_without_sets_ = digest;
  return digest;
}

bool LegacyRules::has_helper_target() {
  bool is_found = false;
  const auto is_wanted = [](const std::string& table) { return table == "raw"; };
  const auto look = [&](std::string_view rule, size_t target) {
    is_found |= assigns_helper(rule.substr(target + offsetof(xt_entry_target, u.user.name)),
                               rule.substr(target + sizeof(xt_entry_target)));
  };
  read_tables<Ipv4>(netns_, table_lists_[0], is_wanted, look);
  read_tables<Ipv6>(netns_, table_lists_[1], is_wanted, look);
  return is_found;
}

}  // namespace nearwire::sockets
