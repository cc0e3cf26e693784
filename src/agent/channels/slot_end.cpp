#include "agent/channels/slot_end.hpp"

namespace nearwire::agent {

using channel::Tenancy;

void add_reader(std::vector<SlotEnd>& readers, const SlotEnd& reader) {
  // A guest that leaves does not wait for a second time.
  // One that answers for its unread bytes may have read them from a copy, and put the options back for good.
  if ((reader.state->load() & (Tenancy::kLingerDone | Tenancy::kAnswersForUnread)) != 0) return;
  if ((reader.state->fetch_or(Tenancy::kLingerBegun | Tenancy::kLingerWanted) & Tenancy::kLeft) != 0) {
    reader.state->fetch_or(Tenancy::kLingerDone);
  } else {
    readers.push_back(reader);
  }
}

void end_loan(const SlotEnd& sender) {
  constexpr int kTries = 8;  // honest parties set a few bits, once each
  uint32_t state = sender.state->load();
  for (int tries = 0; tries < kTries; ++tries) {
    if ((state & (Tenancy::kLingerBegun | Tenancy::kLingerWanted)) != Tenancy::kLingerBegun) return;
    // To a guest that stays, kLingerDone would say that the option is set.
    const uint32_t done = (state & Tenancy::kLeft) != 0 ? Tenancy::kLingerDone : 0;
    if (sender.state->compare_exchange(state, (state & ~Tenancy::kLingerBegun) | done)) return;
  }
}

}  // namespace nearwire::agent
