// What must hold in every state of a VM, whatever the table says.
#include "agent/broker/life.hpp"

#include <gtest/gtest.h>

#include <set>
#include <utility>

namespace nearwire::agent::life {
namespace {

using enum State;
using enum Event;
using enum Effect;

// What the effects so far have made true.
struct World {
  State state;
  bool may_have_orphans = false;
  bool is_searching = false;  // for them
  bool may_have_sessions = false;
  bool has_seals_under_way = false;
  bool is_awaited = false;  // a departure has not been answered
  bool has_namespace = true;

  auto operator<=>(const World&) const = default;
};

bool can_happen(const World& world, Event event) {
  return world.is_searching ||
         (event != kOrphansSealed && event != kOrphansRemain && event != kOrphansTakeTooLong);
}

World after(World world, Event event, const Step& step) {
  if (event == kOrphansSealed || event == kOrphansRemain) world.is_searching = false;
  if (event == kOrphansSealed) world.may_have_orphans = false;
  if (event == kSealsFinished) world.has_seals_under_way = false;
  world.may_have_orphans |= event == kAdmitUsed;
  world.is_awaited |= event == kDepart;
  world.state = step.next;
  bool is_stored = false;
  for (const Effect effect : step.effects) {
    is_stored |= effect == kStore;
    if (effect == kOpenDoor) world.may_have_sessions = true;
    if (effect == kDismiss) world.has_seals_under_way |= std::exchange(world.may_have_sessions, false);
    if (effect == kSealOrphans) world.is_searching = true;
    if (effect == kCancelDeparture || effect == kRollBack || effect == kTimeOut) world.is_awaited = false;
    if (effect == kLetGo) world.has_namespace = false;
    EXPECT_FALSE(effect == kOpenDoor && world.is_searching) << "a search would seal its new channels";
    if (effect != kConfirmDeparture) continue;
    EXPECT_TRUE(is_stored && !world.may_have_orphans && !world.may_have_sessions &&
                !world.has_seals_under_way);
    world.is_awaited = false;
  }
  return world;
}

void explore(const World& world, std::set<World>& seen) {
  if (!seen.insert(world).second) return;
  SCOPED_TRACE(testing::Message() << "state " << static_cast<int>(world.state));
  EXPECT_EQ(world.has_namespace, world.state != kDead && world.state != kGone);
  EXPECT_TRUE(is_here(world.state) || !world.may_have_sessions);
  EXPECT_TRUE(!world.is_awaited || world.is_searching || world.state == kSealing);
  for (int number = 0; number <= static_cast<int>(kForget); ++number) {
    const auto event = static_cast<Event>(number);
    if (const auto next = can_happen(world, event) ? step(world.state, event) : std::nullopt)
      explore(after(world, event, *next), seen);
  }
}

TEST(Life, NoDepartureIsConfirmedWithAnOpenChannelOrLeftUnanswered) {
  std::set<World> seen;
  explore({kNew}, seen);
  explore({kRecovering, true, true}, seen);
  explore({kDepartedEarlier, true}, seen);
  std::set<State> reached;
  for (const World& world : seen) reached.insert(world.state);
  EXPECT_EQ(reached.size(), static_cast<size_t>(kGone) + 1);
}

TEST(Life, ARegisteredVmCanAlwaysBeRemoved) {
  for (int number = 0; number <= static_cast<int>(kGone); ++number) {
    const auto state = static_cast<State>(number);
    for (const Event event : {kStop, kEnd, kDieUnseen}) {
      const auto next = step(state, event);
      EXPECT_EQ(next && !is_registered(next->next), is_registered(state)) << number;
    }
    EXPECT_EQ(step(state, kArrive).has_value(), is_away(state)) << number;
  }
}

}  // namespace
}  // namespace nearwire::agent::life
