// The rules of `rings-used`, on made-up records: bytes on TCP pass only where the record shows why.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chaos/judge.hpp"

namespace nearwire::chaos {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

constexpr uint32_t kMiB = 1 << 20;
constexpr Time kStart = 1000 * kSecond;
constexpr Time kLength = 16 * kSecond;
constexpr uint32_t kReader = 0x0a000001;
constexpr uint32_t kWriter = 0x0a000002;

enum class Traffic { kSmall, kBulk, kSlowlyReadBulk, kBursts };

uint64_t key_of(Traffic traffic) {
  for (uint64_t key = 1;; ++key) {
    const Script script(key);
    const uint64_t burst = script.reply_bytes * script.window;
    const bool fits = traffic == Traffic::kBursts ? burst > 3 * kMiB && burst <= 4 * kMiB : burst <= kMiB;
    if (fits && (script.reply_bytes >= 100'000) == (traffic != Traffic::kSmall) &&
        (script.longest_delay != 0) == (traffic == Traffic::kSlowlyReadBulk) &&
        script.request_bytes <= 8192) {
      return key;
    }
  }
}

class RingRules : public testing::Test {
 protected:
  // Enough on rings for the run as a whole, and for each third.
  RingRules() {
    timeline.finish = kStart + kLength;
    for (const uint32_t vm : {kReader, kWriter, kReader + 2, kWriter + 2}) timeline.places[vm][0] = 0;
    add("poll", Traffic::kSmall, 200 * kMiB, 1, 2);
  }

  // A caller that reads `bytes` at an even pace, from the start of the run to its end.
  void add(std::string_view style, Traffic traffic, uint32_t bytes, double on_rings, uint32_t pair = 0) {
    End caller;
    caller.key = key_of(traffic);
    caller.local = {kReader + pair, static_cast<uint32_t>(40'000 + records.size())};
    caller.remote = {kWriter + pair, 7100};
    caller.opened = caller.established = kStart;
    caller.progress = caller.closed = kStart + kLength;
    End answerer = caller;
    answerer.role = Role::kAnswerer;
    std::swap(answerer.local, answerer.remote);
    caller.received.bytes = bytes;
    caller.kernel_received = static_cast<uint64_t>(bytes * (1 - on_rings));
    caller.slice_bytes = bytes / End::kSlices;
    Time read = kStart;
    for (Time& slice : caller.slice_read) slice = read += kLength / Time{End::kSlices};
    Program program;
    style.copy(program.style.data(), style.size());
    records.push_back({"both", program, {caller, answerer}});
  }

  void move_writer(int host, Time at) {
    timeline.faults.push_back({FaultKind::kMigration, {at, at + 50 * kMillisecond}, {kWriter}});
    timeline.places[kWriter][at + 50 * kMillisecond] = host;
  }

  [[nodiscard]] std::vector<std::string> breaches() const {
    Verdict verdict;
    judge_ring_use({records, timeline}, {}, verdict);
    std::vector<std::string> texts;
    for (const Breach& breach : verdict.breaches) texts.push_back(breach.what);
    return texts;
  }

  std::vector<Record> records;
  Timeline timeline;
};

TEST_F(RingRules, PassBulkOnRings) {
  add("go", Traffic::kBulk, 64 * kMiB, 0.9);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(RingRules, CatchOneBulkConnectionOnTcpAmongManyOnRings) {
  for (int count = 0; count < 20; ++count) add("go", Traffic::kBulk, 64 * kMiB, 1);
  add("go", Traffic::kBulk, 8 * kMiB, 0.1);
  EXPECT_THAT(breaches(), testing::ElementsAre(HasSubstr("one end")));
}

TEST_F(RingRules, CatchManyShortBulkConnectionsOnTcp) {
  add("go", Traffic::kSmall, 64 * kMiB, 1);
  for (int count = 0; count < 4; ++count) add("go", Traffic::kBulk, 2 * kMiB, 0);
  EXPECT_THAT(breaches(), Contains(HasSubstr("go: rings carried 0.0 of")));
}

TEST_F(RingRules, ExcuseOnlyTheTimeApart) {
  add("go", Traffic::kBulk, 64 * kMiB, 0);
  move_writer(1, kStart - kSecond);
  EXPECT_THAT(breaches(), IsEmpty());
  move_writer(0, kStart + 12 * kSecond);
  EXPECT_THAT(breaches(), Contains(HasSubstr("0.0 of 14.0 MiB")));
  records.back().ends[0].kernel_received = uint64_t{50} * kMiB;
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(RingRules, DoNotExcuseBulkByTheMovesOfAnotherVm) {
  add("go", Traffic::kBulk, 64 * kMiB, 0.2);
  timeline.faults.push_back({FaultKind::kPause, {kStart, kStart + kLength}, {kWriter + 2}});
  EXPECT_THAT(breaches(), Contains(HasSubstr("one end")));
}

TEST_F(RingRules, ExcuseBulkOnlyNearASampleOfItsOwnHostsSpentBudget) {
  add("go", Traffic::kBulk, 64 * kMiB, 0.2);
  for (Time at = kStart; at <= kStart + kLength; at += kSecond) timeline.granted[1][at] = 0.9;
  timeline.granted[0][kStart] = 0.9;
  EXPECT_THAT(breaches(), Contains(HasSubstr("one end")));
  timeline.granted[0] = timeline.granted[1];
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(RingRules, ExcuseBulkOnlyWhileAnAgentIsAway) {
  add("go", Traffic::kBulk, 64 * kMiB, 0.2);
  timeline.faults.push_back({FaultKind::kAgentPause, {kStart, kStart + kSecond}, {kReader, kWriter}});
  EXPECT_THAT(breaches(), Contains(HasSubstr("one end")));
  timeline.faults.back().during.end = kStart + 12 * kSecond;
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(RingRules, LetASlowReadersWriterSpill) {
  add("go", Traffic::kSlowlyReadBulk, 64 * kMiB, 0.2);
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(RingRules, WantARingsWorthOfEachLargerBurst) {
  add("poll", Traffic::kBursts, 64 * kMiB, 0.25);
  EXPECT_THAT(breaches(), IsEmpty());
  add("poll", Traffic::kBursts, 64 * kMiB, 0.05);
  EXPECT_THAT(breaches(), testing::ElementsAre(HasSubstr("one end")));
}

TEST_F(RingRules, DoNotExcuseABlockingReadersBurstsAfterIdleReads) {
  add("blocking", Traffic::kSmall, 64 * kMiB, 1);
  add("blocking", Traffic::kBulk, End::kSlices * 400'000, 0);
  End& reader = records.back().ends[0];
  Time read = kStart;
  for (Time& slice : reader.slice_read) slice = read += kSecond;
  reader.progress = reader.closed = records.back().ends[1].closed = records[0].ends[0].closed = read;
  EXPECT_THAT(breaches(), Contains(HasSubstr("one end")));
}

// Small connections on rings do not make up for it, however many.
TEST_F(RingRules, WantFivePercentOfAStylesCoResidentBytesWhateverTheExcuse) {
  for (int count = 0; count < 4; ++count) add("go", Traffic::kSmall, kMiB, 1);
  add("go", Traffic::kSlowlyReadBulk, 200 * kMiB, 0);
  for (Time at = kStart; at <= kStart + kLength; at += kSecond) timeline.granted[0][at] = 0.9;
  EXPECT_THAT(breaches(), testing::ElementsAre(HasSubstr("go: rings carried 2.0%")));
}

TEST_F(RingRules, ExcuseASmallGroupOnlyByAFault) {
  add("poll", Traffic::kSmall, 64 * kMiB, 1);
  add("go", Traffic::kSmall, 16 * kMiB, 0);
  EXPECT_THAT(breaches(), testing::ElementsAre(HasSubstr("go: rings carried 0.0%")));
  timeline.faults.push_back({FaultKind::kRlimits, {kStart, kStart + kLength}, {kReader}});
  EXPECT_THAT(breaches(), IsEmpty());
}

TEST_F(RingRules, TakeVmsForCoResidentUnlessTheRecordSaysOtherwise) {
  add("go", Traffic::kBulk, 64 * kMiB, 0);
  timeline.places.clear();
  EXPECT_THAT(breaches(), Not(IsEmpty()));
}

TEST_F(RingRules, CatchARunWhoseVmsNeverMet) {
  records.clear();
  add("go", Traffic::kBulk, 64 * kMiB, 0);
  move_writer(1, kStart - kSecond);
  EXPECT_THAT(breaches(), testing::ElementsAre(HasSubstr("all: rings carried 0.0% of bytes")));
}

}  // namespace
}  // namespace nearwire::chaos
