// The socket's state machine, against the rules that the rest of the guest relies on.
#include "guest/socket/state.hpp"

#include <gtest/gtest.h>

#include <set>
#include <vector>

#include "protocol/channel/end.hpp"

namespace nearwire::guest {
namespace {

using enum State;

template <typename Enum>
std::vector<Enum> up_to(Enum last) {
  std::vector<Enum> all;
  for (int value = 0; value <= static_cast<int>(last); ++value) all.push_back(static_cast<Enum>(value));
  return all;
}

const auto kStates = up_to(kDraining);
const auto kEvents = up_to(Event::kClose);

State after(State state, std::initializer_list<Event> events) {
  for (const Event event : events) state = successor(state, event);
  return state;
}

std::set<State> reachable_from(State start, const std::set<Event>& without = {}) {
  std::set<State> found{start};
  for (size_t round = 0; round < kStates.size(); ++round) {
    for (const State state : std::set(found)) {
      for (const Event event : kEvents)
        found.insert(without.contains(event) ? state : successor(state, event));
    }
  }
  return found;
}

bool has_slot(State state) {
  return state == kRing || state == kDraining;
}

TEST(State, AConnectionMovesUpAndComesBack) {
  EXPECT_EQ(after(kClosed, {Event::kOpen, Event::kOffer, Event::kTakeSlot}), kRing);
  EXPECT_EQ(after(kRing, {Event::kSeal, Event::kEmptied, Event::kOffer, Event::kTakeSlot}), kRing);
  EXPECT_EQ(after(kRing, {Event::kBirth}), kFresh);
}

// A recall that finds no room changes the word twice at each try, while another party may be about to swap
// it.
TEST(State, ARunsWordDoesNotComeRoundInAMillionChanges) {
  const channel::RunWord first{channel::RunWord{}.then(channel::Run::kAgentRecalls)};
  channel::RunWord now = first;
  for (int changes = 0; changes < 1'000'000; ++changes) {
    now.word = now.then(channel::Run::kAgentRecalls);
    ASSERT_NE(now.word, first.word);
  }
}

TEST(State, EveryStateIsReachedAndEveryEventDoesSomething) {
  EXPECT_EQ(reachable_from(kClosed).size(), kStates.size());
  for (const Event event : kEvents) {
    EXPECT_TRUE(std::ranges::any_of(kStates, [&](State state) { return successor(state, event) != state; }))
        << static_cast<int>(event);
  }
}

TEST(State, AnySocketCanBeClosedAndOnlyOpeningRevivesIt) {
  for (const State state : kStates) EXPECT_EQ(successor(state, Event::kClose), kClosed);
  EXPECT_EQ(reachable_from(kClosed, {Event::kOpen}), std::set{kClosed});
}

TEST(State, OnlyAStandingOfferOrAClaimTakesASlot) {
  for (const State state : kStates) {
    for (const Event event : kEvents) {
      if (has_slot(state) || !has_slot(successor(state, event))) continue;
      EXPECT_TRUE((state == kOffered && event == Event::kTakeSlot) ||
                  (state == kFresh && event == Event::kClaim));
    }
  }
  EXPECT_EQ(after(kOffered, {Event::kOfferEnds, Event::kTakeSlot}), kFresh);
  EXPECT_EQ(after(kOffered, {Event::kBirth, Event::kTakeSlot}), kFresh);
}

TEST(State, ASlotIsLeftOnlyOnceItsRingsAreSealed) {
  for (const State state : reachable_from(kRing, {Event::kSeal, Event::kBirth, Event::kClose}))
    EXPECT_TRUE(has_slot(state));
}

TEST(State, NoCallGoesDirectWhileTheGuestMayHaveBytes) {
  for (const State start : {kRing, kDraining}) {
    for (const State state : reachable_from(start, {Event::kEmptied, Event::kBirth, Event::kClose}))
      EXPECT_NE(path_in(state), Path::kDirect) << static_cast<int>(state);
  }
  for (const State state : {kFresh, kOffered, kPinned}) EXPECT_EQ(path_in(state), Path::kDirect);
}

TEST(State, AForkedChildNeverTakesTheShortPathOnItsParentsSlot) {
  for (const State state : kStates) EXPECT_NE(path_in(successor(state, Event::kBirth)), Path::kRing);
  EXPECT_FALSE(
      reachable_from(successor(kRing, Event::kBirth), {Event::kOffer, Event::kClaim}).contains(kRing));
}

TEST(State, APinnedSocketIsOfferedOnlyAfterItHasBeenConnectedAnew) {
  EXPECT_FALSE(reachable_from(kPinned, {Event::kDisconnect, Event::kClose}).contains(kOffered));
  EXPECT_EQ(after(kPinned, {Event::kDisconnect, Event::kOffer}), kOffered);
}

}  // namespace
}  // namespace nearwire::guest
