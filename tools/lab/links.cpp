#include "lab/links.hpp"

#include <fcntl.h>
#include <linux/if.h>
#include <netlink/route/addr.h>
#include <netlink/route/link.h>
#include <netlink/route/link/veth.h>
#include <netlink/route/link/vxlan.h>
#include <netlink/route/neighbour.h>
#include <netlink/route/qdisc.h>
#include <netlink/route/qdisc/tbf.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"

namespace nearwire::lab {
namespace {

template <typename Object>
std::unique_ptr<Object, void (*)(Object*)> own(Object* object, void (*release)(Object*)) {
  if (object == nullptr) throw std::bad_alloc();
  return {object, release};
}

template <typename... Args>
void check(int result, fmt::format_string<Args...> what, Args&&... args) {
  if (result < 0) base::fail("{}: {}", fmt::format(what, std::forward<Args>(args)...), nl_geterror(result));
}

auto new_link() {
  return own(rtnl_link_alloc(), rtnl_link_put);
}

auto address_of(const Mac& mac) {
  return own(nl_addr_build(AF_LLC, mac.data(), mac.size()), nl_addr_put);
}

auto address_of(const std::string& text) {
  nl_addr* address = nullptr;
  check(nl_addr_parse(text.c_str(), AF_UNSPEC, &address), "address {}", text);
  return own(address, nl_addr_put);
}

void set_up_flag(rtnl_link* link, bool up) {
  (up ? rtnl_link_set_flags : rtnl_link_unset_flags)(link, IFF_UP);
}

auto new_queue(int link) {
  auto queue = own(rtnl_qdisc_alloc(), rtnl_qdisc_put);
  rtnl_tc_set_ifindex(TC_CAST(queue.get()), link);
  rtnl_tc_set_parent(TC_CAST(queue.get()), TC_H_ROOT);
  return queue;
}

auto new_neighbour(int link, const Mac& mac, int state) {
  auto entry = own(rtnl_neigh_alloc(), rtnl_neigh_put);
  rtnl_neigh_set_ifindex(entry.get(), link);
  rtnl_neigh_set_lladdr(entry.get(), address_of(mac).get());
  rtnl_neigh_set_state(entry.get(), state);
  return entry;
}

}  // namespace

Links::Links(const std::filesystem::path& netns)
    : name_(netns.filename()),
      netns_(base::open_file(netns, O_RDONLY)),
      socket_(own(nl_socket_alloc(), nl_socket_free)) {
  base::in_netns(netns_.get(),
                 [&] { check(nl_connect(socket_.get(), NETLINK_ROUTE), "netlink in {}", name_); });
}

bool Links::has(const std::string& link) const {
  rtnl_link* found = nullptr;
  const int result = rtnl_link_get_kernel(socket_.get(), 0, link.c_str(), &found);
  rtnl_link_put(found);
  if (result == -NLE_NODEV || result == -NLE_OBJ_NOTFOUND) return false;
  check(result, "finding {} in {}", link, name_);
  return true;
}

bool Links::works(const std::string& link) const {
  return rtnl_link_get_operstate(find(link).get()) == IF_OPER_UP;
}

void Links::add_bridge(const std::string& link, int mtu) const {
  const Link bridge = new_link();
  check(rtnl_link_set_type(bridge.get(), "bridge"), "describing a bridge");
  rtnl_link_set_name(bridge.get(), link.c_str());
  rtnl_link_set_mtu(bridge.get(), mtu);
  set_up_flag(bridge.get(), true);
  add(bridge);
}

void Links::add_veth(const Veth& veth, const Links& peer_side) const {
  const Link port = own(rtnl_link_veth_alloc(), rtnl_link_put);
  rtnl_link_set_name(port.get(), veth.port.c_str());
  rtnl_link_set_mtu(port.get(), veth.mtu);
  rtnl_link_set_master(port.get(), index(veth.bridge));
  const Link peer = own(rtnl_link_veth_get_peer(port.get()), rtnl_link_put);
  rtnl_link_set_name(peer.get(), veth.peer.c_str());
  rtnl_link_set_addr(peer.get(), address_of(veth.peer_mac).get());
  rtnl_link_set_mtu(peer.get(), veth.mtu);
  rtnl_link_set_ns_fd(peer.get(), peer_side.netns());
  // By default a veth gets a queue for each CPU, with their sysfs folders, and then uses one.
  for (rtnl_link* end : {port.get(), peer.get()}) {
    rtnl_link_set_num_rx_queues(end, 1);
    rtnl_link_set_num_tx_queues(end, 1);
  }
  add(port);
}

void Links::add_vxlan(const std::string& link, const std::string& local, int udp_port, int mtu,
                      const Links& inside) const {
  constexpr uint32_t kNetworkId = 0x6e77;
  const Link tunnel = own(rtnl_link_vxlan_alloc(), rtnl_link_put);
  rtnl_link_set_name(tunnel.get(), link.c_str());
  rtnl_link_set_mtu(tunnel.get(), mtu);
  rtnl_link_set_ns_fd(tunnel.get(), inside.netns());
  check(rtnl_link_vxlan_set_id(tunnel.get(), kNetworkId), "describing a tunnel");
  check(rtnl_link_vxlan_set_local(tunnel.get(), address_of(local).get()), "describing a tunnel");
  check(rtnl_link_vxlan_set_port(tunnel.get(), udp_port), "describing a tunnel");
  add(tunnel);
}

void Links::add_vxlan_peer(const std::string& link, const Mac& mac, const std::string& address) const {
  // libnl's neighbour objects cannot hold both a MAC and an IP address for a bridge.
  const auto message = own(nlmsg_alloc_simple(RTM_NEWNEIGH, NLM_F_CREATE | NLM_F_APPEND), nlmsg_free);
  ndmsg header{};
  header.ndm_family = AF_BRIDGE;
  header.ndm_ifindex = index(link);
  header.ndm_state = NUD_PERMANENT;
  header.ndm_flags = NTF_SELF;
  check(nlmsg_append(message.get(), &header, sizeof header, NLMSG_ALIGNTO), "describing a peer");
  check(nla_put_addr(message.get(), NDA_LLADDR, address_of(mac).get()), "describing a peer");
  check(nla_put_addr(message.get(), NDA_DST, address_of(address).get()), "describing a peer");
  check(nl_send_auto(socket_.get(), message.get()), "adding machine {}", address);
  check(nl_wait_for_ack(socket_.get()), "adding machine {}", address);
}

void Links::add_address(const std::string& link, const std::string& address_and_prefix) const {
  const auto address = own(rtnl_addr_alloc(), rtnl_addr_put);
  rtnl_addr_set_ifindex(address.get(), index(link));
  check(rtnl_addr_set_local(address.get(), address_of(address_and_prefix).get()), "address {}",
        address_and_prefix);
  if (rtnl_addr_get_family(address.get()) == AF_INET6) rtnl_addr_set_flags(address.get(), IFA_F_NODAD);
  check(rtnl_addr_add(socket_.get(), address.get(), 0), "giving {} to {}", address_and_prefix, name_);
}

void Links::add_neighbours(const std::string& link,
                           const std::vector<std::pair<std::string, Mac>>& neighbours) const {
  const int link_index = index(link);
  for (const auto& [address, mac] : neighbours) {
    const auto entry = new_neighbour(link_index, mac, NUD_PERMANENT);
    check(rtnl_neigh_set_dst(entry.get(), address_of(address).get()), "address {}", address);
    check(rtnl_neigh_add(socket_.get(), entry.get(), NLM_F_CREATE | NLM_F_REPLACE),
          "adding neighbour {} to {}", address, name_);
  }
}

void Links::join_bridge(const std::string& link, const std::string& bridge) const {
  const Link changes = new_link();
  rtnl_link_set_master(changes.get(), index(bridge));
  change(link, changes);
}

void Links::direct(const Mac& mac, const std::string& port) const {
  const auto entry = new_neighbour(index(port), mac, NUD_NOARP);
  rtnl_neigh_set_family(entry.get(), AF_BRIDGE);
  rtnl_neigh_set_flags(entry.get(), NTF_MASTER);
  check(rtnl_neigh_add(socket_.get(), entry.get(), NLM_F_CREATE | NLM_F_REPLACE),
        "directing frames to {} in {}", port, name_);
}

void Links::set_up(const std::string& link, bool up) const {
  const Link changes = new_link();
  set_up_flag(changes.get(), up);
  change(link, changes);
}

void Links::add_queue(const std::string& link, int64_t bytes_per_second, int64_t bytes) const {
  constexpr int kBurstBytes = 32768;
  const auto queue = new_queue(index(link));
  check(rtnl_tc_set_kind(TC_CAST(queue.get()), "tbf"), "choosing a queue");
  rtnl_qdisc_tbf_set_rate(queue.get(), static_cast<int>(bytes_per_second), kBurstBytes, 0);
  rtnl_qdisc_tbf_set_limit(queue.get(), static_cast<int>(bytes));
  check(rtnl_qdisc_add(socket_.get(), queue.get(), NLM_F_CREATE | NLM_F_REPLACE), "giving {} a queue", link);
}

void Links::remove_queue(const std::string& link) const {
  check(rtnl_qdisc_delete(socket_.get(), new_queue(index(link)).get()), "removing the queue of {}", link);
}

void Links::remove(const std::string& link) const {
  check(rtnl_link_delete(socket_.get(), find(link).get()), "removing {} from {}", link, name_);
}

Links::Link Links::find(const std::string& link) const {
  rtnl_link* found = nullptr;
  check(rtnl_link_get_kernel(socket_.get(), 0, link.c_str(), &found), "finding {} in {}", link, name_);
  return own(found, rtnl_link_put);
}

int Links::index(const std::string& link) const {
  return rtnl_link_get_ifindex(find(link).get());
}

void Links::add(const Link& link) const {
  check(rtnl_link_add(socket_.get(), link.get(), NLM_F_CREATE | NLM_F_EXCL), "adding the {} link {} to {}",
        rtnl_link_get_type(link.get()), rtnl_link_get_name(link.get()), name_);
}

void Links::change(const std::string& link, const Link& changes) const {
  // libnl would send back all the flags of a link that it had fetched. From a blank one it sends the changes.
  const Link blank = new_link();
  rtnl_link_set_ifindex(blank.get(), index(link));
  check(rtnl_link_change(socket_.get(), blank.get(), changes.get(), 0), "changing {} in {}", link, name_);
}

}  // namespace nearwire::lab
