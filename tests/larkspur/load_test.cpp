// The sizes of messages, and the times of an open loop.
#include <gtest/gtest.h>

#include <numeric>

#include "larkspur/arrivals.hpp"
#include "larkspur/control.hpp"
#include "larkspur/message.hpp"

namespace nearwire::larkspur {
namespace {

struct Sizes {
  double median;
  double mean;
};

Sizes sizes_of(Mix mix) {
  const Codec codec({.mix = mix});
  std::vector<double> sizes;
  for (uint64_t call = 0; call < 200'000; ++call) {
    for (const Kind kind : {Kind::kRequest, Kind::kReply}) sizes.push_back(codec.header(kind, call, 0).size);
  }
  std::ranges::sort(sizes);
  return {sizes[sizes.size() / 2],
          std::reduce(sizes.begin(), sizes.end()) / static_cast<double>(sizes.size())};
}

TEST(Mixes, HaveTheSizesThatTheirDescriptionsGive) {
  EXPECT_NEAR(sizes_of(Mix::kSmall).median, 128, 3);
  EXPECT_NEAR(sizes_of(Mix::kTypical).median, 800, 30);
  EXPECT_NEAR(sizes_of(Mix::kTypical).mean, 5'000, 300);
  EXPECT_NEAR(sizes_of(Mix::kHeavy).median, 1'500, 50);
  EXPECT_NEAR(sizes_of(Mix::kHeavy).mean, 15'000, 1'000);
}

int due_before(Arrivals& arrivals, int64_t end) {
  int count = 0;
  for (; arrivals.next() < end; arrivals.advance()) ++count;
  return count;
}

TEST(Arrivals, RampUpAndThenKeepTheirRate) {
  Arrivals arrivals(1);
  arrivals.set_rate(100, 100);
  const int64_t start = now();
  EXPECT_NEAR(due_before(arrivals, start + 100 * kSecond), 5'050, 300);
  EXPECT_NEAR(due_before(arrivals, start + 200 * kSecond), 10'000, 400);
}

TEST(Arrivals, ALateRequestStaysDueWhenTheRateChanges) {
  Arrivals arrivals(1);
  arrivals.set_rate(1e6, 0);
  const int64_t due = arrivals.next();
  while (now() <= due) continue;
  arrivals.set_rate(1, 0);
  EXPECT_EQ(arrivals.next(), due);
  arrivals.set_rate(0, 0);
  EXPECT_EQ(arrivals.next(), kNever);
}

TEST(Control, LinesSayWhatWasMeant) {
  const Load open = parse_control_line(control_line({.rate = 12.5, .ramp = 2})).value();
  EXPECT_EQ(open.rate, 12.5);
  EXPECT_EQ(open.ramp, 2);
  EXPECT_EQ(parse_control_line("rate 7").value().rate, 7);
  EXPECT_EQ(parse_control_line(control_line({.concurrency = 3})).value().concurrency, 3);
  EXPECT_FALSE(parse_control_line("report"));
  for (const char* bad : {"", "rate", "rate -1", "rate 5 soon", "faster 2"}) {
    EXPECT_THROW(parse_control_line(bad), std::runtime_error) << bad;
  }
}

}  // namespace
}  // namespace nearwire::larkspur
