#include "agent/qemu/check_link.hpp"

namespace nearwire::agent::qemu {
namespace {

using fleet::SocketQuery;
using fleet::steady_now;
using fleet::Time;
using enum SocketQuery::State;

constexpr size_t kMostSuspects = 1024;     // in one line
constexpr size_t kMostUnanswered = 16384;  // a sweep asks again

}  // namespace

CheckLink::CheckLink(fleet::CrashMonitor& fleet, std::string name, const std::string& tenant)
    : fleet_(fleet), name_(std::move(name)), tenant_(fleet::key_of_tenant(tenant)) {}

serial::Ruled CheckLink::answer(const serial::Consult& question) {
  const Time now = steady_now();
  clock.compare(question.now, now);
  fleet::Ruling ruling =
      fleet_.rule(name_, {tenant_, question.peer}, std::min(clock.to_host(question.heard), now));
  for (Time* time : {&ruling.settled_at, &ruling.reset_before, &ruling.challenge_before,
                     &ruling.parted_before, &ruling.doubted_from, &ruling.vacant_since, &ruling.last_call,
                     &ruling.successor_from, &ruling.drained_by, &ruling.answered_until}) {
    *time = clock.to_guest(*time);
  }
  return {question.ticket, ruling};
}

void CheckLink::pass_on(serial::Relay message) {
  std::vector<SocketQuery> allowed;
  for (SocketQuery& query : message.queries) {
    if (query.state == kPresent || query.state == kGone || query.state == kUnknown) {
      if (auto asked = unanswered_.extract(query.flow))
        allowed.emplace_back(asked.mapped()).state = query.state;
      continue;
    }
    // The fleet reads the time of these two, and only returns that of the others.
    const bool is_timed = query.state == kPinged || query.state == kAskedOfRemains;
    if (!is_timed && query.state != kAsked && query.state != kAskedOfDead && query.state != kConnected)
      continue;
    if (is_timed) query.asked = std::min(clock.to_host(query.asked), steady_now());
    query.tenant = tenant_;
    allowed.push_back(query);
  }
  if (!allowed.empty()) fleet_.relay(name_, std::move(allowed));
}

fleet::RemoteNews CheckLink::prepare(fleet::RemoteNews news) {
  if (news.suspects.size() > kMostSuspects) return {.are_all_suspect = true};
  if (news.query && news.query->state == kAsked) {
    if (unanswered_.size() == kMostUnanswered) unanswered_.clear();
    unanswered_[news.query->flow] = *news.query;
  }
  if (news.query) news.query->host = {};
  // Its sockets have kept their times, but its clock may have stood still ever since.
  if (news.left_by) clock.note_absence(std::exchange(*news.left_by, fleet::kForever), steady_now());
  return news;
}

}  // namespace nearwire::agent::qemu
