#include <gtest/gtest.h>

#include "trial/replies.hpp"
#include "trial/result.hpp"

namespace nearwire::trial {
namespace {

using nlohmann::json;

// A round for each of `on_rings`, beside one core and 1,000 bytes a second on TCP.
json result_for(const std::vector<Measures>& on_rings, double library_cores = 0, double agent_cores = 0) {
  std::vector<Round> rounds;
  rounds.reserve(on_rings.size());
  for (const Measures& each : on_rings)
    rounds.push_back(
        {{{{"web", each}}, agent_cores}, {{{"web", {1, library_cores, 1000, 0, 0.001, 0.01}}}, 0.5}});
  return result_of(rounds);
}

Measures using_cores(double cores, double bytes = 1000, double p99 = 0.01) {
  return {cores, 0, bytes, bytes, 0.001, p99};
}

TEST(Trial, GivesTheMeanChangeAndStudentsInterval) {
  const json web =
      result_for({using_cores(0.7), using_cores(0.8), using_cores(0.9), using_cores(0.8)})["services"][0];
  EXPECT_NEAR(web["cpu"]["change"], -0.2, 1e-9);
  EXPECT_NEAR(web["cpu"]["uncertainty"], 0.1299, 1e-3);
  EXPECT_EQ(web["verdict"], "keep");
}

TEST(Trial, ComparesTheSameTraffic) {
  EXPECT_NEAR(result_for({using_cores(1, 2000), using_cores(1, 2000)})["host"]["cpu"]["change"], -0.5, 1e-9);
}

TEST(Trial, CountsTheLibraryAndTheAgentAgainstNearwire) {
  const json result = result_for({using_cores(0.95), using_cores(0.95)}, 0.1, 0.04);
  EXPECT_NEAR(result["services"][0]["cpu"]["change"], 0.05 / 0.9, 1e-9);
  EXPECT_NEAR(result["host"]["cpu"]["change"], 0.1, 1e-9);
  EXPECT_EQ(result["host"]["verdict"], "costs_more");
}

TEST(Trial, ShowsNoGainWithinTheNoiseOrWithoutTraffic) {
  EXPECT_EQ(result_for({using_cores(0.8), using_cores(1.1), using_cores(0.9)})["host"]["verdict"],
            "no_gain_shown");
  const json idle = result_for({using_cores(0, 0), using_cores(0, 0)})["host"];
  EXPECT_TRUE(idle["cpu"].is_null());
  EXPECT_EQ(idle["verdict"], "no_gain_shown");
}

TEST(Trial, ALongerTailOutweighsASaving) {
  EXPECT_EQ(result_for({using_cores(0.5, 1000, 0.02), using_cores(0.5, 1000, 0.02)})["host"]["verdict"],
            "longer_tail");
}

TEST(Trial, TakesTheClientsViewOfAReplyWhereThereIsOne) {
  using sockets::Endpoint;
  const sockets::Flow dialled{Endpoint::parse("10.0.0.1:5000"), Endpoint::parse("10.96.0.1:80")};
  const sockets::Flow accepted{Endpoint::parse("10.0.0.2:8080"), dialled.local};
  capture::CounterClock clock;
  const uint64_t now = __builtin_ia32_rdtsc();
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  clock.calibrate();
  const auto seconds = [&](uint64_t from, uint64_t to) {
    return std::vector{static_cast<double>(clock.time_of(now + to) - clock.time_of(now + from)) / 1e9};
  };
  Replies replies;
  for (const uint64_t at : {3000, 4000}) replies.add({now + at, 2, 20, accepted, false, false, 0, 1, ""});
  replies.add({now + 6000, 2, 20, accepted, true, false, 0, 1, ""});
  EXPECT_EQ(replies.times(clock).at(2), seconds(3000, 6000));
  replies.add({now + 1000, 1, 10, dialled, true, true, 0, 1, ""});
  for (const uint64_t at : {9000, 9500}) replies.add({now + at, 1, 10, dialled, false, true, 0, 1, ""});
  EXPECT_EQ(replies.times(clock), (std::map<ino_t, std::vector<double>>{{2, seconds(1000, 9000)}}));
}

TEST(Trial, AReplyThatIsRecordedBeforeItsRequestDoesNotCountThePauseAfterIt) {
  const sockets::Flow dialled{sockets::Endpoint::parse("10.0.0.1:5000"),
                              sockets::Endpoint::parse("10.0.0.2:80")};
  capture::CounterClock clock;
  const uint64_t now = __builtin_ia32_rdtsc();
  std::this_thread::sleep_for(std::chrono::milliseconds(1));
  clock.calibrate();
  const auto seconds = [&](uint64_t from, uint64_t to) {
    return static_cast<double>(clock.time_of(now + to) - clock.time_of(now + from)) / 1e9;
  };
  Replies replies;
  replies.add({now + 1500, 2, 20, {dialled.remote, dialled.local}, false, false, 0, 1, ""});
  for (const auto& [at, is_write] :
       {std::pair{2000U, false}, {1000U, true}, {900'000U, true}, {903'000U, false}})
    replies.add({now + at, 1, 10, dialled, is_write, true, 0, 1, ""});
  EXPECT_EQ(replies.times(clock).at(2), (std::vector{seconds(1000, 2000), seconds(900'000, 903'000)}));
}

}  // namespace
}  // namespace nearwire::trial
