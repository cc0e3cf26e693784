#include "agent/broker/meetings.hpp"

#include <sched.h>

#include "base/log.hpp"

namespace nearwire::agent {
namespace {

// A quiet process may take this long to make the calls that have it ask.
constexpr std::chrono::seconds kPatience{10};

// A family has the number of its first member's session.
void join_family(Party& party, std::string kin) {
  const auto sibling = std::ranges::find(party.vm.parties, kin, &Party::kin);
  party.family = kin.empty() || sibling == party.vm.parties.end() ? party.session : (*sibling)->family;
  party.kin = std::move(kin);
}

}  // namespace

int Meetings::cores_of_this_host() {
  cpu_set_t cores;
  CPU_ZERO(&cores);
  sched_getaffinity(0, sizeof cores, &cores);
  return CPU_COUNT(&cores);
}

Party* Meetings::find_named(const Party& asker, uint64_t name) const {
  const auto known = by_name_.find(name);
  return known != by_name_.end() ? known->second : channels_.partner_named(asker, name);
}

void Meetings::answer(Party& asker, uint32_t lane, Party& other, uint64_t netns) {
  if (pace_.is_open(Clock::now())) return introduce(asker, lane, other, netns);
  const bool was_empty = pace_.is_empty();
  pace_.add({asker.vm.netns_cookie, netns, asker.name});
  if (was_empty) answer_postponed();
}

// A wish may have ended, or may name another process by now. Its guest then asks again.
void Meetings::answer_postponed() {
  while (const auto key = pace_.take(Clock::now())) {
    const auto wish = wishes_.find(*key);
    const auto asker =
        wish != wishes_.end() && wish->second.is_answered ? wish->second.party.lock() : nullptr;
    if (Party* const other = asker ? find_named(*asker, wish->second.name) : nullptr)
      introduce(*asker, wish->second.lane, *other, (*key)[1]);
  }
  if (pace_.is_empty()) return;
  next_answer_.expires_after(std::chrono::milliseconds(10));
  next_answer_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) answer_postponed();
  });
}

void Meetings::hear(Party& party, const to_broker::AskedToMeet& asked) {
  const wire::Meet& message = asked.message;
  if (asked.own_name != 0 && std::exchange(by_name_[party.name = asked.own_name], &party) != &party) {
    const bool may_share = asked.kinship.is_readable || policy_.wide_families;
    join_family(party, may_share ? asked.kinship.traits : "");
  }
  if (party.name == 0 || has_helpers(party.vm, party.vm) ||
      (message.name == party.name && message.may_be_itself == 0))
    return party.tell(wire::Decline{.name = message.name});
  if (message.name == party.name) return introduce(party, 0, party, message.netns);
  party.asked_at = Clock::now();
  Wish* const wish = note_wish(party, message);
  Party* const other = find_named(party, message.name);
  if (other != nullptr && (channels_.are_acquainted(party, *other) || has_wish(*other, party.vm))) {
    if (wish != nullptr) wish->is_answered = true;
    answer(party, message.lane, *other, message.netns);
  } else if (wish == nullptr) {
    return party.tell(wire::Decline{.name = message.name});
  }
  for_each_wish(message.netns, party.vm.netns_cookie, [&](Wish& theirs, Party& asker) {
    if (theirs.name != party.name || std::exchange(theirs.is_answered, true)) return;
    answer(asker, theirs.lane, party, party.vm.netns_cookie);
  });
}

void Meetings::forget(const Party& party) {
  if (const auto found = by_name_.find(party.name); found != by_name_.end() && found->second == &party)
    by_name_.erase(found);
}

Meetings::Wish* Meetings::note_wish(Party& party, const wire::Meet& message) {
  const Key key{party.vm.netns_cookie, message.netns, party.name};
  auto found = wishes_.find(key);
  if (found == wishes_.end()) {
    if (party.vm.offers->room() <= 0) return nullptr;
    const Clock::time_point ends_at = Clock::now() + kPatience;
    found = wishes_.emplace(key, Wish{Claim(party.vm.offers, 1)}).first;
    by_age_.emplace_back(ends_at, key);
    if (by_age_.size() == 1) expire_later();
  }
  Wish& wish = found->second;
  wish.party = party.weak_from_this();
  wish.name = message.name;
  wish.lane = message.lane;
  wish.is_answered = false;
  return &wish;
}

void Meetings::for_each_wish(uint64_t from, uint64_t to, const std::function<void(Wish&, Party&)>& visit) {
  const auto end = wishes_.upper_bound({from, to, UINT64_MAX});
  for (auto next = wishes_.lower_bound({from, to, 0}); next != end; ++next) {
    if (const auto asker = next->second.party.lock()) visit(next->second, *asker);
  }
}

bool Meetings::has_helpers(const Vm& one, const Vm& other) const {
  return host_has_helpers_ || one.has_helpers || other.has_helpers;
}

void Meetings::note_helpers(Vm* vm) {
  if (std::exchange(vm != nullptr ? vm->has_helpers : host_has_helpers_, true)) return;
  log::info("conntrack_helpers_found", {{"vm", vm != nullptr ? vm->spec.name : ""}});
  channels_.seal_if(
      [this](const HeldChannel& each) { return each.is_claimed() && has_helpers(each.vm(0), each.vm(1)); });
}

// When a whole host starts, the first to ask are no busier than the rest.
void Meetings::start_afresh() {
  pace_.clear();
  for (auto& [key, wish] : wishes_) wish.party.reset();
  const auto has_just_asked = [since = Clock::now() - kPatience](const HeldChannel::End& end) {
    return end.party->asked_at > since;
  };
  channels_.seal_if([&](const HeldChannel& each) {
    return each.is_claimed() && std::ranges::all_of(each.ends(), has_just_asked);
  });
  for (const auto& [name, party] : by_name_) party->asked_at = {};
}

bool Meetings::has_wish(const Party& party, const Vm& other) const {
  const auto found = wishes_.find({party.vm.netns_cookie, other.netns_cookie, party.name});
  return found != wishes_.end() && !found->second.party.expired();
}

void Meetings::introduce(Party& asker, uint32_t lane, Party& other, uint64_t netns) {
  const int64_t desks_before = channels_.desks_given();
  if (asker.vm.is_kept_on_tcp(policy_) || other.vm.is_kept_on_tcp(policy_)) return;
  const bool is_allowed = netns == other.vm.netns_cookie && asker.vm.spec.tenant == other.vm.spec.tenant &&
                          !has_helpers(asker.vm, other.vm);
  if (!is_allowed || !channels_.provide(asker, lane, other)) {
    // One that only asks for a lane can use the desk that it has.
    if (is_allowed && lane != 0 && channels_.partner_named(asker, other.name) != nullptr) return;
    const bool is_full = is_allowed && !channels_.has_room_for({&asker, lane}, {&other, 0});
    const auto reason = static_cast<uint32_t>(is_full ? wire::Reason::kBudget : wire::Reason::kNone);
    asker.tell(wire::Decline{.reason = reason, .name = other.name});
    other.tell(wire::Decline{.reason = reason, .name = asker.name});
  } else if (asker.family != other.family) {
    bring_siblings(asker, other);
    bring_siblings(other, asker);
  }
  pace_.spend(channels_.desks_given() - desks_before);
}

// They have named other processes of that VM, which are likely to be of the same family.
void Meetings::bring_siblings(const Party& member, Party& other) {
  for_each_wish(member.vm.netns_cookie, other.vm.netns_cookie, [&](Wish& wish, Party& sibling) {
    if (&sibling != &member && sibling.family == member.family && !wish.is_answered &&
        std::exchange(wish.family_met, other.family) != other.family)
      channels_.provide(sibling, wish.lane, other);
  });
}

// The other process may be on another host. The one that has asked is told of the next arrival.
void Meetings::expire_later() {
  timer_.expires_at(by_age_.front().first + kPatience / 10);
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    for (; !by_age_.empty() && by_age_.front().first <= Clock::now(); by_age_.pop_front()) {
      const auto entry = wishes_.extract(by_age_.front().second);
      const Wish& wish = entry.mapped();
      if (const auto party = wish.party.lock(); party && !wish.is_answered && wish.family_met == SessionId{})
        party->tell(wire::Far{.address_hash = 0});
    }
    if (!by_age_.empty()) expire_later();
  });
}

}  // namespace nearwire::agent
