#include "agent/daemon/orders.hpp"

#include "base/log.hpp"
#include "control/places.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using control::Enrolment;
using control::without;
using Names = std::vector<std::string>;

constexpr size_t kMostEndedGrants = 1024;

Names holders_of(const Orders::Enrolments& enrolments) {
  Names holders;
  std::ranges::transform(enrolments, std::back_inserter(holders), &Enrolment::holder);
  return holders;
}

bool is_random(const std::string& id) {
  constexpr size_t kRandomIdSize = 64;
  return id.size() == kRandomIdSize && id.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// A runtime's holder is ROOT:ID, and the plugin's is ID/INTERFACE. An id that is not random means something
// only under its root.
Names ids_of(Names holders) {
  for (std::string& holder : holders) {
    const size_t colon = holder.rfind(':');
    if (colon == std::string::npos) {
      holder = holder.substr(0, holder.rfind('/'));
    } else if (is_random(holder.substr(colon + 1))) {
      holder = holder.substr(colon + 1);
    }
  }
  return holders;
}

// Empty if there is none.
std::string common_id(const Names& holders, const Orders::Enrolments& enrolments) {
  const Names ids = ids_of(holders);
  const auto found = std::ranges::find_first_of(ids, ids_of(holders_of(enrolments)));
  return found != ids.end() ? *found : "";
}

bool is_numbered(const std::string& vm, const std::string& name) {
  return vm.starts_with(name + "-") && vm.find_first_not_of("-0123456789", name.size()) == std::string::npos;
}

// Without the numbers that a VM's name gets if it is taken.
std::string name_asked_for(const std::string& vm, const Orders::Enrolments& enrolments) {
  for (const Enrolment& each : enrolments) {
    if (is_numbered(vm, each.own_name)) return each.own_name;
  }
  return vm;
}

// What the container would have with no order. Its next run starts without a checkpoint's tenant.
std::string tenant_given_to(const Orders::Enrolments& enrolments) {
  if (enrolments.empty()) return "";
  return std::ranges::any_of(enrolments, &Enrolment::brings_order) ? control::machines_tenant()
                                                                   : enrolments[0].vm.tenant;
}

// It says only that its container replaces no namesake.
Grant exemption_for(const Orders::Enrolments& enrolments) {
  return {"", enrolments[0].vm.tenant, holders_of(enrolments), enrolments[0].vm.tenant};
}

bool is_exemption(const Grant& grant) {
  return grant.name.empty() && grant.tenant == grant.given;
}

bool is_hosts(const std::string& netns) {
  std::error_code absent;
  return std::filesystem::equivalent(netns, "/proc/1/ns/net", absent);
}

Names addresses_in(const std::string& netns) {
  return sockets::addresses_of_netns(sockets::open_netns(netns).get());
}

}  // namespace

// Release 0.4.0 kept no orders, but a tenant that no runtime gave can only be the operator's.
Orders::Orders(RecordTable& table, const Registry& registry, const Records& stored)
    : table_(table), registry_(registry) {
  for (const Order& order : stored.orders) orders_[order.netns_cookie] = order;
  for (const Grant& grant : stored.grants) grants_[RecordTable::key_of(grant)] = grant;
  // An earlier build did not mark the host's grant.
  for (const VmRecord& vm : stored.vms) {
    const Grant* const known = vm.enrolments.empty() ? grant_of(vm.spec.name) : nullptr;
    if (known == nullptr || grant_of_host() != nullptr || !is_hosts(vm.spec.netns)) continue;
    Grant grant = *known;
    grant.is_hosts = true;
    put(grant);
  }
  if (stored.has_orders) return;
  living_ = stored.vms.size() + stored.released.size();
  for (const auto* list : {&stored.vms, &stored.released}) {
    for (const VmRecord& vm : *list) {
      const std::string given = vm.enrolments.empty() ? "" : vm.enrolments[0].vm.tenant;
      if (vm.discovered || vm.spec.tenant == given) continue;
      note(vm, true);
      if (vm.enrolments.empty()) converted_.insert(vm.netns_cookie);
    }
  }
  table_.put("has_orders", true);
}

void Orders::note(const VmRecord& vm, bool names_tenant) {
  // A VM that is no container may have taken its tenant over from discovery.
  const bool had_tenant =
      with_tenant(vm.netns_cookie) != nullptr || (vm.enrolments.empty() && !vm.spec.tenant.empty());
  if (names_tenant || (had_tenant && vm.enrolments.empty() && grant_of(vm.spec.name) != nullptr))
    note_grant(vm);
  if (vm.netns_cookie == 0) return;  // it has a kernel of its own
  Order order{vm.netns_cookie, vm.spec.netns, vm.spec.name, names_tenant || had_tenant, vm.spec.tenant};
  Names automatic = vm.spec.addresses;
  if (!vm.enrolments.empty()) {
    order.holders = holders_of(vm.enrolments);
    order.pid = vm.spec.pid;
    automatic = vm.enrolments[0].vm.addresses;
  } else if (registry_.members().contains(vm.spec.name) && is_hosts(vm.spec.netns)) {
    automatic = addresses_in(vm.spec.netns);
  } else if (!order.has_tenant) {
    return;
  }
  order.added = without(vm.spec.addresses, automatic);
  order.dropped = without(automatic, vm.spec.addresses);
  put(order);
  forget_ended();
}

void Orders::complete_conversion(const VmRecord& vm) {
  if (converted_.erase(vm.netns_cookie) == 0) return;
  const Order* const order = with_tenant(vm.netns_cookie);
  if (order != nullptr && order->holders.empty() && order->tenant == vm.spec.tenant) note_grant(vm);
}

void Orders::note_grant(const VmRecord& vm) {
  const std::string given = tenant_given_to(vm.enrolments);
  const bool is_default = vm.spec.tenant == given;
  Grant grant{vm.spec.name, vm.spec.tenant, holders_of(vm.enrolments), given};
  grant.is_hosts = is_hosts(vm.spec.netns);
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  grant.stamp = std::max<int64_t>(now / std::chrono::microseconds(1), stamp_of(vm.enrolments) + 1);
  const Grant* const known = vm.enrolments.empty() ? grant_of(vm.spec.name) : nullptr;
  if (known != nullptr && known->tenant == grant.tenant && known->is_hosts == grant.is_hosts &&
      !known->has_stopped)
    return;
  erase_grants([&](const Grant& each) {
    return !common_id(each.holders, vm.enrolments).empty() || (grant.is_hosts && each.is_hosts) ||
           (is_default && &each == known);
  });
  const std::string asked = name_asked_for(vm.spec.name, vm.enrolments);
  if (!vm.enrolments.empty()) grant.aliases = {asked};
  if (!is_default) put(grant);
  if (vm.enrolments.empty()) return;
  if (is_default) {
    release_name(vm.spec.name);
    if (asked != vm.spec.name) put(exemption_for(vm.enrolments));
    // A pod's default depends on which member starts first, so its order is kept, by its ids alone.
    if (std::ranges::any_of(vm.enrolments, &Enrolment::is_infra))
      put(Grant{.name = "", .tenant = grant.tenant, .holders = grant.holders, .stamp = grant.stamp});
    return;
  }
  for (const auto& [name, other] : registry_.members()) {
    if (name == vm.spec.name || other->enrolments.empty() || with_tenant(other->netns_cookie) != nullptr)
      continue;
    // Release 0.4.0 did not keep the name that a container asked for.
    if (name_asked_for(name, other->enrolments) == asked ||
        (other->enrolments[0].own_name.empty() && is_numbered(name, asked)))
      put(exemption_for(other->enrolments));
  }
}

// The containers that had the name keep their tenants, since they may have been renamed.
void Orders::release_name(const std::string& name) {
  for (auto& [key, each] : grants_) {
    if (each.holders.empty() || (each.aliases.erase(name) == 0 && each.name != name)) continue;
    if (each.name == name) each.name.clear();
    table_.put(key, each);
  }
}

void Orders::note_removal(const std::string& name, bool has_crashed) {
  const Vm* const vm = registry_.named(name);
  if (vm != nullptr && !vm->enrolments.empty()) return;
  if (const Grant* const known = grant_of(name); known != nullptr && !has_crashed) {
    Grant grant = *known;
    grant.has_stopped = true;
    put(grant);
  }
  if (vm == nullptr) return;
  const auto found = orders_.find(vm->netns_cookie);
  if (found == orders_.end() && !is_hosts(vm->spec.netns)) return;
  Order order =
      found != orders_.end() ? found->second : Order{vm->netns_cookie, vm->spec.netns, name, false, ""};
  order.has_lapsed = true;
  put(order);
}

void Orders::lapse(uint64_t netns_cookie) {
  const auto found = orders_.find(netns_cookie);
  if (found == orders_.end() || found->second.holders.empty()) return;
  Order order = found->second;
  order.has_lapsed = true;
  put(order);
}

void Orders::end_with_containers(uint64_t netns_cookie, const Enrolments& living) {
  const auto found = orders_.find(netns_cookie);
  if (found == orders_.end()) return;
  const Names& holders = found->second.holders;
  if (!holders.empty() && without(holders, holders_of(living)) == holders) erase(netns_cookie);
}

const Order* Orders::with_tenant(uint64_t netns_cookie) const {
  const auto found = orders_.find(netns_cookie);
  return found != orders_.end() && found->second.has_tenant ? &found->second : nullptr;
}

const Grant* Orders::grant_of(const std::string& name) const {
  const auto found = grants_.find(RecordTable::key_of(Grant{name}));
  return found != grants_.end() ? &found->second : nullptr;
}

const Grant* Orders::grant_of_host() const {
  const auto found = std::ranges::find_if(grants_, [](const auto& entry) { return entry.second.is_hosts; });
  return found != grants_.end() ? &found->second : nullptr;
}

int64_t Orders::stamp_of(const Enrolments& enrolments) const {
  int64_t latest = 0;
  if (enrolments.empty()) return latest;
  for (const auto& [key, each] : grants_) {
    if (!common_id(each.holders, enrolments).empty()) latest = std::max(latest, each.stamp);
  }
  return latest;
}

void Orders::give_way_to_checkpoint(const Enrolments& enrolments) {
  const auto restored = std::ranges::find_if(enrolments, &Enrolment::brings_order);
  if (restored == enrolments.end() || restored->order_stamp <= stamp_of(enrolments)) return;
  erase_grants([&](const Grant& each) { return is_random(common_id(each.holders, enrolments)); });
}

bool Orders::is_removed(uint64_t netns_cookie) const {
  return orders_.contains(netns_cookie) && orders_.at(netns_cookie).has_lapsed;
}

// Only an engine's random id is never used again. A container that merely has the name of an earlier one may
// have been made anew in its place, or be another.
void Orders::inherit(const control::VmSpec& container, uint64_t netns_cookie, const Enrolments& enrolments) {
  give_way_to_checkpoint(enrolments);
  const bool has_chosen = std::ranges::any_of(enrolments, &Enrolment::chose_tenant);
  std::set<std::string> tenants;
  bool has_namesake = false;
  bool is_exempt = false;
  const Order* const earlier = with_tenant(netns_cookie);
  const std::string asked = name_asked_for(container.name, enrolments);
  // One that is registered already replaces nobody.
  const Vm* const known = registry_.in_namespace(netns_cookie);
  const bool may_replace =
      earlier != nullptr || known == nullptr || common_id(holders_of(known->enrolments), enrolments).empty();
  // A container that joins a registered VM may merely have an earlier one's id. If it outlasts the founder,
  // its id counts only for a VM that was named after it.
  const auto founders_for = [&](const Grant& grant) {
    Enrolments founders = enrolments;
    if (known == nullptr) return founders;
    std::erase_if(founders, [&](const Enrolment& each) {
      const bool is_named = grant.name == each.own_name || grant.aliases.contains(each.own_name);
      return each.joined || (each.is_heir && !is_named);
    });
    return founders;
  };
  // A VM that has outlasted its founder is no namesake of itself.
  const bool keeps_order =
      earlier != nullptr && known != nullptr && std::ranges::any_of(enrolments, &Enrolment::is_heir);
  for (auto& [key, each] : grants_) {
    if (each.holders.empty()) continue;
    const std::string id = common_id(each.holders, enrolments);
    if (is_exemption(each)) {
      is_exempt |= is_random(id);
      continue;
    }
    const bool is_alike = each.given == container.tenant;
    if (is_random(id) || (is_alike && !common_id(each.holders, founders_for(each)).empty()))
      tenants.insert(each.tenant);
    if (is_random(id) && each.aliases.insert(asked).second) table_.put(key, each);
    has_namesake |= is_alike && !has_chosen &&
                    (each.name == container.name ||
                     (may_replace && (each.name == asked || each.aliases.contains(asked))));
  }
  if (const auto restored = std::ranges::find_if(enrolments, &Enrolment::brings_order);
      restored != enrolments.end()) {
    if (tenants.empty()) {
      put(Grant{.name = container.name,
                .tenant = container.tenant,
                .holders = holders_of(enrolments),
                .given = control::machines_tenant(),
                .aliases = {asked},
                .stamp = restored->order_stamp});
    }
    tenants.insert(container.tenant);
  }
  const std::string own = control::tenant_of_its_own(std::to_string(netns_cookie));
  if (tenants.empty() && (!has_namesake || is_exempt || keeps_order)) {
    if (earlier != nullptr && has_chosen && earlier->tenant == own) erase(netns_cookie);
    return;
  }
  if (tenants.size() != 1 && earlier == nullptr) log::warning("tenant_in_doubt", {{"name", container.name}});
  put(Order{.netns_cookie = netns_cookie,
            .netns = container.netns,
            .name = container.name,
            .has_tenant = true,
            .tenant = tenants.size() == 1 ? *tenants.begin() : own,
            .holders = holders_of(enrolments),
            .is_inherited = true});
  forget_ended();
}

void Orders::amend(control::VmSpec& container, uint64_t netns_cookie, const Enrolments& enrolments) {
  if (!enrolments.empty()) {
    if (is_removed(netns_cookie) && common_id(orders_.at(netns_cookie).holders, enrolments).empty())
      erase(netns_cookie);
    if (!orders_.contains(netns_cookie) || orders_.at(netns_cookie).is_inherited)
      inherit(container, netns_cookie, enrolments);
  }
  if (!orders_.contains(netns_cookie)) return;
  Order order = orders_.at(netns_cookie);
  if (order.has_tenant) container.tenant = order.tenant;
  // A runtime registers lost addresses by themselves, in order to end them.
  if (enrolments.empty()) return;
  const Names& enrolled = enrolments[0].vm.addresses;
  if (!without(container.addresses, enrolled).empty()) return;
  if (!order.holders.empty()) order.holders = holders_of(enrolments);
  order.has_lapsed = false;
  order.netns = container.netns;
  order.added = without(order.added, enrolled);
  order.dropped = without(order.dropped, without(order.dropped, enrolled));
  if (!order.added.empty()) {
    const base::Descriptor netns = sockets::open_netns(container.netns);
    const auto present = sockets::addresses_of_netns(netns.get(), sockets::Reach::kAny);
    order.added = without(order.added, without(order.added, present));
  }
  if (fleet::has_ended(fleet::anchor_of(order.pid))) order.pid = 0;
  put(order);
  container.pid = order.pid;
  container.addresses = without(container.addresses, order.dropped);
  std::ranges::copy(order.added, std::back_inserter(container.addresses));
}

void Orders::amend(control::VmSpec& host, uint64_t netns_cookie) const {
  if (!orders_.contains(netns_cookie)) return;
  const Order& order = orders_.at(netns_cookie);
  host.addresses = without(host.addresses, order.dropped);
  std::ranges::copy(without(order.added, host.addresses), std::back_inserter(host.addresses));
}

void Orders::put(const Order& order) {
  orders_[order.netns_cookie] = order;
  table_.put(RecordTable::key_of_order(order.netns_cookie), order);
}

void Orders::put(const Grant& grant) {
  const std::string key = RecordTable::key_of(grant);
  Grant& kept = grants_[key] = grant;
  kept.noted = Clock::now().time_since_epoch().count();
  table_.put(key, kept);
  if (grants_.size() <= registry_.members().size() + kMostEndedGrants) return;
  std::set<std::string> running;
  for (const auto& [name, vm] : registry_.members()) {
    for (const std::string& id : ids_of(holders_of(vm->enrolments))) running.insert(id);
  }
  const auto is_running = [&](const std::string& id) { return running.contains(id); };
  const auto oldest = std::ranges::min_element(grants_, {}, [&](const auto& entry) {
    const Grant& each = entry.second;
    const bool runs = each.holders.empty() ? registry_.members().contains(each.name)
                                           : std::ranges::any_of(ids_of(each.holders), is_running);
    return std::pair(runs, each.noted);
  });
  table_.erase(oldest->first);
  grants_.erase(oldest);
}

void Orders::erase(uint64_t netns_cookie) {
  if (orders_.erase(netns_cookie) != 0) table_.erase(RecordTable::key_of_order(netns_cookie));
}

void Orders::erase_grants(const std::function<bool(const Grant&)>& chosen) {
  std::erase_if(grants_, [&](const auto& entry) {
    if (!chosen(entry.second)) return false;
    table_.erase(entry.first);
    return true;
  });
}

// Cookies are never used again, so an old order does no harm. A living namespace may be between two paths.
void Orders::forget_ended() {
  constexpr size_t kSlack = 256;
  if (orders_.size() < living_ + kSlack) return;
  std::map<uint64_t, Order> unused = orders_;
  for (const auto& [name, vm] : registry_.members()) unused.erase(vm->netns_cookie);
  for (const auto& [cookie, order] : unused) {
    try {
      if (!Netns::reopen(order.netns, cookie)) erase(cookie);
    } catch (const std::runtime_error&) {
      // It may still be there.
    }
  }
  living_ = orders_.size();
}

}  // namespace nearwire::agent
