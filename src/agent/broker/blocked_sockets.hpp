// The sockets of one VM that have lost their rings because the network did not carry their probes. They get
// none again until it has carried bytes of theirs, and the acknowledgement.
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent {

class BlockedSockets {
 public:
  // Nothing says when one closes, so the oldest makes room. Its next rings would be probed as any others are.
  void add(uint64_t cookie) {
    if (acknowledged_.size() >= wire::Mailbox::kSockets) acknowledged_.erase(acknowledged_.begin());
    acknowledged_[cookie] = std::nullopt;
  }

  // `acknowledged` moves whenever either end's bytes are acknowledged. If it has since the last call, the
  // socket is blocked no longer.
  void note_progress(uint64_t cookie, uint32_t acknowledged) {
    const auto found = acknowledged_.find(cookie);
    if (found == acknowledged_.end()) return;
    if (!found->second) found->second = acknowledged;
    if (found->second != acknowledged) acknowledged_.erase(found);
  }

  [[nodiscard]] bool contains(uint64_t cookie) const { return acknowledged_.contains(cookie); }

 private:
  std::map<uint64_t, std::optional<uint32_t>> acknowledged_;  // by cookie
};

}  // namespace nearwire::agent
