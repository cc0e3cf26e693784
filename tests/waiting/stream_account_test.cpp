#include "guest/sys/stream_account.hpp"

#include <gtest/gtest.h>

namespace nearwire::guest {
namespace {

constexpr int64_t kWrite = 128 << 10;
constexpr int64_t kSecond = 1'000'000'000;

// Both ends of a stream. Rates are in GB a second.
struct Stream {
  struct End {
    StreamAccount account;
    bool is_seated = false;
  };

  double apart = 8;
  double together = 20;
  double load_apart = 1;  // of each end, in cores
  double load_together = 0.5;
  uint64_t channels = 1;  // that it uses in turn
  End ends[2] = {};
  int64_t now = 0;
  double cpu_time = 0;

  [[nodiscard]] bool is_together() const { return ends[0].is_seated && ends[1].is_seated; }

  // The share of that time for which the ends are on one core.
  double run(int64_t time) {
    int64_t time_together = 0;
    const int64_t end_at = now + time;
    for (uint64_t write = 0; now < end_at; ++write) {
      const auto taken = static_cast<int64_t>(kWrite / (is_together() ? together : apart));
      if (is_together()) time_together += taken;
      now += taken;
      cpu_time += static_cast<double>(taken) * (is_together() ? load_together : load_apart);
      for (End& end : ends) {
        end.account.count(1 + write % channels, 0, kWrite);
        if (end.account.is_due(now))
          end.is_seated = end.account.review(
              now, [this] { return static_cast<int64_t>(cpu_time); }, end.is_seated);
      }
    }
    return static_cast<double>(time_together) / static_cast<double>(time);
  }
};

TEST(StreamAccount, KeepsASeatThatIsAboutAsFast) {
  EXPECT_GT(Stream{}.run(10 * kSecond), 0.97);
  EXPECT_GT((Stream{.apart = 25, .together = 20}.run(10 * kSecond)), 0.97);
}

TEST(StreamAccount, SeldomTriesASeatThatIsMuchSlower) {
  EXPECT_LT((Stream{.apart = 35, .together = 20}.run(30 * kSecond)), 0.01);
}

TEST(StreamAccount, LeavesTwoCoresToEndsThatBothCompute) {
  EXPECT_LT((Stream{.apart = 1, .together = 0.8}.run(30 * kSecond)), 0.01);
}

TEST(StreamAccount, SeldomTriesASeatThatSavesNoCpuTime) {
  EXPECT_LT((Stream{.apart = 8, .together = 7, .load_apart = 0.25, .load_together = 0.25}.run(30 * kSecond)),
            0.01);
}

TEST(StreamAccount, LeavesAloneSlowStreamsAndThreadsWithSeveralPeers) {
  EXPECT_EQ(Stream{.apart = 0.3}.run(10 * kSecond), 0);
  EXPECT_EQ(Stream{.channels = 2}.run(10 * kSecond), 0);
}

TEST(StreamAccount, NoticesThatAPacedStreamCouldNowGoFasterApart) {
  Stream stream{.apart = 1, .together = 1};
  EXPECT_GT(stream.run(10 * kSecond), 0.9);
  stream.apart = 2;
  stream.run(2 * kSecond);
  EXPECT_LT(stream.run(30 * kSecond), 0.01);
}

TEST(StreamAccount, EndsWithDifferentHistoriesMeet) {
  Stream stream{.apart = 40};
  stream.run(30 * kSecond);
  stream.ends[0] = {};
  stream.apart = 8;
  stream.run(5 * kSecond);
  EXPECT_GT(stream.run(10 * kSecond), 0.97);
}

TEST(StreamAccount, ThreadsThatShareSeveralConnectionsPickOneSeat) {
  StreamAccount writer;
  StreamAccount reader;
  for (const uint32_t slot : {3, 5, 4}) writer.count(7, slot, kWrite);
  for (const uint32_t slot : {4, 3, 5}) reader.count(7, slot, kWrite);
  EXPECT_EQ(writer.seat_number(), reader.seat_number());
}

}  // namespace
}  // namespace nearwire::guest
