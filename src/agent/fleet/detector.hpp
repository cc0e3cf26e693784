// Decides which hosts are silent. It is pure: the caller sends the probes and reports the answers.
//
// A host lives while anything is heard from it or from its VMs, by any host. The usual evidence is its
// kernel's answer to an ICMP echo, which comes whatever its agent is doing. Hosts stand in a ring, in the
// order of their addresses. Each watches the next few, and probes the rest in every third heartbeat, in case
// it is cut off before an alarm comes. A doubt about a host then grows with its silence:
//
//   One probe is missed   The doubter probes in every round, and asks the host's other watchers as witnesses.
//   Two are               A watcher probes the whole fleet once, since the cause may be a partition.
//   kPressingAt           It sends bursts of probes, asks every host that it can reach, and has its own VMs'
//                         connections searched for the silent host's VMs.
//   kAlarmAt              A watcher names those that do not answer in an alarm to every host, and each then
//                         doubts them too. Any cut crosses the ring in both directions, so each side raises
//                         its own alarm.
//   kPatience             The host is silent. The verdict always ends with a few rounds of the judge's own.
//
// A verdict goes stale, as a silent host is asked about only now and then. So if connections are still at
// stake later, everybody is asked again for a few rounds before they are reset. That is a review.
//
// Two things put a verdict off. Time in which the agent was held up does not count unless a witness says so.
// And while the judge hears other hosts but its own packets draw no answers, they are waiting in a queue.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

class Detector {
 public:
  static constexpr Time kTick = 100ms;
  static constexpr Time kHeartbeat = 2 * kTick;
  static constexpr Time kPressingAt = 600ms;
  static constexpr Time kPatience = 1400ms;  // from a host's last sign of life to the verdict
  static constexpr Time kHeldUp = 400ms;  // a longer time between two rounds means that the agent stood still
  static constexpr int kBurst = 4;        // echoes in each pressing round

  // What the caller is to do in one round.
  struct ProbeRound {
    std::vector<Endpoint> echo;  // ask these hosts' kernels, once for each mention
    std::vector<Endpoint> hail;  // and these hosts' agents, in case ICMP is filtered or lost
    std::vector<std::pair<Endpoint, std::vector<Endpoint>>> inquiries;  // ask each witness about these
    std::vector<Endpoint> accused;                                      // tell every reachable host
    std::vector<Endpoint> pressed;                                      // listen for these hosts' VMs
    std::vector<Endpoint> judged;                                       // newly silent
    bool is_judging = false;                                            // a host is pressed or under review
    bool listen_to_all =
        false;  // no host answers, so look for any traffic that shows this host's link to work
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
    bool is_fresh;   // everybody has been asked about it in each of the last few rounds
  };

  explicit Detector(const Endpoint& self);

  // Probes a host until it answers.
  void admit(const Endpoint& host);
  // Goes on with an earlier agent's count, to which the time of a short restart adds.
  void resume(const Suspect& suspect, Time now);
  void forget(const Endpoint& host);

  // Evidence that `host` was alive at `time`. Each of the first two returns true if that makes the host
  // reachable again, or for the first time.
  bool heard(const Endpoint& host, Time time);
  bool heard_of(const Endpoint& host, Time time, Time now);
  // The last that anybody heard of the host's VMs. It goes back if such a VM turns out to have moved.
  void set_vms_heard(const Endpoint& host, Time time);
  // Something came from another host or its VMs.
  void note_traffic(Time time) { traffic_ = std::max(traffic_, time); }
  // The answer to a packet that was sent at `asked` has come from some host, at `answered`.
  void note_round_trip(Time asked, Time answered);

  // `host` has answered what it was asked at `time`.
  void note_prompt(const Endpoint& host, Time time);
  // The agent of `host` can be asked from now on.
  void note_witness(const Endpoint& host);

  // Another host's alarm, which was sent at `time`, names `host`.
  void accuse(const Endpoint& host, Time time);
  // Answers an inquiry, and probes `host` so as to know more next time.
  WitnessReport testify(const Endpoint& host, const Endpoint& inquirer, Time now);
  // Takes in what `witness` said at `sent`, in answer to an inquiry made at `inquired`. Returns as `heard`.
  bool weigh(const WitnessReport& report, const Endpoint& witness, Time inquired, Time sent);
  // Has the witness asked about `host` in each round from now on.
  void recommend(const Endpoint& host, const Endpoint& witness);
  // A host whose agent does not answer watches nobody, so the host before it watches further.
  void set_mute(const Endpoint& host, bool mute);
  // Until then, silent hosts are probed in every round and not now and then.
  void hurry(Time until) { hurried_ = std::max(hurried_, until); }

  // Connections to `host` are in doubt, so a verdict on it is to be under review until then.
  void review(const Endpoint& host, Time until);
  // The same for a new verdict, whatever `review` says meanwhile.
  void keep_fresh(const Endpoint& host, Time until);

  ProbeRound tick(Time now);
  // Nothing is in doubt, so the next round may wait for kHeartbeat.
  [[nodiscard]] bool calm() const;

  [[nodiscard]] const std::set<Endpoint>& reachable() const { return reachable_; }
  [[nodiscard]] const std::set<Endpoint>& mute() const { return mute_; }
  // Equal on two hosts that can reach the same hosts.
  [[nodiscard]] uint64_t digest() const { return digest_; }
  // Those that this host probes as a matter of routine.
  [[nodiscard]] std::vector<Endpoint> watched() const;
  // True also for a host that will be among them once it is reachable.
  [[nodiscard]] bool would_watch(const Endpoint& host) const;
  [[nodiscard]] std::optional<Silence> silence_of(const Endpoint& host) const;
  // It is silent, or on the way there.
  [[nodiscard]] bool failing(const Endpoint& host) const;
  // Whether any host is silent, or else on the way there.
  [[nodiscard]] Presumption worst_presumption() const;
  // Others hear it, and this agent does not.
  [[nodiscard]] bool is_out_of_reach(const Endpoint& host) const;
  // Of the host itself and not of its VMs, by anybody.
  [[nodiscard]] Time last_heard(const Endpoint& host) const;
  // It has not been judged, and has been silent since kPressingAt or longer.
  [[nodiscard]] bool pressed(const Endpoint& host) const;
  // A witness that hears `host` while this agent does not, and so can pass datagrams on.
  [[nodiscard]] std::optional<Endpoint> bridge_to(const Endpoint& host) const;
  // True if the questions asked from `asked` on, or their answers, may be in a queue on this host's own link.
  [[nodiscard]] bool is_congested(Time asked, Time now) const;
  // True if a host shows signs of life, but has answered nothing that was asked since `asked`.
  [[nodiscard]] bool is_any_behind(Time asked, Time now) const;
  // The hosts that have not answered and have not been judged, whatever they show.
  [[nodiscard]] std::vector<Endpoint> unanswered_since(Time asked) const;
  [[nodiscard]] bool is_unanswered(const Endpoint& host, Time asked) const;
  // What it was asked later may be in a queue. kForever if no answers come from it, however late.
  [[nodiscard]] Time answered_until(const Endpoint& host, Time now) const;
  // Those that have missed two of this agent's probes, or are near a verdict.
  [[nodiscard]] std::vector<Suspect> suspects() const;
  // The silent hosts that have not answered since before `time`.
  [[nodiscard]] std::vector<Endpoint> unheard_since(Time time) const;

 private:
  // Lasts until the host itself answers. Others' evidence only keeps its silence short.
  struct Doubt {
    std::optional<Time> since{};  // when the host is taken to have fallen silent
    Time vouched = kNever;        // a witness has heard from it at this time
    Time vms_heard = kNever;
    Time silence{};               // as of the last round
    std::optional<Time> asked{};  // the first probe. Only what is heard after it ends the doubt
    int rounds = 0;               // in which it was probed
    int pressing_rounds = 0;      // in a row, since the agent was last held up
    Time pressed_at = kNever;     // the first of those
    int wide_rounds = 0;          // the same, with the rounds of a review
    Time review_until = kNever;
    Time kept_fresh = kNever;
    Time lag{};                  // of this host's own link, when the host was last alive
    bool is_routine = false;     // nothing spoke against the host when it was probed
    bool on_watch = false;       // it falls to this host to raise the alarm
    Time relieved = kNever;      // unless another has done so since the host was last alive
    Time verdict_from = kNever;  // if an earlier agent's count is too old to rely on
    bool silent = false;
    bool was_silent = false;  // or nearly, for an earlier agent
    Time probed = kNever;
    Time unanswered = kNever;   // the last probe that has had a whole round for its answer
    Time confirmed = kNever;    // the same, for as long as the verdict can be relied on
    Time stale_until = kNever;  // the host may have come back, and been cut off again, while nobody probed
    std::optional<Endpoint> witness{};  // the last that knew something
    std::optional<Endpoint> bridge{};   // the last that heard the host itself
  };

  void doubt(const Endpoint& host, Time since);
  void probe_routinely(Time now);
  void discount(Time lost, Time now);
  [[nodiscard]] Time last_alive(const Endpoint& host, const Doubt& doubt) const;
  [[nodiscard]] bool watch_passes(Time from, Time to, Time now) const;
  void press(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round);
  void probe(const Endpoint& host, Doubt& doubt, Time now, ProbeRound& round) const;
  void inquire(ProbeRound& round);
  void set_reachable(const Endpoint& host, bool reachable);

  Endpoint self_;
  std::set<Endpoint> reachable_;
  std::set<Endpoint> mute_;
  std::map<Endpoint, Time> heard_;     // by this agent itself, last
  std::map<Endpoint, Time> prompt_;    // see note_prompt
  std::map<Endpoint, Time> answered_;  // when the last answer came
  std::set<Endpoint> witnesses_;       // whose agents have answered this one
  std::map<Endpoint, Doubt> doubts_;
  uint64_t digest_;
  uint64_t ticks_ = 0;
  uint64_t rotation_;  // where the next round's inquiries begin among the witnesses
  std::optional<Time> last_tick_;
  Time last_heartbeat_ = kNever;
  uint64_t heartbeats_ = 0;
  Time hurried_ = kNever;
  Time listened_ = kNever;  // to all
  Time traffic_ = kNever;
  Time round_trip_ = kNever;   // when the last packet that has had an answer was sent
  Time reconnected_ = kNever;  // when answers last began again, after a time with none
  Time lag_{};                 // how long that answer took
};

}  // namespace nearwire::fleet
