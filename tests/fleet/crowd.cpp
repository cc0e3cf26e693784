// Stands in for the other hosts of a large fleet, so that one real agent can be tested at that size:
// fleet_crowd KEY_FILE AGENT HOSTS VMS_PER_HOST. Each is a real Node that talks to that agent alone.
// It has only the VMs that the agent would hear of: those of whose addresses it is a home, those that it has
// asked any host about, and the first kAlwaysHeard.
//
// Host h listens at 10.3.0.1 + h, and its VM v has 10.64.0.1 + h * VMS_PER_HOST + v. Run it in a namespace to
// which those addresses are local. It reads commands, and prints a line when the agent has heard the outcome:
//
//   end N      VM N dies      replace N    it dies, and its address gets a new owner
//   sync       nothing        follow H ADDRESS   host H asks the agent about that address
#include <arpa/inet.h>
#include <fmt/format.h>
#include <poll.h>

#include <cstring>
#include <deque>
#include <iostream>

#include "agent/fleet/identity.hpp"
#include "agent/fleet/node.hpp"
#include "agent/fleet/transport.hpp"
#include "sockets/options.hpp"

namespace nearwire::fleet {
namespace {

constexpr uint32_t kFirstHost = 0x0a030001;
constexpr uint32_t kFirstVm = 0x0a400001;
constexpr size_t kAlwaysHeard = 128;
constexpr int kBatch = 4096;  // datagrams, between two looks for a command

Address address(uint32_t number) {
  const uint32_t raw = htonl(number);
  return Address::from(AF_INET, &raw);
}

class Crowd {
 public:
  Crowd(const Secret& secret, const Endpoint& agent, size_t hosts, size_t vms_per_host)
      : secret_(secret), agent_(agent), vms_per_host_(vms_per_host), incarnations_(hosts * vms_per_host) {
    sockets::set_option(socket_.get(), SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20);
    sockets::set_option(socket_.get(), IPPROTO_IP, IP_FREEBIND, 1);
    const sockaddr_storage name = Endpoint{address(0), agent.port}.name(AF_INET);
    base::check(bind(socket_.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name), "cannot listen");
    for (size_t host = 0; host < hosts; ++host)
      nodes_.emplace_back(HostBoot{{address(kFirstHost + host), agent.port}, host + 1}, secret,
                          std::vector{agent}, host, Patience(), 1);
    for (size_t host = 0; host < hosts; ++host) behind_.insert(host);
    Homes homes(agent);
    for (size_t host = 0; host < hosts; ++host)
      homes.set({address(kFirstHost + host), agent.port}, Homes::State::kWorking);
    for (size_t vm = 0; vm < incarnations_.size(); ++vm) {
      incarnations_[vm] = ++last_incarnation_;
      if (vm < kAlwaysHeard || homes.arc_of(agent).contains(Homes::place_of(address(kFirstVm + vm))))
        reveal(vm);
    }
  }

  void run() {
    std::ios::sync_with_stdio(false);
    size_t waiting = 0;
    for (Time next_tick = kNever;;) {
      std::array<pollfd, 2> ready{{{socket_.get(), POLLIN, 0}, {STDIN_FILENO, POLLIN, 0}}};
      poll(ready.data(), ready.size(), 10);
      receive();
      for (bool more = ready[1].revents != 0; more; more = std::cin.rdbuf()->in_avail() > 0, ++waiting) {
        std::string line;
        if (!std::getline(std::cin, line)) return;
        obey(line);
      }
      if (steady_now() >= next_tick) {
        next_tick = steady_now() + kTick;
        for (size_t host = 0; host < nodes_.size(); ++host) tick(host);
      }
      for (; waiting > 0 && behind_.empty(); --waiting) std::cout << "heard" << std::endl;
    }
  }

 private:
  [[nodiscard]] Resident resident(size_t vm) const {
    return {{{hash_of(""), address(kFirstVm + vm)}}, incarnations_.at(vm), {1, vm}};
  }

  void reveal(size_t vm) {
    if (vm >= incarnations_.size() || !revealed_.insert(vm).second) return;
    Node& node = nodes_.at(vm / vms_per_host_);
    node.welcome(resident(vm), Arrival::kNew, steady_now() - kLongestDrain);
    if (deaths_.contains(vm)) node.directory().end(resident(vm), VmFate::kDead, deaths_.at(vm));
    behind_.insert(vm / vms_per_host_);
    flush(vm / vms_per_host_);
  }

  void follow(size_t host, const Address& address) {
    nodes_.at(host).follow({hash_of(""), address}, steady_now(), 0);
    flush(host);
  }

  void obey(const std::string& line) {
    if (line == "sync") return;
    const size_t vm = std::stoul(line.substr(line.find(' ')));
    if (line.starts_with("follow")) return follow(vm, Address::parse(line.substr(line.rfind(' ') + 1)));
    const size_t host = vm / vms_per_host_;
    const Resident last = resident(vm);
    deaths_[vm] = steady_now();
    if (line.starts_with("replace")) {
      deaths_.erase(vm);
      incarnations_.at(vm) = ++last_incarnation_;
    }
    if (!revealed_.contains(vm)) return;
    nodes_.at(host).directory().end(last, VmFate::kDead, steady_now());
    behind_.insert(host);
    flush(host);
    if (!deaths_.contains(vm)) nodes_.at(host).welcome(resident(vm), Arrival::kNew, steady_now());
    flush(host);
  }

  static uint32_t number_of(const Address& address) {
    uint32_t raw = 0;
    std::memcpy(&raw, address.raw(), sizeof raw);
    return ntohl(raw);
  }

  // The agent's kernel is taken to answer every ping. One host calls its roll as often as all its observers
  // would.
  void tick(size_t host) {
    if (host != 0 && !behind_.contains(host)) return;
    if (const Time now = steady_now(); nodes_[host].next_tick() <= now) {
      nodes_[host].echoed(agent_, now, now);
      nodes_[host].tick(now);
      flush(host);
    }
  }

  [[nodiscard]] Message opened(std::string_view datagram) const {
    return decode(secret_.open(datagram).value(), 0ms).value();
  }

  void receive() {
    std::array<char, kLargestDatagram> bytes{};
    for (int count = 0; count < kBatch; ++count) {
      const ssize_t size = recv(socket_.get(), bytes.data(), bytes.size(), MSG_DONTWAIT);
      if (size <= 0) return;
      const std::string_view datagram(bytes.data(), size);
      const Message message = opened(datagram);
      const size_t host = number_of(message.to.address) - kFirstHost;
      for (const AddressRecord& record : message.records) {
        if (record.stage == Stage::kFollowed) reveal(number_of(record.key.address) - kFirstVm);
      }
      if (message.kind == DatagramKind::kRoster) continue;
      nodes_.at(host).receive(datagram, agent_, steady_now());
      behind_.insert(host);
      flush(host);
      if (nodes_[host].is_heard()) behind_.erase(host);
    }
  }

  // A real host compares rosters hardly ever with this one, and has the same. A stand-in's would have it
  // probe all hosts.
  void flush(size_t host) {
    for (Node::Datagram& datagram : nodes_[host].take_effects(steady_now()).datagrams) {
      const DatagramKind kind = opened(datagram.bytes).kind;
      if (datagram.to != agent_ || kind == DatagramKind::kSync || kind == DatagramKind::kRoster) continue;
      sockaddr_storage name = agent_.name(AF_INET);
      iovec part{datagram.bytes.data(), datagram.bytes.size()};
      struct {
        ControlHeader header{CMSG_LEN(sizeof(in_pktinfo)), IPPROTO_IP, IP_PKTINFO};
        in_pktinfo source{};
      } control;
      control.source.ipi_spec_dst.s_addr = htonl(kFirstHost + host);
      const msghdr message{&name, sizeof name, &part, 1, &control, sizeof control, 0};
      sendmsg(socket_.get(), &message, 0);
    }
  }

  struct ControlHeader {
    size_t length;
    int level;
    int type;
  };

  const Secret secret_;
  const Endpoint agent_;
  const size_t vms_per_host_;
  const base::Descriptor socket_{base::check(socket(AF_INET, SOCK_DGRAM, 0), "cannot open a socket")};
  std::deque<Node> nodes_;
  std::vector<uint64_t> incarnations_;  // by VM
  uint64_t last_incarnation_ = kLeastChosenIncarnation;
  std::set<size_t> revealed_;
  std::map<size_t, Time> deaths_;
  std::set<size_t> behind_;  // the hosts of which the agent lacks news
};

}  // namespace
}  // namespace nearwire::fleet

int main(int argc, char** argv) {
  using namespace nearwire::fleet;
  if (argc != 5) {
    fmt::print(stderr, "usage: fleet_crowd KEY_FILE AGENT HOSTS VMS_PER_HOST\n");
    return 2;
  }
  Crowd(Secret(read_key(argv[1])), Endpoint::parse(argv[2]), std::stoul(argv[3]), std::stoul(argv[4])).run();
}
