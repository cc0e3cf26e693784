// Gives two processes desks in a channel once each has asked for a process in the other's VM, and one has
// named the other (wire::Meet). Their connections then take its slots by themselves.
#pragma once

#include <deque>
#include <map>

#include "agent/broker/channel_table.hpp"
#include "agent/broker/desk_pace.hpp"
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
  // Forgets every wish, and ends the channels of the latest. Processes that still want one ask again.
  void start_afresh();

 private:
  using Key = DeskPace::Key;
  struct Wish {
    Claim claim;
    std::weak_ptr<Party> party{};
    uint64_t name = 0;  // these three are of its latest wire::Meet
    uint32_t lane = 0;
    bool is_answered = false;
    SessionId family_met{};  // through a sibling
  };

  static int cores_of_this_host();
  // Null if the VM has too many.
  Wish* note_wish(Party& party, const wire::Meet& message);
  [[nodiscard]] bool has_wish(const Party& party, const Vm& other) const;
  void for_each_wish(uint64_t from, uint64_t to, const std::function<void(Wish&, Party&)>& visit);
  // `netns` is where the asker's ticket puts the other.
  void introduce(Party& asker, uint32_t lane, Party& other, uint64_t netns);
  // The same for the asker's wish, at once or when the pace allows.
  void answer(Party& asker, uint32_t lane, Party& other, uint64_t netns);
  void answer_postponed();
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

  DeskPace pace_{cores_of_this_host()};
  asio::steady_timer next_answer_{timer_.get_executor()};
};

}  // namespace nearwire::agent
