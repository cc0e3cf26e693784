// Tells each channel of the changes of the host's network and its two VMs'. Its writers then try TCP before
// they use their rings again (guest/socket/passage.hpp), so an idle connection needs no packet of the
// agent's.
//
// Each connection on rings is also probed now and then, which keeps it in firewalls' tables and finds the
// blocks that give no event. So is one that was in use at a change, since a firewall may have lost it, and
// would drop the answer to a request that went by ring. One whose probes go unanswered has its channel
// sealed.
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

  // `since` is to_broker::NetworkChanged's.
  void note_change(const HeldChannel& channel, uint64_t since);
  // Probes the connections that are due, well before a firewall would forget them.
  void hear(const to_broker::Firewalls& firewalls);
  // These two are for a channel of the party's.
  void hear(const wire::Probe& message, const HeldChannel& channel);
  void hear(const to_broker::Unanswered& message, HeldChannel& channel);

 private:
  struct Connection {
    uint32_t slot;
    int dialler;  // a side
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
    Clock::time_point changed{};
    bool is_put_off = false;  // the next of those probes, for a change
    std::vector<Errand> errands{};
  };
  // Those of one channel that have had no probes yet.
  struct Change {
    uint64_t since;
    Clock::time_point began;
    Clock::time_point due;
  };

  static Connections connections_of(const HeldChannel& channel);
  static std::optional<Connection> connection_in(const HeldChannel& channel, uint32_t slot);
  void send(const HeldChannel& channel, const Connections& connections, Clock::duration patience);

  void ask_firewalls_in(Clock::duration delay);
  void probe_if_due(HeldChannel& channel, Clock::duration interval);

  void plan_round(Clock::duration delay);
  void hold_round();
  static bool was_in_use(const HeldChannel& channel, uint32_t slot, uint64_t since);

  void block(HeldChannel& channel, const Connections& silent);

  HeldChannel::Commons& commons_;
  Channels& channels_;
  std::chrono::seconds interval_;
  Drop drop_;
  std::unordered_map<uint64_t, State> states_;  // by channel
  Tour<Channels> tour_{commons_.loop, channels_};
  asio::steady_timer next_question_{commons_.loop};
  bool is_asking_ = false;

  asio::steady_timer next_round_{commons_.loop};
  bool is_round_planned_ = false;
  Clock::time_point last_round_;
  int64_t allowance_ = 0;               // in probes, as of then
  std::map<uint64_t, Change> changes_;  // by channel
  uint64_t served_last_ = 0;
};

}  // namespace nearwire::agent
