#include "agent/fleet/check/dead_connections.hpp"

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kMostKept = 1 << 17;

}  // namespace

DeadConnections::Beginnings DeadConnections::hash_of_ends(const sockets::Flow& flow) {
  const uint64_t hash = hash_of({reinterpret_cast<const char*>(&flow), sizeof flow});
  return {static_cast<uint32_t>(hash >> 32), static_cast<uint32_t>(hash)};
}

void DeadConnections::expect() {
  const std::lock_guard lock(mutex_);
  ++expected_;
}

void DeadConnections::add(const std::vector<Beginnings>& sockets, bool are_all, Time now,
                          const Delivering& delivering) {
  const std::lock_guard lock(mutex_);
  --expected_;
  (are_all ? last_whole_ : last_partial_) = now;
  for (const Beginnings& socket : sockets) by_age_.push_back(known_.emplace(socket, delivering));
  for (; by_age_.size() > kMostKept; by_age_.pop_front()) known_.erase(by_age_.front());
  added_.notify_all();
}

void DeadConnections::await_expected(Time limit) {
  std::unique_lock lock(mutex_);
  added_.wait_for(lock, limit, [this] { return expected_ == 0; });
}

// A writer may count its SYN as a byte, which its reader does not.
std::optional<SocketQuery> DeadConnections::had(SocketQuery partner, Time now) {
  using enum SocketQuery::State;
  const std::lock_guard lock(mutex_);
  for (const uint32_t own_syn : {0, 1}) {
    for (const uint32_t partners_syn : {0, 1}) {
      const auto found = known_.find({partner.expected - own_syn, partner.unacknowledged + partners_syn});
      if (found == known_.end()) continue;
      partner.state = kWasDeads;
      partner.is_delivering = *found->second;
      return partner;
    }
  }
  if (expected_ != 0) return std::nullopt;
  // A next owner may have a connection with the same ends.
  const bool is_ruled_out = !known_.contains(hash_of_ends(partner.flow.reversed())) &&
                            now - last_whole_ < kRecentDeath && now - last_partial_ >= kRecentDeath;
  partner.state = is_ruled_out ? kWasNotDeads : kMayBeDeads;
  return partner;
}

}  // namespace nearwire::fleet
