// How a Directory finds its dossiers, and forgets the old ones.
#include <algorithm>

#include "agent/fleet/directory.hpp"

namespace nearwire::fleet {

Standing Directory::Dossier::standing() const {
  if (missing_since) return Standing::kMissing;
  if (record.anchor == kVanished) return Standing::kGivenUp;
  if (reboot.by != kNever) return Standing::kOutlived;
  if (record.fate == VmFate::kRunning) return departed ? Standing::kDeparted : Standing::kRunning;
  return record.fate == VmFate::kDead ? Standing::kDead : Standing::kRemoved;
}

AddressRecord Directory::Dossier::notice() const {
  AddressRecord made = record;
  if (record.fate == VmFate::kDead) {
    made.stage = delivers ? Stage::kDelivering : Stage::kDelivered;
    return made;
  }
  made.stage = missing_since ? Stage::kMissing : Stage::kDeparted;
  made.since = missing_since.value_or(record.is_awaited() ? dumped : record.since);
  return made;
}

void Directory::Dossier::add_records(std::vector<AddressRecord>& records) const {
  if (death) records.push_back(*death);
  records.push_back(record);
  if (departed) records.push_back(notice());
}

uint64_t Directory::Dossier::digest() const {
  const std::array<uint64_t, 7> parts{record.version,
                                      record.incarnation,
                                      record.host.boot,
                                      static_cast<uint64_t>(record.fate),
                                      departed ? 1U : 0U,
                                      missing_since ? 1U : 0U,
                                      death ? death->incarnation : 0};
  return hash_of({reinterpret_cast<const char*>(parts.data()), sizeof parts});
}

bool Directory::Dossier::names(const Address& host) const {
  return record.host.endpoint.address == host || (last_host && last_host->address == host) ||
         (death && death->host.endpoint.address == host) ||
         (displaced && displaced->host.endpoint.address == host);
}

const Directory::Dossier* Directory::dossier(const AddressKey& key) const {
  const auto found = dossiers_.find(key);
  return found == dossiers_.end() ? nullptr : &found->second;
}

const AddressRecord* Directory::find(const AddressKey& key) const {
  const Dossier* known = dossier(key);
  return known == nullptr ? nullptr : &known->record;
}

const AddressRecord* Directory::move_from(const Address& address) const {
  const AddressRecord* last = find({kHostsTenant, address});
  return last != nullptr && last->host.endpoint.address != address ? last : nullptr;
}

Directory::Dossiers Directory::with_address(const Address& address) const {
  Dossiers found;
  for (auto next = dossiers_.lower_bound({0, address});
       next != dossiers_.end() && next->first.address == address; ++next) {
    if (next->first.tenant != kHostsTenant) found.push_back(&next->second);
  }
  return found;
}

bool Directory::has_any_near(const Address& address) const {
  const ptrdiff_t shared = address.family() == AF_INET ? 14 : 6;  // bytes
  AddressKey first;
  std::copy_n(address.bytes.begin(), shared, first.address.bytes.begin());
  const auto next = dossiers_.lower_bound(first);
  return next != dossiers_.end() &&
         std::equal(address.bytes.begin(), address.bytes.begin() + shared, next->first.address.bytes.begin());
}

std::vector<AddressKey> Directory::keys_naming(const Address& host) const {
  const auto found = by_host_.find(host);
  if (found == by_host_.end()) return {};
  std::vector<AddressKey> keys = found->second;
  std::ranges::sort(keys, ByAddress());
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
  std::erase_if(keys, [&](const AddressKey& key) {
    const Dossier* known = dossier(key);
    return known == nullptr || !known->names(host);
  });
  return keys;
}

Directory::Dossiers Directory::on_host(const Address& host) const {
  Dossiers found;
  for (const AddressKey& key : keys_naming(host)) {
    const Dossier* known = dossier(key);
    if (known->record.host.endpoint.address == host) found.push_back(known);
  }
  return found;
}

std::vector<AddressRecord> Directory::hosted() const {
  std::vector<AddressRecord> records;
  records.reserve(hosted_.size());
  for (const AddressKey& key : hosted_) records.push_back(*find(key));
  return records;
}

std::vector<AddressRecord> Directory::departures() const {
  std::vector<AddressRecord> records;
  records.reserve(departed_.size());
  for (const AddressKey& key : departed_) records.push_back(*find(key));
  return records;
}

std::vector<AddressRecord> Directory::awaited() const {
  std::vector<AddressRecord> records;
  for (const AddressKey& key : awaited_) {
    if (!dossier(key)->missing_since) records.push_back(*find(key));
  }
  return records;
}

std::vector<AddressKey> Directory::vacant(Time now) const {
  std::vector<AddressKey> keys;
  for (auto next = by_death_.upper_bound({now - kLongestDrain, {}}); next != by_death_.end(); ++next) {
    const AddressRecord* known = find(next->second);
    if (known != nullptr && known->fate == VmFate::kDead) keys.push_back(known->key);
  }
  return keys;
}

void Directory::index_if_adrift(const Dossier& dossier) {
  if (dossier.is_adrift() && dossier.heard != kNever) heard_adrift_.insert(dossier.record.key);
}

Directory::Dossiers Directory::adrift_and_heard_since(Time time) {
  Dossiers found;
  std::erase_if(heard_adrift_, [&](const AddressKey& key) {
    const Dossier* known = dossier(key);
    if (known == nullptr || !known->is_adrift() || known->heard <= time) return true;
    found.push_back(known);
    return false;
  });
  return found;
}

std::optional<AddressKey> Directory::visit(const std::function<void(const Dossier&)>& show,
                                           const AddressKey& from, size_t most) const {
  auto next = dossiers_.lower_bound(from);
  for (; next != dossiers_.end() && most > 0; ++next, --most) show(next->second);
  return next == dossiers_.end() ? std::nullopt : std::optional(next->first);
}

// A host never forgets an address that it has left, which its own settings may still name as another's.
void Directory::drop_old(Time time, size_t calls, const std::function<bool(const Dossier&)>& is_needed) {
  for (size_t left = (by_host_.size() + calls - 1) / calls; left > 0 && !by_host_.empty(); --left) {
    const auto next = by_host_.upper_bound(last_dropped_);
    last_dropped_ = (next == by_host_.end() ? by_host_.begin() : next)->first;
    drop(last_dropped_, [&](const AddressRecord& record) {
      if (!is_needed(*dossier(record.key))) return true;
      if (record.is_awaited()) return dossier(record.key)->restore_due() < time;
      return record.fate != VmFate::kRunning && record.since < time &&
             (record.key.tenant != kHostsTenant || record.host.boot != self_.boot);
    });
  }
}

void Directory::drop_host(const Endpoint& host) {
  drop(host.address, [&](const AddressRecord& record) {
    return record.fate == VmFate::kRunning && record.host.endpoint == host && !record.is_awaited();
  });
}

void Directory::drop(const Address& host, const std::function<bool(const AddressRecord&)>& unwanted) {
  std::vector<AddressKey> keys = keys_naming(host);
  std::erase_if(keys, [&](const AddressKey& key) {
    Dossier& known = dossiers_.at(key);
    if (known.death && unwanted(*known.death)) known.death.reset();
    const auto own = claims_.find(key);
    if (!unwanted(known.record) || (own != claims_.end() && !own->second.died)) return false;
    if (own != claims_.end()) claims_.erase(own);
    if (key.tenant == kHostsTenant) --moves_;
    news_.push_back(key);
    hosted_.erase(key);
    departed_.erase(key);
    awaited_.erase(key);
    heard_adrift_.erase(key);
    dossiers_.erase(key);
    return true;
  });
  by_host_.erase(host);
  if (!keys.empty()) by_host_.emplace(host, std::move(keys));
}

}  // namespace nearwire::fleet
