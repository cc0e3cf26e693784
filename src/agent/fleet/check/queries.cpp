#include "agent/fleet/check/queries.hpp"

#include <algorithm>

namespace nearwire::fleet {
namespace {

constexpr int kEagerMisses = 10;

// The peer's agent may be away for long, or be of a release that does not reply.
Time rest_after(int unanswered) {
  return unanswered < 6 ? 190ms : unanswered < 30 ? 600ms : 30s;
}

}  // namespace

bool Queries::try_to_ask(uint64_t cookie, Time first, Time now, Time slack) {
  Entry& entry = entries_.try_emplace(cookie, Entry{first}).first->second;
  if (now < entry.due_with(slack)) return false;
  entry.due = now + rest_after(entry.unanswered++);
  // A reset may be waiting for the last miss, which must not come late for a lost query.
  const Time decisive = entry.finding.first_miss + kAskingThroughACut;
  if (now < decisive + kPressingAt) entry.due = std::clamp(decisive + kTick / 10, now + kTick / 2, entry.due);
  return true;
}

bool Queries::is_ignored(uint64_t cookie) const {
  const auto found = entries_.find(cookie);
  return found != entries_.end() && found->second.unanswered > 2;
}

void Queries::note(const SocketQuery& reply) {
  const auto found = entries_.find(reply.cookie);
  if (found == entries_.end()) return;
  Finding& finding = found->second.finding;
  if (reply.is_reply_of_dead()) {
    finding.is_claimed |= reply.state == SocketQuery::State::kWasDeads;
    if (reply.state == SocketQuery::State::kWasDeads)
      finding.delivering = reply.is_delivering ? reply.asked : kNever;
    finding.may_be_dead |= reply.state == SocketQuery::State::kMayBeDeads;
    finding.disclaimed = std::max(finding.disclaimed, reply.asked);
    found->second.unanswered = 0;
    return;
  }
  if (reply.asked <= std::max(finding.present, finding.last_miss)) return;
  if (reply.state == SocketQuery::State::kUnknown) {
    finding = {.present = finding.present, .is_unknown = true};
    return;
  }
  // A socket whose keepalives draw no reset may be missed for ever.
  if (finding.misses < kEagerMisses) found->second.unanswered = 0;
  if (reply.state == SocketQuery::State::kPresent) {
    finding = {.present = reply.asked};
  } else {
    finding = {finding.present, finding.misses + 1, std::min(finding.first_miss, reply.asked), reply.asked};
  }
}

void Queries::note_heard(uint64_t cookie, Time time) {
  const auto found = entries_.find(cookie);
  if (found == entries_.end()) return;
  Finding& finding = found->second.finding;
  if (time >= finding.first_miss) finding = {.present = finding.present, .last_miss = time};
}

Queries::Finding Queries::finding(uint64_t cookie) const {
  const auto found = entries_.find(cookie);
  return found == entries_.end() ? Finding() : found->second.finding;
}

}  // namespace nearwire::fleet
