#pragma once

#include <gtest/gtest.h>

namespace nearwire::fleet {

// It is fresh unless --gtest_random_seed gives one, as ctest does so that its result never depends on chance.
inline uint64_t test_seed() {
  return testing::UnitTest::GetInstance()->random_seed();
}

}  // namespace nearwire::fleet
