#include "agent/broker/meetings.hpp"

#include "base/log.hpp"

namespace nearwire::agent {
namespace {

// A quiet process may take this long to make the calls that have it ask.
constexpr std::chrono::seconds kPatience{10};

}  // namespace

void Meetings::hear(Party& party, const wire::Meet& message) {
  if (party.name == 0 || has_helpers(party.vm, party.vm) ||
      (message.name == party.name && message.may_be_itself == 0))
    return party.tell(wire::Decline{.name = message.name});
  if (message.name == party.name) return introduce(party, party, message.netns == party.vm.netns_cookie);
  if (Party* const partner = channels_.partner_named(party, message.name))
    return introduce(party, *partner, true);
  if (const auto wish = wishes_.extract({message.name, party.name})) {
    if (const auto other = wish.mapped().party.lock())
      return introduce(
          party, *other,
          message.netns == other->vm.netns_cookie && wish.mapped().netns == party.vm.netns_cookie);
  }
  if (party.vm.offers->room() <= 0) return party.tell(wire::Decline{.name = message.name});
  const Names names{party.name, message.name};
  if (const auto same = wishes_.find(names); same != wishes_.end()) {
    same->second.party = party.weak_from_this();
    return;
  }
  const Clock::time_point ends_at = Clock::now() + kPatience;
  wishes_.emplace(names, Wish{party.weak_from_this(), message.netns, Claim(party.vm.offers, 1), ends_at});
  by_age_.emplace_back(ends_at, names);
  if (by_age_.size() == 1) expire_later();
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

void Meetings::introduce(Party& one, Party& other, bool are_in_own_vms) {
  const bool is_allowed = are_in_own_vms && one.vm.spec.tenant == other.vm.spec.tenant && !policy_.drained &&
                          !one.vm.is_among(policy_.vms) && !other.vm.is_among(policy_.vms) &&
                          !has_helpers(one.vm, other.vm);
  if (is_allowed && channels_.provide(one, other)) return;
  one.tell(wire::Decline{.name = other.name});
  other.tell(wire::Decline{.name = one.name});
}

// The other process may be on another host. The one that has asked is told of the next arrival.
void Meetings::expire_later() {
  timer_.expires_at(by_age_.front().first + kPatience / 10);
  timer_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    for (; !by_age_.empty() && by_age_.front().first <= Clock::now(); by_age_.pop_front()) {
      const auto wish = wishes_.find(by_age_.front().second);
      if (wish == wishes_.end() || wish->second.ends_at != by_age_.front().first) continue;
      if (const auto party = wish->second.party.lock()) party->tell(wire::Far{.address_hash = 0});
      wishes_.erase(wish);
    }
    if (!by_age_.empty()) expire_later();
  });
}

}  // namespace nearwire::agent
