#include "agent/fleet/dead_connections.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kMostKept = 1 << 17;

}  // namespace

void DeadConnections::expect() {
  const std::lock_guard lock(mutex_);
  ++expected_;
}

void DeadConnections::add(const std::vector<Beginnings>& sockets) {
  const std::lock_guard lock(mutex_);
  --expected_;
  for (const Beginnings& socket : sockets) by_age_.push_back(known_.insert(socket));
  for (; by_age_.size() > kMostKept; by_age_.pop_front()) known_.erase(by_age_.front());
}

// A writer may count its SYN as a byte, which its reader does not.
std::optional<bool> DeadConnections::had(const Beginnings& partner) {
  const std::lock_guard lock(mutex_);
  for (const uint32_t own_syn : {0, 1}) {
    for (const uint32_t partners_syn : {0, 1}) {
      if (known_.contains({partner.second - own_syn, partner.first + partners_syn})) return true;
    }
  }
  return expected_ == 0 ? std::optional(false) : std::nullopt;
}

}  // namespace nearwire::fleet
