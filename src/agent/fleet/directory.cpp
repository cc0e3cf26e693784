#include "agent/fleet/directory.hpp"

#include <algorithm>

namespace nearwire::fleet {
namespace {

constexpr uint64_t kOverruling = 2;  // steps of a version: above an end that is on its way
// Two hosts can both have a VM, if the one that it left was never told. They overrule each other this often,
// which leaves the last word with the later one.
constexpr int kMostDefences = 4;

// A record of an earlier boot can outrank those of the next for a moment, until they are defended. So it
// takes the ages to tell which boot has ended.
bool shows_reboot(const AddressRecord& next, const AddressRecord& last) {
  return next.host.is_other_boot_of(last.host) && next.since >= last.since;
}

}  // namespace

void Directory::claim(const Resident& vm, Arrival arrival, Time now) {
  for (const AddressKey& key : vm.keys) {
    const Dossier* known = dossier(key);
    const bool same = known != nullptr && known->record.incarnation == vm.incarnation;
    const bool is_new = arrival == Arrival::kNew;
    const Time born = same ? known->born : is_new ? now : kNever;
    const bool certain = is_new || (same && known->record.host.boot == self_.boot);
    OwnClaim& made = claims_.insert_or_assign(key, OwnClaim{vm, born, certain}).first->second;
    made.called_off =
        is_new && same &&
        (known->record.fate == VmFate::kDead || (known->departed && known->record.host == self_));
    if (is_new || known == nullptr) {
      announce(key, made, now);
    } else {
      defend(key, now);
    }
  }
}

void Directory::release(const Resident& vm) {
  for (const AddressKey& key : vm.keys) {
    const auto found = claims_.find(key);
    if (found != claims_.end() && found->second.vm.incarnation == vm.incarnation)
      found->second.departed = true;
  }
}

void Directory::drop_claims(const Resident& vm) {
  for (const AddressKey& key : vm.keys) {
    const auto found = claims_.find(key);
    if (found != claims_.end() && found->second.vm.incarnation == vm.incarnation) claims_.erase(found);
  }
}

void Directory::end(const Resident& vm, VmFate fate, Time since) {
  const auto mark = vm.anchor == kExited ? std::optional(kExited) : std::nullopt;
  for (const AddressKey& key : vm.keys) {
    const auto found = claims_.find(key);
    if (fate != VmFate::kDead || found == claims_.end() || found->second.vm.incarnation != vm.incarnation)
      continue;
    if (found->second.departed) continue;
    if (!found->second.died && mark) found->second.vm.anchor = *mark;
    found->second.died = found->second.died.value_or(since);
    Dossier& known = dossiers_.at(key);
    if (known.record.incarnation == vm.incarnation) continue;
    // The next owner was announced before this host saw the death, which is still news.
    claims_.erase(found);
    keep_death(known, {key, 0, vm.incarnation, fate, since, self_, vm.anchor}, since);
    note_news(known, true);
  }
  conclude(vm, fate, since, mark);
}

void Directory::give_up_for_dead(const Resident& vm, Time since) {
  conclude(vm, VmFate::kDead, since, kVanished);
}

void Directory::revise(const AddressKey& key, VmFate fate, Time now, const Anchor& mark) {
  AddressRecord record = *find(key);
  ++record.version;
  record.fate = fate;
  record.since = now;
  record.host = self_;
  record.anchor = mark;
  store(record, true, now);
}

void Directory::announce_host(const Address& address, Time now) {
  const AddressKey key{kHostsTenant, address};
  const AddressRecord* known = find(key);
  const bool is_here = address == self_.endpoint.address;
  const bool says_here =
      known != nullptr && known->host.boot == self_.boot && known->host.endpoint.address == address;
  if (known == nullptr || is_here != says_here) describe_host(address, 0ms, now);
}

void Directory::describe_host(const Address& address, Time pause, Time now) {
  const AddressKey key{kHostsTenant, address};
  const uint64_t version = (find(key) == nullptr ? 0 : find(key)->version) + 1;
  store({key, version, static_cast<uint64_t>(pause.count()), VmFate::kRemoved, now, self_, {}}, true, now);
}

void Directory::merge(const AddressRecord& record, Time now) {
  if (record.stage != Stage::kSettled) return take_notice(record, now);
  const auto found = dossiers_.find(record.key);
  const AddressRecord* known = found == dossiers_.end() ? nullptr : &found->second.record;
  if (known != nullptr && !record.supersedes(*known)) {
    if (record.fate == VmFate::kRunning && record.incarnation == known->incarnation)
      found->second.born = std::min(found->second.born, record.since);
    // An earlier owner's packets may have been in the same queue as this record of it.
    if (record.fate == VmFate::kRunning && record.incarnation != known->incarnation &&
        now - found->second.changed_hands < kLatestNews) {
      found->second.note_change_of_hands(now);
      changes_.suspect.insert(record.key);
    }
    return keep_death(found->second, record, now);
  }
  // A VM's old host passes on its arrival too, in case the new host dies before everyone has heard. It also
  // goes on passing on a death.
  const bool left = known != nullptr && known->host.boot == self_.boot && known->fate != VmFate::kRemoved;
  const bool other_boot = of_another_boot(record);
  // A VM that this host took for its own from before a reboot has been announced again.
  if (other_boot && record.fate == VmFate::kRunning && known != nullptr && known->fate == VmFate::kDead &&
      known->host == self_ && known->incarnation == record.incarnation &&
      record.version == known->version + kOverruling) {
    changes_.twin |= twins_.insert(record.host.boot).second;
  }
  AddressRecord kept = record;
  if (other_boot && record.fate == VmFate::kRunning && !record.is_awaited() &&
      !twins_.contains(record.host.boot)) {
    ++kept.version;
    kept.fate = VmFate::kDead;
    kept.since = now;
    kept.host = self_;
    kept.anchor = kRebooted;
    if (const auto own = claims_.find(record.key); own != claims_.end()) {
      // The address is in use again, so its last owner had died by the time that this one began.
      if (own->second.born != kNever) kept.since = own->second.born;
      store(kept, false, now);
      return announce(record.key, own->second, now);
    }
  }
  store(kept, left || other_boot || record.host.boot == self_.boot, now);
  defend(record.key, now);
}

void Directory::date_stored_changes(Time now) {
  for (auto& [key, known] : dossiers_) {
    if (known.has_had_other_owner && now - known.born > kLongestQueue && now - known.born < kUnknownAge / 2)
      known.changed_hands = known.born;
    // Its partners may still be asking what it has left, and only the earlier agent could look.
    if (known.record.is_seen_death() && known.record.host.boot == self_.boot &&
        now < known.record.since + kErrorDue)
      known.remains = SocketQuery::State::kBytesRemain;
  }
}

void Directory::note_leaving(AddressRecord record, Stage stage, Time now) {
  record.stage = stage;
  if (stage == Stage::kMissing || record.is_awaited()) record.since = now;
  take_notice(record, now);
}

void Directory::note_delivering(const AddressKey& key, bool delivers) {
  Dossier& known = dossiers_.at(key);
  if (std::exchange(known.delivers, delivers) != delivers && known.record.host.boot == self_.boot)
    changes_.records.push_back(known.notice());
}

void Directory::take_notice(const AddressRecord& notice, Time now) {
  const auto found = dossiers_.find(notice.key);
  if (found == dossiers_.end() || notice.fate != found->second.record.fate ||
      found->second.record.supersedes(notice))
    return;
  if (notice.fate == VmFate::kDead) note_delivering(notice.key, notice.stage == Stage::kDelivering);
  if (notice.fate != VmFate::kRunning) return;
  Dossier& known = found->second;
  const bool goes_missing = notice.stage == Stage::kMissing && !known.missing_since;
  if (!known.departed) known.departed_by = now;
  if (hosted_.contains(notice.key)) departed_.insert(notice.key);
  if (!known.departed && notice.is_awaited()) known.dumped = notice.since;
  if (std::exchange(known.departed, true) && !goes_missing) return;
  if (goes_missing) {
    known.missing_since = notice.since;
    changes_.suspect.insert(notice.key);
    index_if_adrift(known);
  }
  changes_.records.push_back(known.notice());
  note_news(known, known.record.host.boot == self_.boot);
}

void Directory::note_heard(const AddressKey& key, Time time) {
  const auto found = dossiers_.find(key);
  if (found == dossiers_.end()) return;
  found->second.heard = std::max(found->second.heard, time);
  index_if_adrift(found->second);
}

void Directory::note_silenced(const AddressKey& key, Time time) {
  Dossier& known = dossiers_.at(key);
  known.is_spent = true;
  if (known.silenced != kNever || time <= known.record.since + kClearlyOlder) return;
  known.silenced = time;
  changes_.suspect.insert(key);
}

void Directory::note_silent(const Endpoint& host, Time since, Time now) {
  for (const AddressKey& key : keys_naming(host.address)) {
    Dossier& known = dossiers_.at(key);
    if (!known.displaced || known.displaced->host.endpoint != host) continue;
    if (known.born >= since) {
      note_displaced_died(known, now);
    } else if (since - known.born < kLongestQueue) {
      // The host may have died before, if the last that was heard of it and its VM came out of a queue.
      known.note_change_of_hands(now);
      changes_.suspect.insert(key);
    }
  }
}

// It had died by the time that its successor began.
void Directory::note_displaced_died(Dossier& dossier, Time now) {
  AddressRecord death = *std::exchange(dossier.displaced, nullptr);
  death.fate = VmFate::kDead;
  death.since = dossier.born;
  death.version = 0;  // so that it outranks nothing
  keep_death(dossier, death, now);
}

void Directory::adopt(const Endpoint& host, const std::function<bool(const Address&)>& is_kept) {
  for (const AddressKey& key : keys_naming(host.address)) {
    Dossier& known = dossiers_.at(key);
    const bool its = known.record.host.endpoint == host || known.last_host == host ||
                     (known.death && known.death->host.endpoint == host);
    if (its && !known.is_passed_on && is_kept(key.address)) note_news(known, true);
  }
}

bool Directory::is_dead(const Resident& vm) const {
  return std::ranges::any_of(vm.keys, [&](const AddressKey& key) {
    const AddressRecord* known = find(key);
    return known != nullptr && known->incarnation == vm.incarnation && known->fate == VmFate::kDead &&
           !of_another_boot(*known) && (known->is_seen_death() || known->host.boot == self_.boot);
  });
}

bool Directory::is_contested(const AddressKey& key) const {
  const auto own = claims_.find(key);
  const AddressRecord* known = find(key);
  return own != claims_.end() && !own->second.died && !own->second.departed && known != nullptr &&
         own->second.vm.incarnation != known->incarnation;
}

bool Directory::of_another_boot(const AddressRecord& record) const {
  return record.host.is_other_boot_of(self_);
}

void Directory::conclude(const Resident& vm, VmFate fate, Time since, const std::optional<Anchor>& mark) {
  for (const AddressKey& key : vm.keys) {
    const auto own = claims_.find(key);
    if (own != claims_.end() && own->second.vm.incarnation == vm.incarnation && !own->second.died)
      claims_.erase(own);
    const AddressRecord* known = find(key);
    if (known == nullptr || known->fate != VmFate::kRunning || known->incarnation != vm.incarnation ||
        known->host.boot != self_.boot) {
      continue;
    }
    // One step up and no more, so that a late report never outranks a move or a successor.
    AddressRecord ended = *known;
    ++ended.version;
    ended.fate = fate;
    ended.since = since;
    ended.anchor = mark.value_or(ended.anchor);
    store(ended, true, since);
  }
}

// Takes in a record that has been outranked, if it is news of the death of an earlier owner.
void Directory::keep_death(Dossier& dossier, const AddressRecord& death, Time now) {
  if (!death.is_death_on_a_host() || death.incarnation == dossier.record.incarnation) return;
  // Of one death, the earlier date is its host's report, and the later was a presumption.
  if (dossier.death &&
      (dossier.death->incarnation == death.incarnation ? dossier.death->since <= death.since + kClearlyOlder
                                                       : dossier.death->since > death.since))
    return;
  dossier.death = std::make_shared<AddressRecord>(death);
  by_host_[death.host.endpoint.address].push_back(death.key);
  dossier.note_change_of_hands(now);  // its last packets may have waited in the same queue as this news
  dossier.predecessor_died = std::max(dossier.predecessor_died, death.since);
  changes_.suspect.insert(death.key);
  changes_.records.push_back(death);
  note_news(dossier, false);
}

void Directory::store(const AddressRecord& record, bool pass_on, Time now) {
  const auto [place, fresh] = dossiers_.try_emplace(record.key);
  Dossier& known = place->second;
  const AddressRecord last = fresh ? record : known.record;
  const bool reused = last.incarnation != record.incarnation;
  const bool rebooted = shows_reboot(record, known.record) && !fresh;
  if (fresh) known.born = record.since;
  if (fresh) known.changed_hands = now - record.since < kUnknownAge / 2 ? record.since : now;
  if (reused) note_next_owner(known, record, now);
  if (record.fate == VmFate::kRunning) known.born = std::min(known.born, record.since);
  const bool presumed = !reused && record.fate == VmFate::kDead && (rebooted || record.anchor == kRebooted);
  if (rebooted && last.fate == VmFate::kRunning && (reused || presumed))
    presume_ended(last.host, record.since, now);
  // The VM's own record must not begin the wait again, and a VM that has been announced since is in no doubt.
  known.reboot =
      presumed ? Reboot{record.since, known.reboot.by == kNever ? now : known.reboot.learned} : Reboot{};
  if (reused || record.fate == VmFate::kDead) changes_.suspect.insert(record.key);
  changes_.hosted |= record.host.boot == self_.boot || last.host.boot == self_.boot;
  changes_.records.push_back(record);
  if (last.host.endpoint != record.host.endpoint) known.last_host = last.host.endpoint;
  known.record = record;
  known.learned = known.dumped = now;
  known.was_in_transit = std::exchange(known.departed, false) || (!fresh && last.anchor == kVanished);
  known.silenced = kNever;
  known.delivers = false;
  known.is_spent = false;
  known.remains = SocketQuery::State::kRemainsUnknown;
  if (!presumed) known.missing_since.reset();
  if (reused || (record.anchor != kVanished && !presumed)) known.heard = kNever;
  known.is_passed_on = false;
  note_news(known, pass_on);

  if (fresh && record.key.tenant == kHostsTenant) ++moves_;
  if (fresh || last.host.endpoint != record.host.endpoint)
    by_host_[record.host.endpoint.address].push_back(record.key);
  if (record.fate == VmFate::kDead) by_death_.emplace(record.since, record.key);
  by_death_.erase(by_death_.begin(), by_death_.lower_bound({now - kLongestDrain, {}}));
  hosted_.erase(record.key);
  departed_.erase(record.key);
  if (record.fate == VmFate::kRunning && record.host.boot == self_.boot) hosted_.insert(record.key);
  record.is_awaited() ? void(awaited_.insert(record.key)) : void(awaited_.erase(record.key));
  index_if_adrift(known);
}

void Directory::note_next_owner(Dossier& dossier, const AddressRecord& next, Time now) {
  const AddressRecord& last = dossier.record;
  const bool rebooted = shows_reboot(next, last);
  dossier.born = next.since;
  dossier.note_change_of_hands(now);
  dossier.displaced.reset();
  // A death that was only presumed is taken back when that VM is announced again.
  if (dossier.death && dossier.death->incarnation == next.incarnation) {
    dossier.death.reset();
    dossier.predecessor_died = kNever;
  }
  if (last.is_death_on_a_host()) {
    dossier.death = std::make_shared<AddressRecord>(last);
    dossier.predecessor_died = last.since;
  } else if (dossier.missing_since || last.anchor == kVanished) {
    // Release 0.3.0 announces an orchestrator's number unhashed, so this may be the missing VM itself.
    if (next.incarnation >= kLeastChosenIncarnation || last.incarnation < kLeastChosenIncarnation)
      dossier.predecessor_died = dossier.missing_since.value_or(last.since);
  } else if (last.fate == VmFate::kRunning && !dossier.departed && next.since >= last.since) {
    // Unless its host has failed, the last owner may be the same VM, which has been registered anew.
    dossier.displaced = std::make_shared<AddressRecord>(last);
    if (rebooted || dossier.reboot.by != kNever) dossier.predecessor_died = next.since;
  }
}

// A rebooted host reports its VMs a few at a time. The first report stands for the rest until they come.
void Directory::presume_ended(const HostBoot& host, Time by, Time now) {
  if (host.boot == self_.boot || std::exchange(last_ended_, host) == host) return;
  for (const AddressKey& key : keys_naming(host.endpoint.address)) {
    Dossier& known = dossiers_.at(key);
    if (known.displaced && known.displaced->host == host && now - known.born < kLatestNews)
      note_displaced_died(known, now);
    if (known.record.host != host || known.record.fate != VmFate::kRunning || known.record.is_awaited())
      continue;
    known.reboot = {by, now};
    // One that had left may be running elsewhere, and gets the time to show that.
    if (known.departed) known.missing_since = known.missing_since.value_or(now);
    index_if_adrift(known);
    changes_.suspect.insert(key);
  }
}

void Directory::note_news(Dossier& dossier, bool pass_on) {
  dossier.is_passed_on |= pass_on;
  if (news_.empty() || news_.back() != dossier.record.key) news_.push_back(dossier.record.key);
}

void Directory::announce(const AddressKey& key, const OwnClaim& claim, Time now) {
  const AddressRecord* known = find(key);
  store({key, (known == nullptr ? 0 : known->version) + kOverruling, claim.vm.incarnation,
         claim.died ? VmFate::kDead : VmFate::kRunning,
         claim.died.value_or(std::max(claim.born, now - kUnknownAge)), self_, claim.vm.anchor},
        true, now);
  if (claim.departed && !claim.died) note_leaving(*find(key), Stage::kDeparted, now);
}

// True if the latest record is out of date, by what this host knows at first hand. No two hosts go on
// overruling each other: of two VMs only the younger does so, and for one VM or a dead one the defences run
// out.
bool Directory::outweighs(OwnClaim& claim, const AddressRecord& known) const {
  const bool same = known.incarnation == claim.vm.incarnation;
  const bool own = known.host.boot == self_.boot;
  if (known.fate == VmFate::kRemoved) claim.yielded = false;
  if (claim.yielded || (claim.departed && same && !own && !of_another_boot(known))) return false;
  if (known.fate != VmFate::kRunning) {
    if (claim.died && same) return !known.is_seen_death();
    if (claim.died) {
      return known.fate == VmFate::kDead && known.since + kClearlyOlder < claim.born &&
             claim.defences++ < kMostDefences;
    }
    return !same || known.fate == VmFate::kRemoved || of_another_boot(known) ||
           (!own && (claim.called_off || !known.is_seen_death()));
  }
  if (own) return !same || known.host != self_ || claim.died.has_value();
  if (same) return claim.certain && claim.defences++ < kMostDefences;
  // With no age to go by, the VM is announced once. If the other is younger and alive, its host will say so.
  const bool is_younger =
      claim.born == kNever ? claim.defences++ == 0 : known.since + kClearlyOlder < claim.born;
  if (is_younger && (!claim.died || claim.born == kNever || claim.defences++ < kMostDefences)) return true;
  claim.yielded = true;
  return false;
}

// Announces an address again if its record is out of date, as a boot without a network or a lost state folder
// can leave it, or a second agent with this one's address.
void Directory::defend(const AddressKey& key, Time now) {
  const auto found = claims_.find(key);
  if (found == claims_.end()) return;
  OwnClaim& claim = found->second;
  const AddressRecord& known = *find(key);
  if (known.incarnation == claim.vm.incarnation && known.fate == VmFate::kRunning) {
    claim.born = claim.born == kNever ? known.since : std::min(claim.born, known.since);
    claim.certain |= known.host.boot == self_.boot;
  }
  if (outweighs(claim, known)) {
    announce(key, claim, now);
  } else if ((claim.died || claim.departed) && known.host.boot != self_.boot) {
    claims_.erase(found);
  }
}

}  // namespace nearwire::fleet
