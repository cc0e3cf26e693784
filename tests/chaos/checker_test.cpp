// The checker must pass an honest record and catch each planted fault. Records come from the stream program's
// own conversations, joined by a pipe that can be made to cheat.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cerrno>
#include <functional>

#include "chaos/conversation.hpp"
#include "chaos/judge.hpp"

namespace nearwire::chaos {
namespace {

using Bytes = std::vector<std::byte>;
using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr Endpoint kCaller{0x0a000001, 40000};
constexpr Endpoint kAnswerer{0x0a000002, 7100};

uint64_t key_of_a_short_script() {
  for (uint64_t key = 1;; ++key) {
    const Script script(key);
    if (script.rounds >= 8 && script.rounds <= 32 && script.request_bytes >= 100 &&
        script.request_bytes <= 8192 && script.reply_bytes <= 8192) {
      return key;
    }
  }
}

class Checker : public testing::Test {
 protected:
  Checker() {
    caller.key = key_of_a_short_script();
    caller.local = answerer.remote = kCaller;
    caller.remote = answerer.local = kAnswerer;
    answerer.role = Role::kAnswerer;
    caller.opened = caller.established = answerer.opened = answerer.established = now();
  }

  // Moves one write to the reader. `cheat` may change the first piece of 16 bytes or more after the key.
  void carry(Conversation& writer, Conversation& reader, std::function<void(Bytes&)>& cheat) const {
    Bytes bytes(65536);
    bytes.resize(writer.begin_write(bytes).size());
    writer.end_write(static_cast<long>(bytes.size()));
    if (cheat && answerer.key != 0 && bytes.size() >= 16) std::exchange(cheat, nullptr)(bytes);
    reader.end_read(static_cast<long>(bytes.size()), bytes);
  }

  // Runs the script as far as it goes. With `to_the_end`, both ends then see EOF and close.
  void converse(bool to_the_end, std::function<void(Bytes&)> cheat = nullptr) {
    Conversation calling(caller, 0);
    Conversation answering(answerer, 0);
    while (calling.wants_write() || answering.wants_write()) {
      if (calling.wants_write()) carry(calling, answering, cheat);
      if (answering.wants_write()) carry(answering, calling, cheat);
    }
    ASSERT_FALSE(cheat) << "the fault was not planted";
    caller.awake = answerer.awake = 0;
    if (to_the_end) {
      calling.begin_shutdown();
      answering.end_read(0, {});
      answering.begin_close(0);
      calling.end_read(0, {});
      calling.begin_close(0);
    }
    last_call = now();
  }

  void add_fault(FaultKind kind, Endpoint victim, Time begin, Time length = kMillisecond) {
    timeline.faults.push_back({kind, {begin, begin + length}, {victim.address}, begin, victim.port, ""});
  }

  static void fail_at(End& end, Time moment, int error = ECONNRESET) {
    end.error = error;
    end.failed = end.closed = end.shut_down = moment;
  }

  Verdict verdict(double least_ring_share = 0) {
    timeline.finish = last_call + 100 * kSecond;
    const Evidence evidence({{"caller", {.listener = {kCaller.address, kCaller.port}}, {caller}},
                             {"answerer", {.listener = kAnswerer}, {answerer}}},
                            timeline);
    return judge(evidence, {.least_ring_share = least_ring_share});
  }

  std::vector<Promise> broken(double least_ring_share = 0) {
    std::vector<Promise> promises;
    for (const Breach& breach : verdict(least_ring_share).breaches) promises.push_back(breach.promise);
    return promises;
  }

  End caller;
  End answerer;
  Timeline timeline;
  Time last_call = 0;
};

TEST_F(Checker, PassesAnHonestConversation) {
  converse(true);
  EXPECT_GT(answerer.received.bytes, 800U);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, CatchesALostByte) {
  converse(true, [](Bytes& bytes) { bytes.erase(bytes.begin() + 3); });
  EXPECT_THAT(broken(), Contains(Promise::kExactBytes));
}

TEST_F(Checker, CatchesARepeatedByte) {
  converse(true, [](Bytes& bytes) { bytes.insert(bytes.begin() + 3, bytes[3]); });
  EXPECT_THAT(broken(), Contains(Promise::kExactBytes));
}

TEST_F(Checker, CatchesReorderedBytes) {
  converse(true, [](Bytes& bytes) { std::swap(bytes[3], bytes[4]); });
  EXPECT_THAT(broken(), ElementsAre(Promise::kExactBytes));
}

TEST_F(Checker, CatchesAnEofAfterALostLastByte) {
  converse(true);
  answerer.offered = ++answerer.wrote;
  EXPECT_THAT(broken(), ElementsAre(Promise::kHonestEof));
}

TEST_F(Checker, CatchesAnEofFromAVmThatCrashed) {
  converse(false);
  add_fault(FaultKind::kVmCrash, kAnswerer, last_call);
  caller.eof = caller.closed = last_call + 10 * kMillisecond;
  EXPECT_THAT(broken(), ElementsAre(Promise::kHonestEof));
}

TEST_F(Checker, AllowsAnEofFromAKilledProgramOnlyAfterAllItsBytes) {
  converse(false);
  add_fault(FaultKind::kProgramKill, kAnswerer, last_call);
  caller.eof = caller.closed = last_call + 10 * kMillisecond;
  EXPECT_THAT(broken(), IsEmpty());
  answerer.offered = ++answerer.wrote;
  EXPECT_THAT(broken(), ElementsAre(Promise::kHonestEof));
}

TEST_F(Checker, CatchesAConnectionThatNeverEnds) {
  converse(false);
  EXPECT_THAT(broken(), Contains(Promise::kNoHang));
}

TEST_F(Checker, CatchesAHangThatEndsInACrash) {
  converse(false);
  add_fault(FaultKind::kVmCrash, kCaller, last_call + 20 * kSecond);
  fail_at(answerer, last_call + 21 * kSecond);
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoHang));
}

TEST_F(Checker, ExcusesALongWaitByAPauseButNotByAMigration) {
  converse(true);
  caller.stalls[0] = {last_call, last_call + 9 * kSecond};
  add_fault(FaultKind::kMigration, kAnswerer, last_call + 8 * kSecond);
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoHang));
  add_fault(FaultKind::kPause, kAnswerer, last_call, 8 * kSecond);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, TakesOnlyALongBrokenMigrationForAPause) {
  converse(true);
  caller.stalls[0] = {last_call, last_call + 9 * kSecond};
  add_fault(FaultKind::kBrokenMigration, kAnswerer, last_call, 4 * kSecond);
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoHang));
  add_fault(FaultKind::kBrokenMigration, kAnswerer, last_call, 8 * kSecond);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, ExcusesAWaitLongAfterAPauseOnlyWhileTheKernelIsRetrying) {
  converse(true);
  caller.stalls[0] = {last_call, last_call + 30 * kSecond};
  add_fault(FaultKind::kPause, kAnswerer, last_call, 8 * kSecond);
  SocketState& state =
      timeline.sockets[{kAnswerer, kCaller}].emplace_back(SocketState{.at = last_call + 20 * kSecond});
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoHang));
  state.retry = last_call + 29 * kSecond;
  EXPECT_THAT(broken(), IsEmpty());
  timeline.faults.clear();
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoHang));
}

TEST_F(Checker, WantsAnErrorWithinTwoSecondsOfACrash) {
  converse(false);
  add_fault(FaultKind::kHostCrash, kAnswerer, last_call);
  fail_at(caller, last_call + 1999 * kMillisecond);
  EXPECT_THAT(broken(), IsEmpty());
  fail_at(caller, last_call + 2001 * kMillisecond);
  EXPECT_THAT(broken(), ElementsAre(Promise::kCrashReported));
  fail_at(caller, last_call + kSecond, ETIMEDOUT);
  EXPECT_THAT(broken(), ElementsAre(Promise::kCrashReported));
}

TEST_F(Checker, CatchesAWriteThatSucceedsLongAfterACrash) {
  converse(false);
  add_fault(FaultKind::kVmCrash, kAnswerer, last_call);
  caller.awake = caller.last_write = last_call + 5 * kSecond;
  fail_at(caller, caller.awake + kMillisecond);
  EXPECT_THAT(broken(), ElementsAre(Promise::kCrashReported));
}

TEST_F(Checker, ExcusesAResetOnlyByALongPartition) {
  converse(false);
  fail_at(caller, last_call + kSecond);
  fail_at(answerer, last_call + 2 * kSecond);
  add_fault(FaultKind::kAgentKill, kAnswerer, last_call);
  add_fault(FaultKind::kPause, kAnswerer, last_call, 30 * kSecond);
  add_fault(FaultKind::kPartition, kAnswerer, last_call, 500 * kMillisecond);
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoNeedlessReset));
  add_fault(FaultKind::kPartition, kCaller, last_call + 400 * kMillisecond, 700 * kMillisecond);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, ExcusesNoResetWhileSomeHostHearsThePeers) {
  converse(false);
  fail_at(caller, last_call + 2 * kSecond);
  fail_at(answerer, last_call + 3 * kSecond);
  for (const FaultKind kind :
       {FaultKind::kLoss, FaultKind::kQueue, FaultKind::kSplit, FaultKind::kAgentCut, FaultKind::kClockStep,
        FaultKind::kLogStall, FaultKind::kDiskStall, FaultKind::kFullDisk, FaultKind::kVmStall,
        FaultKind::kMemoryLimit, FaultKind::kRlimits}) {
    add_fault(kind, kAnswerer, last_call, 5 * kSecond);
    timeline.faults.back().addresses.push_back(kCaller.address);
  }
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoNeedlessReset));
}

TEST_F(Checker, ExcusesAResetBehindAQueueOnlyIfThatLetNoSignOfLifeThrough) {
  constexpr uint32_t kBystander = 0x0a000003;
  converse(false);
  fail_at(caller, last_call + 2 * kSecond);
  fail_at(answerer, last_call + 3 * kSecond);
  timeline.places = {{kCaller.address, {{0, 1}}}, {kAnswerer.address, {{0, 0}}}, {kBystander, {{0, 0}}}};
  const auto judge_queue = [&](Time between_packets) {
    add_fault(FaultKind::kQueue, kAnswerer, last_call, 5 * kSecond);
    QueueLog& log = timeline.faults.back().queue.emplace(QueueLog{0, true, 2 * kSecond});
    for (Time at = last_call; at < last_call + 5 * kSecond; at += between_packets)
      log.crossings.push_back({at, kBystander, kCaller.address});
    auto found = broken();
    timeline.faults.clear();
    return found;
  };
  EXPECT_THAT(judge_queue(900 * kMillisecond), ElementsAre(Promise::kNoNeedlessReset));
  EXPECT_THAT(judge_queue(1100 * kMillisecond), IsEmpty());
  add_fault(FaultKind::kVmCrash, {kBystander, 0}, last_call);
  EXPECT_THAT(judge_queue(100 * kMillisecond), IsEmpty());
}

TEST_F(Checker, ExcusesALateErrorOnlyByAFaultThatMustHoldItUp) {
  converse(false);
  fail_at(caller, last_call + 4 * kSecond);
  const auto judge_beside = [&](FaultKind kind, Endpoint victim) {
    timeline.faults.clear();
    add_fault(kind, victim, last_call, 3 * kSecond);
    add_fault(FaultKind::kVmCrash, kAnswerer, last_call);
    return broken();
  };
  for (const FaultKind kind :
       {FaultKind::kLoss, FaultKind::kSplit, FaultKind::kClockStep, FaultKind::kLogStall,
        FaultKind::kDiskStall, FaultKind::kFullDisk, FaultKind::kMemoryLimit, FaultKind::kRlimits})
    EXPECT_THAT(judge_beside(kind, kCaller), ElementsAre(Promise::kCrashReported)) << name_of(kind);
  EXPECT_THAT(judge_beside(FaultKind::kVmStall, kAnswerer), ElementsAre(Promise::kCrashReported));
  for (const FaultKind kind : {FaultKind::kQueue, FaultKind::kAgentCut, FaultKind::kVmStall})
    EXPECT_THAT(judge_beside(kind, kCaller), IsEmpty()) << name_of(kind);
}

TEST_F(Checker, ExcusesNoLateErrorByARestartOrAShortMigration) {
  converse(false);
  fail_at(caller, last_call + 2100 * kMillisecond);
  for (const FaultKind kind : {FaultKind::kAgentKill, FaultKind::kMigration}) {
    timeline.faults.clear();
    add_fault(FaultKind::kVmCrash, kAnswerer, last_call);
    add_fault(kind, kCaller, last_call + kSecond, 500 * kMillisecond);
    EXPECT_THAT(broken(), ElementsAre(Promise::kCrashReported)) << name_of(kind);
  }
}

TEST_F(Checker, ExcusesAMigrationOnlyIfItBeganInTimeAndEndedWithTheError) {
  converse(false);
  const auto judge_beside = [&](Endpoint mover, Time begin_ms, Time error_ms, Time length_ms = 400) {
    timeline.faults.clear();
    add_fault(FaultKind::kVmCrash, kAnswerer, last_call);
    add_fault(FaultKind::kMigration, mover, last_call + begin_ms * kMillisecond, length_ms * kMillisecond);
    fail_at(caller, last_call + error_ms * kMillisecond);
    return broken();
  };
  EXPECT_THAT(judge_beside(kCaller, 1800, 2250), IsEmpty());
  EXPECT_THAT(judge_beside(kCaller, 1800, 2350), ElementsAre(Promise::kCrashReported));
  EXPECT_THAT(judge_beside(kCaller, 2100, 2550), ElementsAre(Promise::kCrashReported));
  EXPECT_THAT(judge_beside(kCaller, 1800, 2550, 700), ElementsAre(Promise::kCrashReported));
  EXPECT_THAT(judge_beside(kAnswerer, 1800, 2250), ElementsAre(Promise::kCrashReported));
}

TEST_F(Checker, ReportsTheWholeWaitOfAnExcusedError) {
  converse(false);
  add_fault(FaultKind::kVmCrash, kAnswerer, last_call);
  add_fault(FaultKind::kAgentPause, kCaller, last_call, 3 * kSecond);
  fail_at(caller, last_call + 4 * kSecond);
  EXPECT_THAT(broken(), IsEmpty());
  EXPECT_THAT(verdict().late_errors,
              ElementsAre(testing::ContainsRegex("waited 4.000 s .* 3.000 s of it .*agent-pause")));
}

TEST_F(Checker, ExcusesNoResetByAPartitionThatTheConnectionOutlived) {
  converse(false);
  add_fault(FaultKind::kPartition, kAnswerer, last_call, 2 * kSecond);
  fail_at(caller, last_call + 5 * kSecond);
  fail_at(answerer, last_call + 6 * kSecond);
  EXPECT_THAT(broken(), IsEmpty());
  caller.last_write = answerer.last_write = last_call + 4500 * kMillisecond;
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoNeedlessReset));
}

TEST_F(Checker, CatchesAFailedConnectToAProgramThatListens) {
  // The answerer's end is of an earlier connection.
  answerer.remote.port += 1;
  answerer.opened = answerer.established = answerer.closed = (last_call = caller.opened) - kSecond;
  caller.established = 0;
  const auto judge_connect = [&](int error, std::optional<FaultKind> kind) {
    timeline.faults.clear();
    if (kind) add_fault(*kind, kAnswerer, last_call);
    fail_at(caller, last_call + 3 * kSecond, error);
    return broken();
  };
  EXPECT_THAT(judge_connect(ETIMEDOUT, std::nullopt), ElementsAre(Promise::kNoNeedlessReset));
  EXPECT_THAT(judge_connect(ETIMEDOUT, FaultKind::kAgentKill), ElementsAre(Promise::kNoNeedlessReset));
  EXPECT_THAT(judge_connect(ETIMEDOUT, FaultKind::kLoss), IsEmpty());
  EXPECT_THAT(judge_connect(ECONNREFUSED, FaultKind::kLoss), ElementsAre(Promise::kNoNeedlessReset));
  EXPECT_THAT(judge_connect(ECONNREFUSED, FaultKind::kProgramKill), IsEmpty());
}

TEST_F(Checker, JoinsPartitionsOnlyIfNoProbeFitsBetweenThem) {
  converse(false);
  fail_at(caller, last_call + 2 * kSecond);
  fail_at(answerer, last_call + 3 * kSecond);
  const auto judge_two = [&](Time each, Time gap) {
    timeline.faults.clear();
    add_fault(FaultKind::kPartition, kAnswerer, last_call, each);
    add_fault(FaultKind::kPartition, kAnswerer, last_call + each + gap, each);
    return broken();
  };
  EXPECT_THAT(judge_two(500 * kMillisecond, 99 * kMillisecond), IsEmpty());
  EXPECT_THAT(judge_two(499 * kMillisecond, 99 * kMillisecond), ElementsAre(Promise::kNoNeedlessReset));
  EXPECT_THAT(judge_two(900 * kMillisecond, 100 * kMillisecond), ElementsAre(Promise::kNoNeedlessReset));
}

TEST_F(Checker, ExcusesAResetOnlyByAGapOnItsOwnLink) {
  converse(false);
  fail_at(caller, last_call + kSecond);
  fail_at(answerer, last_call + 2 * kSecond);
  add_fault(FaultKind::kPartition, kAnswerer, last_call, 2 * kSecond);
  timeline.faults.back().others = {kCaller.address + 100};
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoNeedlessReset));
  timeline.faults.back().others.push_back(kCaller.address);
  EXPECT_THAT(broken(), IsEmpty());
}

TEST_F(Checker, ExcusesAnAbortedConnectOnlyWhileThePeerIsDown) {
  last_call = caller.opened;
  caller.established = 0;
  answerer = End();
  fail_at(caller, last_call + kMillisecond, ECONNABORTED);
  add_fault(FaultKind::kVmCrash, kAnswerer, last_call - 10 * kSecond);
  EXPECT_THAT(broken(), IsEmpty());
  add_fault(FaultKind::kVmStart, kAnswerer, last_call - 10 * kMillisecond);
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoNeedlessReset));
}

TEST_F(Checker, CatchesARunThatNeverLeftTcp) {
  converse(true);
  EXPECT_THAT(broken(0.05), IsEmpty());
  caller.kernel_received = caller.received.bytes;
  answerer.kernel_received = answerer.received.bytes;
  EXPECT_THAT(broken(0.05), Contains(Promise::kRingsUsed));
}

TEST_F(Checker, CatchesALarkspurRequestThatNeverEnds) {
  converse(true);
  timeline.larkspur = {{"verified", 10}, {"wrong", 0}};
  EXPECT_THAT(broken(), IsEmpty());
  timeline.unanswered = {{"10.0.0.1", 1, 219'000, {"10.0.0.2"}}};
  add_fault(FaultKind::kPause, kAnswerer, last_call, 30 * kSecond);
  EXPECT_THAT(broken(), ElementsAre(Promise::kNoHang));
}

TEST_F(Checker, RecordsWhenEachSliceWasRead) {
  converse(true);
  const size_t whole = answerer.received.bytes / answerer.slice_bytes;
  ASSERT_GE(whole, End::kSlices - 8);
  ASSERT_LT(whole, End::kSlices);
  EXPECT_GE(answerer.slice_read[0], answerer.established);
  EXPECT_TRUE(std::ranges::is_sorted(std::span(answerer.slice_read).first(whole)));
  EXPECT_EQ(answerer.slice_read.at(whole), 0);
}

TEST_F(Checker, CatchesALeakAnOverspentBudgetAndAWrongReply) {
  converse(true);
  timeline.at_start = {{"descriptors", 40}};
  timeline.at_end = {{"descriptors", 41}};
  timeline.memory = {{1025, 1024}};
  timeline.larkspur = {{"verified", 10}, {"wrong", 1}};
  EXPECT_THAT(broken(), ElementsAre(Promise::kNothingLeaked, Promise::kWithinBudget, Promise::kExactBytes));
}

}  // namespace
}  // namespace nearwire::chaos
