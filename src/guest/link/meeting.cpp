#include "guest/link/meeting.hpp"

#include "guest/link/session.hpp"

namespace nearwire::guest {
namespace {

struct Stranger {
  uint64_t name;
  int64_t ask_at;  // no sooner
  uint32_t era;
  bool is_seen;
  bool is_declined;
};

// Names count up, so they spread well. Two that collide only delay each other.
Stranger strangers[512];
uint32_t era;

Stranger& entry_for(uint64_t name) {
  constexpr int64_t kLongestDelay = 20 * kMillisecond;
  Stranger& entry = strangers[name % std::size(strangers)];
  if (entry.era != era) entry = {name, 0, era, false, false};
  if (entry.name != name)
    entry = {name, std::min(entry.ask_at, rough_now() + kLongestDelay), era, false, false};
  return entry;
}

}  // namespace

bool note_stranger(uint64_t name) {
  return std::exchange(entry_for(name).is_seen, true);
}

void ask_to_meet(uint64_t name, uint64_t netns, bool may_be_itself) {
  Stranger& entry = entry_for(name);
  if (rough_now() < entry.ask_at || !begin_session() || !session_has_room_for_offer() ||
      !send_to_agent(wire::Meet{.may_be_itself = may_be_itself, .name = name, .netns = netns}))
    return;
  entry.ask_at = rough_now() + wire::Meet::kRepeatMs * kMillisecond;
  entry.is_declined = false;
}

void note_met(uint64_t name) {
  entry_for(name) = {name, 0, era, true, false};
}

void note_declined(uint64_t name) {
  entry_for(name) = {name, rough_now() + wire::Meet::kRepeatMs * kMillisecond, era, true, true};
}

bool was_declined(uint64_t name) {
  const Stranger& entry = entry_for(name);
  return entry.is_declined && rough_now() < entry.ask_at;
}

void forget_strangers() {
  ++era;
}

}  // namespace nearwire::guest
