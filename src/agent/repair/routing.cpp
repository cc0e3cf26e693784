#include "agent/repair/routing.hpp"

#include <linux/genetlink.h>
#include <linux/tcp_metrics.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/stat.h>

#include <memory>

#include "agent/repair/guard.hpp"
#include "agent/repair/image.hpp"
#include "base/descriptor.hpp"
#include "sockets/netlink.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

// Gives the local address that a socket like this one gets, or none if it cannot connect. A datagram socket
// looks its route up as a stream socket does, and sends nothing.
std::optional<Address> try_connecting(int socket, const Flow& flow, std::optional<Detour> detour) {
  const int family = get_option(socket, SOL_SOCKET, SO_DOMAIN);
  const base::Descriptor scratch(
      base::check(::socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  if (family == AF_INET6) set_option(scratch.get(), IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // Routing rules may choose by user, mark and device.
  struct stat inode {};
  base::check(fstat(socket, &inode), "cannot examine the socket");
  base::check(fchown(scratch.get(), inode.st_uid, inode.st_gid), "cannot give a socket to its user");
  set_option(scratch.get(), SOL_SOCKET, SO_MARK, Guard::kSilenced);
  set_option(scratch.get(), SOL_SOCKET, SO_BINDTOIFINDEX, get_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX));
  set_option(scratch.get(), IPPROTO_IP, IP_TRANSPARENT, get_option(socket, IPPROTO_IP, IP_TRANSPARENT));
  if (detour) take_detour(scratch.get(), *detour);
  const sockaddr_storage local = Endpoint{flow.local.address, 0}.name(family);
  const sockaddr_storage remote = flow.remote.name(family);
  if (bind(scratch.get(), reinterpret_cast<const sockaddr*>(&local), sizeof local) != 0 ||
      connect(scratch.get(), reinterpret_cast<const sockaddr*>(&remote), sizeof remote) != 0) {
    return std::nullopt;
  }
  return local_end_of(scratch.get()).address;
}

// A request of generic netlink, with one attribute. Returns the kernel's errno.
int ask_generic(Netlink& netlink, uint16_t family, uint8_t command, uint16_t attribute, const void* value,
                size_t size, const Netlink::Visitor& visit = {}) {
  alignas(nlmsghdr) std::array<char, 128> buffer{};
  nlmsghdr* request = mnl_nlmsg_put_header(buffer.data());
  request->nlmsg_type = family;
  request->nlmsg_flags = NLM_F_REQUEST | NLM_F_ACK;
  *static_cast<genlmsghdr*>(mnl_nlmsg_put_extra_header(request, sizeof(genlmsghdr))) = {command, 1, 0};
  mnl_attr_put(request, attribute, size, value);
  return netlink.ask(request, request->nlmsg_len, visit);
}

int take_family_id(const nlattr* attribute, void* id) {
  if (mnl_attr_get_type(attribute) == CTRL_ATTR_FAMILY_ID)
    *static_cast<uint16_t*>(id) = mnl_attr_get_u16(attribute);
  return MNL_CB_OK;
}

}  // namespace

std::optional<Detour> find_route(int socket, const Flow& flow) {
  if (try_connecting(socket, flow, std::nullopt)) return std::nullopt;
  const std::unique_ptr<struct if_nameindex, decltype(&if_freenameindex)> devices(if_nameindex(),
                                                                                  if_freenameindex);
  for (const auto* device = devices.get(); device != nullptr && device->if_index != 0; ++device) {
    const Detour detour{static_cast<int>(device->if_index)};
    if (try_connecting(socket, flow, detour)) return detour;
  }
  throw std::system_error(ENETUNREACH, std::generic_category(),
                          fmt::format("the VM has no route to {}", flow.remote.text()));
}

void take_detour(int socket, Detour detour) {
  set_option(socket, IPPROTO_IP, IP_TRANSPARENT, 1);
  set_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX, detour.device);
}

Endpoint name_to_bind(int socket, const Flow& flow) {
  const Endpoint wildcard{{}, flow.local.port};
  const bool will_do = !flow.local.address.is_v4() &&
                       try_connecting(socket, {wildcard, flow.remote}, std::nullopt) == flow.local.address;
  return will_do ? wildcard : flow.local;
}

void forget_fast_open_cookie(const Address& peer) {
  Netlink netlink(NETLINK_GENERIC);
  uint16_t metrics = 0;
  ask_generic(netlink, GENL_ID_CTRL, CTRL_CMD_GETFAMILY, CTRL_ATTR_FAMILY_NAME, TCP_METRICS_GENL_NAME,
              sizeof TCP_METRICS_GENL_NAME, [&](const nlmsghdr& answer) {
                mnl_attr_parse(&answer, sizeof(genlmsghdr), take_family_id, &metrics);
              });
  ask_generic(netlink, metrics, TCP_METRICS_CMD_DEL,
              peer.is_v4() ? TCP_METRICS_ATTR_ADDR_IPV4 : TCP_METRICS_ATTR_ADDR_IPV6, peer.raw(),
              peer.raw_size());
}

}  // namespace nearwire::sockets
