// Real fleet::Nodes, with their real datagrams, on a simulated network and clock.
#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "agent/fleet/node.hpp"

namespace nearwire::fleet {

class Simulation {
 public:
  struct Machine {
    Host host;
    std::optional<Node> agent{};
    bool powered = true;
    bool paused = false;     // its agent
    int side = 0;            // of a partition
    int version = kVersion;  // later datagrams neither reach nor leave it
    std::map<Key, Resident> vms{};
    std::deque<std::function<void()>> backlog{};  // what a paused agent has yet to read
    std::map<Key, Time> condemned{};              // when a sweep first reset the sockets to an address
    size_t full_sweeps = 0;
    size_t packets = 0;  // sent and received
    std::chrono::nanoseconds work{};
  };

  // Returns once every host has had the time to learn of every VM. VM n * hosts + h starts on host h.
  Simulation(size_t hosts, size_t vms_per_host, uint64_t seed);

  static Key key(size_t vm);

  void run(Time span);
  void start_vm(size_t vm, size_t host);
  void crash_vm(size_t vm, size_t host);
  // Returns what Node::welcome does.
  Time migrate(size_t vm, size_t from, size_t to);
  // The VM's process on `host` ends, after the VM has left and before any other host has announced it.
  void lose_in_transit(size_t vm, size_t host);
  // With no stored records, which is the harder case.
  void restart_agent(size_t host);
  void crash_host(size_t host);
  void reboot(size_t host);
  void resume_agent(size_t host);
  void deliver(const Node::Datagram& datagram);

  // How long after `since` the last of the running agents in `observers` condemned the VM.
  [[nodiscard]] Time slowest(size_t vm, Time since,
                             const std::function<bool(const Machine&)>& observers = {}) const;
  [[nodiscard]] size_t condemnations() const;

  Time now = 1000s;
  double loss = 0;  // of each packet
  std::function<bool(size_t from, size_t to)> cut;
  bool icmp_filtered = false;
  std::function<void(const Node::Datagram&)> tap;
  std::deque<Machine> machines;

 private:
  static size_t index_of(const Endpoint& endpoint) { return endpoint.port - 1U; }

  void at(Time time, std::function<void()> action) { events_[time].push_back(std::move(action)); }
  bool passes(size_t from, size_t to);
  void step(size_t host, const std::function<void(Node&)>& action);
  void transmit(size_t from, Node::Datagram datagram);
  void echo(size_t from, size_t to);
  void sweep_soon(Machine& machine, std::set<Key> suspect);
  void tick(size_t host);

  std::mt19937_64 random_;
  Secret secret_{"the key of a simulated fleet, long enough"};
  std::map<Time, std::vector<std::function<void()>>> events_;
};

}  // namespace nearwire::fleet
