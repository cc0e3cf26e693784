// Decides which hosts are silent. Pure: the caller sends the probes and reports the answers.
//
// A host is alive while its kernel answers an ICMP echo, whatever its agent is doing. Hosts stand in a ring,
// in the order of their addresses, and each probes the next few. One whose probes go unanswered canvasses the
// whole fleet once, as the cause may be a partition, and names all who do not answer in an alarm. Any cut
// crosses the ring in both directions, so each side raises its own. An alarm only makes its receivers probe
// for themselves: every verdict is first-hand. Rounds are counted, not time, so an agent that is starved or
// paused judges late and never wrongly.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "fleet/record.hpp"

namespace nearwire::fleet {

class Detector {
 public:
  static constexpr Time kTick = 100ms;
  static constexpr Time kPatience = 1200ms;  // from the first unanswered probe to the verdict

  struct Round {
    std::vector<Endpoint> echo;     // ask these hosts' kernels
    std::vector<Endpoint> hail;     // and these hosts' agents, in case ICMP is filtered or lost
    std::vector<Endpoint> accused;  // tell every reachable host
    std::vector<Endpoint> judged;   // newly silent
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
  // Goes on with an earlier agent's count. The time of a short restart counts as unanswered rounds, but the
  // last rounds before a verdict are always this agent's own.
  void resume(const Suspect& suspect, Time now);
  void forget(const Endpoint& host);
  // `host` was alive at `time`. True if that makes it reachable again, or for the first time.
  bool heard(const Endpoint& host, Time time);
  // Another host's alarm names `host`.
  void accuse(const Endpoint& host);
  // A host whose agent does not answer watches nobody, so the host before it watches further.
  void set_mute(const Endpoint& host, bool mute);
  // Until then, silent hosts are probed in every round and not now and then.
  void hurry(Time until) { hurried_ = std::max(hurried_, until); }

  Round tick(Time now);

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
  // Those that have missed two of this agent's probes, or are a few rounds from a verdict.
  [[nodiscard]] std::vector<Suspect> suspects() const;
  // Those that have not answered since before `time`.
  [[nodiscard]] std::vector<Endpoint> unheard_since(Time time) const;

 private:
  struct Doubt {
    int strikes = 0;              // unanswered rounds, here or at the host that raised the alarm
    std::optional<Time> asked{};  // only an answer from after this counts
    bool on_watch = false;        // it falls to this host to raise the alarm
    bool silent = false;
    Time probed = kNever;
    Time unanswered = kNever;  // the last probe that has had a whole round for its answer
  };

  void doubt(const Endpoint& host, int strikes);
  void doubt_all(int strikes);
  [[nodiscard]] bool watch_reaches(std::initializer_list<int> thresholds, int step) const;
  void probe(const Endpoint& host, Doubt& doubt, Time now, Round& round);
  void set_reachable(const Endpoint& host, bool reachable);

  Endpoint self_;
  std::set<Endpoint> reachable_;
  std::set<Endpoint> mute_;
  std::map<Endpoint, Doubt> doubts_;
  uint64_t digest_;
  uint64_t ticks_ = 0;
  std::optional<Time> last_tick_;
  Time hurried_ = kNever;
};

}  // namespace nearwire::fleet
