// Decides which hosts are silent. It is pure: the caller sends the probes and reports the answers.
//
// A host lives while anything is heard from it or from its VMs, by any host. The usual evidence is its
// kernel's answer to an ICMP echo, which comes whatever its agent is doing. Hosts stand in a ring, in the
// order of a hash, and each is probed only by its observers: the kObservers working agents before it.
//
//   State     Event                                                    Next
//   alive     a heartbeat, if it is observed here or owes an answer;   kAsked
//             another host asks about it; news for it is not taken
//   kAsked    a round passes                                           kSuspect
//   kSuspect  nobody has heard it or its VMs for kPressingAt           kPressed
//   kPressed  somebody has, or it has announced a pause                kSuspect
//   kPressed  kPatience and kLeastRounds have passed                   kSilent
//   kSilent   somebody else hears it                                   kSuspect
//   any       it is heard here                                         alive
//
// What a doubt costs depends on this host's part in it:
//
//   Part        Who has it                                     In each round
//   kSpokesman  an observer, or whoever has had no alarm       probes and asks a few witnesses. From kAlarmAt
//   on
//                                                              it raises the alarm: see alarms.hpp
//   kJudge      a host that has connections at stake           the same, with no alarm
//   kBystander  any other                                      nothing, but for one probe in its turn
//
// So a verdict rests on the judge's own probes, or for a bystander on the observers'. Any host that has heard
// the suspect objects to the alarm. Nothing that another host suffers holds a verdict up.
//
// What a host receives does not grow with the fleet. Each host has a ration of probes, inquiries and alarms
// for a round, kTurnsARound hosts have their turn at a suspect, and a host that is late is left to its
// observers.
//
// If most of the hosts that it observes fail together, as in a partition, a host doubts the whole fleet. So a
// host is missed even if its observers went with it. If they live and are out of reach, it is probed in
// turns.
//
// A verdict goes stale, as a silent host is asked about only now and then. So if connections are at stake
// later, witnesses are asked again for a few rounds before they are reset. That is a review.
//
// A slow judge waits: see own_link.hpp. Nor does time count in which its agent was held up, unless a witness
// says so. probes.cpp has whom it probes, witnesses.cpp whom it asks, and alarming.cpp the alarms.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "agent/fleet/alarms.hpp"
#include "agent/fleet/own_link.hpp"
#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

class Membership {
 public:
  static constexpr size_t kObservers = 8;
  static constexpr int kBurst = 4;  // echoes
  // So many hosts have their turn at one host in a round, and one host has its turn at so many.
  static constexpr size_t kTurnsARound = 32;

  // What the caller is to do in one round.
  struct ProbeRound {
    std::vector<Endpoint> echo;    // ask these hosts' kernels, once for each mention
    std::vector<Endpoint> hail;    // and these hosts' agents, in case ICMP is filtered or lost
    std::vector<Endpoint> missed;  // these have missed a probe
    std::map<Endpoint, std::vector<Endpoint>> inquiries;  // ask each witness about these
    std::vector<Endpoint> accused, alarmed;               // tell the second of the first, as an inquiry
    std::vector<Endpoint> tried, sampled;                 // ask the second about the first
    std::vector<std::pair<Endpoint, std::vector<HostAlarm>>> alarms;  // pass these on
    std::vector<Endpoint> pressed;  // look for connections to these hosts' VMs
    std::vector<Endpoint> judged;   // newly silent
    bool is_judging = false;        // a host is pressed or under review, and this one is no bystander
    bool is_witness = false;        // one is pressed
    bool listen_to_all = false;     // no host answers, so look for any traffic that shows the link to work
  };

  // What an agent leaves to its successor about a host that has stopped answering.
  struct Suspect {
    Endpoint host;
    Time asked{};  // the first probe that went unanswered
    bool nearly_silent = false;
    Time probed = kNever;  // the last, while that matters. Release 0.3.0 does not store it

    bool operator==(const Suspect&) const = default;
  };

  // Of a host that has been judged.
  struct Silence {
    Time began;
    Time confirmed;  // the last probe that is known to have gone unanswered
    bool is_fresh;   // witnesses have been asked about it in each of the last few rounds
  };

  explicit Membership(const Endpoint& self);

  // Probes a host until it answers.
  void admit(const Endpoint& host);
  // A host that only a roster has named is not probed until then, since nothing hangs on it.
  void set_greeted(const Endpoint& host, Time until);
  // Goes on with an earlier agent's count, to which the time of a short restart adds.
  void resume(const Suspect& suspect, Time now);
  void forget(const Endpoint& host);

  // Evidence that `host` was alive at `time`. Each of the first two returns true if that makes the host
  // reachable again, or for the first time.
  bool heard(const Endpoint& host, Time time, bool by_network = true);
  bool heard_of(const Endpoint& host, Time time, Time now);
  // The last that anybody heard of the host's VMs. It goes back if such a VM turns out to have moved.
  void set_vms_heard(const Endpoint& host, Time time);
  // It counts as heard until then. If it is this host, it judges nobody while its link is down.
  void set_pause(const Endpoint& host, Time until) { pauses_[host] = until; }
  // `host` has answered what it was asked at `time`.
  void note_prompt(const Endpoint& host, Time time);
  // A host whose agent does not answer observes nobody, so the hosts before it look further.
  void set_mute(const Endpoint& host, bool mute) { members_.at(host).is_mute = mute; }
  // Until then, silent hosts are probed in every round and not now and then.
  void hurry(Time until) { hurried_ = std::max(hurried_, until); }
  // Connections to `host` are at stake until then.
  void review(const Endpoint& host, Time until);
  // The same for a VM that may be on any host, and so on one that has lately been judged.
  void review_recent(Time until, Time now);
  // Somebody's connections are at stake, so this host listens for a silent one's VMs again.
  void reopen(const Endpoint& host, Time now);

  // The longest time for which nobody has heard the host or its VMs, since the last call. One missed probe
  // does not count.
  Time take_silence(const Endpoint& host) { return std::exchange(members_.at(host).silence, {}); }

  // The host's agent can be asked from now on.
  void note_session(const Endpoint& host, Time now);
  // Answers an inquiry, and probes `host` so as to know more next time.
  WitnessReport testify(const Endpoint& host, const Endpoint& inquirer, bool is_alarm, Time now);
  // Takes in what `witness` said at `sent`, in answer to an inquiry made at `inquired`. Returns as `heard`.
  bool weigh(const WitnessReport& report, const Endpoint& witness, Time inquired, Time sent);
  // Returns the hosts of which this one knows better.
  std::vector<Endpoint> take_alarms(const std::vector<HostAlarm>& alarms, Time sent, Time now);
  // Has the witness asked about `host` in each round from now on.
  void recommend(const Endpoint& host, const Endpoint& witness);

  ProbeRound tick(Time now);
  // Nothing is in doubt, so the next round may wait for kHeartbeat.
  [[nodiscard]] bool calm() const;
  // A VM may be on any host, so each must answer, if need be through a bridge.
  [[nodiscard]] bool is_seeking() const { return last_tick_ < seeking_until_; }
  [[nodiscard]] bool has_many_doubts() const { return has_many_doubts_; }

  OwnLink link;

  // In the ring's order.
  [[nodiscard]] const std::vector<Endpoint>& reachable() const { return ring_; }
  [[nodiscard]] bool is_reachable(const Endpoint& host) const;
  [[nodiscard]] bool is_mute(const Endpoint& host) const { return members_.at(host).is_mute; }
  // Equal on two hosts that can reach the same hosts.
  [[nodiscard]] uint64_t digest() const { return digest_; }
  [[nodiscard]] std::vector<Endpoint> observed() const;
  // True also for a host that would be among them if it were reachable.
  [[nodiscard]] bool would_observe(const Endpoint& host) const;
  [[nodiscard]] std::optional<Silence> silence_of(const Endpoint& host) const;
  // It is silent, or on the way there.
  [[nodiscard]] bool failing(const Endpoint& host) const;
  // Whether any host is silent, or else on the way there.
  [[nodiscard]] Presumption worst_presumption() const;
  // Others hear it, and this agent does not.
  [[nodiscard]] bool is_out_of_reach(const Endpoint& host) const;
  // Of the host itself and not of its VMs, by anybody. kForever if it is in no doubt.
  [[nodiscard]] Time last_heard(const Endpoint& host) const;
  [[nodiscard]] bool pressed(const Endpoint& host) const;
  // A witness that hears `host` while this agent does not, and so can pass datagrams on.
  [[nodiscard]] std::optional<Endpoint> bridge_to(const Endpoint& host) const;
  // True if a host shows signs of life, but has answered nothing that was asked since `asked`.
  [[nodiscard]] bool is_any_behind(Time asked, Time now) const;
  // The hosts that owe such an answer, and have not been judged or are still heard through their VMs.
  [[nodiscard]] std::vector<Endpoint> unanswered_since(Time asked) const;
  [[nodiscard]] bool is_unanswered(const Endpoint& host, Time asked) const;
  // What it was asked later may be in a queue. kForever if no answers come from it, however late.
  [[nodiscard]] Time answered_until(const Endpoint& host, Time now) const;
  // Its link or this host's is known to hold a queue, which repeats would only lengthen.
  [[nodiscard]] bool is_slow(const Endpoint& host, Time now) const;
  [[nodiscard]] bool answers_late(const Endpoint& host, Time now) const;
  // Those that have missed two of this agent's probes, or are near a verdict.
  [[nodiscard]] std::vector<Suspect> suspects() const;
  // The silent hosts that have not answered since before `time`.
  [[nodiscard]] std::vector<Endpoint> unheard_since(Time time) const;

 private:
  static constexpr size_t kMostObserved = 2 * kObservers;  // any more take turns

  enum class State { kAsked, kSuspect, kPressed, kSilent };
  enum class Cause {
    kOwn,
    kHearsay,  // an alarm or an inquiry, with which it ends
    kGuess,    // other hosts have failed, and this one has yet to be probed
  };
  enum class Part { kBystander, kJudge, kSpokesman };

  struct QuickHash {
    size_t operator()(const Endpoint& host) const {
      const auto& bytes = host.address.bytes;
      return std::hash<std::string_view>()({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
    }
  };

  struct Member {
    uint64_t place;
    Time heard = kNever;        // by this agent itself, last
    Time prompt = kNever;       // see note_prompt
    Time answered = kNever;     // when the last answer came
    Time met = kNever;          // when the present session with its agent began
    Time silence{};             // see take_silence
    bool has_answered = false;  // a question of this agent's own
    bool is_reachable = false;
    bool is_mute = false;
  };

  // Of a host whose last probe has had no answer, whatever else has come from it.
  struct Debt {
    Time probed = kNever;  // never, if only an alarm has told of it
    bool is_told = false;  // to the fleet
  };

  // Lasts until the host itself is heard. Others' evidence only keeps its silence short.
  struct Doubt {
    State state = State::kAsked;
    std::optional<Time> since{};  // when the host is taken to have fallen silent
    Time vouched = kNever;        // a witness has heard from it at this time
    Time vms_heard = kNever;
    Time silence{};               // as of the last round
    std::optional<Time> asked{};  // the first probe. Only what is heard after it ends the doubt
    int rounds = 0;               // in which it was probed, since the agent was last held up
    int pressing_rounds = 0;      // those of them in a row in kPressed
    int judging_rounds = 0;       // the same with a review's, but none as a bystander
    Time pressed_at = kNever;
    Time tried = kNever;  // when the last of kLeastRounds probes since then left
    Time lag{};           // of this host's own link, when the host was last alive
    Time review_until = kNever;
    bool is_observed = false;
    Cause cause = Cause::kOwn;
    bool is_accused = false;     // by this host, in the last round
    bool is_reopened = false;    // since the last round
    bool was_silent = false;     // or nearly, for an earlier agent
    Time alarmed = kNever;       // by another host, last
    Time inquired = kNever;      // when another host last asked about it
    Time verdict_from = kNever;  // if an earlier agent's count is too old to rely on
    Time greeted_until = kNever;
    Time began = kForever;  // its first round
    Time probed = kNever;
    Time unanswered = kNever;   // the last probe that has had a whole round for its answer
    Time confirmed = kNever;    // the same, for as long as the verdict can be relied on
    Time stale_until = kNever;  // the host may have come back, and been cut off again, while nobody probed
    std::optional<Endpoint> witness{};  // the last that knew something
    std::optional<Endpoint> bridge{};   // the last that heard the host itself
  };

  struct Probe {
    Endpoint host;
    Part part;
  };

  // Each length of a silence falls due in the nearest round.
  static bool reaches(Time silence, Time length) { return silence >= length - kTick / 2; }
  static uint64_t place_of(const Endpoint& host);

  // That of a host that is alive is blank.
  [[nodiscard]] const Doubt& doubt_of(const Endpoint& host) const;
  [[nodiscard]] Time excused_until(const Endpoint& host, Time now) const;
  [[nodiscard]] Time last_alive(const Endpoint& host, const Doubt& doubt) const;
  void discount(Time lost, Time now);
  void choose_whom_to_ask(Time now);
  [[nodiscard]] std::vector<Endpoint> beyond_alarms() const;
  void advance(const Endpoint& host, Doubt& doubt, bool was_probed, Time now, ProbeRound& round);
  [[nodiscard]] bool is_tried(const Endpoint& host, const Doubt& doubt, Time now) const;
  void judge(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round);
  Part play_part(const Endpoint& host, Doubt& doubt, bool was_probed, Time now, ProbeRound& round);
  Debt& owe(const Endpoint& host, Time from);
  void set_reachable(const Endpoint& host, bool reachable);
  // Every host observes every other. So there are no alarms to pass on, and no rations.
  [[nodiscard]] bool is_small() const { return members_.size() <= kObservers; }
  [[nodiscard]] const HostAlarm* alarm_about(const Endpoint& host) const;
  [[nodiscard]] std::vector<Endpoint> nearest_observed() const;

  [[nodiscard]] bool has_turn(const Endpoint& host) const;
  [[nodiscard]] bool is_left_to_observers(const Endpoint& host, const Doubt& doubt) const;
  [[nodiscard]] bool is_eager(const Endpoint& host, const Doubt& doubt, Part part, Time now) const;
  void keep_to_ration(std::vector<Probe>& probes, Time now) const;
  void probe(const Endpoint& host, Doubt& doubt, Part part, Time now, ProbeRound& round);

  void keep_to_ration(std::map<Endpoint, std::vector<Endpoint>>& inquiries) const;
  void inquire(ProbeRound& round, Time now);

  void raise_alarms(const ProbeRound& round, Time now);
  void pass_alarms_on(ProbeRound& round, Time now);
  void drop_hearsay(Time now);

  Endpoint self_;
  uint64_t own_place_ = place_of(self_);
  std::unordered_map<Endpoint, Member, QuickHash> members_;
  std::unordered_map<uint64_t, Endpoint> by_place_;
  std::vector<Endpoint> ring_;
  std::map<Endpoint, Doubt> doubts_;
  std::map<Endpoint, Debt> debts_;
  std::map<Endpoint, Time> pauses_;
  Alarms alarms_;
  uint64_t digest_;
  uint64_t ticks_ = 0;
  uint64_t rotation_;      // where the next round's inquiries begin among the witnesses
  size_t objections_ = 0;  // to alarms, since the last round
  bool has_witness_ = false;
  bool has_many_doubts_ = false;
  std::optional<Endpoint> last_bridge_;  // to any host
  Time first_tick_ = kForever;
  Time last_tick_ = kNever;
  Time last_heartbeat_ = kNever;
  Time hurried_ = kNever;
  Time listened_ = kNever;  // to all
  Time doubted_all_ = kNever;
  Time seeking_until_ = kNever;
};

}  // namespace nearwire::fleet
