// Decides which hosts are silent. Pure: the caller sends the probes and reports the answers.
//
// A host is alive while its kernel answers an ICMP echo, whatever its agent is doing. Hosts stand in a ring,
// in the order of their addresses, and each probes the next few. One whose probes go unanswered canvasses the
// whole fleet once, as the cause may be a partition, and names all who do not answer in an alarm. Any cut
// crosses the ring in both directions, so each side raises its own. An alarm makes its receivers probe for
// themselves.
//
// Whoever doubts a host also asks that host's watchers, as witnesses. A verdict takes kPatience in which
// nobody has heard from the host, and it ends with a few rounds of the judge's own. Time in which an agent
// was held up does not count unless a witness says so. So it judges late then, and never wrongly.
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
  static constexpr Time kPatience = 1400ms;  // from a host's last answer to the verdict

  struct Round {
    std::vector<Endpoint> echo;  // ask these hosts' kernels
    std::vector<Endpoint> hail;  // and these hosts' agents, in case ICMP is filtered or lost
    std::map<Endpoint, std::vector<Endpoint>> inquiries;  // ask each witness about these
    std::vector<Endpoint> accused;                        // tell every reachable host
    std::vector<Endpoint> fading;                         // newly within a few rounds of a verdict
    std::vector<Endpoint> judged;                         // newly silent
  };

  // What an agent leaves to its successor about a host that has stopped answering.
  struct Suspect {
    Endpoint host;
    Time asked{};  // the first probe that went unanswered
    bool nearly_silent = false;

    bool operator==(const Suspect&) const = default;
  };

  explicit Detector(const Endpoint& self);

  // Starts probing a host that is new to this agent.
  void admit(const Endpoint& host);
  // Goes on with an earlier agent's count, to which the time of a short restart adds.
  void resume(const Suspect& suspect, Time now);
  void forget(const Endpoint& host);
  // `host` was alive at `time`. True if that makes it reachable again, or for the first time.
  bool heard(const Endpoint& host, Time time);
  // Another host's alarm, which came at `time`, names `host`.
  void accuse(const Endpoint& host, Time time);
  // Answers another host's inquiry, and probes `host` so as to know more next time.
  Testimony testify(const Endpoint& host, Time now);
  // Takes in the answer to an inquiry. The witness gave it at some moment between the two times.
  void weigh(const Testimony& testimony, Time inquired, Time arrived);
  // A host whose agent does not answer watches nobody, so the host before it watches further.
  void set_mute(const Endpoint& host, bool mute);
  // Until then, silent hosts are probed in every round and not now and then.
  void hurry(Time until) { hurried_ = std::max(hurried_, until); }

  Round tick(Time now);
  // The last round was a heartbeat and nothing else, so the next may wait for kHeartbeat.
  [[nodiscard]] bool calm() const;

  [[nodiscard]] const std::set<Endpoint>& reachable() const { return reachable_; }
  [[nodiscard]] size_t mute_hosts() const { return mute_.size(); }
  // Equal on two hosts that can reach the same hosts.
  [[nodiscard]] uint64_t digest() const { return digest_; }
  // Those that this host probes as a matter of routine.
  [[nodiscard]] std::vector<Endpoint> watched() const;
  // True also for a host that will be among them once it is reachable.
  [[nodiscard]] bool would_watch(const Endpoint& host) const;
  // For a silent host, the last moment at which it was found to be so.
  [[nodiscard]] std::optional<Time> silent_at(const Endpoint& host) const;
  // It is silent, or on the way there.
  [[nodiscard]] bool failing(const Endpoint& host) const;
  // It is silent, or within a few rounds of that.
  [[nodiscard]] bool fading(const Endpoint& host) const;
  // Those that have missed two of this agent's probes, or are fading.
  [[nodiscard]] std::vector<Suspect> suspects() const;
  // Those that have not answered since before `time`.
  [[nodiscard]] std::vector<Endpoint> unheard_since(Time time) const;

 private:
  struct Doubt {
    std::optional<Time> since{};  // when the host is taken to have fallen silent
    Time vouched = kNever;        // a witness has heard from it at this time
    Time silence{};               // as of the last round
    std::optional<Time> asked{};  // only an answer from after this counts
    int rounds = 0;               // of this agent's own, since it was last held up
    bool on_watch = false;        // it falls to this host to raise the alarm
    Time relieved = kNever;       // unless another has done so since the host was last alive
    bool fading = false;
    bool silent = false;
    Time probed = kNever;
    Time unanswered = kNever;   // the last probe that has had a whole round for its answer
    Time confirmed = kNever;    // the same, for as long as the verdict can be relied on
    Time stale_until = kNever;  // the host may have come back, and been cut off again, while nobody probed
  };

  void doubt(const Endpoint& host, Time since);
  void discount(Time lost, Time now);
  [[nodiscard]] Time last_alive(const Endpoint& host, const Doubt& doubt) const;
  [[nodiscard]] bool watch_reaches(std::initializer_list<Time> thresholds, Time now) const;
  void probe(const Endpoint& host, Doubt& doubt, Time now, Round& round);
  void inquire(Round& round) const;
  void set_reachable(const Endpoint& host, bool reachable);

  Endpoint self_;
  std::set<Endpoint> reachable_;
  std::set<Endpoint> mute_;
  std::map<Endpoint, Time> heard_;  // by this agent itself, last
  std::map<Endpoint, Doubt> doubts_;
  uint64_t digest_;
  uint64_t ticks_ = 0;
  std::optional<Time> last_tick_;
  Time last_heartbeat_ = kNever;
  Time hurried_ = kNever;
};

}  // namespace nearwire::fleet
