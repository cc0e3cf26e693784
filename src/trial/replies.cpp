#include "trial/replies.hpp"

#include <utility>

namespace nearwire::trial {

void Replies::add(const capture::Transfer& transfer) {
  const sockets::Endpoint& client = transfer.has_dialled ? transfer.flow.local : transfer.flow.remote;
  End& end =
      ends_.try_emplace(transfer.cookie, End{transfer.netns, client, transfer.has_dialled}).first->second;
  if (transfer.dropped_before != 0) end.asked_at = 0;
  if (transfer.is_write == transfer.has_dialled) {
    if (end.asked_at == 0) end.asked_at = transfer.counter;
  } else if (const uint64_t asked_at = std::exchange(end.asked_at, 0);
             asked_at != 0 && asked_at < transfer.counter) {
    end.exchanges.emplace_back(asked_at, transfer.counter);
  }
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
    for (const auto& [asked, answered] : (found.size() == 1 ? *found[0] : server).exchanges)
      times[server.netns].push_back(static_cast<double>(clock.time_of(answered) - clock.time_of(asked)) /
                                    1e9);
  }
  return times;
}

}  // namespace nearwire::trial
