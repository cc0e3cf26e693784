#include "sockets/conntrack.hpp"

#include <arpa/inet.h>
#include <linux/netfilter/nf_conntrack_common.h>
#include <linux/netfilter/nfnetlink.h>
#include <linux/netfilter/nfnetlink_conntrack.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdlib>
#include <fstream>

#include "base/netns.hpp"
#include "protocol/wire/port_ranges.hpp"

namespace nearwire::sockets {
namespace {

struct alignas(nlmsghdr) Buffer : std::array<char, 256> {};

// Netlink attributes by type.
class Attributes {
 public:
  Attributes(const nlmsghdr& message, size_t offset) { mnl_attr_parse(&message, offset, keep, this); }
  explicit Attributes(const nlattr* nest) {
    if (nest != nullptr) mnl_attr_parse_nested(nest, keep, this);
  }

  const nlattr* operator[](size_t type) const { return by_type_.at(type); }

 private:
  static int keep(const nlattr* attribute, void* self) {
    auto& by_type = static_cast<Attributes*>(self)->by_type_;
    if (const size_t type = mnl_attr_get_type(attribute); type < by_type.size()) by_type[type] = attribute;
    return MNL_CB_OK;
  }

  std::array<const nlattr*, CTA_HELP + 1> by_type_{};
};

uint16_t source_type(int family) {
  return family == AF_INET ? CTA_IP_V4_SRC : CTA_IP_V6_SRC;
}

uint16_t destination_type(int family) {
  return family == AF_INET ? CTA_IP_V4_DST : CTA_IP_V6_DST;
}

// A tuple's source is `local`.
void put_tuple(nlmsghdr* request, const Flow& flow) {
  const Address& source = flow.local.address;
  nlattr* tuple = mnl_attr_nest_start(request, CTA_TUPLE_ORIG);
  nlattr* addresses = mnl_attr_nest_start(request, CTA_TUPLE_IP);
  mnl_attr_put(request, source_type(source.family()), source.raw_size(), source.raw());
  mnl_attr_put(request, destination_type(source.family()), flow.remote.address.raw_size(),
               flow.remote.address.raw());
  mnl_attr_nest_end(request, addresses);
  nlattr* ports = mnl_attr_nest_start(request, CTA_TUPLE_PROTO);
  mnl_attr_put_u8(request, CTA_PROTO_NUM, IPPROTO_TCP);
  mnl_attr_put_u16(request, CTA_PROTO_SRC_PORT, htons(flow.local.port));
  mnl_attr_put_u16(request, CTA_PROTO_DST_PORT, htons(flow.remote.port));
  mnl_attr_nest_end(request, ports);
  mnl_attr_nest_end(request, tuple);
}

Flow get_tuple(const nlattr* nest, int family) {
  const Attributes tuple(nest);
  const Attributes addresses(tuple[CTA_TUPLE_IP]);
  const Attributes ports(tuple[CTA_TUPLE_PROTO]);
  const auto endpoint = [&](uint16_t address, uint16_t port) {
    return Endpoint{Address::from(family, mnl_attr_get_payload(addresses[address])),
                    ntohs(mnl_attr_get_u16(ports[port]))};
  };
  return {endpoint(source_type(family), CTA_PROTO_SRC_PORT),
          endpoint(destination_type(family), CTA_PROTO_DST_PORT)};
}

// Returns the header of a request, which is in `buffer`.
nlmsghdr* begin_request(Buffer& buffer, uint16_t flags, int family, int type = IPCTNL_MSG_CT_GET) {
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = NFNL_SUBSYS_CTNETLINK << 8 | type;
  request->nlmsg_flags = NLM_F_REQUEST | flags;
  static_cast<nfgenmsg*>(mnl_nlmsg_put_extra_header(request, sizeof(nfgenmsg)))->nfgen_family = family;
  return request;
}

bool is_tcp(const nlattr* tuple) {
  return mnl_attr_get_u8(Attributes(Attributes(tuple)[CTA_TUPLE_PROTO])[CTA_PROTO_NUM]) == IPPROTO_TCP;
}

}  // namespace

Conntrack::Conntrack(int netns)
    : netns_(netns), netlink_(base::in_netns(netns, [] { return Netlink(NETLINK_NETFILTER); })) {}

bool Conntrack::is_empty() {
  Buffer buffer{};
  nlmsghdr* request = begin_request(buffer, NLM_F_ACK, AF_UNSPEC, IPCTNL_MSG_CT_GET_STATS);
  uint32_t entries = 0;
  netlink_.ask(request, request->nlmsg_len, [&](const nlmsghdr& answer) {
    entries = mnl_attr_get_u32(Attributes(answer, sizeof(nfgenmsg))[CTA_STATS_GLOBAL_ENTRIES]);
  });
  return entries == 0;
}

std::optional<Conntrack::Entry> Conntrack::find(const Flow& flow) {
  const int family = flow.local.address.family();
  Buffer buffer{};
  nlmsghdr* request = begin_request(buffer, NLM_F_ACK, family);
  put_tuple(request, flow);  // The kernel matches it against both directions.
  std::optional<Entry> entry;
  netlink_.ask(request, request->nlmsg_len, [&](const nlmsghdr& answer) {
    const Attributes attributes(answer, sizeof(nfgenmsg));
    const Flow original = get_tuple(attributes[CTA_TUPLE_ORIG], family);
    const Flow reply = get_tuple(attributes[CTA_TUPLE_REPLY], family);
    const bool is_renumbered = (ntohl(mnl_attr_get_u32(attributes[CTA_STATUS])) & IPS_SEQ_ADJUST) != 0;
    entry = Entry{(original == flow ? reply : original).reversed(), original == flow,
                  attributes[CTA_HELP] != nullptr || is_renumbered};
  });
  return entry;
}

bool Conntrack::is_helpers_port(uint16_t port) {
  return std::ranges::count(wire::kHelpersPorts, port) != 0;
}

std::set<Flow> Conntrack::helped(int family, uint16_t port) {
  constexpr uint32_t kByProtocolAndTargetPort = 1 << 3 | 1 << 5;
  if (is_empty()) return {};
  Buffer buffer{};
  nlmsghdr* request = begin_request(buffer, NLM_F_DUMP, family);
  const Address any = Address::parse(family == AF_INET ? "0.0.0.0" : "::");
  put_tuple(request, {{any, 0}, {any, port}});
  nlattr* filter = mnl_attr_nest_start(request, CTA_FILTER);
  mnl_attr_put_u32(request, CTA_FILTER_ORIG_FLAGS, kByProtocolAndTargetPort);
  mnl_attr_nest_end(request, filter);
  std::set<Flow> found;
  netlink_.ask(request, request->nlmsg_len, [&](const nlmsghdr& answer) {
    const Attributes attributes(answer, sizeof(nfgenmsg));
    if (attributes[CTA_HELP] == nullptr || !is_tcp(attributes[CTA_TUPLE_ORIG])) return;
    for (const int direction : {CTA_TUPLE_ORIG, CTA_TUPLE_REPLY})
      found.insert(get_tuple(attributes[direction], family));
  });
  return found;
}

std::map<Flow, Flow> Conntrack::redirections() {
  if (is_empty()) return {};
  std::map<Flow, Flow> found;
  const auto note = [&](const nlmsghdr& answer) {
    const int family = static_cast<const nfgenmsg*>(mnl_nlmsg_get_payload(&answer))->nfgen_family;
    const Attributes attributes(answer, sizeof(nfgenmsg));
    if (!is_tcp(attributes[CTA_TUPLE_ORIG])) return;
    const Flow clients = get_tuple(attributes[CTA_TUPLE_ORIG], family);
    const Flow servers = get_tuple(attributes[CTA_TUPLE_REPLY], family);
    if (clients.remote.address != servers.local.address) found.emplace(clients, servers.reversed());
    if (servers.remote.address != clients.local.address) found.emplace(servers, clients.reversed());
  };
  // The kernel's filter cannot ask for either of two bits.
  for (const uint32_t status : {IPS_DST_NAT, IPS_SRC_NAT}) {
    Buffer buffer{};
    nlmsghdr* request = begin_request(buffer, NLM_F_DUMP, AF_UNSPEC);
    mnl_attr_put_u32(request, CTA_STATUS, htonl(status));
    netlink_.ask(request, request->nlmsg_len, note);
  }
  return found;
}

std::optional<std::chrono::seconds> Conntrack::idle_timeout() {
  // Looking a name up in /proc/sys/net takes longer with every namespace on the machine that has done so.
  if (is_empty()) return std::nullopt;
  const base::NetnsVisit visit(netns_);
  std::ifstream file("/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established");
  if (int64_t seconds = 0; file >> seconds) return std::chrono::seconds(seconds);
  return std::nullopt;
}

}  // namespace nearwire::sockets
