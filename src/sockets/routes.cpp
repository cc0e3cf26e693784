#include "sockets/routes.hpp"

#include <linux/fib_rules.h>
#include <linux/rtnetlink.h>

#include <array>
#include <cerrno>
#include <system_error>

namespace nearwire::sockets {
namespace {

struct alignas(nlmsghdr) Buffer : std::array<char, 128> {};

// A rule's header has the layout of a route's.
nlmsghdr* begin_request(Buffer& buffer, uint16_t type, uint16_t flags, const rtmsg& body) {
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = type;
  request->nlmsg_flags = NLM_F_REQUEST | flags;
  *static_cast<rtmsg*>(mnl_nlmsg_put_extra_header(request, sizeof body)) = body;
  return request;
}

const nlattr* attribute_of(const nlmsghdr& message, uint16_t type, size_t header = sizeof(rtmsg)) {
  std::pair<uint16_t, const nlattr*> search(type, nullptr);
  const auto keep = [](const nlattr* attribute, void* data) {
    auto& [wanted, found] = *static_cast<decltype(search)*>(data);
    if (mnl_attr_get_type(attribute) == wanted) found = attribute;
    return MNL_CB_OK;
  };
  mnl_attr_parse(&message, header, keep, &search);
  return search.second;
}

}  // namespace

bool Routes::may_fork(const Address& peer) {
  if (!rules_.contains(peer.family())) rules_[peer.family()] = has_rules(peer.family());
  if (rules_[peer.family()]) return true;
  if (!hops_.contains(peer)) hops_[peer] = has_several_hops(peer);
  return hops_[peer];
}

bool Routes::has_rules(int family) {
  Buffer buffer{};
  rtmsg body{};
  body.rtm_family = family;
  const nlmsghdr* request = begin_request(buffer, RTM_GETRULE, NLM_F_DUMP, body);
  bool found = false;
  const int error = netlink_.ask(request, request->nlmsg_len, [&](const nlmsghdr& rule) {
    const nlattr* maker = attribute_of(rule, FRA_PROTOCOL);
    found |= maker == nullptr || mnl_attr_get_u8(maker) != RTPROT_KERNEL;
  });
  // A kernel can be built with no rules at all.
  return found || (error != 0 && error != EAFNOSUPPORT && error != EOPNOTSUPP);
}

// With no route, nothing leaves.
bool Routes::has_several_hops(const Address& peer) {
  Buffer buffer{};
  rtmsg body{};
  body.rtm_family = peer.family();
  body.rtm_dst_len = 8 * peer.raw_size();
  body.rtm_flags = RTM_F_FIB_MATCH;
  nlmsghdr* request = begin_request(buffer, RTM_GETROUTE, NLM_F_ACK, body);
  mnl_attr_put(request, RTA_DST, peer.raw_size(), peer.raw());
  bool found = false;
  netlink_.ask(request, request->nlmsg_len, [&](const nlmsghdr& route) {
    found = attribute_of(route, RTA_MULTIPATH) != nullptr || attribute_of(route, RTA_NH_ID) != nullptr;
  });
  return found;
}

bool Subnet::contains(const Address& other) const {
  if (other.family() != address.family()) return false;
  const size_t first = address.bytes.size() - address.raw_size();
  for (int bit = 0; bit < prefix; ++bit) {
    const size_t byte = first + bit / 8;
    if (((address.bytes.at(byte) ^ other.bytes.at(byte)) & (0x80 >> bit % 8)) != 0) return false;
  }
  return true;
}

std::vector<Subnet> own_subnets(int family) {
  Buffer buffer{};
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = RTM_GETADDR;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP;
  static_cast<ifaddrmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(ifaddrmsg)))->ifa_family = family;
  std::vector<Subnet> subnets;
  const auto note = [&](const nlmsghdr& answer) {
    const auto& header = *static_cast<const ifaddrmsg*>(mnl_nlmsg_get_payload(&answer));
    const nlattr* own = attribute_of(answer, IFA_LOCAL, sizeof header);
    if (own == nullptr) own = attribute_of(answer, IFA_ADDRESS, sizeof header);
    if (own != nullptr && header.ifa_family == family)
      subnets.push_back({Address::from(family, mnl_attr_get_payload(own)), header.ifa_prefixlen,
                         static_cast<int>(header.ifa_index)});
  };
  // A change of the addresses interrupts the listing.
  int error = EINTR;
  while (error == EINTR) error = Netlink(NETLINK_ROUTE).ask(request, request->nlmsg_len, note);
  if (error != 0) throw std::system_error(error, std::generic_category(), "cannot list addresses");
  return subnets;
}

}  // namespace nearwire::sockets
