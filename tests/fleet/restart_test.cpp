// An agent is killed while it counts a host's unanswered probes, and its successor reads what it stored.
#include <gtest/gtest.h>

#include "agent/fleet/store.hpp"

namespace nearwire::fleet {
namespace {

constexpr Time kCut = 1000s;  // when the other host stops answering

class Restart : public testing::Test {
 protected:
  void SetUp() override {
    folder_ = testing::TempDir() + "nearwire-restart-XXXXXX";
    ASSERT_NE(mkdtemp(folder_.data()), nullptr);
  }
  void TearDown() override { std::filesystem::remove_all(folder_); }

  // All times are from kCut. Returns that of the verdict, if there is one.
  std::optional<Time> verdict(Time killed, Time restarted, const std::function<bool(Time)>& answers) {
    if (const auto early = run_agent(-1s, killed, answers)) return early;
    return run_agent(restarted, restarted + 3s, answers);
  }

 private:
  std::optional<Time> run_agent(Time from, Time until, const std::function<bool(Time)>& answers) {
    const Endpoint other = Endpoint::parse("[2001:db8::2]:7946");
    Store store(folder_, 1);
    Membership membership(Endpoint::parse("[2001:db8::1]:7946"));
    membership.admit(other);
    for (const Membership::Suspect& suspect : store.load().suspects) membership.resume(suspect, kCut + from);
    for (Time time = from; time < until; time += kTick) {
      const Membership::ProbeRound round = membership.tick(kCut + time);
      store.save_suspects(membership.suspects());
      if (!round.judged.empty()) return time;
      if (!round.echo.empty() && answers(time)) {
        membership.link.note_round_trip(kCut + time, kCut + time);
        membership.heard(other, kCut + time);
      }
    }
    return std::nullopt;
  }

  std::string folder_;
};

TEST_F(Restart, DoesNotPutTheVerdictOff) {
  for (Time killed = 400ms; killed <= 800ms; killed += 100ms) {
    const auto at = verdict(killed, killed + 400ms, [](Time time) { return time < 0ms; });
    EXPECT_GE(at.value_or(0ms), 1200ms) << killed.count();
    EXPECT_LE(at.value_or(1h), std::max<Time>(1300ms, killed + 700ms)) << killed.count();
  }
}

TEST_F(Restart, AShortCutIsStillNoVerdict) {
  for (Time killed = 400ms; killed <= 1200ms; killed += 100ms) {
    for (Time down = 0ms; down <= 3s; down += 100ms) {
      EXPECT_FALSE(verdict(killed, killed + down, [](Time time) { return time < 0ms || time >= 1s; }))
          << killed.count() << ' ' << down.count();
    }
  }
}

TEST_F(Restart, NorIsOneThatTheLastAgentHadHardlyNoticed) {
  for (Time killed = -500ms; killed < 400ms; killed += 100ms) {
    for (Time down = 0ms; down <= 500ms; down += 100ms) {
      EXPECT_FALSE(verdict(killed, killed + down, [](Time time) { return time < 0ms || time >= 1s; }))
          << killed.count() << ' ' << down.count();
    }
  }
}

TEST_F(Restart, AnOldDoubtDoesNotAddToANewCut) {
  EXPECT_FALSE(verdict(500ms, 10s, [](Time time) { return time < 0ms || time >= 10500ms; }));
}

TEST_F(Restart, NorDoesOneThatHadNearlyBecomeAVerdict) {
  EXPECT_FALSE(verdict(1100ms, 10s, [](Time time) { return time < 0ms || time >= 10900ms; }));
}

TEST_F(Restart, AHostThatIsStillSilentLongAfterwardsIsJudged) {
  EXPECT_LE(verdict(1100ms, 10s, [](Time time) { return time < 0ms; }).value_or(1h), 11300ms);
}

}  // namespace
}  // namespace nearwire::fleet
