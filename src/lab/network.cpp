#include "lab/network.hpp"

#include <fcntl.h>
#include <nftables/libnftables.h>
#include <sched.h>
#include <sys/mount.h>

#include <cmath>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "lab/links.hpp"
#include "lab/wait.hpp"

namespace nearwire::lab::network {
namespace {

constexpr char kOwnNetns[] = "/proc/thread-self/ns/net";
constexpr char kVmLink[] = "eth0";
constexpr char kUplink[] = "uplink";
constexpr char kTunnel[] = "tunnel";

// A port keeps its index on every host. It must also differ from its peer's, or the kernel takes up to a
// second to act on a change of carrier.
constexpr int kFirstPortIndex = 1000;

using Sysctls = std::initializer_list<std::pair<const char*, const char*>>;

// Bridges pass frames without netfilter, and their namespaces send no IPv6 chatter of their own. A VM made from
// one gets its own table of TCP sockets, as a real one has, so that listing them does not walk the machine's.
const Sysctls kSwitchSysctls = {{"ipv4/tcp_child_ehash_entries", "4096"},{"bridge/bridge-nf-call-iptables", "0"},
                                {"bridge/bridge-nf-call-ip6tables", "0"},
                                {"bridge/bridge-nf-call-arptables", "0"},
                                {"ipv6/conf/default/disable_ipv6", "1"}};

// A VM's addresses work at once, and it does not forget its neighbours when its link moves. The two TCP
// limits would otherwise follow from the small size of its table.
const Sysctls kVmSysctls = {{"ipv4/tcp_max_tw_buckets", "65536"},{"ipv4/tcp_max_syn_backlog", "4096"},{"ipv6/conf/default/disable_ipv6", "0"},
                            {"ipv6/conf/default/accept_dad", "0"},
                            {"ipv6/conf/default/accept_ra", "0"},
                            {"ipv6/conf/default/addr_gen_mode", "1"},
                            {"ipv6/conf/default/ndisc_evict_nocarrier", "0"},
                            {"ipv4/conf/default/arp_evict_nocarrier", "0"}};

void drop_netns(const std::filesystem::path& path) {
  umount2(path.c_str(), MNT_DETACH);  // fails if it was never mounted, and otherwise so does the removal
  std::filesystem::remove(path);
}

Links make_netns(const std::filesystem::path& path, Sysctls sysctls, const std::filesystem::path& parent = kOwnNetns) {
  drop_netns(path);
  base::open_file(path, O_RDONLY | O_CREAT);
  base::in_netns(base::open_file(parent, O_RDONLY).get(), [&] {
    base::check(unshare(CLONE_NEWNET), "making a network namespace for {}", path.filename().string());
    base::check(mount(kOwnNetns, path.c_str(), nullptr, MS_BIND, nullptr), "mounting {}", path.string());
    for (const auto& [name, value] : sysctls) {
      const std::filesystem::path file = std::filesystem::path("/proc/sys/net") / name;
      if (exists(file)) base::write_file(file, value);  // those for bridges come with an optional module
    }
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

}  // namespace

void add_fabric(const Lab& lab) {
  const Plan& plan = lab.plan();
  const Links fabric = make_netns(lab.netns(Site::kFabric), kSwitchSysctls);
  fabric.add_bridge({2, 0, 0, 0, 0, 1}, plan.mtu);
  if (plan.machines.empty()) return;

  const std::string& own = plan.machines[plan.machine];
  Links(kOwnNetns).add_vxlan(kTunnel, own, plan.vxlan_port, plan.mtu, fabric);
  for (const std::string& machine : plan.machines) {
    if (machine != own) fabric.add_vxlan_peer(kTunnel, machine);
  }
  fabric.join_bridge(kTunnel);
  fabric.set_up(kTunnel, true);
}

void remove_tunnel(const Site& site) {
  remove_link(site.netns(Site::kFabric), kTunnel);
}

void add_host(const Lab& lab, Host host) {
  const Links fabric(lab.netns(Site::kFabric));
  if (fabric.has(host.name())) fabric.remove(host.name());
  const Links links = make_netns(lab.netns(host.name()), kSwitchSysctls);
  links.add_bridge(host.mac(), lab.plan().mtu);
  links.add_address(Links::kBridge, host.ipv4() + "/16");
  for (Host other{0}; other.number < lab.plan().fleet_hosts(); ++other.number) {
    if (other != host) links.add_neighbour(Links::kBridge, other.ipv4(), other.mac());
  }
  Mac uplink_mac = host.mac();
  uplink_mac[1] = 1;
  fabric.add_veth({host.name(), kFirstPortIndex + host.number, kUplink, uplink_mac, lab.plan().mtu}, links);
  links.join_bridge(kUplink);
  links.set_up(kUplink, true);
  set_uplink(lab, host, true);
}

void set_uplink(const Lab& lab, Host host, bool up) {
  const Links fabric(lab.netns(Site::kFabric));
  fabric.set_up(host.name(), up);
  if (!up) return;
  await_carrier(fabric, host.name());
  await_carrier(Links(lab.netns(host.name())), kUplink);
}

void set_loss(const Lab& lab, Host host, double percent) {
  constexpr long kScale = 1'000'000;
  // Without loss there is no table, and so no hook to slow the bridge.
  std::string rules = "add table bridge loss\ndelete table bridge loss\n";
  if (const long dropped = std::lround(percent / 100 * kScale); dropped > 0) {
    rules += fmt::format(
        "table bridge loss {{\n"
        "  chain in {{ type filter hook prerouting priority 0; iifname {0} numgen random mod {1} <= {2} drop; }}\n"
        "  chain out {{ type filter hook postrouting priority 0; oifname {0} numgen random mod {1} <= {2} drop; }}\n"
        "}}\n",
        kUplink, kScale, dropped - 1);
  }
  base::in_netns(base::open_file(lab.netns(host.name()), O_RDONLY).get(), [&] {
    const std::unique_ptr<nft_ctx, decltype(&nft_ctx_free)> nft(nft_ctx_new(NFT_CTX_DEFAULT), nft_ctx_free);
    nft_ctx_buffer_error(nft.get());
    if (nft_run_cmd_from_buffer(nft.get(), rules.c_str()) != 0) {
      base::fail("setting loss on {}: {}", host.name(), nft_ctx_get_error_buffer(nft.get()));
    }
  });
}

void remove_host(const Lab& lab, Host host) {
  remove_link(lab.netns(Site::kFabric), host.name());
  drop_netns(lab.netns(host.name()));
}

void add_vm(const Lab& lab, Vm vm, Host host) {
  const Links guest = make_netns(lab.netns(vm.name()), kVmSysctls, lab.netns(host.name()));
  Links(lab.netns(host.name())).add_veth({vm.name(), kFirstPortIndex + vm.number, kVmLink, vm.mac(), lab.plan().mtu}, guest);
  guest.set_up(kVmLink, true);
  guest.add_address(kVmLink, vm.ipv4() + "/16");
  guest.add_address(kVmLink, vm.ipv6() + "/64");
}

void cut(const Lab& lab, Vm vm, Host host) {
  Links(lab.netns(host.name())).set_up(vm.name(), false);
}

void connect(const Lab& lab, Vm vm, Host from, Host to, bool up) {
  const Links target(lab.netns(to.name()));
  if (target.has(vm.name())) {
    target.set_up(vm.name(), up);
  } else {
    Links(lab.netns(from.name())).move_port(vm.name(), target, up);
  }
  // Left alone, these two bridges would learn of the move only when the VM next sent a frame through them.
  target.direct(vm.mac(), vm.name());
  Links(lab.netns(Site::kFabric)).direct(vm.mac(), to.name());
  if (!up) return;
  await_carrier(target, vm.name());
  await_carrier(Links(lab.netns(vm.name())), kVmLink);
}

void remove_vm(const Lab& lab, Vm vm) {
  remove_link(lab.netns(vm.name()), kVmLink);
  drop_netns(lab.netns(vm.name()));
}

}  // namespace nearwire::lab::network
