#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "chaos/judge.hpp"

namespace nearwire::chaos {
namespace {

// A reset that was lost in a blackout is made up for by the second keepalive at the latest.
constexpr Time kTwoKeepalives = 6 * kSecond;

uint32_t digest_of(uint64_t key, Role writer, uint64_t length) {
  thread_local std::vector<std::byte> buffer(size_t{64} * 1024);
  uint32_t digest = 0;
  for (uint64_t offset = 0; offset < length; offset += buffer.size()) {
    const auto part = std::span(buffer).first(std::min<uint64_t>(buffer.size(), length - offset));
    fill(key, writer, offset, part);
    digest = extend_digest(digest, part);
  }
  return digest;
}

bool is_reset(int error) {
  return error == ECONNRESET || error == EPIPE || error == ECONNABORTED;
}

}  // namespace

void EndJudge::apply_rules() {
  check_bytes();
  if (end_.eof != 0) check_eof();
  if (end_.established != 0) check_crash_report();
  if (end_.failed != 0) end_.established == 0 && !is_reset(end_.error) ? check_connect() : check_reset();
  for (const Interval& stall : end_.stalls) check_stall(stall);
  if (end_.established == 0 || end_.closed != 0) return;
  // An answerer may wait as long as its caller likes, so its wait counts from when the caller had gone.
  Time since = end_.waiting_since();
  const Time finish = evidence_.timeline().finish;
  if (end_.role == Role::kAnswerer) {
    const Fault* death = witness_.peer_death;
    const Time gone = death != nullptr ? death->during.begin : finish;
    since = std::max(since, witness_.peer != nullptr ? witness_.peer->last_alive(finish) : gone);
  }
  check_stall({since, witness_.last_alive(finish)});
  if (witness_.death == nullptr && breaches.empty()) breach(Promise::kNoHang, since, "it never finished");
}

void EndJudge::breach(Promise promise, Time moment, std::string what) {
  breaches.push_back({promise, std::move(what), evidence_.describe(witness_, moment)});
}

void EndJudge::check_bytes() {
  const Received& received = end_.received;
  if (witness_.peer == nullptr && received.bytes < sizeof end_.key) return;
  if (digest_of(witness_.key(), other(end_.role), received.bytes) != received.digest) {
    breach(Promise::kExactBytes, end_.progress,
           "it read other bytes than were written" + explain_difference());
  } else if (witness_.peer != nullptr && received.bytes > witness_.peer->end->offered) {
    breach(Promise::kExactBytes, end_.progress, "it read more than was written");
  }
}

std::string EndJudge::explain_difference() const {
  if (end_.odd_count == 0) return "";
  constexpr uint64_t kReach = uint64_t{8} << 20;
  const auto odd = std::span(end_.odd_bytes).first(std::min<size_t>(end_.odd_count, end_.odd_bytes.size()));
  const uint64_t first = end_.odd_offset - std::min(end_.odd_offset, kReach);
  std::vector<std::byte> nearby(2 * kReach);
  fill(witness_.key(), other(end_.role), first, nearby);
  const auto found = std::search(nearby.begin(), nearby.end(), odd.begin(), odd.end());
  if (found == nearby.end() || odd.size() < sizeof(uint64_t)) {
    return fmt::format(": at offset {} came {:02x}", end_.odd_offset, fmt::join(odd, ""));
  }
  return fmt::format(": at offset {} came the bytes of offset {}", end_.odd_offset,
                     first + (found - nearby.begin()));
}

bool EndJudge::died_by(Time moment) const {
  return witness_.death != nullptr && witness_.death->during.begin <= moment + limits_.clock_error;
}

bool EndJudge::peer_died_by(Time moment) const {
  return witness_.peer_death != nullptr && witness_.peer_death->during.begin <= moment + limits_.clock_error;
}

// The kernel closes for a program that is killed, but a VM that crashes says nothing.
void EndJudge::check_eof() {
  const bool killed = peer_died_by(end_.eof) && !witness_.peer_death->is_crash();
  if (witness_.peer == nullptr) {
    // With no record of the peer, a caller must have had every reply, and an answerer whole requests.
    const Script script(end_.key);
    const bool whole = end_.role == Role::kCaller
                           ? end_.shut_down != 0 && end_.shut_down <= end_.eof &&
                                 end_.received.bytes == end_.wrote / script.request_bytes * script.reply_bytes
                           : end_.received.bytes % script.request_bytes == 0;
    if (!whole && !killed) breach(Promise::kHonestEof, end_.eof, "EOF in the middle of a conversation");
    return;
  }
  const End& peer = *witness_.peer->end;
  const bool shut = peer.shut_down != 0 && peer.shut_down <= end_.eof + limits_.clock_error;
  if (end_.received.bytes < peer.wrote) {
    breach(Promise::kHonestEof, end_.eof,
           fmt::format("EOF with {} bytes lost", peer.wrote - end_.received.bytes));
  } else if (!shut && !killed) {
    breach(Promise::kHonestEof, end_.eof, "EOF, though the peer had not shut down");
  }
}

bool EndJudge::separates(const Fault& fault) const {
  return fault.parts(end_.local.address, end_.remote.address);
}

// These are the second faults that docs/fleet.md lists. An agent's restart and a short migration must fit
// into the 2 s. So must loss, a split, a clock's step, and any trouble with a disk or a log.
bool EndJudge::holds_up_an_error(const Fault& fault) const {
  switch (fault.kind) {
    case FaultKind::kBrokenMigration:
    case FaultKind::kLateAnnouncement:
    case FaultKind::kPause:
    case FaultKind::kVmStall:
      return fault.hits(end_.local.address);
    case FaultKind::kAgentPause:
    case FaultKind::kAgentCut:
      return fault.hits(end_.local.address) || fault.hits(end_.remote.address);
    case FaultKind::kQueue:  // any host's queue can hold a dead host's last packets
      return fault.hits(end_.local.address) || fault.hits(end_.remote.address) ||
             witness_.peer_death->kind == FaultKind::kHostCrash;
    default:
      return separates(fault);
  }
}

EndJudge::Excuses EndJudge::second_faults(Interval during) const {
  Excuses excuses;
  Time counted = during.begin;
  for (const Fault& fault : evidence_.timeline().faults) {
    const Time usual = fault.kind == FaultKind::kBrokenMigration ? kUsualMigration : 0;
    const Interval overlap{std::max(counted, fault.during.begin + usual),
                           std::min(during.end, fault.during.end)};
    if (overlap.length() <= 0 || !holds_up_an_error(fault)) continue;
    excuses[name_of(fault.kind)] += overlap.length();
    counted = overlap.end;
  }
  return excuses;
}

Time EndJudge::awake_and_reachable(Interval during) const {
  Time left = during.length();
  for (const auto& [kind, length] : second_faults(during)) left -= length;
  return left;
}

std::string EndJudge::describe_whole_wait() const {
  std::string text =
      fmt::format("an end waited {:.3f} s after its peer's crash", in_seconds(whole_wait.length()));
  for (const auto& [kind, length] : second_faults(whole_wait))
    text += fmt::format(", {:.3f} s of it in a second fault ({})", in_seconds(length), kind);
  return fmt::format("  {}\n{}", text, describe_crash());
}

// No design can tell a frozen program. So an error that comes with the end of its VM's migration counts from
// the start of that.
Time EndJudge::last_chance_before(Time learned) const {
  for (const Fault& fault : evidence_.timeline().faults) {
    if (fault.kind == FaultKind::kMigration && fault.during.length() < Limits::kLongestMigration &&
        fault.hits(end_.local.address) && fault.during.begin < learned &&
        learned < fault.during.end + Limits::kResumption)
      return fault.during.begin;
  }
  return learned;
}

void EndJudge::check_crash_report() {
  const Fault* crash = witness_.peer_death;
  const Time learned = witness_.last_alive(evidence_.timeline().finish);
  if (crash == nullptr || !crash->is_crash() || crash == witness_.death || learned < crash->at) return;
  // A connection that was never accepted may have reached the VM's next life.
  if (witness_.peer == nullptr && end_.received.bytes == 0 && end_.established > crash->during.end) return;
  const Time asked = std::max({crash->at, end_.established, end_.awake});
  const Time delay = std::max<Time>(awake_and_reachable({asked, last_chance_before(learned)}), 0);
  const bool reported = end_.failed == learned;
  if (reported) crash_to_error = delay;
  whole_wait = {asked, learned};
  const Time limit = Limits::kCrashToError + limits_.clock_error;
  if (delay >= limit) {
    breach(Promise::kCrashReported, crash->at,
           fmt::format("{} {:.3f} s after its peer's crash", reported ? "the error came" : "no error",
                       in_seconds(delay)));
  } else if (awake_and_reachable({crash->at, end_.last_write}) >= limit) {
    breach(Promise::kCrashReported, crash->at, "a write succeeded 2 s after its peer's crash");
  } else if (reported &&
             (!is_reset(end_.error) || (end_.error == ECONNABORTED && witness_.record->program.plain == 0))) {
    breach(Promise::kCrashReported, crash->at,
           fmt::format("its peer's crash gave {}", strerrorname_np(end_.error)));
  }
}

// Partitions of the two ends' hosts that overlap, or nearly, count as one. The gaps add nothing to its
// length.
Time EndJudge::longest_separation(Interval during) const {
  Time longest = 0;
  Time length = 0;
  Time healed = 0;
  for (const Fault* fault :
       evidence_.faults_around(end_, {during.begin - Limits::kFatalPartition, during.end})) {
    if (!separates(*fault)) continue;
    if (fault->during.begin >= healed + Limits::kLeastRespite) length = 0;
    length += std::max<Time>(fault->during.end - std::max(healed, fault->during.begin), 0);
    healed = std::max(healed, fault->during.end);
    if (healed >= during.begin) longest = std::max(longest, length);
  }
  return longest;
}

// As the connect began, the peer's VM had died and not yet finished starting again.
bool EndJudge::peer_was_down() const {
  bool down = false;
  for (const Fault* fault : evidence_.faults_around(end_, {0, end_.opened})) {
    if (!fault->hits(end_.remote.address)) continue;
    if (fault->is_crash() || fault->kind == FaultKind::kVmStop) down = true;
    if (fault->kind == FaultKind::kVmStart) down = fault->during.end + limits_.clock_error >= end_.opened;
  }
  return down;
}

// A reset is needless unless the peer died, or no host within reach heard the peer's host. Of the faults that
// leave the peer alive, only a partition does that, or a queue that lets no sign of life through.
void EndJudge::check_reset() {
  const bool connecting = end_.established == 0;
  if (peer_died_by(end_.failed) || (connecting && peer_was_down())) return;
  if (died_by(end_.failed)) return;
  // If both ends failed, the first is the one to answer for it.
  const End* peer = witness_.peer != nullptr ? witness_.peer->end : nullptr;
  if (peer != nullptr && peer->failed != 0 && peer->failed < end_.failed) return;
  // A socket that has been reset takes no write, so a fault before each end's last write explains nothing.
  const auto last_whole = [](const End& end) { return std::max(end.opened, end.last_write); };
  const Time whole = std::min(last_whole(end_), last_whole(peer != nullptr ? *peer : end_));
  const Interval doubt{whole - Limits::kRecovery, end_.failed + limits_.clock_error};
  if (longest_separation(doubt) >= Limits::kFatalPartition) return;
  lost_to_a_silent_queue = std::ranges::any_of(evidence_.faults_around(end_, doubt), [&](const Fault* fault) {
    return evidence_.longest_silence(*fault, doubt) >= Limits::kFatalPartition;
  });
  if (lost_to_a_silent_queue) return;
  breach(Promise::kNoNeedlessReset, end_.failed,
         fmt::format("{} while both ends were healthy and reachable", strerrorname_np(end_.error)));
}

bool EndJudge::drops_packets(const Fault& fault) const {
  return fault.kind == FaultKind::kPause || fault.kind == FaultKind::kLoss ||
         fault.kind == FaultKind::kQueue || separates(fault) ||
         (fault.kind == FaultKind::kSplit && fault.hits(end_.local.address) &&
          fault.hits(end_.remote.address));
}

// A program that listens refuses nobody. A call to it goes unanswered only if packets are lost, or if the
// caller's kernel is about to give up a search for the address that began before the VM started.
void EndJudge::check_connect() {
  const Interval call{end_.opened, end_.failed + limits_.clock_error};
  if (!evidence_.listened(end_.remote, call) || died_by(end_.failed)) return;
  const auto explains = [&](const Fault* fault) {
    return drops_packets(*fault) || fault->is_move() || fault->kind == FaultKind::kVmStart;
  };
  if ((end_.error == ETIMEDOUT || end_.error == EHOSTUNREACH) &&
      std::ranges::any_of(evidence_.faults_around(end_, {call.begin - Limits::kRecovery, call.end}),
                          explains))
    return;
  breach(Promise::kNoNeedlessReset, end_.opened,
         fmt::format("a connect gave {} while its peer listened", strerrorname_np(end_.error)));
}

// TCP doubles its timeout at each loss, so after a disturbance it may be silent as long again.
void EndJudge::check_stall(Interval stall) {
  if (stall.length() <= 0) return;
  const End* peer = witness_.peer != nullptr ? witness_.peer->end : nullptr;
  const bool peer_gone =
      peer_died_by(stall.end) || (peer != nullptr && peer->failed != 0 && peer->failed < stall.end);
  const bool has_keepalive = witness_.record->program.default_sockets == 0;
  const bool may_miss_a_reset =
      peer_gone && std::ranges::any_of(evidence_.faults_around(end_, stall), [&](const Fault* fault) {
        return drops_packets(*fault) || fault->is_move();
      });
  // The wait for a crash's error has a stricter rule of its own, which knows the agents' faults.
  const bool awaits_crash = whole_wait.begin != 0 && whole_wait.begin < stall.end;
  const Time patience =
      Limits::kHang + (awaits_crash || (has_keepalive && may_miss_a_reset) ? kTwoKeepalives : 0);
  // A move that a crash has broken off does not say for how long it paused its VM.
  const auto disturbs = [&](const Fault* fault) {
    return drops_packets(*fault) ||
           (fault->kind == FaultKind::kBrokenMigration && fault->during.length() > Limits::kHang);
  };
  Time excused = stall.begin;
  // A disturbance shortly before may have left TCP's timeout long.
  for (const Fault* fault : evidence_.faults_around(end_, {stall.begin - Limits::kRecovery, stall.end})) {
    if (!disturbs(fault) || fault->during.begin > excused + patience) continue;
    excused = std::max(excused, 2 * fault->during.end - std::min(stall.begin, fault->during.end));
  }
  // The timeout doubles again if a retry meets a blackout, and a pause that was taken for a round trip
  // lengthens it for long afterwards. Only the kernel's own word excuses that.
  if (std::ranges::any_of(evidence_.faults_around(end_, {end_.opened, stall.end}), disturbs)) {
    for (const SocketState& state : evidence_.socket_states(end_, stall))
      excused = std::max(excused, state.retry);
  }
  if (excused == stall.begin && !peer_gone)
    longest_quiet_stall = std::max(longest_quiet_stall, stall.length());
  if (stall.end > excused + patience) {
    breach(Promise::kNoHang, stall.begin, fmt::format("it waited {:.3f} s", in_seconds(stall.length())));
  }
}

}  // namespace nearwire::chaos
