#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "lab/plan.hpp"

struct nl_sock;
struct rtnl_link;

namespace nearwire::lab {

// The links of one network namespace, by netlink.
class Links {
 public:
  // One end of a veth pair, which is a port of a bridge, and what its peer is to be.
  struct Veth {
    std::string bridge;
    std::string port;
    std::string peer;
    Mac peer_mac;
    int mtu;
  };

  explicit Links(const std::filesystem::path& netns);

  [[nodiscard]] int netns() const { return netns_.get(); }
  [[nodiscard]] bool has(const std::string& link) const;
  // True once the link has a carrier, and the kernel has acted on that.
  [[nodiscard]] bool works(const std::string& link) const;

  void add_bridge(const std::string& link, int mtu) const;
  void add_veth(const Veth& veth, const Links& peer_side) const;
  // The tunnel's UDP socket stays in this namespace, and the link appears in `inside`.
  void add_vxlan(const std::string& link, const std::string& local, int udp_port, int mtu,
                 const Links& inside) const;
  // A VXLAN link sends frames for `mac` to that machine. Broadcasts go to each machine added with a zero
  // `mac`.
  void add_vxlan_peer(const std::string& link, const Mac& mac, const std::string& address) const;
  void add_address(const std::string& link, const std::string& address_and_prefix) const;
  // A permanent entry needs no ARP, and does not count against the machine's limit on neighbours.
  void add_neighbours(const std::string& link,
                      const std::vector<std::pair<std::string, Mac>>& neighbours) const;
  // Also takes it off any other.
  void join_bridge(const std::string& link, const std::string& bridge) const;
  // Its bridge sends frames for `mac` to this port.
  void direct(const Mac& mac, const std::string& port) const;

  // What the link sends waits its turn at that rate, in a queue of that size.
  void add_queue(const std::string& link, int64_t bytes_per_second, int64_t bytes) const;
  void remove_queue(const std::string& link) const;

  void set_up(const std::string& link, bool up) const;
  void remove(const std::string& link) const;

 private:
  using Link = std::unique_ptr<rtnl_link, void (*)(rtnl_link*)>;

  [[nodiscard]] Link find(const std::string& link) const;
  [[nodiscard]] int index(const std::string& link) const;
  void add(const Link& link) const;
  void change(const std::string& link, const Link& changes) const;

  std::string name_;
  base::Descriptor netns_;
  std::unique_ptr<nl_sock, void (*)(nl_sock*)> socket_;
};

}  // namespace nearwire::lab
