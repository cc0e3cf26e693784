// The sockets that the VM had when it was restored from a file. That file may be restored again, so they must
// leave it behind on TCP before they use a ring. guest/socket/backups.hpp has the reasons.
#pragma once

#include <filesystem>
#include <set>

#include "agent/common/errands.hpp"
#include "agent/messages/messages.hpp"

namespace nearwire::agent::inside {

class SavedSockets {
 public:
  // `file` is for the next agent.
  SavedSockets(asio::io_context& loop, int netns, std::filesystem::path file);

  void note_restore(uint32_t number);
  void note_offers(const to_local::Examine& message);
  // For an Attach: the last restore's number if that offer's socket was in the file, and otherwise 0.
  uint32_t answer(SessionId session, uint64_t token);
  void forget_offers() { offers_.clear(); }

 private:
  int netns_;
  std::filesystem::path file_;
  uint32_t restore_ = 0;
  // Until they have been listed, every socket counts as one of them.
  std::optional<std::set<uint64_t>> cookies_{std::in_place};
  std::set<std::pair<SessionId, uint64_t>> offers_;
  Errands listing_;
};

}  // namespace nearwire::agent::inside
