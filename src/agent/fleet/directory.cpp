#include "agent/fleet/directory.hpp"

#include <algorithm>

namespace nearwire::fleet {
namespace {

constexpr Time kClockGrain = 20ms;  // the kernel times a socket in ticks of up to 10 ms
// So soon after a death, what comes from the address may be from the dead VM's kernel: a container's answers
// until its link is removed.
constexpr Time kFresh = 500ms;
// Or it is from a next owner, whose announcement has been lost. By this long after the death, that has been
// repeated several times.
constexpr Time kAwaitingOwner = 2 * kFresh;
constexpr uint64_t kOverruling = 2;  // steps of a version: above an end that is on its way

}  // namespace

void Directory::claim(const Resident& vm, uint64_t version, Time now) {
  for (const Key& key : vm.keys) {
    residents_[key] = vm;
    if (version != 0 || find(key) == nullptr) {
      announce(key, vm, version, now);
    } else {
      defend(key, now);
    }
  }
}

void Directory::release(const Resident& vm) {
  for (const Key& key : vm.keys) {
    const auto found = residents_.find(key);
    if (found != residents_.end() && found->second.incarnation == vm.incarnation) residents_.erase(found);
  }
}

void Directory::end(const Resident& vm, Fate fate, Time now) {
  release(vm);
  for (const Key& key : vm.keys) {
    const Record* known = find(key);
    if (known == nullptr || known->fate != Fate::kRunning || known->incarnation != vm.incarnation ||
        known->host.boot != self_.boot) {
      continue;
    }
    // One step up and no more, so that a late report never outranks a move or a successor.
    Record ended = *known;
    ++ended.version;
    ended.fate = fate;
    ended.since = now;
    store(ended, true, now);
  }
}

void Directory::merge(const Record& record, Time now) {
  const Record* known = find(record.key);
  if (known != nullptr && !record.supersedes(*known)) return;
  // A VM's old host passes on its arrival too, in case the new host dies before everyone has heard.
  const bool left = known != nullptr && known->host.boot == self_.boot && known->fate == Fate::kRunning;
  const bool other_boot = of_another_boot(record);
  // A VM that this host took for its own from before a reboot has been announced again.
  if (other_boot && record.fate == Fate::kRunning && known != nullptr && known->fate == Fate::kDead &&
      known->host == self_ && known->incarnation == record.incarnation &&
      record.version == known->version + kOverruling) {
    changes_.twin |= twins_.insert(record.host.boot).second;
  }
  Record kept = record;
  if (other_boot && record.fate == Fate::kRunning && !twins_.contains(record.host.boot)) {
    ++kept.version;
    kept.fate = Fate::kDead;
    kept.since = now;
    kept.host = self_;  // which tells everyone that the death is only presumed
    const auto resident = residents_.find(record.key);
    if (resident != residents_.end() && resident->second.incarnation == record.incarnation) {
      store(kept, false, now);
      return announce(record.key, resident->second, 0, now);
    }
  }
  store(kept, left || other_boot || record.host.boot == self_.boot, now);
  defend(record.key, now);
}

void Directory::note_missing(const Record& record, Time now) {
  const auto found = entries_.find(record.key);
  if (found == entries_.end() || found->second.missing_since) return;
  if (record.fate != Fate::kRunning || found->second.record.supersedes(record)) return;
  found->second.missing_since = now;
  changes_.suspect.insert(record.key);
}

void Directory::adopt(const Endpoint& host) {
  for (auto& [key, entry] : entries_) {
    const bool passed_on = entry.logged != 0 && !log_.at(entry.logged).for_its_host;
    if (entry.record.host.endpoint == host && !passed_on) log(entry, false);
  }
}

void Directory::remind(const Endpoint& host) {
  for (auto& [key, entry] : entries_) {
    if (entry.record.host.endpoint == host && entry.logged == 0) log(entry, true);
  }
}

void Directory::drop(const std::function<bool(const Record&)>& unwanted) {
  std::erase_if(entries_, [&](const auto& item) {
    const bool dropped = unwanted(item.second.record);
    if (dropped) log_.erase(item.second.logged);
    return dropped;
  });
}

void Directory::read_log(Message& message) const {
  message.through = log_end_;
  for (auto next = log_.upper_bound(message.after); next != log_.end(); ++next) {
    if (message.records.size() == kRecordsPerMessage) {
      message.through = next->first - 1;
      return;
    }
    const Record& record = *find(next->second.key);
    if (!next->second.for_its_host || record.host.endpoint == message.to) message.records.push_back(record);
  }
}

const Record* Directory::find(const Key& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? nullptr : &found->second.record;
}

std::vector<Record> Directory::select(const std::function<bool(const Record&)>& wanted) const {
  std::vector<Record> records;
  for (const auto& [key, entry] : entries_) {
    if (wanted(entry.record)) records.push_back(entry.record);
  }
  return records;
}

std::vector<Record> Directory::hosted() const {
  std::vector<Record> records;
  for (const auto& [place, logged] : log_) {
    const Record& record = *find(logged.key);
    if (record.host.boot == self_.boot && record.fate == Fate::kRunning) records.push_back(record);
  }
  return records;
}

std::optional<Time> Directory::missing_since(const Key& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? std::nullopt : found->second.missing_since;
}

Ruling Directory::ruling(const Key& key, Time now) const {
  const auto found = entries_.find(key);
  if (found == entries_.end()) return {};
  const Record& record = found->second.record;
  const auto resident = residents_.find(key);
  // Two hosts use one address, and the record is about the other's VM.
  if (resident != residents_.end() && resident->second.incarnation != record.incarnation) return {};
  if (const Reboot& reboot = found->second.reboot; now < reboot.learned + kFresh) {
    return {.reset_before = reboot.by, .pending = now < reboot.learned + kSettling, .presumed = true};
  }
  if (record.fate == Fate::kRunning) {
    return {.reset_before = std::min(found->second.predecessor_died + kFresh, record.since - kClockGrain),
            .challenge_before = record.since + kClockGrain};
  }
  if (record.fate == Fate::kRemoved) return {};
  const bool presumed = found->second.presumed;
  if (now < found->second.learned + kSettling) return {.pending = true, .presumed = presumed};
  if (presumed)
    return {.reset_before = record.since, .reset_connecting = now < record.since + kFresh, .presumed = true};
  const Time final_at = record.since + kAwaitingOwner;
  return {.reset_before = record.since + (now < final_at ? kClockGrain : kFresh), .final_at = final_at};
}

bool Directory::is_dead(const Resident& vm) const {
  return std::ranges::any_of(vm.keys, [&](const Key& key) {
    const Record* known = find(key);
    return known != nullptr && known->incarnation == vm.incarnation && known->fate == Fate::kDead &&
           !of_another_boot(*known);
  });
}

bool Directory::of_another_boot(const Record& record) const {
  return record.host.endpoint == self_.endpoint && record.host.boot != self_.boot;
}

void Directory::store(const Record& record, bool pass_on, Time now) {
  const auto [place, fresh] = entries_.try_emplace(record.key);
  Entry& entry = place->second;
  const bool reused = !fresh && entry.record.incarnation != record.incarnation;
  const bool rebooted =
      record.host.endpoint == entry.record.host.endpoint && record.host != entry.record.host;
  if (reused) entry.predecessor_died = entry.record.fate == Fate::kDead ? entry.record.since : kNever;
  // An agent that was held up may have missed the news of that death.
  if (reused && rebooted && entry.record.fate == Fate::kRunning) entry.predecessor_died = record.since;
  entry.presumed = !fresh && !reused && record.fate == Fate::kDead && rebooted;
  if (rebooted && entry.record.fate == Fate::kRunning && (reused || entry.presumed))
    presume_ended(entry.record.host, record.since, now);
  if (reused || record.fate == Fate::kDead) changes_.suspect.insert(record.key);
  changes_.hosted |= record.host.boot == self_.boot || entry.record.host.boot == self_.boot;
  changes_.records.push_back(record);
  entry.record = record;
  entry.learned = now;
  // Its own record must not begin the wait again, nor does the doubt concern a VM that has been announced
  // since.
  if (entry.presumed && now < entry.reboot.learned + kFresh) entry.learned = entry.reboot.learned;
  entry.reboot = {};
  entry.missing_since.reset();
  log_.erase(std::exchange(entry.logged, 0));
  if (pass_on) log(entry, false);
}

// A rebooted host reports its VMs a few at a time. The first report stands for the rest until they come.
void Directory::presume_ended(const Host& host, Time by, Time now) {
  if (host.boot == self_.boot || std::exchange(last_ended_, host) == host) return;
  for (auto& [key, entry] : entries_) {
    if (entry.record.host != host || entry.record.fate != Fate::kRunning) continue;
    entry.reboot = {by, now};
    changes_.suspect.insert(key);
  }
}

void Directory::log(Entry& entry, bool for_its_host) {
  log_.erase(entry.logged);
  entry.logged = ++log_end_;
  log_.emplace(entry.logged, Logged{entry.record.key, for_its_host});
}

void Directory::announce(const Key& key, const Resident& vm, uint64_t version, Time now) {
  Record record{key, version, vm.incarnation, Fate::kRunning, now, self_, vm.anchor};
  if (const Record* known = find(key)) {
    record.version = std::max(version, known->version + kOverruling);
    if (known->incarnation == vm.incarnation) record.since = known->since;
  }
  store(record, true, now);
}

// Announces a resident again if the record for its address is out of date, as a slow clock or a lost state
// folder can leave it, or a second agent with this one's address. No two hosts keep answering each other so.
void Directory::defend(const Key& key, Time now) {
  const auto resident = residents_.find(key);
  if (resident == residents_.end()) return;
  const Resident& vm = resident->second;
  const Record& known = *find(key);
  const bool readdressed =
      known.fate == Fate::kRunning && known.host.boot == self_.boot && known.host != self_;
  if (known.incarnation < vm.incarnation ||
      (known.incarnation == vm.incarnation && (known.fate == Fate::kRemoved || readdressed ||
                                               (known.fate == Fate::kDead && of_another_boot(known))))) {
    announce(key, vm, 0, now);
  }
}

}  // namespace nearwire::fleet
