// Real fleet::Nodes and SweepPlanners, with their real datagrams, on a simulated network and clock.
//
// simulation.cpp has the hosts, their agents and the network. simulated_vms.cpp has the VMs, and as much of
// TCP as crash detection depends on. With FLEET_FOLLOWS in the environment, a fleet of more than eight hosts
// follows addresses, as one of more than kDirectoryHosts does.
#pragma once

#include <cstdlib>
#include <deque>
#include <functional>
#include <optional>

#include "agent/fleet/check/sweep.hpp"
#include "agent/fleet/node.hpp"

namespace nearwire::fleet {

class Simulation {
 public:
  static constexpr size_t kAnyHost = SIZE_MAX;
  static constexpr Time kLongestWait = 5s;

  // A VM as one agent knows it.
  struct Registration {
    size_t run;  // an index into `runs`
    Time silence_from;
    bool departed = false;
    SweepPlanner planner{};
    Time sweep_at = kForever;  // on the simulation's clock
    std::map<Address, Time> ping_answers{};
    std::map<Address, Time> ping_questions{};
    Time last_sweep{};
    Time counted = kNever;  // by a census, if it has made no connection since
  };

  // What an agent leaves on its disk.
  struct Files {
    std::vector<AddressRecord> records;
    std::vector<Membership::Suspect> suspects;
  };

  struct Machine {
    HostBoot host;
    std::optional<Node> agent{};
    Time clock{};  // how far its steady clock is ahead of the simulation's
    bool powered = true;
    bool paused = false;         // its agent
    int side = 0;                // of a partition
    bool agent_cut_off = false;  // its VMs' traffic passes, and its own does not
    Time queue_out{};            // the delay of all that it sends, and of all that it receives
    Time queue_in{};
    int64_t kbits_in = 0;  // a second, if its link has a limit. That drops what would wait for kLongestWait
    std::chrono::nanoseconds busy_until{};
    size_t offered = 0;  // packets, to that link
    bool disk_stalled = false;
    Files files{};
    Time booted{};
    Time lost_files{};  // the last time that its agent started without them
    std::map<AddressKey, Registration> vms{};
    std::vector<std::pair<Node::Datagram, Endpoint>> unread{};  // by a paused agent, with their sources
    std::deque<std::function<void()>> backlog{};  // what its VMs' hypervisor has yet to tell the agent
    std::vector<std::pair<size_t, Time>> echo_replies{};
    std::map<AddressKey, Time> condemned{};  // when a ruling first had the sockets to an address reset
    size_t full_sweeps = 0;
    size_t keepalives = 0;
    size_t packets = 0;  // sent and received
    std::chrono::nanoseconds work{};
    Time tick_at = kForever;
    size_t followed_vms = 0;  // for note_condemned
    Time all_followed = kNever;
    Time overhears_until = kNever;
    Time overhears_strays_until = kNever;
    Time sent_until{};  // a queue keeps its order, also as it drains
    Time received_until{};

    [[nodiscard]] Files saved() {
      Files copy{{}, agent->membership().suspects()};
      agent->directory().visit([&](const Directory::Dossier& known) { known.add_records(copy.records); });
      return copy;
    }
    [[nodiscard]] bool working() const { return agent && !paused; }
    [[nodiscard]] bool overhears(Time time, bool is_stray) const {
      return working() && (time < overhears_until || (is_stray && time < overhears_strays_until));
    }
  };

  // One incarnation of a VM.
  struct Run {
    Resident resident;
    size_t host;
    Time died = kForever;
    bool died_with_host = false;
    bool frozen = false;        // so its kernel is silent
    bool stalled = false;       // it holds a socket's lock, so no sweep of it ends
    bool has_firewall = false;  // so it answers no segment of a connection that it lacks
    bool is_outsider = false;   // it has started with no registration, and has had none since
    bool misreported = false;   // its host has reported its death, and it goes on answering
    std::vector<size_t> sockets{};

    [[nodiscard]] bool alive() const { return died == kForever; }
    [[nodiscard]] bool audible() const { return alive() && !frozen; }
  };

  enum class Traffic {
    kIdle,
    kBusy,
    kBulk,        // it is what fills a queue, so it never pauses
    kConnecting,  // the peer does not accept it
    kDatagrams,   // bulk that no TCP socket takes, and no sweep lists
  };

  // Sockets 2n and 2n + 1 are the ends of one connection.
  struct TcpEnd {
    size_t run;
    Traffic traffic;
    Time heard;
    Time made = heard;
    Time ended = kForever;
    bool is_owed_reset = false;  // its peer sent one while it was migrating
    Time last_answer = kNever;   // to a keepalive

    [[nodiscard]] bool open() const { return ended == kForever; }
    [[nodiscard]] bool is_bulk() const { return traffic == Traffic::kBulk || traffic == Traffic::kDatagrams; }
  };

  // Hosts that follow each other share one link to the rest. It drops what would wait too long to leave.
  struct Racks {
    size_t hosts = SIZE_MAX;
    int64_t packets_a_second = 0;
    Time longest_wait{};
    std::map<size_t, std::chrono::nanoseconds> busy_until{};
  };

  static inline const size_t usual_directory_hosts =
      std::getenv("FLEET_FOLLOWS") != nullptr ? Homes::kCount : kDirectoryHosts;

  struct Options {
    bool clocks_differ = false;
    bool note_condemned = true;  // as if every host had a socket to every VM, which never answers
    bool has_threads = false;    // after the boot too, for a large fleet with no loss, racks or taps
    Patience patience{};
    size_t directory_hosts = usual_directory_hosts;
  };

  // Returns once every host has had the time to learn of every VM. VM n * hosts + h starts on host h.
  Simulation(size_t hosts, size_t vms_per_host, uint64_t seed, const Options& options);
  Simulation(size_t hosts, size_t vms_per_host, uint64_t seed) : Simulation(hosts, vms_per_host, seed, {}) {}

  static AddressKey key(size_t vm);

  void run(Time span);
  // With a `host`, the action touches no other while the fleet boots.
  void at(Time time, std::function<void()> action, size_t host = kAnyHost);

  // Agents and hosts. A restarted agent has no files unless `with_files`, which is the harder case.
  void kill_agent(size_t host);
  void restart_agent(size_t host, bool with_files = false);
  void resume_agent(size_t host);
  void crash_host(size_t host);
  void reboot(size_t host);
  void deliver(const Node::Datagram& datagram, const Endpoint& source);

  // VMs. An agent that is paused or down hears of these when it is back.
  void start_vm(size_t vm, size_t host);
  // Its agent is told of it only by `arrive`. Returns its run.
  size_t start_unregistered_vm(size_t vm, size_t host);
  void crash_vm(size_t vm, size_t host);
  // The steps of a migration, and all of them at once. That returns what Node::welcome does.
  void depart(size_t vm, size_t from);
  void arrive(size_t run, size_t to);
  void leave(size_t run, size_t from, bool process_ends);
  Time migrate(size_t vm, size_t from, size_t to);
  // The VM's process on `host` ends, after the VM has left and before any other host has announced it.
  void lose_in_transit(size_t vm, size_t host);
  void end_stall(size_t run);
  [[nodiscard]] size_t run_of(size_t vm) const { return owners_.at(key(vm).address); }
  // Returns the client's socket.
  size_t connect(size_t client_vm, size_t server_vm, Traffic traffic = Traffic::kIdle);
  void close(size_t socket);
  // Its program closes it on unread bytes, which sends one reset.
  void abort(size_t socket);

  // Whether a packet can get from one host to another, loss apart.
  [[nodiscard]] bool is_open(size_t from, size_t to) const;
  // How long after `since` the last of the running agents in `observers` condemned the VM.
  [[nodiscard]] Time slowest(size_t vm, Time since,
                             const std::function<bool(const Machine&)>& observers = {}) const;
  [[nodiscard]] size_t condemnations() const;

  Time now = 1000s;
  double loss = 0;  // of each packet between two hosts
  std::function<bool(size_t from, size_t to)> cut;
  Racks racks;
  bool icmp_filtered = false;
  bool measures_work = false;
  std::function<void(const Node::Datagram&, const Endpoint& source)> tap;
  std::function<void(size_t socket, size_t judge)> on_reset;      // by an agent
  std::function<void(size_t listener, size_t speaker)> on_heard;  // by a working agent
  // A datagram, an echo or its reply, or any packet for a VM has reached `host`.
  std::function<void(size_t host, const std::string& what)> on_arrival;
  std::deque<Machine> machines;
  std::deque<Run> runs;
  std::deque<TcpEnd> sockets;

 private:
  using Action = std::function<void(Node&, Time local)>;

  using Events = std::vector<std::pair<size_t, std::function<void()>>>;

  static constexpr Time kTapDelay = 25ms;      // an overheard packet is dated from the reading before it
  static constexpr size_t kSmallPayload = 56;  // an echo's
  static constexpr size_t kHeaders = 42;

  static size_t index_of(const Endpoint& endpoint) { return endpoint.port - 1U; }

  void share_out(Events& events);
  // Nothing if the packet is lost.
  std::optional<Time> arrival(size_t from, size_t to, size_t payload = kSmallPayload);
  void carry(size_t from, size_t to, std::function<void()> deliver, size_t payload = kSmallPayload);
  void step(size_t host, const Action& action);
  void when_working(size_t host, const Action& action);
  void take_effects(size_t host, Node::Effects effects);
  void schedule_tick(size_t host);
  void echo(size_t from, size_t to);
  void note_condemned(size_t host, std::set<AddressKey> suspect);

  void register_vm(size_t host, size_t run, Arrival arrival, Node& node, Time local);
  void note_end(size_t host, size_t run);
  void suspect(size_t host, const std::set<AddressKey>& peers, Time made_from = kNever);
  void take_census(size_t host);
  void schedule_sweep(size_t host, const AddressKey& vm);
  void sweep(size_t host, const AddressKey& vm);
  [[nodiscard]] LocalVm local_vm(const Registration& vm) const;
  [[nodiscard]] SocketQuery query_about(size_t socket) const;
  void take_query(size_t host, SocketQuery query);
  void silence(size_t host, size_t run);
  void send_to_address(size_t from_run, const Address& to, std::function<void(size_t run)> deliver);
  void overhear(size_t from_run, size_t to_run, bool is_stray = false);
  void send_segment(size_t socket, bool is_keepalive);
  void plead(size_t socket);
  void send_reset(size_t from_run, size_t to_socket);
  void answer_keepalive(size_t socket);
  void ping(size_t host, size_t run, const Address& peer);
  void keep_talking(size_t socket);

  Options options_;
  std::mt19937_64 random_;
  Secret secret_{"the key of a simulated fleet, long enough"};
  std::map<Time, Events> events_;
  static inline thread_local std::map<Time, Events>* own_events = nullptr;  // of a thread of `share_out`
  size_t booted_ = 0;
  bool is_booting_ = true;
  std::map<Address, size_t> owners_;  // the latest run at each address
  std::multimap<Address, size_t> runs_at_;
};

}  // namespace nearwire::fleet
