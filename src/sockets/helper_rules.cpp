#include "sockets/helper_rules.hpp"

// The kernel's headers give way to this.
#include <netinet/in.h>
//
#include <linux/netfilter.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nf_tables_compat.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/xt_CT.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "base/netns.hpp"
#include "sockets/legacy_rules.hpp"

namespace nearwire::sockets {
namespace {

// Shows `visit` each netlink attribute of that type.
template <typename Visit>
void for_each_attribute(std::string_view bytes, uint16_t type, Visit visit) {
  const char* const end = bytes.data() + bytes.size();
  for (const auto* each = reinterpret_cast<const nlattr*>(bytes.data());
       mnl_attr_ok(each, static_cast<int>(end - reinterpret_cast<const char*>(each)));
       each = mnl_attr_next(each)) {
    if (mnl_attr_get_type(each) == type)
      visit(std::string_view(static_cast<const char*>(mnl_attr_get_payload(each)),
                             mnl_attr_get_payload_len(each)));
  }
}

std::string_view attribute(std::string_view bytes, uint16_t type) {
  std::string_view found = "";
  for_each_attribute(bytes, type, [&](std::string_view value) { found = value; });
  return found;
}

std::string_view text_of(std::string_view bytes) {
  return bytes.substr(0, bytes.find('\0'));
}

// A kernel without nftables says EINVAL or EOPNOTSUPP. EINTR means that a commit came in between.
template <typename Narrow, typename Matches>
bool has_any(Netlink& netlink, int type, Narrow narrow, Matches matches) {
  alignas(nlmsghdr) std::array<char, 64> buffer{};
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = NFNL_SUBSYS_NFTABLES << 8 | type;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  mnl_nlmsg_put_extra_header(request, sizeof(nfgenmsg));
  narrow(request);
  bool is_found = false;
  const int error = netlink.ask(request, request->nlmsg_len, [&](const nlmsghdr& part) {
    const std::string_view payload(static_cast<const char*>(mnl_nlmsg_get_payload(&part)),
                                   mnl_nlmsg_get_payload_len(&part));
    is_found |= matches(payload.substr(sizeof(nfgenmsg)));
  });
  if (error != 0 && error != EINVAL && error != EOPNOTSUPP)
    throw std::system_error(error, std::generic_category(), "cannot read nftables");
  return is_found;
}

bool has_helper_object(Netlink& netlink) {
  return has_any(
      netlink, NFT_MSG_GETOBJ,
      [](nlmsghdr* request) { mnl_attr_put_u32(request, NFTA_OBJ_TYPE, htonl(NFT_OBJECT_CT_HELPER)); },
      [](std::string_view object) {
        return attribute(attribute(object, NFTA_OBJ_DATA), NFTA_CT_HELPER_L4PROTO).starts_with(IPPROTO_TCP);
      });
}

// The target CT works only in the table `raw`.
bool has_helper_target(Netlink& netlink) {
  return has_any(
      netlink, NFT_MSG_GETRULE, [](nlmsghdr* request) { mnl_attr_put_strz(request, NFTA_RULE_TABLE, "raw"); },
      [](std::string_view rule) {
        bool is_found = false;
        for_each_attribute(attribute(rule, NFTA_RULE_EXPRESSIONS), NFTA_LIST_ELEM, [&](auto expression) {
          const std::string_view data = attribute(expression, NFTA_EXPR_DATA);
          is_found |= text_of(attribute(expression, NFTA_EXPR_NAME)) == "target" &&
                      assigns_helper(attribute(data, NFTA_TARGET_NAME), attribute(data, NFTA_TARGET_INFO));
        });
        return is_found;
      });
}

}  // namespace

bool assigns_helper(std::string_view target, std::string_view data) {
  constexpr size_t kPlace = offsetof(xt_ct_target_info, helper);  // in every revision
  return text_of(target) == "CT" && data.size() > kPlace && data[kPlace] != '\0';
}

bool has_helper_rules(int netns) {
  Netlink netlink = base::in_netns(netns, [] { return Netlink(NETLINK_NETFILTER); });
  return has_helper_object(netlink) || has_helper_target(netlink) || LegacyRules(netns).has_helper_target();
}

}  // namespace nearwire::sockets
