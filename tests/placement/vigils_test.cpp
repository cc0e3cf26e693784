#include "agent/placement/vigils.hpp"

#include <gtest/gtest.h>

#include <array>
#include <asio/io_context.hpp>

namespace nearwire::agent {
namespace {

struct KeptVigil : testing::Test {
  void SetUp() override { vigils.keep(std::array{&shared}); }

  // Returns the count of alarms.
  uint32_t look_at_turn(uint32_t turn) {
    shared.turn.store(turn);
    loop.run_one();
    return shared.alarms.load();
  }

  asio::io_context loop;
  wire::Vigil shared{};
  Vigils vigils{loop};
};

TEST_F(KeptVigil, RaisesOneAlarmForATurnThatLastsAndNoneForASleep) {
  for (const uint32_t turn : {0, 0, 1, 3, 0, 5}) EXPECT_EQ(look_at_turn(turn), 0);
  EXPECT_EQ(shared.is_kept.load(), 1);
  for (const uint32_t turn : {5, 5}) EXPECT_EQ(look_at_turn(turn), 1);
  EXPECT_EQ(shared.is_kept.load(), 0);
  EXPECT_EQ(look_at_turn(7), 1);
  EXPECT_EQ(shared.is_kept.load(), 1);
}

TEST_F(KeptVigil, WakesTheMonitorAsItEnds) {
  look_at_turn(0);
  vigils.keep({});
  loop.run();
  EXPECT_EQ(shared.alarms.load(), 1);
  EXPECT_EQ(shared.is_kept.load(), 0);
}

}  // namespace
}  // namespace nearwire::agent
