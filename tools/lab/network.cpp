#include "lab/network.hpp"

#include <fcntl.h>
#include <linux/nsfs.h>
#include <net/if.h>
#include <nftables/libnftables.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/mount.h>

#include <cmath>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "lab/links.hpp"
#include "lab/wait.hpp"
#include "sockets/diag.hpp"

namespace nearwire::lab::network {
namespace {

constexpr char kOwnNetns[] = "/proc/thread-self/ns/net";
constexpr char kGuestLink[] = "eth0";
constexpr char kCore[] = "core";
constexpr char kTunnel[] = "tunnel";

using Sysctls = std::initializer_list<std::pair<const char*, const char*>>;

// Bridges pass frames without netfilter, and send no IPv6 chatter of their own. A namespace made from this
// one gets its own table of TCP sockets, as a real VM has, so that listing them does not walk the machine's.
const Sysctls kFabricSysctls = {{"bridge/bridge-nf-call-iptables", "0"},
                                {"bridge/bridge-nf-call-ip6tables", "0"},
                                {"bridge/bridge-nf-call-arptables", "0"},
                                {"ipv6/conf/default/disable_ipv6", "1"},
                                {"ipv4/tcp_child_ehash_entries", "4096"}};

// Addresses work at once, and neighbours are not forgotten in a blackout. The two TCP limits would otherwise
// follow from the small size of the table.
const Sysctls kGuestSysctls = {{"ipv6/conf/default/disable_ipv6", "0"},
                               {"ipv6/conf/default/accept_dad", "0"},
                               {"ipv6/conf/default/accept_ra", "0"},
                               {"ipv6/conf/default/addr_gen_mode", "1"},
                               {"ipv6/conf/default/ndisc_evict_nocarrier", "0"},
                               {"ipv4/conf/default/arp_evict_nocarrier", "0"},
                               {"ipv4/tcp_max_tw_buckets", "65536"},
                               {"ipv4/tcp_max_syn_backlog", "4096"}};

std::string bridge_of(Host host) {
  return "br-" + host.name();
}

// The end of a host's uplink that is on its own bridge.
std::string uplink_of(Host host) {
  return "up-" + host.name();
}

// The end that is on the core bridge.
std::string downlink_to(Host host) {
  return "to-" + host.name();
}

std::string end_with_queue(Host host, const SlowLink& link) {
  return link.outward ? uplink_of(host) : downlink_to(host);
}

Links fabric_of(const Site& site) {
  return Links(site.netns(Site::kFabric));
}

// Sets them in this thread's namespace, through a procfs that lives no longer than the call. In the
// machine's, every namespace that ever looked leaves entries of the same names in one hash chain, which each
// look walks.
void set_sysctls(Sysctls sysctls) {
  const base::Descriptor context(base::check(fsopen("proc", FSOPEN_CLOEXEC), "opening procfs"));
  base::check(fsconfig(context.get(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0), "making a procfs");
  const base::Descriptor proc(base::check(fsmount(context.get(), FSMOUNT_CLOEXEC, 0), "mounting a procfs"));
  for (const auto& [name, value] : sysctls) {
    const std::filesystem::path file = fmt::format("/proc/self/fd/{}/sys/net/{}", proc.get(), name);
    if (exists(file)) base::write_file(file, value);  // those for bridges come with an optional module
  }
}

void drop_netns(const std::filesystem::path& path) {
  umount2(path.c_str(), MNT_DETACH);  // fails if it was never mounted, and otherwise so does the removal
  std::filesystem::remove(path);
}

Links make_netns(const std::filesystem::path& path, Sysctls sysctls, const std::filesystem::path& parent) {
  drop_netns(path);
  base::open_file(path, O_RDONLY | O_CREAT);
  base::in_netns(base::open_file(parent, O_RDONLY).get(), [&] {
    base::check(unshare(CLONE_NEWNET), "making a network namespace for {}", path.filename().string());
    base::check(mount(kOwnNetns, path.c_str(), nullptr, MS_BIND, nullptr), "mounting {}", path.string());
    set_sysctls(sysctls);
  });
  Links links(path);
  links.set_up("lo", true);
  return links;
}

void remove_link(const std::filesystem::path& netns, const std::string& link) {
  if (!exists(netns)) return;
  const Links links(netns);
  if (links.has(link)) links.remove(link);
}

void await_carrier(const Links& links, const std::string& link) {
  if (!wait_until(std::chrono::seconds(10), [&] { return links.works(link); })) {
    base::fail("the link {} did not come up within 10 s", link);
  }
}

// Gives a VM, or a host's agent, a namespace and a link to that host's bridge. The link is cut.
template <typename Part>
Links add_guest(const Lab& lab, Part part, Host host) {
  Links guest = make_netns(lab.netns(part.name()), kGuestSysctls, lab.netns(Site::kFabric));
  fabric_of(lab).add_veth({bridge_of(host), part.name(), kGuestLink, part.mac(), lab.plan().mtu}, guest);
  guest.set_up(kGuestLink, true);
  guest.add_address(kGuestLink, part.ipv4() + "/16");
  return guest;
}

template <typename Part>
void plug_in(const Lab& lab, Part part, Host host, bool up) {
  const Links fabric = fabric_of(lab);
  fabric.join_bridge(part.name(), bridge_of(host));
  // Left alone, these two bridges would learn of a move only when the VM next sent a frame through them.
  fabric.direct(part.mac(), part.name());
  fabric.direct(part.mac(), downlink_to(host));
  fabric.set_up(part.name(), up);
  if (!up) return;
  await_carrier(fabric, part.name());
  await_carrier(Links(lab.netns(part.name())), kGuestLink);
}

void remove_guest(const Lab& lab, const std::string& part) {
  remove_link(lab.netns(Site::kFabric), part);
  drop_netns(lab.netns(part));
}

// Closed with no link, they would be orphans for minutes. The kernel limits orphans for the whole machine,
// and past that limit it resets any VM's connection that is closed with bytes unsent.
void abort_connections(const std::filesystem::path& netns) {
  const base::Descriptor file(open(netns.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || ioctl(file.get(), NS_GET_NSTYPE) != CLONE_NEWNET) return;  // it is gone, or was never made
  sockets::Diag diag = base::in_netns(file.get(), [] { return sockets::Diag(); });
  for (const sockets::TcpSocket& socket : diag.list(false)) diag.destroy(socket);
}

void run_nftables(const Lab& lab, const std::string& rules) {
  base::in_netns(base::open_file(lab.netns(Site::kFabric), O_RDONLY).get(), [&] {
    const std::unique_ptr<nft_ctx, decltype(&nft_ctx_free)> nft(nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free);
    nft_ctx_buffer_error(nft.get());
    if (nft_run_cmd_from_buffer(nft.get(), rules.c_str()) != 0) {
      base::fail("setting the fabric's rules: {}", nft_ctx_get_error_buffer(nft.get()));
    }
  });
}

// A broadcast costs a copy for every VM, and thousands of VMs that resolve their peers would swamp the
// machine. So each ARP request goes to its target alone, whose MAC address ends in the IPv4 address asked
// for.
constexpr char kUnicastArp[] = R"(
  table bridge neighbours {
    chain requests {
      type filter hook prerouting priority -1;
      ether type arp ether daddr ff:ff:ff:ff:ff:ff @ll,0,16 set 0x0200 @ll,16,32 set @nh,192,32
    }
  }
)";

void add_tunnel(const Plan& plan, const Links& fabric) {
  const std::string& own = plan.machines[plan.machine];
  Links(kOwnNetns).add_vxlan(kTunnel, own, plan.vxlan_port, plan.mtu, fabric);
  fabric.join_bridge(kTunnel, kCore);
  // Nothing leaves its machine, so no frame need be flooded to find its way.
  const auto reach = [&](const Mac& mac, int machine) {
    if (machine == plan.machine) return;
    fabric.add_vxlan_peer(kTunnel, mac, plan.machines[machine]);
    fabric.direct(mac, kTunnel);
  };
  for (Host host{0}; host.number < plan.fleet_hosts(); ++host.number)
    reach(host.mac(), host.number / plan.hosts);
  for (Vm vm{0}; vm.number < plan.fleet_hosts() * plan.vms; ++vm.number) {
    reach(vm.mac(), vm.number / plan.vms / plan.hosts);
  }
  for (const std::string& machine : plan.machines) {
    if (machine != own) fabric.add_vxlan_peer(kTunnel, Mac{}, machine);
  }
  fabric.set_up(kTunnel, true);
}

}  // namespace

void add_fabric(const Lab& lab) {
  const Plan& plan = lab.plan();
  const Links fabric = make_netns(lab.netns(Site::kFabric), kFabricSysctls, kOwnNetns);
  fabric.add_bridge(kCore, plan.mtu);
  for (const Host host : lab.hosts()) {
    Mac uplink_mac = host.mac();
    uplink_mac[1] = 1;
    fabric.add_bridge(bridge_of(host), plan.mtu);
    fabric.add_veth({kCore, downlink_to(host), uplink_of(host), uplink_mac, plan.mtu}, fabric);
    fabric.join_bridge(uplink_of(host), bridge_of(host));
    fabric.set_up(uplink_of(host), true);
  }
  if (!plan.fixes_neighbours()) run_nftables(lab, kUnicastArp);
  if (!plan.machines.empty()) add_tunnel(plan, fabric);
}

void remove_tunnel(const Site& site) {
  remove_link(site.netns(Site::kFabric), kTunnel);
}

void add_host(const Lab& lab, Host host) {
  remove_host(lab, host);
  const Links links = add_guest(lab, host, host);
  std::vector<std::pair<std::string, Mac>> neighbours;
  for (Host other{0}; other.number < lab.plan().fleet_hosts(); ++other.number) {
    if (other != host) neighbours.emplace_back(other.ipv4(), other.mac());
  }
  links.add_neighbours(kGuestLink, neighbours);
  plug_in(lab, host, host, true);
  set_uplink(lab, host, true);
}

void set_uplink(const Lab& lab, Host host, bool up) {
  const Links fabric = fabric_of(lab);
  fabric.set_up(downlink_to(host), up);
  if (!up) return;
  await_carrier(fabric, downlink_to(host));
  await_carrier(fabric, uplink_of(host));
}

void set_loss(const Lab& lab, Host host, double percent) {
  constexpr long kScale = 1'000'000;
  // Without loss there is no table, and so no hook to slow the bridges.
  std::string rules = fmt::format("add table bridge {0}\ndelete table bridge {0}\n", host.name());
  if (const long dropped = std::lround(percent / 100 * kScale); dropped > 0) {
    rules += fmt::format(
        "table bridge {} {{\n"
        "  chain loss {{\n"
        "    type filter hook prerouting priority 0;\n"
        "    iifname {{ \"{}\", \"{}\" }} numgen random mod {} <= {} drop\n"
        "  }}\n"
        "}}\n",
        host.name(), uplink_of(host), downlink_to(host), kScale, dropped - 1);
  }
  run_nftables(lab, rules);
}

void set_slow_link(const Lab& lab, Host host, const SlowLink& link, bool slow) {
  const std::string name = end_with_queue(host, link);
  if (!slow) return fabric_of(lab).remove_queue(name);
  fabric_of(lab).add_queue(name, link.bytes_per_second,
                           link.bytes_per_second * link.longest_wait.count() / 1000);
}

sockets::Tap tap_slow_link(const Lab& lab, Host host, const SlowLink& link) {
  return base::in_netns(base::open_file(lab.netns(Site::kFabric), O_RDONLY).get(), [&] {
    const unsigned interface = if_nametoindex(end_with_queue(host, link).c_str());
    if (interface == 0) base::fail_errno("finding the link of {}", host.name());
    return sockets::Tap(interface, sockets::Tap::Direction::kLeaving);
  });
}

void set_parted(const Lab& lab, Host one, Host other, bool parted) {
  const std::string table = fmt::format("{}_{}", one.name(), other.name());
  std::string rules = fmt::format("add table bridge {0}\ndelete table bridge {0}\n", table);
  if (parted) {
    rules += fmt::format(
        "table bridge {0} {{\n"
        "  chain parted {{\n"
        "    type filter hook forward priority 0;\n"
        "    iifname {{ \"{1}\", \"{2}\" }} oifname {{ \"{1}\", \"{2}\" }} drop\n"
        "  }}\n"
        "}}\n",
        table, downlink_to(one), downlink_to(other));
  }
  run_nftables(lab, rules);
}

void set_agents_link(const Lab& lab, Host host, bool up) {
  plug_in(lab, host, host, up);
}

void remove_host(const Lab& lab, Host host) {
  remove_guest(lab, host.name());
}

void add_vm(const Lab& lab, Vm vm, Host host) {
  const Links links = add_guest(lab, vm, host);
  const bool kernel_has_ipv6 = std::filesystem::exists("/proc/net/if_inet6");
  if (kernel_has_ipv6) links.add_address(kGuestLink, vm.ipv6() + "/64");
  if (!lab.plan().fixes_neighbours()) return;
  std::vector<std::pair<std::string, Mac>> neighbours;
  for (Vm other{0}; other.number < lab.plan().fleet_hosts() * lab.plan().vms; ++other.number) {
    if (other == vm) continue;
    neighbours.emplace_back(other.ipv4(), other.mac());
    if (kernel_has_ipv6) neighbours.emplace_back(other.ipv6(), other.mac());
  }
  links.add_neighbours(kGuestLink, neighbours);
}

void cut(const Lab& lab, Vm vm) {
  fabric_of(lab).set_up(vm.name(), false);
}

void connect(const Lab& lab, Vm vm, Host host, bool up) {
  plug_in(lab, vm, host, up);
}

void remove_vm(const Lab& lab, Vm vm) {
  remove_link(lab.netns(Site::kFabric), vm.name());
  abort_connections(lab.netns(vm.name()));
  drop_netns(lab.netns(vm.name()));
}

}  // namespace nearwire::lab::network
