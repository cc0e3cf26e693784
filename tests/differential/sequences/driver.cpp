// driver IPV4 IPV6 END END END END traffic|endings|focused
//
// Makes each generated step on two connections between the same two VMs, one on plain TCP and one under
// Nearwire, and compares the answers. The addresses are the server's. The ENDs are descriptors that lead to
// the plain client and server, then to those under Nearwire. Writing 0 or 1 to standard input has the
// client's or the server's VM moved to the other host. RC_PARAMS gives the seed and the number of sequences.
// NEARWIRE_REPLAY, which a failure prints, makes each of them that failure's.
#include <arpa/inet.h>
#include <unistd.h>

#include <iostream>
#include <map>
#include <optional>
#include <set>
#include <sstream>
#include <utility>

#include "harness/calls.hpp"
#include "sequences/generate.hpp"

namespace nearwire::differential {
namespace {

constexpr int kAnswerLimitMs = 30'000;
using Clock = std::chrono::steady_clock;
constexpr std::chrono::seconds kRingsLimit{10};

// The kernel's own sendfile and splice go in steps, which may take the error of a peer that resets on
// arriving data. So they send it one packet.
constexpr uint32_t kOnePacket = 1000;

void ask_runner(std::string request) {
  must(write(STDIN_FILENO, request.data(), request.size()), "asking the runner");
  if (read(STDIN_FILENO, request.data(), 1) != 1) _exit(1);
}

struct Totals {
  uint64_t sequences = 0;
  uint64_t steps = 0;
  uint64_t migrations = 0;
  uint64_t sends = 0;
  uint64_t sends_on_rings = 0;
  uint64_t short_writes = 0;
  uint64_t sleeps = 0;
};

class Driver {
 public:
  explicit Driver(char** arguments) {
    for (int i = 0; i < 4; ++i) ends_[i / 2][i % 2] = std::stoi(arguments[2 + i]);
    inet_pton(AF_INET6, (std::string("::ffff:") + arguments[0]).c_str(), &addresses_[0]);
    inet_pton(AF_INET6, arguments[1], &addresses_[1]);
    for (int path = 0; path < 2; ++path) ports_[path] = ask(path, {Action::kPort, 1}).result;
  }

  void check(bool ipv6, const std::vector<Step>& steps) {
    log_ << "(the next sequence begins)\n";
    replay_ = to_text({ipv6, steps});
    connect(ipv6);
    // Only earlier sequences can be the cause, so there is nothing to shrink.
    if (!rejoin()) give_up("a new connection did not move to rings");
    log_.str("");
    try {
      for (const Step& step : steps) perform(step);
      // Whatever is left must come out the same, up to the end of the stream.
      for (uint8_t end = 0; end < 2; ++end) {
        compare({Action::kPoll, end});
        drain(end);
      }
    } catch (const ResetForDeath& reset) {
      if (!is_read(reset.step)) expect_bytes_or_error(reset.step.end);
    }
    ++totals_.sequences;
    totals_.steps += steps.size();
  }

  void report() const {
    std::cout << "{\"sequences\": " << totals_.sequences << ", \"steps\": " << totals_.steps
              << ", \"migrations\": " << totals_.migrations << ", \"sends\": " << totals_.sends
              << ", \"sends_on_rings\": " << totals_.sends_on_rings
              << ", \"short_writes\": " << totals_.short_writes << ", \"sleeps\": " << totals_.sleeps
              << "}\n";
  }

 private:
  // What the steps so far imply, as far as it decides which steps have one right answer.
  struct Direction {
    uint64_t sent = 0;
    uint64_t taken = 0;
    bool refused = false;           // the reader may answer data with a reset
    bool is_writer_killed = false;  // or it has closed with a reset, and left bytes in its ring likewise
    bool has_lost_parent = false;   // whose run may be open yet when the writer closes
    bool has_reader_forked = false;
    bool has_other_reader = false;  // since then, who cannot see the ring
  };

  // A writer that is killed in a run sends a reset, and only the holder that has the ring can show that as a
  // FIN. Any other finds the socket closed, and gets the ring's bytes only if that holder lives and is asked.
  // Such a difference ends the comparison.
  struct ResetForDeath {
    Step step;
  };

  static bool is_read(const Step& step) {
    return step.action == Action::kRecv || step.action == Action::kFork || step.action == Action::kChildRecv;
  }

  static bool is_killed_parent(const Step& step) {
    return step.action == Action::kSucceed && kSuccessions[step.variant] == std::string_view("kill");
  }

  static bool goes_round_ring(const Step& step) {
    const Action action = step.action;
    return action == Action::kFork || action == Action::kChildRecv || action == Action::kChildSend ||
           action == Action::kSucceed || action == Action::kPass || action == Action::kLowWater ||
           (action == Action::kRecv && is_splice(step));
  }

  static bool is_failure(const Answer& answer) {
    return answer.result == -ECONNRESET || answer.result == -ENOTCONN;
  }

  // A holder that cannot tell whether its parent's ring had bytes reads a reset that a write has taken
  // already.
  bool is_repeated_reset(const Step& step, const Answer& kernel, const Answer& nearwire) {
    return is_read(step) && kernel.result == 0 && nearwire.result == -ECONNRESET &&
           from_[1 - step.end].has_reader_forked && std::exchange(has_told_reset_[step.end], false);
  }

  void expect_bytes_or_error(uint8_t end) {
    const Step step{Action::kRecv, end, 0, 1 << 20};
    for (Answer kernel = ask(0, step); kernel.result > 0; kernel = ask(0, step)) {
      const Answer nearwire = ask(1, step);
      if (is_failure(nearwire)) return;
      if (nearwire.same_as(kernel)) continue;
      log_ << step << " -> " << Outcome{kernel.result} << "\n  but Nearwire gave "
           << Outcome{nearwire.result};
      fail();
    }
  }

  struct Watching {
    int edge_events = 0;           // what an edge-triggered watch asks for, or 0
    std::optional<Step> one_shot;  // the step that armed it
    bool has_had_urgent = false;
    bool has_used_set = false;
    bool has_forked_on_unread = false;
    bool was_woken = false;  // by the guest's or the agent's work on the kernel's socket, since the last wait
    bool may_echo = false;   // it has had ring bytes, whose recall may come at any time
  };

  // A recall, or the reset that stands for a peer's death, wakes the kernel's watchers. So an
  // edge-triggered watch may then get one more event than on TCP, whose mask must be true.
  bool is_spurious_edge(const Step& step, const Answer& kernel, const Answer& nearwire) {
    Watching& watch = watches_[step.end];
    if (step.action != Action::kEvents) return false;
    const bool was_woken = std::exchange(watch.was_woken, false);
    return watch.edge_events != 0 && kernel.result == 0 && nearwire.result != 0 &&
           (was_woken || std::exchange(watch.may_echo, false)) &&
           nearwire.result == (ask(0, {Action::kPoll, step.end}).result & (watch.edge_events | kHup | kErr));
  }

  void note_watching(const Step& step) {
    const Action action = step.action;
    if (action == Action::kWatch) {
      const std::string_view mode = kWatchModes[step.variant];
      watches_[step.end].one_shot = mode == "oneshot" ? std::optional(step) : std::nullopt;
      watches_[step.end].edge_events = mode == "edge"       ? kIn | kOut | kPri | kRdHup
                                       : mode == "edge-in"  ? kIn
                                       : mode == "edge-out" ? kOut
                                                            : 0;
    }
    // A child that uses the socket raises any edge that its parent was owed at the fork.
    if (action == Action::kFork || action == Action::kChildRecv || action == Action::kChildSend ||
        action == Action::kLowWater) {
      watches_[step.end].was_woken = true;
    }
    // Urgent data makes its reader hand back, at the first call that could show it.
    watches_[1 - step.end].has_had_urgent |= action == Action::kUrgent;
    watches_[step.end].was_woken |= watches_[step.end].has_had_urgent && action != Action::kEvents;
    if (action == Action::kDie || action == Action::kUrgent || action == Action::kDismiss) {
      watches_[1 - step.end].was_woken = true;
    }
  }

  // A peer that resets on arriving data cuts a long write short at any byte.
  bool are_both_cut_by_reset(const Step& step, const Answer& kernel, const Answer& nearwire) {
    return step.action == Action::kSend && step.size > kOnePacket && kernel.result > 0 &&
           nearwire.result > 0 && kernel.sigpipes == nearwire.sigpipes && from_[step.end].refused &&
           (ask(0, {Action::kPoll, step.end}).result & kErr) != 0;
  }

  void tell(int path, const Step& step) { send(ends_[path][step.end], &step, sizeof step, MSG_NOSIGNAL); }

  Answer hear(int path, const Step& step) {
    const int end = ends_[path][step.end];
    Answer answer;
    if (mask(end, kIn, kAnswerLimitMs) == 0 || read(end, &answer, sizeof answer) != sizeof answer) {
      log_ << step << ": ";
      give_up("the end died or hangs");
    }
    return answer;
  }

  Answer ask(int path, const Step& step) { return tell(path, step), hear(path, step); }

  // The connections stay as they are, for the runner to look at.
  [[noreturn]] void give_up(const char* reason) {
    std::cout << log_.str() << reason << "\nNEARWIRE_REPLAY=" << replay_ << std::endl;
    _exit(1);
  }

  // The first is printed at once, since one that depends on timing is lost in shrinking.
  void fail() {
    log_ << "\nNEARWIRE_REPLAY=" << replay_;
    if (!std::exchange(has_failed_, true)) std::cout << "First difference:\n" << log_.str() << std::endl;
    RC_FAIL(log_.str());
  }

  void connect(bool ipv6) {
    for (int path = 0; path < 2; ++path) {
      for (uint8_t end = 0; end < 2; ++end) {
        ask(path, {Action::kDismiss, end});
        ask(path, {Action::kReset, end});
      }
      Step step{Action::kConnect};
      step.address = {AF_INET6, htons(ports_[path]), 0, addresses_[ipv6 ? 1 : 0], 0};
      ask(path, step);
      ask(path, {Action::kAccept, 1});
    }
    from_[0] = from_[1] = {};
    watches_[0] = watches_[1] = {};
    has_told_reset_[0] = has_told_reset_[1] = false;
    undisturbed_ = true;
    is_pinned_ = false;
    is_plain_stream_ = true;
  }

  static bool is_sent_by(const Step& step, std::string_view way) {
    return (step.action == Action::kSend || step.action == Action::kTrickle) &&
           kSendWays[step.variant] == way;
  }

  static bool is_splice(const Step& step) {
    return is_sent_by(step, "splice") ||
           (step.action == Action::kRecv && kRecvWays[step.variant] == std::string_view("splice"));
  }

  static bool changes_hands(const Step& step) {
    return step.action == Action::kPass ||
           (step.action == Action::kFork && kReaderWays[step.variant] != std::string_view("fork")) ||
           (step.action == Action::kSucceed && kSuccessions[step.variant] == std::string_view("exec"));
  }

  // Bytes that were unread at a fork are handed back for the sake of a set that the child shares. A duplicate
  // takes the socket out of the set.
  bool may_hand_back(const Step& step) {
    const Action action = step.action;
    const Direction& in = from_[1 - step.end];
    Watching& watch = watches_[step.end];
    watch.has_used_set |= action == Action::kWatch || action == Action::kDuplicate;
    watch.has_forked_on_unread |=
        (action == Action::kStandBy || action == Action::kFork || action == Action::kSucceed) &&
        in.sent != in.taken;
    return watch.has_used_set && watch.has_forked_on_unread;
  }

  void perform(Step step) {
    const Direction& out = from_[step.end];
    const uint64_t room = kMostUnread - std::min<uint64_t>(out.sent - out.taken, kMostUnread);
    if (step.action == Action::kTrickle && (!is_plain_stream_ || step.size > room))
      step.action = Action::kSend;
    is_pinned_ |= changes_hands(step) || is_splice(step);
    const bool resets =
        step.action == Action::kReset ||
        (step.action == Action::kClose && from_[1 - step.end].sent != from_[1 - step.end].taken);
    from_[step.end].has_lost_parent |= is_killed_parent(step);
    from_[step.end].is_writer_killed |= step.action == Action::kDie ||
                                        (step.action == Action::kClose && out.has_lost_parent) ||
                                        (resets && out.sent != out.taken);
    Direction& in = from_[1 - step.end];
    in.has_reader_forked |=
        step.action == Action::kSucceed || step.action == Action::kStandBy || step.action == Action::kFork;
    in.has_other_reader |= in.is_writer_killed && goes_round_ring(step);
    if (may_hand_back(step) || is_pinned_) undisturbed_ = false;
    switch (step.action) {
      case Action::kMigrate:
        return migrate(step.end);
      case Action::kRejoin:
        if (rejoin()) return;
        log_ << "the connection did not move to rings";
        return fail();
      case Action::kTrickle:
        return trickle(step);
      case Action::kAwait:
        return is_plain_stream_ ? sleep_until_sent(step) : void();
      case Action::kChildSend:
      case Action::kSend:
        step.size = std::min<uint64_t>(step.size, room);
        if (out.refused && (is_sent_by(step, "sendfile") || is_sent_by(step, "splice")))
          step.size = std::min(step.size, kOnePacket);
        break;
      case Action::kDie:
      case Action::kShutdown:
      case Action::kClose:
      case Action::kReset:
        from_[1 - step.end].refused = true;
        [[fallthrough]];
      case Action::kUrgent:
      case Action::kLowWater:
        undisturbed_ = is_plain_stream_ = false;
        break;
      default:
        break;
    }
    // A child that stands by may be the socket's last holder.
    const bool ends = step.action == Action::kDie || step.action == Action::kClose ||
                      step.action == Action::kReset || step.action == Action::kDismiss ||
                      step.action == Action::kSucceed;
    const bool sends = !is_pinned_ && (step.action == Action::kSend || step.action == Action::kChildSend);
    const auto watcher = static_cast<uint8_t>(1 - step.end);
    const long before = ends ? compare({Action::kPoll, watcher}).result : 0;
    const Answer answer = compare(step);
    note_watching(step);
    if (ends) await_news(watcher, before);
    totals_.sends += sends ? 1 : 0;
    totals_.sends_on_rings += sends && answer.ring_bytes > 0 ? 1 : 0;
  }

  // Each path has its own short writes, and so its own edges for room.
  void trickle(const Step& step) {
    totals_.short_writes += compare(step).short_writes;
    if ((watches_[step.end].edge_events & kOut) == 0) return;
    for (int path = 0; path < 2; ++path) ask(path, {Action::kEvents, step.end});
  }

  // The sleep races the send, or lasts through a migration.
  void sleep_until_sent(const Step& step) {
    const Direction& in = from_[1 - step.end];
    totals_.sleeps += in.sent == in.taken ? 1 : 0;
    for (int path = 0; path < 2; ++path) tell(path, step);
    if (step.size % 2 == 1) migrate(step.size / 2 % 2);
    compare({Action::kSend, static_cast<uint8_t>(1 - step.end), 0, step.size});
    const Answer kernel = hear(0, step);
    judge(step, kernel, hear(1, step));
  }

  Answer compare(Step step) {
    step.offset = from_[step.end].sent;
    const Answer kernel = ask(0, step);
    return judge(step, kernel, ask(1, step));
  }

  Answer judge(const Step& step, const Answer& kernel, const Answer& nearwire) {
    const Action action = step.action;
    const bool sends = action == Action::kSend || action == Action::kTrickle || action == Action::kUrgent ||
                       action == Action::kChildSend;
    log_ << step << " -> " << Outcome{kernel.result} << (nearwire.ring_bytes > 0 ? " (ring)\n" : "\n");
    if (!is_spurious_edge(step, kernel, nearwire) && !nearwire.same_as(kernel) &&
        !are_both_cut_by_reset(step, kernel, nearwire) && !is_repeated_reset(step, kernel, nearwire)) {
      if (from_[1 - step.end].has_other_reader && (!is_read(step) || is_failure(nearwire)))
        throw ResetForDeath{step};
      log_ << "  but Nearwire gave " << Outcome{nearwire.result}
           << (nearwire.digest != kernel.digest ? ", other bytes" : "") << ", SIGPIPEs " << nearwire.sigpipes
           << " for " << kernel.sigpipes;
      fail();
    }
    has_told_reset_[step.end] |=
        kernel.result == -ECONNRESET || (action == Action::kError && kernel.result == ECONNRESET);
    const long count = std::max(kernel.result, 0L);
    if (sends) from_[step.end].sent += count;
    watches_[1 - step.end].may_echo |= nearwire.ring_bytes > 0 || action == Action::kTrickle;
    if (action == Action::kFork || action == Action::kChildRecv ||
        (action == Action::kAwait && kAwaitWays[step.variant] == std::string("read")) ||
        (action == Action::kRecv && kRecvWays[step.variant] != std::string("peek"))) {
      from_[1 - step.end].taken += count;
    }
    return nearwire;
  }

  // News from an end that is gone takes time to arrive, and that end cannot wait for it. So both paths are
  // polled until they agree. Meanwhile each may show what it showed before, or the news whole.
  void await_news(uint8_t end, long before) {
    const Step poll{Action::kPoll, end};
    std::set<long> shown;
    eventually([&] {
      const long kernel = ask(0, poll).result;
      const long nearwire = ask(1, poll).result;
      shown.insert({kernel, nearwire});
      return kernel == nearwire;
    });
    shown.erase(before);
    shown.erase(compare(poll).result);
    if (shown.empty()) return;
    log_ << "  but on the way one path gave " << Outcome{*shown.begin()};
    fail();
  }

  void drain(uint8_t end) {
    const Direction& in = from_[1 - end];
    while (
        compare({Action::kRecv, end, 0, static_cast<uint32_t>(std::min(in.sent - in.taken, 1UL << 20) + 1)})
            .result > 0) {
    }
  }

  void migrate(uint8_t end) {
    log_ << Step{Action::kMigrate, end} << '\n';
    ask_runner(static_cast<char>(end) + ("NEARWIRE_REPLAY=" + replay_));
    apart_ = !apart_;
    ++totals_.migrations;
  }

  // False if the connection should have moved to rings, and has not.
  bool rejoin() {
    if (apart_) migrate(0);
    if (!undisturbed_) return true;
    for (uint8_t end = 0; end < 2; ++end) compare({Action::kDismiss, end});
    drain(0);
    drain(1);
    const std::string before = log_.str();
    for (const auto limit = Clock::now() + kRingsLimit; Clock::now() < limit;) {
      int on_rings = 0;
      for (uint8_t end = 0; end < 2; ++end) {
        // A one-shot watch moves to rings when the program arms it again.
        if (watches_[end].one_shot) compare(*watches_[end].one_shot);
        on_rings += static_cast<int>(compare({Action::kSend, end, 0, 1}).ring_bytes);
        compare({Action::kRecv, static_cast<uint8_t>(1 - end), 0, 1});
      }
      log_.str(before);
      log_ << "(exchanges of one byte)\n";
      if (on_rings == 2) return true;
    }
    return false;
  }

  int ends_[2][2]{};  // plain, then under Nearwire; each a client and a server
  long ports_[2]{};
  in6_addr addresses_[2]{};
  bool has_failed_ = false;
  bool has_told_reset_[2]{};
  bool apart_ = false;
  bool undisturbed_ = true;  // no step so far may keep the connection on TCP for good
  bool is_pinned_ = false;
  bool is_plain_stream_ = true;  // it has had no ending, urgent data or low-water mark
  Direction from_[2];
  Watching watches_[2];
  std::ostringstream log_{std::ios::ate};
  std::string replay_;
  Totals totals_;
};

}  // namespace
}  // namespace nearwire::differential

int main(int argc, char** argv) {
  using namespace nearwire::differential;
  if (argc != 8) return 2;
  const std::map<std::string, Mix> mixes{
      {"traffic", Mix::kTraffic}, {"endings", Mix::kEndings}, {"focused", Mix::kFocused}};
  const Mix mix = mixes.at(argv[7]);
  Driver driver(argv + 1);
  auto rare = rare_sequences();
  const bool same = rc::check("Nearwire answers as the kernel does", [&] {
    if (const char* text = getenv("NEARWIRE_REPLAY")) {
      const Replay replay = from_text(text);
      return driver.check(replay.ipv6, replay.steps);
    }
    // As part of the first case. A difference there is printed, and is not shrunk.
    for (const auto& steps : std::exchange(rare, {})) driver.check(false, steps);
    const bool ipv6 = *rc::gen::arbitrary<bool>();
    driver.check(ipv6, *sequences(mix));
  });
  driver.report();
  return same ? 0 : 1;
}
