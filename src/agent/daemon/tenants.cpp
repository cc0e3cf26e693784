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

std::set<std::string> subjects_of(const control::VmSpec& vm, const Tenants::Enrolments& enrolments) {
  std::set subjects{by_name(vm, enrolments)};
  for (const Enrolment& each : enrolments) subjects.insert(subject::of_holder(each.holder));
  return subjects;
}

// Whether the VM has got a number after that name, which was taken.
bool has_asked_for(const std::string& vm, const std::string& name) {
  return vm.starts_with(name + "-") && vm.find_first_not_of("-0123456789", name.size()) == std::string::npos;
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
  for (const Declaration& each : declarations_of_grants(stored.grants)) put(each);
  for (const auto& [key, row] : base::Table::Rows(table_.table().rows())) {
    if (key.starts_with(RecordTable::kGrants)) table_.erase(key);
  }
}

std::optional<std::string> Tenants::tenant_of(const control::VmSpec& vm, const Enrolments& enrolments) const {
  std::set<std::string> declared;
  if (std::ranges::any_of(enrolments, &Enrolment::brings_order)) declared.insert(vm.tenant);
  for (const Enrolment& each : enrolments) {
    const auto found = declarations_.find(subject::kContainer + each.own_name);
    if (found != declarations_.end() && found->second.holds && has_asked_for(vm.name, each.own_name))
      declared.insert(found->second.tenant);
  }
  // A container that names its tenant, or is registered already, is in no doubt because of its name.
  const Vm* const known = enrolments.empty() ? nullptr : registry_.in_namespace(enrolments[0].netns_cookie);
  const bool is_settled = std::ranges::any_of(enrolments, &Enrolment::chose_tenant) ||
                          (known != nullptr && !known->enrolments.empty());
  const Declaration* earlier = nullptr;
  for (const std::string& each : subjects_of(vm, enrolments)) {
    const auto found = declarations_.find(each);
    if (found == declarations_.end()) continue;
    if (found->second.holds) {
      declared.insert(found->second.tenant);
    } else if (found->second.tenant != vm.tenant && !(is_settled && each.starts_with(subject::kContainer))) {
      earlier = &found->second;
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

void Tenants::declare(const control::VmSpec& vm, const Enrolments& enrolments, bool is_restored) {
  std::set subjects{by_name(vm, enrolments)};
  for (const Enrolment& each : enrolments) {
    // A sidecar with the same id may join any other VM next.
    const std::string id = subject::of_holder(each.holder);
    if (!each.joined || subject::is_unique(id)) subjects.insert(id);
  }
  for (const std::string& each : subjects) {
    const auto found = declarations_.find(each);
    if (found != declarations_.end() && (found->second.tenant == vm.tenant ||
                                         (is_restored && found->second.holds && !subject::is_unique(each))))
      continue;
    if (subject::is_unique(each) || vm.tenant != default_of(enrolments)) {
      put({each, vm.tenant, subject::is_unique(each)});
    } else {
      erase(each);
    }
  }
  forget_oldest();
}

void Tenants::note_removal(const std::string& name) {
  const auto found = declarations_.find(subject::kVm + name);
  if (found != declarations_.end() && found->second.holds) put({found->first, found->second.tenant, false});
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

void Tenants::put(Declaration declaration) {
  declaration.serial = ++last_serial_;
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
  std::map<int64_t, std::string> unused;  // by serial
  for (const auto& [name, each] : declarations_) {
    if (!in_use.contains(name) && (!each.holds || subject::is_unique(name))) unused[each.serial] = name;
  }
  while (unused.size() > kMostUnused) erase(unused.extract(unused.begin()).mapped());
}

}  // namespace nearwire::agent
