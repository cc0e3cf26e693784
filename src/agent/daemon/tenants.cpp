#include "agent/daemon/tenants.hpp"

#include "agent/broker/registry.hpp"
#include "agent/daemon/subjects.hpp"
#include "agent/daemon/tenants_file.hpp"
#include "agent/fleet/tenant_names.hpp"
#include "base/error.hpp"
#include "control/places.hpp"

namespace nearwire::agent {
namespace {

using control::Enrolment;

constexpr size_t kMostUnused = 2048;  // a container has two, for its name and its id

std::string by_name(const control::VmSpec& vm, const Tenants::Enrolments& enrolments) {
  if (!enrolments.empty()) return subject::kContainer + vm.name;
  return is_hosts(vm.netns) ? subject::kHost : subject::kVm + vm.name;
}

// A VM gets a number after a name that is taken. Release 0.4.0 did not keep the name that was asked for.
bool has_asked_for(const std::string& vm, const Enrolment& container, const std::string& name) {
  if (!container.own_name.empty() && container.own_name != name) return false;
  return vm == name || (vm.starts_with(name + "-") &&
                        vm.find_first_not_of("-0123456789", name.size()) == std::string::npos);
}

std::string name_asked_for(const control::VmSpec& vm, const Tenants::Enrolments& enrolments) {
  for (const Enrolment& each : enrolments) {
    if (!each.own_name.empty() && has_asked_for(vm.name, each, each.own_name)) return each.own_name;
  }
  return vm.name;
}

// A sidecar with a chosen id may join any other VM next.
std::set<std::string> own_ids_of(const Tenants::Enrolments& enrolments) {
  std::set<std::string> ids;
  for (const Enrolment& each : enrolments) {
    const std::string id = subject::of_holder(each.holder);
    if (!each.joined || subject::is_unique(id)) ids.insert(id);
  }
  return ids;
}

std::set<std::string> subjects_of(const control::VmSpec& vm, const Tenants::Enrolments& enrolments) {
  std::set subjects{by_name(vm, enrolments)};
  if (!enrolments.empty()) subjects.insert(subject::kContainer + name_asked_for(vm, enrolments));
  for (const Enrolment& each : enrolments) subjects.insert(subject::of_holder(each.holder));
  return subjects;
}

// What it would have with no declaration. A container's next run starts without a checkpoint's tenant.
std::string default_of(const Tenants::Enrolments& enrolments) {
  if (enrolments.empty()) return "";
  return std::ranges::any_of(enrolments, &Enrolment::brings_order) ? control::machines_tenant()
                                                                   : enrolments[0].vm.tenant;
}

void check_subject(const std::string& subject) {
  const auto is_of_kind = [&](std::string_view kind) { return subject.starts_with(kind) && subject != kind; };
  if (subject != subject::kHost && !is_of_kind(subject::kVm) && !is_of_kind(subject::kContainer) &&
      !is_of_kind(subject::kId))
    base::fail("'{}' is none of vm/NAME, container/NAME, id/ID and host", subject);
  if (std::ranges::any_of(subject, [](unsigned char letter) { return std::iscntrl(letter); }))
    base::fail("a subject may have no control characters");
}

}  // namespace

bool is_hosts(const std::string& netns) {
  std::error_code absent;
  return std::filesystem::equivalent(netns, "/proc/1/ns/net", absent);
}

Tenants::Tenants(RecordTable& table, const Registry& registry, const Records& stored)
    : table_(table), registry_(registry) {
  for (const Declaration& each : stored.tenants) {
    declarations_[each.subject] = each;
    last_serial_ = std::max(last_serial_, each.serial);
  }
  for (const Declaration& each : declarations_of_grants(stored.grants)) store(each);
  for (const auto& [key, row] : base::Table::Rows(table_.table().rows())) {
    if (key.starts_with(RecordTable::kGrants)) table_.erase(key);
  }
}

std::optional<std::string> Tenants::tenant_of(const control::VmSpec& vm, const Enrolments& enrolments) const {
  std::set<std::string> declared;
  if (std::ranges::any_of(enrolments, &Enrolment::brings_order)) declared.insert(vm.tenant);
  // A container is in no doubt because of its name if it names its tenant, is registered already, or has had
  // this tenant under its id.
  const Vm* const known = enrolments.empty() ? nullptr : registry_.in_namespace(enrolments[0].netns_cookie);
  const auto had_it = [&](const std::string& id) {
    return find(id) != nullptr && find(id)->tenant == vm.tenant;
  };
  const bool is_settled = std::ranges::any_of(enrolments, &Enrolment::chose_tenant) ||
                          (known != nullptr && !known->enrolments.empty()) ||
                          std::ranges::any_of(own_ids_of(enrolments), had_it);
  const Declaration* earlier = nullptr;
  for (const std::string& each : subjects_of(vm, enrolments)) {
    const Declaration* const found = find(each);
    if (found == nullptr) continue;
    if (found->holds) {
      declared.insert(found->tenant);
    } else if (found->tenant != vm.tenant && !subject::is_unique(each) &&
               !(is_settled && each.starts_with(subject::kContainer))) {
      earlier = found;
    }
  }
  if (declared.size() == 1) return *declared.begin();
  if (earlier != nullptr) declared.insert(earlier->tenant);
  // The runtime could not tell the operator's annotation from the image's.
  if (declared.empty() && vm.tenant.starts_with(control::tenant_of_its_own("")) && !enrolments.empty())
    declared.insert(control::machines_tenant());
  if (declared.empty()) return std::nullopt;
  return fleet::unknown_tenant(fleet::key_of_tenant(*declared.begin()));
}

void Tenants::declare(const control::VmSpec& vm, const Enrolments& enrolments) {
  // The default frees the VM's own name, but not one that it has asked for and another has.
  const bool is_default = vm.tenant == default_of(enrolments);
  for (const std::string& id : own_ids_of(enrolments)) {
    const Declaration* const known = find(id);
    if (!subject::is_unique(id) && known != nullptr && known->tenant == vm.tenant) continue;
    if (!subject::is_unique(id) && is_default && name_asked_for(vm, enrolments) == vm.name) {
      erase(id);
    } else {
      put({id, vm.tenant, subject::is_unique(id)});
    }
  }
  guard_name(vm, enrolments);
  const std::string name = by_name(vm, enrolments);
  if (const Declaration* const known = find(name); known == nullptr || known->tenant != vm.tenant) {
    if (is_default && name != subject::kHost) {
      erase(name);
    } else {
      put({name, vm.tenant, name == subject::kHost});
    }
  }
  forget_oldest();
}

void Tenants::guard_name(const control::VmSpec& container, const Enrolments& enrolments) {
  const std::string name = name_asked_for(container, enrolments);
  const Declaration* const known = find(subject::kContainer + name);
  if (enrolments.empty() || container.tenant == default_of(enrolments) || (known != nullptr && known->holds))
    return;
  if (known == nullptr) put({subject::kContainer + name, container.tenant, false});
  for (const auto& member : registry_.members()) {
    const auto& vm = member.second;
    if (vm->enrolments.empty() || vm->netns_cookie == enrolments[0].netns_cookie ||
        vm->spec.tenant != default_of(vm->enrolments) ||
        std::ranges::none_of(vm->enrolments,
                             [&](const Enrolment& each) { return has_asked_for(vm->spec.name, each, name); }))
      continue;
    for (const std::string& id : own_ids_of(vm->enrolments)) {
      if (find(id) == nullptr) put({id, vm->spec.tenant, false});
    }
  }
  forget_oldest();
}

int64_t Tenants::serial_of(const std::string& tenant, const Enrolments& enrolments) const {
  int64_t latest = 0;
  for (const std::string& id : own_ids_of(enrolments)) {
    const Declaration* const known = find(id);
    if (known != nullptr && known->tenant == tenant) latest = std::max(latest, known->serial);
  }
  return latest;
}

// What the operator has set for a chosen id stays, since that may be another container's.
void Tenants::note_restore(const control::VmSpec& container, const Enrolments& enrolments) {
  const auto restored = std::ranges::find_if(enrolments, &Enrolment::brings_order);
  if (restored == enrolments.end()) return;
  for (const std::string& id : own_ids_of(enrolments)) {
    const Declaration* const known = find(id);
    const bool is_unique = subject::is_unique(id);
    if (known == nullptr || !known->holds || (is_unique && known->serial < restored->order_stamp))
      store({id, container.tenant, is_unique, restored->order_stamp});
  }
}

void Tenants::note_removal(const std::string& name) {
  const Declaration* const known = find(subject::kVm + name);
  if (known != nullptr && known->holds) put({known->subject, known->tenant, false});
}

void Tenants::set(const std::string& subject, const std::string& tenant) {
  check_subject(subject);
  check_name("tenant", tenant);
  put({subject, tenant, true});
}

void Tenants::unset(const std::string& subject) {
  check_subject(subject);
  erase(subject);
}

std::vector<Declaration> Tenants::all() const {
  std::vector<Declaration> list;
  for (const auto& [subject, each] : declarations_) list.push_back(each);
  return list;
}

const Declaration* Tenants::find(const std::string& subject) const {
  const auto found = declarations_.find(subject);
  return found != declarations_.end() ? &found->second : nullptr;
}

void Tenants::put(Declaration declaration) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  declaration.serial = std::max<int64_t>(now / std::chrono::microseconds(1), last_serial_ + 1);
  store(declaration);
}

void Tenants::store(const Declaration& declaration) {
  last_serial_ = std::max(last_serial_, declaration.serial);
  declarations_[declaration.subject] = declaration;
  table_.put(RecordTable::key_of(declaration), declaration);
}

void Tenants::erase(const std::string& subject) {
  if (const auto taken = declarations_.extract(subject)) table_.erase(RecordTable::key_of(taken.mapped()));
}

// Nothing says when a container has gone for good. What the operator has set for a name stays.
void Tenants::forget_oldest() {
  if (declarations_.size() <= kMostUnused) return;
  std::set<std::string> in_use{subject::kHost};
  for (const auto& [name, vm] : registry_.members()) in_use.merge(subjects_of(vm->spec, vm->enrolments));
  std::multimap<int64_t, std::string> unused;  // by serial
  for (const auto& [name, each] : declarations_) {
    if (!in_use.contains(name) && (!each.holds || subject::is_unique(name)))
      unused.emplace(each.serial, name);
  }
  while (unused.size() > kMostUnused) erase(unused.extract(unused.begin()).mapped());
}

}  // namespace nearwire::agent
