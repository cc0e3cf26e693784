#include "trial/replies.hpp"

#include <algorithm>
#include <utility>

namespace nearwire::trial {

void Replies::add(const capture::Transfer& transfer) {
  const sockets::Endpoint& client = transfer.has_dialled ? transfer.flow.local : transfer.flow.remote;
  End& end =
      ends_.try_emplace(transfer.cookie, End{transfer.netns, client, transfer.has_dialled}).first->second;
  // A write is recorded once it has returned. By then another thread may have recorded the reply, as in Go.
  const auto place = std::ranges::upper_bound(end.steps, transfer.counter, {}, &Step::counter);
  end.steps.insert(
      place, {transfer.counter, transfer.is_write == transfer.has_dialled, transfer.dropped_before != 0});
}

// A service's address may be translated on the way, so the two ends are matched by the client's.
std::map<ino_t, std::vector<double>> Replies::times(const capture::CounterClock& clock) const {
  const auto key_of = [](const End& end) {
    return std::pair(end.client, end.client.address.is_loopback() ? end.netns : 0);
  };
  std::map<std::pair<sockets::Endpoint, ino_t>, std::vector<const End*>> clients;
  for (const auto& [cookie, end] : ends_) {
    if (end.has_dialled) clients[key_of(end)].push_back(&end);
  }
  std::map<ino_t, std::vector<double>> times;
  for (const auto& [cookie, server] : ends_) {
    if (server.has_dialled) continue;
    const std::vector<const End*>& found = clients[key_of(server)];
    uint64_t asked_at = 0;  // 0 while no reply is awaited
    for (const Step& step : (found.size() == 1 ? *found[0] : server).steps) {
      if (step.follows_gap) asked_at = 0;
      if (step.is_request) {
        if (asked_at == 0) asked_at = step.counter;
      } else if (const uint64_t asked = std::exchange(asked_at, 0); asked != 0) {
        times[server.netns].push_back(
            static_cast<double>(clock.time_of(step.counter) - clock.time_of(asked)) / 1e9);
      }
    }
  }
  return times;
}

}  // namespace nearwire::trial
