// Keeps rings obedient to the network. Each connection on rings is probed now and then, which also keeps it
// in firewalls' tables, and after each change of the host's network or either VM's. One whose probes go
// unanswered is blocked: its channel is sealed, and TCP then does with it whatever the network dictates.
//
// A dense host could not probe all its connections after each change. So beyond an allowance, one connection
// stands for all of its route, and the others are probed as the allowance permits. The work for a change then
// grows with the routes, and not with the connections.
#pragma once

#include <unordered_map>

#include "agent/broker/held_channel.hpp"
#include "agent/broker/tour.hpp"

namespace nearwire::agent {

class Probing {
 public:
  using Channels = std::map<uint64_t, std::unique_ptr<HeldChannel>>;  // by id
  using Drop = std::function<void(HeldChannel&)>;

  // With an `interval` of 0, only changes are followed by probes.
  Probing(HeldChannel::Commons& commons, Channels& channels, std::chrono::seconds interval, Drop drop);

  void add(const HeldChannel& channel);
  void remove(const HeldChannel& channel);

  void note_change(Vm& vm);
  void note_hosts_change();
  // Probes the connections that are due, well before a firewall would forget them.
  void hear(const to_broker::Firewalls& firewalls);
  // These two are for a channel of the party's.
  void hear(const wire::Probe& message, const HeldChannel& channel);
  void hear(const to_broker::Unanswered& message, HeldChannel& channel);

 private:
  // What a rule can tell connections apart by, unless it names the port that a client happens to have.
  struct Route {
    const Vm* client;
    const Vm* server;
    uint16_t dialled_port;
    uint16_t servers_port;

    auto operator<=>(const Route&) const = default;
  };
  // The channels that have connections of one route. They are probed in rotation.
  struct Members {
    std::set<uint64_t> ids;
    uint64_t next = 0;           // an id
    size_t left = 0;             // until all have been probed since the last change
    Clock::time_point served{};  // from the allowance
  };
  using Routes = std::map<Route, Members>;
  struct Connection {
    uint32_t slot;
    int dialler;      // a side
    bool is_settled;  // that end has taken the slot
    Route route;
  };
  using Connections = std::vector<Connection>;
  // One to_local::Probe, which is over when its handle of the channel is gone.
  struct Errand {
    std::weak_ptr<void> handle;
    Clock::time_point began;
    std::vector<uint32_t> slots;
  };
  struct State {
    Clock::time_point probed = Clock::now();  // all its connections
    std::set<Route> routes{};
    std::vector<uint32_t> unsettled{};  // slots that a change found not yet taken
    std::vector<Errand> errands{};
  };

  static Connections connections_of(const HeldChannel& channel);
  static std::optional<Connection> connection_in(const HeldChannel& channel, uint32_t slot);
  void send(const HeldChannel& channel, const Connections& connections, Clock::duration patience);

  void ask_firewalls_in(Clock::duration delay);
  void probe_if_due(HeldChannel& channel, Clock::duration interval);

  void plan_round();
  void hold_round();
  void set_routes(uint64_t channel, std::set<Route> routes);
  bool see_to_new_connections(const HeldChannel& channel);
  size_t probe_next(Routes::value_type& route, size_t most, Clock::duration patience);
  [[nodiscard]] Clock::time_point last_change_between(const Vm& one, const Vm& other) const;

  void block(HeldChannel& channel, const std::function<bool(const Connection&)>& is_silent);

  HeldChannel::Commons& commons_;
  Channels& channels_;
  std::chrono::seconds interval_;
  Drop drop_;
  std::unordered_map<uint64_t, State> states_;  // by channel
  Routes routes_;
  Tour<Channels> tour_{commons_.loop, channels_};
  asio::steady_timer next_question_{commons_.loop};
  bool is_asking_ = false;

  asio::steady_timer next_round_{commons_.loop};
  bool is_round_planned_ = false;
  Clock::time_point last_round_;
  std::optional<Clock::time_point> first_change_;  // since then
  int64_t allowance_ = 0;                          // in probes, as of then
};

}  // namespace nearwire::agent
