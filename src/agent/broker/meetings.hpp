// Gives two processes desks in a channel once each has asked for a process in the other's VM, and one has
// named the other (wire::Meet). Their connections then take its slots by themselves.
//
// A desk costs its process and the agent about half a millisecond. So they are given at a pace, and a host
// that starts thousands of workers at once keeps most of its cores for their requests, which use TCP
// meanwhile.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "agent/broker/channel_table.hpp"
#include "agent/broker/policy.hpp"

namespace nearwire::agent {

class Meetings {
 public:
  Meetings(asio::io_context& loop, ChannelTable& channels, const Policy& policy)
      : channels_(channels), policy_(policy), timer_(loop) {}

  void hear(Party& party, const to_broker::AskedToMeet& asked);
  void forget(const Party& party);
  // No ticket shows whether a connection has a conntrack helper, and it keeps one after the rule has gone. So
  // that VM's connections are offered from now on, or every VM's if it is null.
  void note_helpers(Vm* vm);

 private:
  using Key = std::array<uint64_t, 3>;  // the asker's network namespace, the other's, and the asker's name
  struct Wish {
    Claim claim;
    std::weak_ptr<Party> party{};
    uint64_t name = 0;  // these three are of its latest wire::Meet
    uint32_t lane = 0;
    bool is_answered = false;
    SessionId family_met{};  // through a sibling
  };

  static double pace_of_this_host();
  // Null if the VM has too many.
  Wish* note_wish(Party& party, const wire::Meet& message);
  void for_each_wish(uint64_t from, uint64_t to, const std::function<void(Wish&, Party&)>& visit);
  // `netns` is where the asker's ticket puts the other.
  void introduce(Party& asker, uint32_t lane, Party& other, uint64_t netns);
  // The same for the asker's wish, at once or when the pace allows.
  void answer(Party& asker, uint32_t lane, Party& other, uint64_t netns);
  void answer_postponed();
  // Brings the allowance up to date.
  bool has_allowance();
  [[nodiscard]] Party* find_named(const Party& asker, uint64_t name) const;
  void bring_siblings(const Party& member, Party& other);
  [[nodiscard]] bool has_helpers(const Vm& one, const Vm& other) const;
  void expire_later();

  ChannelTable& channels_;
  const Policy& policy_;
  bool host_has_helpers_ = false;
  std::unordered_map<uint64_t, Party*> by_name_;  // those that have asked, by the kernel's word
  std::map<Key, Wish> wishes_;
  std::deque<std::pair<Clock::time_point, Key>> by_age_;
  asio::steady_timer timer_;

  std::set<Key> postponed_;
  uint64_t last_served_ = 0;  // a network namespace. They take turns
  double allowance_ = 0;      // in desks
  Clock::time_point counted_at_;
  asio::steady_timer pace_{timer_.get_executor()};
  const double desks_per_second_ = pace_of_this_host();
};

}  // namespace nearwire::agent
