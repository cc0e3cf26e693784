// The sockets of one VM that have lost their rings because the network did not carry their probes. The agent
// pairs none of them again until it has carried bytes of theirs, and the acknowledgement.
#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>

#include "protocol/wire/mailbox.hpp"
#include "sockets/traffic.hpp"

namespace nearwire::agent {

class BlockedSockets {
 public:
  // Nothing says when one closes, so the oldest makes room.
  void add(uint64_t cookie) {
    if (entries_.size() >= wire::Mailbox::kSockets) entries_.erase(entries_.begin());
    entries_[cookie] = {std::chrono::steady_clock::now(), std::nullopt};
  }

  // `acknowledged` moves whenever either end's bytes are acknowledged. If it has since the last call, the
  // socket is blocked no longer.
  void note_progress(uint64_t cookie, uint32_t acknowledged) {
    const auto found = entries_.find(cookie);
    if (found == entries_.end()) return;
    if (!found->second.acknowledged) found->second.acknowledged = acknowledged;
    if (found->second.acknowledged != acknowledged) entries_.erase(found);
  }

  [[nodiscard]] bool contains(uint64_t cookie) const { return entries_.contains(cookie); }

  // For reports. It goes by what TCP has done with the connection's bytes, and by its probe if that is newer.
  [[nodiscard]] bool is_blocked(const sockets::Traffic::Connection& connection) const {
    const auto found = entries_.find(connection.cookie);
    return connection.is_stuck ||
           (found != entries_.end() && std::chrono::steady_clock::now() - found->second.added <=
                                           std::chrono::milliseconds(connection.quiet_ms));
  }

 private:
  struct Entry {
    std::chrono::steady_clock::time_point added;
    std::optional<uint32_t> acknowledged;
  };

  std::map<uint64_t, Entry> entries_;  // by cookie
};

}  // namespace nearwire::agent
