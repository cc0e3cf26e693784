// One host's part in the fleet protocol. It is pure: time and datagrams come in as arguments and effects go
// out as values, so a simulation can run a thousand of these.
//
// There is no leader. Each host is the authority on its own VMs, and sends each change of theirs to the hosts
// that it concerns, until they have acknowledged it. Where that takes several tries, copies go through a
// third host, which forwards them unchanged. Each host decides for itself which others are silent.
//
// node.cpp has the rounds and the verdicts, and rulings.cpp says what follows for connections. following.cpp
// and publishing.cpp say who learns what. The rest is in hosts.cpp, receiving.cpp, sending.cpp,
// sightings.cpp, placing.cpp, departures.cpp and relaying.cpp.
#pragma once

#include <deque>
#include <random>
#include <span>

#include "agent/fleet/directory.hpp"
#include "agent/fleet/homes.hpp"
#include "agent/fleet/membership.hpp"
#include "agent/fleet/outbox.hpp"
#include "agent/fleet/peer_link.hpp"

namespace nearwire::fleet {

// A VM that an agent has registered.
struct LocalVm {
  Resident resident;
  Time silence_from;  // see Node::welcome
  bool departed = false;

  [[nodiscard]] bool is_addressed(const SocketQuery& query) const;
};

class Node {
 public:
  struct Datagram {
    Endpoint to;
    std::string bytes;
  };

  struct Effects {
    std::vector<Datagram> datagrams;
    std::vector<Endpoint> echoes;  // report each reply with `echoed`
    Directory::Changes changes;
    bool suspect_all = false;                   // any socket may have lost its peer
    bool wants_census = false;                  // report the peers of new connections, with `follow`
    std::optional<Time> overhear_until;         // report who sends to this host and its VMs, with `overheard`
    std::optional<Time> overhear_strays_until;  // the same, of the VMs that get packets for no connection
    std::vector<SocketQuery> queries;           // each for the VM here that it is addressed to
    std::vector<Endpoint> fell_silent;
    std::vector<Endpoint> returned;
  };

  struct Counters {
    uint64_t received = 0;
    uint64_t sent = 0;
    uint64_t rejected = 0;  // wrong key, kind or addressee
    uint64_t repeated = 0;  // replayed, duplicated or overtaken
    uint64_t forwarded = 0;
    uint64_t echoes = 0;
    uint64_t alarms = 0;
    uint64_t verdicts = 0;
    // These two are of hosts whose agents had been running all along, as their next datagrams showed.
    Time longest_silence{};
    uint64_t long_silences = 0;  // of kPatience or more
  };

  // `random` must differ each time that an agent starts. Both times of `patience` are from kPatience to
  // kGreatestAge.
  Node(const HostBoot& self, const Secret& secret, const std::vector<Endpoint>& seeds, uint64_t random,
       Patience patience = {}, size_t directory_hosts = kDirectoryHosts);

  // Takes in a record that was stored or received.
  void learn(const AddressRecord& record, Time now);
  // A VM has come here. Returns the moment from which a host's silence counts against its connections, which
  // may have been working until now.
  Time welcome(const Resident& vm, Arrival arrival, Time now);
  // The VM with that incarnation has a connection to that address. Say so again within kInterest, for as long
  // as it has. A sweep is made again once the address's record has come.
  void follow(const AddressKey& key, Time now, uint64_t vm, bool is_for_a_sweep = false);
  // True once this host knows of the VMs at that address, or on the host that has it. Until then it asks.
  bool has_asked_all_about(const Address& address, Time now);
  // The VM is leaving. Every host is told, since its traffic soon says nothing of this host's life.
  void depart(const Resident& vm, Time now);
  // The process of the VM with this record has ended. If the VM was here, it has crashed. If it had left, it
  // is missing: it has crashed, or the news of its arrival is on its way. This host may be out of reach by
  // the time that it can say which, so every host is told now, and asks the VM itself.
  void process_ended(const AddressRecord& record, Time now);
  // The hosts that are asked for the rest of the fleet, and never forgotten.
  void set_seeds(const std::vector<Endpoint>& seeds);
  // This kernel has them, so its answers from there say nothing of the network.
  void set_own_addresses(std::set<Address> addresses) { own_addresses_ = std::move(addresses); }
  // An earlier agent of this boot listened there.
  void leave_address(const Address& address, Time now);
  // No host is to count this one's silence for so long. Each call replaces the last.
  void announce_pause(Time length, Time now);
  // Has every host forget the one at that address. Throws if it is not known, or answers and has VMs.
  void retire(const Address& address, Time now);

  // `source` is where the datagram came from, which is not its sender if another host has forwarded it.
  void receive(std::string_view datagram, const Endpoint& source, Time now);
  // `host` has answered the echo that was sent at `asked`.
  void echoed(const Endpoint& host, Time asked, Time now);
  // One of this host's VMs has heard from `peer` at `time`.
  void sighted(const AddressKey& peer, Time time);
  // Packets from `senders` have come at `time` or later: to the host's own interface, or to one of its VMs.
  // The next tick acts on them.
  void overheard(const std::set<Address>& senders, Time time, Time now);
  void overheard_by(const LocalVm& vm, const std::set<Address>& senders, Time time);
  // Passes on what a VM of this host asks and replies. One that is no longer registered can only be silenced.
  void relay(const LocalVm* vm, const std::vector<SocketQuery>& queries, Time now);
  // Call after reporting all that has arrived.
  void tick(Time now);
  // When to tick next. Any call above can bring that forward.
  [[nodiscard]] Time next_tick() const;
  // Call after any of the above, and after changing the directory.
  Effects take_effects(Time now);

  // `silence_from` is what `welcome` returned for the VM that has the connections.
  [[nodiscard]] Ruling ruling(const AddressKey& peer, Time now, Time silence_from = kNever) const;
  // How long its present silence may last.
  [[nodiscard]] Time patience_with(const Endpoint& host) const;
  // What a sweep of `vm` asks: it reports when it last heard `peer`, which may be kNever, and gets the
  // ruling.
  Ruling consult(const AddressKey& peer, Time heard, const LocalVm& vm, Time now);
  // Those whose connections an earlier agent may not have finished with. Any other news brings its own sweep.
  [[nodiscard]] std::set<AddressKey> unsettled_addresses(Time now) const;
  [[nodiscard]] Directory& directory() { return directory_; }
  [[nodiscard]] const Directory& directory() const { return directory_; }
  [[nodiscard]] Membership& membership() { return membership_; }
  [[nodiscard]] const Counters& counters() const { return counters_; }
  [[nodiscard]] const auto& other_hosts() const { return peers_; }
  // Every host that answers has all that it is owed.
  [[nodiscard]] bool is_heard() const { return awaited_.empty(); }
  [[nodiscard]] size_t followed() const { return follows_.size(); }
  [[nodiscard]] size_t known_hosts() const { return peers_.size(); }
  // Those whose kernels answer and whose agents do not. One that is no seed and has no VM may have retired.
  [[nodiscard]] size_t mute_hosts() const;
  // Those that have acknowledged the last `announce_pause`, and will heed it.
  [[nodiscard]] size_t hosts_told() const;
  [[nodiscard]] size_t reachable_hosts() const { return membership_.reachable().size(); }

 private:
  static constexpr int kDirectTries = 2;    // after them, copies also go through another host
  static constexpr int kEagerRetries = 20;  // one a tick. After them the peer's agent counts as down

  struct OtherHost {
    PeerLink link;
    bool seed = false;
    bool silent = false;
    bool is_one_of_several = false;  // in its present silence
    bool is_met = false;             // one side has begun to greet the other
    Homes::State as_home = Homes::State::kNone;
    uint64_t received = 0;        // of its outbox
    uint64_t acknowledged = 0;    // of ours
    Time silence_from = kNever;   // as for a VM, after news that it has one more
    uint32_t verdicts_given = 0;  // on it
    uint32_t verdicts_suffered = 0;
    bool answer_due = false;  // it must hear from us even if the outbox has nothing for it
    int unanswered = 0;       // ticks since it was sent what it lacks
    int stuck = 0;            // the same, whatever else it has said meanwhile
    Time spoke = kNever;      // when its agent sent its last datagram
    Time echoed = kNever;     // when its kernel's last answer was read
    Time next_roster = kNever;
    std::optional<Endpoint> bridge{};  // the last host that forwarded a datagram from it
    uint32_t bridges_tried = 0;
  };

  // A datagram that has been admitted.
  struct Incoming {
    const Message& message;
    std::optional<Endpoint> through;  // the host that forwarded it
    Time sent;
  };

  // A VM, and whether the addresses are near those of any VM that is known.
  using Asker = std::pair<uint64_t, bool>;

  struct Share {
    Time last_turn = kNever;
    size_t follows = 0;
  };

  struct Follow {
    Asker asker;
    Time needed = kNever;  // last
    Endpoint source{};
    uint64_t run = 0;       // that it had there
    Time renewed = kNever;  // there
    Time turn = kNever;     // of its first lookup, among those of its asker
    Time lookup_due = kForever;
    size_t lookups = 0;  // that have been made
    bool is_for_a_sweep = false;
  };

  OtherHost& peer(const Endpoint& host);
  [[nodiscard]] Outbox::Reader as_reader(const Endpoint& host) const;
  [[nodiscard]] bool has_backlog(const Endpoint& host) const;
  void fill_update(Message& update, const Outbox::Reader& reader, Time now) const;
  // When it was sent.
  Time date(const Message& message, OtherHost& sender, Time now);
  [[nodiscard]] Time earliest_arrival(Time now) const;
  void note_return(const Endpoint& host, Time now);
  void begin_session(const Message& first, OtherHost& peer, Time now);
  void read_header(const Message& message, OtherHost& peer, Time now);
  void act_on(const Incoming& incoming, OtherHost& peer, Time now);
  void take_roster(const Message& roster);
  void meet(Time now);
  void note_growth();
  // The hosts of a large fleet are meeting. Late answers then mean busy agents, which repeats make busier.
  [[nodiscard]] bool is_forming() const { return !takes_all_ && last_tick_ - last_growth_ < kJoining; }
  // True if it has asked for records.
  bool take_update(const Incoming& update, OtherHost& peer, Time now);
  void answer_inquiry(const Incoming& inquiry, const std::vector<Endpoint>& hosts, Time now);
  void take_answers(const Incoming& answers, Time now);
  void take_queries(const Incoming& incoming, Time now);
  bool follow_up_on_remains(SocketQuery& query, Time now);
  void seek(Time now);
  void remind_of_adrift_vms(const Endpoint& host, Time now);
  void check_placings(const Membership::ProbeRound& round, Time now);
  void correct_placings(const Incoming& placing, Time now);
  void pass_on_late_news(const std::vector<Endpoint>& hosts, const Endpoint& to, Time now);
  void send_records(const Directory::Dossiers& vms, const Endpoint& to, Time now);
  [[nodiscard]] bool has_no_voice(const Directory::Dossier& vm) const;
  void note_overtaking(const Resident& vm, Time now);
  void note_unknown_sender(Time time);
  bool note_sighting(const AddressKey& key, Time time);
  [[nodiscard]] const Directory::Dossier* last_sighted_on(const Endpoint& host) const;
  void weigh_sightings(Time now);
  void judge(const std::vector<Endpoint>& hosts, Time now);
  void group_silences(const std::vector<Endpoint>& judged);
  void revisit_silent_hosts(Time now);
  void suspect_vacant_addresses(Time now);
  void add_vms_of(const std::vector<Endpoint>& hosts, std::set<AddressKey>& keys) const;
  bool holds_back();
  void catch_up(const Endpoint& host, Time now);
  void send_lacking(const Endpoint& host, Time now, const std::optional<Endpoint>& through = {});
  void look_for_restore(const AddressRecord& record, Time now);
  void give_up_missing_vms(Time now);
  void tell_of_adrift_vms(Time now);
  void retransmit(Time now);
  void call_roll(bool is_due, Time now);
  [[nodiscard]] std::optional<Endpoint> bridge_to(const Endpoint& host, Time now) const;
  void try_bridges(std::vector<Datagram> stuck);
  void sync_with_any(Time now);
  void learn_of_host(const AddressRecord& record, Time now);
  void forget_old(Time now);
  void forget(const Endpoint& host, Time now);
  [[nodiscard]] bool is_ghost(const Endpoint& host) const;
  void forget_address(const Address& address, Time unless_spoke_after, Time now);
  [[nodiscard]] std::optional<Endpoint> other_port_of(const Endpoint& host) const;
  void inquire(const Endpoint& to, std::span<const Endpoint> hosts, Time now,
               Concern concern = Concern::kRoutine);
  void send_roster(const Endpoint& to, uint64_t share, Time now);
  // Sends it directly, and also by way of `through`.
  void send(DatagramKind kind, const Endpoint& to, Time now, Message message = {},
            const std::optional<Endpoint>& through = {});

  void publish(Time now);
  [[nodiscard]] bool is_public(const Directory::Dossier& known, Time now) const;
  [[nodiscard]] bool is_home(const Address& address) const;
  [[nodiscard]] bool keeps_for(const Endpoint& host, const Address& address) const;
  void index_by_place(const AddressKey& key);
  void tell(const Endpoint& host, const Directory::Dossier& known);
  void tell_followers(const AddressKey& followed, const Directory::Dossier& known, Time now);
  void add_follower(const Endpoint& host, const AddressRecord& request, Time now);
  void set_home(const Endpoint& host, Homes::State state, Time now);
  void start_over_with(const Endpoint& host, Time now);
  bool is_needed(const Directory::Dossier& known, Time now);

  [[nodiscard]] const Follow* following(const AddressRecord& record) const;
  void pursue(const AddressKey& key, Time now);
  [[nodiscard]] bool needs_homes(const AddressKey& key, const Follow& state, Time now) const;
  void pursue_vms_of(const Endpoint& host, Time now);
  // False if it is not followed.
  bool follow_again(const AddressKey& key, Time now);
  void look_up_again(const AddressKey& key, Time now);
  void plan_lookup(const AddressKey& key, Follow& state, Time due);
  void make_lookups(Time now);
  void request(const Endpoint& host, const AddressKey& key, Time lease);
  void renew_follows(Time now);

  Ruling reviewed_ruling(const AddressKey& peer, Time now, Time silence_from);
  void rule_on_death(Ruling& ruling, const Directory::Dossier& peer, Time now) const;
  void presume(Ruling& ruling, const Directory::Dossier& peer, Time doubted_from, Time due, Time now) const;
  [[nodiscard]] bool may_be_queued(const Directory::Dossier& peer, Time doubted_from, bool anywhere,
                                   Time now) const;
  [[nodiscard]] bool may_be_elsewhere(const Directory::Dossier& peer) const;
  void rule_on_silence(Ruling& ruling, const Directory::Dossier& peer, Time silence_from, Time now) const;

  HostBoot self_;
  Secret secret_;
  Patience patience_;
  size_t directory_hosts_;
  bool takes_all_ = true;   // until it knows more hosts than that
  std::mt19937_64 random_;  // what it draws need only be unique: nobody without the key can use it
  uint64_t session_;
  uint64_t counter_ = 0;
  Directory directory_;
  Membership membership_;
  std::map<Endpoint, OtherHost> peers_;
  Homes homes_{self_.endpoint};
  Outbox outbox_;
  std::map<AddressKey, Follow> follows_;
  std::map<std::pair<AddressKey, Endpoint>, Time> followers_;     // with the ends of their leases
  std::set<std::pair<uint64_t, AddressKey>> by_place_;            // what is followed or passed on
  std::array<std::set<std::pair<Time, AddressKey>>, 2> lookups_;  // of addresses with no record, and with one
  std::array<size_t, 2> lookups_made_{};                          // since the last tick
  std::map<Asker, Share> shares_;
  std::map<Address, Time> asked_of_all_;
  std::set<Endpoint> takers_of_all_;
  std::set<Endpoint> behind_;           // peers that have got an item since they were last caught up
  bool has_public_news_ = false;        // the same for all
  std::set<Endpoint> awaited_;          // peers that have been sent something and not answered
  std::map<Endpoint, Endpoint> unmet_;  // hosts that have yet to be greeted, each with one that has named it
  std::map<Endpoint, Time> greeted_;    // those of them that have lately been hailed, and have not answered
  std::set<Address> own_addresses_;
  std::vector<Endpoint> roll_;  // hosts that have yet to be asked whether their agents run
  uint64_t syncs_ = 0;
  uint32_t bridges_tried_ = 0;  // for many hosts together
  bool has_missing_vm_ = false;
  size_t small_updates_ = 0;                              // since the last tick
  std::map<Endpoint, std::set<AddressKey>> sighted_vms_;  // lately, by their hosts
  std::map<AddressKey, Time> adrift_heard_;               // by this host's own VMs
  std::map<AddressKey, Time> overtakers_;  // when each came here, perhaps ahead of its own packets
  std::deque<std::pair<Time, AddressKey>>
      indirect_news_;         // lately learnt of hosts that are out of direct reach
  size_t mute_observed_ = 0;  // at the last tick
  Time started_ = kForever;
  Time last_growth_ = kNever;  // of the known hosts
  Time last_tick_ = kNever;
  Time last_tick_due_ = kNever;  // when it should have been
  Time tick_due_ = kNever;       // the next, as of the last effects
  Time next_sync_ = kNever;
  Time next_roll_call_ = kNever;
  Time next_revisit_ = kNever;
  Time next_forgetting_ = kNever;
  Time next_renewal_ = kNever;
  Time next_census_ = kNever;
  Time partitioned_ = kNever;    // the last sign of a partition, which can leave a connection with one end
  Time returned_ = kNever;       // the last time that a silent host did
  Time last_held_up_ = kNever;   // when the agent last began to run, or to run again
  Time last_gap_ = kNever;       // the last time that this agent may have missed news
  Time seeking_until_ = kNever;  // a VM that may be on any host, so each must show that no queue hides it
  Time next_seeking_sweep_ = kNever;
  Effects effects_;
  Counters counters_;
};

}  // namespace nearwire::fleet
