#include "guest/wait/scan_account.hpp"

#include <gtest/gtest.h>

namespace nearwire::guest {
namespace {

// Waits that each report one event. Every `between_sleeps`th follows a long sleep. Returns how often the way
// of hearing changed.
int changes_in(ScanAccount& account, int channels, int between_sleeps) {
  int changes = 0;
  for (int wait = 1; wait <= 10'000; ++wait) {
    changes += account.settle(wait % between_sleeps == 0 ? channels : 0) ? 1 : 0;
    account.count_events(1);
  }
  return changes;
}

TEST(ScanAccount, ALoopWithManyPeersScansOnlyWhileItIsBusy) {
  ScanAccount account;
  EXPECT_EQ(changes_in(account, 30, 1), 1);
  EXPECT_FALSE(account.pays());
  EXPECT_EQ(changes_in(account, 30, 10), 1);
  EXPECT_TRUE(account.pays());
}

TEST(ScanAccount, AFewChannelsAreAlwaysScanned) {
  ScanAccount account;
  EXPECT_EQ(changes_in(account, 4, 1), 0);
}

TEST(ScanAccount, NoSteadyLoadMakesItFlap) {
  for (int channels = 1; channels <= 1024; ++channels) {
    for (const int between_sleeps : {1, 2, 3, 10, 100}) {
      ScanAccount account;
      EXPECT_LE(changes_in(account, channels, between_sleeps), 1) << channels << ' ' << between_sleeps;
    }
  }
}

}  // namespace
}  // namespace nearwire::guest
