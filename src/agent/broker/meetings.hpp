// Gives two processes a channel once each has named the other (wire::Meet). Their connections then take its
// slots by themselves.
#pragma once

#include <deque>
#include <map>

#include "agent/broker/channel_table.hpp"
#include "agent/broker/policy.hpp"

namespace nearwire::agent {

class Meetings {
 public:
  Meetings(asio::io_context& loop, ChannelTable& channels, const Policy& policy)
      : channels_(channels), policy_(policy), timer_(loop) {}

  void hear(Party& party, const wire::Meet& message);
  // No ticket shows whether a connection has a conntrack helper, and it keeps one after the rule has gone. So
  // that VM's connections are offered from now on, or every VM's if it is null.
  void note_helpers(Vm* vm);

 private:
  using Names = std::pair<uint64_t, uint64_t>;  // the asker's, and the other's
  struct Wish {
    std::weak_ptr<Party> party;
    uint64_t netns;  // of the other's socket
    Claim claim;
    Clock::time_point ends_at;
  };

  void introduce(Party& one, Party& other, bool are_in_own_vms);
  [[nodiscard]] bool has_helpers(const Vm& one, const Vm& other) const;
  void expire_later();

  ChannelTable& channels_;
  const Policy& policy_;
  bool host_has_helpers_ = false;
  std::map<Names, Wish> wishes_;
  std::deque<std::pair<Clock::time_point, Names>> by_age_;
  asio::steady_timer timer_;
};

}  // namespace nearwire::agent
