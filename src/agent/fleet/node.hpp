// One host's part in the fleet protocol. Pure: time and datagrams come in as arguments and effects go out as
// values, so a simulation can run a thousand of these.
//
// There is no leader. Each host is the authority on its own VMs, and sends each change of theirs to every
// other host until that host has acknowledged it. Each host decides for itself which others are silent.
#pragma once

#include <random>

#include "agent/fleet/detector.hpp"
#include "agent/fleet/directory.hpp"
#include "agent/fleet/link.hpp"

namespace nearwire::fleet {

class Node {
 public:
  // Deaths are remembered, and silent hosts probed, for this long.
  static constexpr Time kMemory = 1h;

  struct Datagram {
    Endpoint to;
    std::string bytes;
  };

  struct Effects {
    std::vector<Datagram> datagrams;
    std::vector<Endpoint> echoes;  // report each reply with `echoed`
    Directory::Changes changes;
    bool suspect_all = false;  // any socket may have lost its peer
    std::vector<Endpoint> fell_silent;
    std::vector<Endpoint> returned;
  };

  struct Counters {
    uint64_t received = 0;
    uint64_t sent = 0;
    uint64_t rejected = 0;  // wrong key, version or addressee
    uint64_t repeated = 0;  // replayed, duplicated or overtaken
    uint64_t echoes = 0;
    uint64_t alarms = 0;
    uint64_t verdicts = 0;
  };

  // `random` must differ each time that an agent starts.
  Node(const Host& self, const Secret& secret, const std::vector<Endpoint>& seeds, uint64_t random);

  // Takes in a record that was stored or received.
  void learn(const Record& record, Time now);
  // A VM has come here: see Directory::claim. Returns the moment from which a host's silence counts against
  // its connections, which may have been working until now.
  Time welcome(const Resident& vm, uint64_t version, Time now);
  // The process of a VM that has left this host has ended, and no host has announced the VM. It has crashed,
  // or the news of its arrival is on its way. This host may be out of reach by the time that it can say
  // which, so every host is told now, and asks the VM itself.
  void report_missing(const Record& record, Time now);

  // `arrived` is when the datagram reached this host, which may be long before `now`.
  void receive(std::string_view datagram, Time arrived, Time now);
  void echoed(const Endpoint& host, Time asked, Time now);
  // Call after reporting all that has arrived. Returns the time until the next call.
  Time tick(Time now);
  // Call after any of the above, and after changing the directory.
  Effects take_effects(Time now);

  [[nodiscard]] Ruling ruling(const Key& key, Time now, Time silence_from = kNever) const;
  // True if the silence of other hosts, as seen from here, says nothing of what a VM that has left can reach.
  [[nodiscard]] bool lost_sight_of(const Resident& departed) const;
  [[nodiscard]] Directory& directory() { return directory_; }
  [[nodiscard]] Detector& detector() { return detector_; }
  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] size_t known_hosts() const { return peers_.size(); }
  // Those whose kernels answer and whose agents do not.
  [[nodiscard]] size_t mute_hosts() const { return detector_.mute_hosts(); }
  [[nodiscard]] size_t reachable_hosts() const { return detector_.reachable().size(); }

 private:
  struct Peer {
    Link link;
    bool seed = false;
    bool silent = false;
    uint64_t received = 0;        // of its log
    uint64_t acknowledged = 0;    // of ours
    Time silence_from = kNever;   // as for a VM, after news that it has one more
    uint32_t verdicts_given = 0;  // on it
    uint32_t verdicts_suffered = 0;
    bool answer_due = false;  // it must hear from us even if the log has nothing for it
    int unanswered = 0;       // ticks since it was sent what it lacks
  };

  Peer& peer(const Endpoint& host);
  void heard(const Endpoint& host, Time time, Time now);
  void begin_session(const Endpoint& host, Peer& peer);
  void read_header(const Message& message, Peer& peer, Time now);
  void act_on(const Message& message, Peer& peer, Time arrived, Time now);
  void judge(const std::vector<Endpoint>& hosts, const std::vector<Endpoint>& watched, Time now);
  void suspect_vms_of(const std::vector<Endpoint>& hosts);
  void catch_up(const Endpoint& host, Time now);
  void send_lacking(const Endpoint& host, Time now);
  void send_missing(const Record& record, Time now);
  void retransmit(Time now);
  void call_roll(Time now);
  void sync_with_next(Time now);
  void forget_old(Time now);
  void send_hosts(Kind kind, const Endpoint& to, const std::vector<Endpoint>& hosts, Time now);
  void send(Kind kind, const Endpoint& to, Time now, Message message = {});

  Host self_;
  Secret secret_;
  std::mt19937_64 random_;  // what it draws need only be unique: nobody without the key can use it
  uint64_t session_;
  Directory directory_;
  Detector detector_;
  std::map<Endpoint, Peer> peers_;
  std::set<Endpoint> awaited_;  // peers that have been sent something and not answered
  std::set<Key> missing_;       // reported by this host
  uint64_t announced_ = 0;      // the end of the log when peers were last caught up
  Time next_sync_ = kNever;
  Time next_roll_call_ = kNever;
  Time next_forgetting_ = kNever;
  Endpoint synced_;            // the last in the rotation
  Time partitioned_ = kNever;  // the last sign of a partition, which can leave a connection with one end
  Time returned_ = kNever;     // the last time that a silent host did
  Effects effects_;
  Counters counters_;
};

}  // namespace nearwire::fleet
