#include "agent/daemon/orders.hpp"

#include "agent/broker/registry.hpp"
#include "agent/daemon/subjects.hpp"
#include "agent/fleet/tenant_names.hpp"
#include "base/log.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using control::Enrolment;
using control::without;
using Names = std::vector<std::string>;

Names holders_of(const Orders::Enrolments& enrolments) {
  Names holders;
  std::ranges::transform(enrolments, std::back_inserter(holders), &Enrolment::holder);
  return holders;
}

bool is_among(const Names& holders, const Orders::Enrolments& enrolments) {
  return std::ranges::find_first_of(holders, holders_of(enrolments), {}, subject::of_holder,
                                    subject::of_holder) != holders.end();
}

Names present_in(const std::string& netns) {
  return sockets::addresses_of_netns(sockets::open_netns(netns).get(), sockets::Reach::kAny);
}

}  // namespace

// Release 0.4.0 kept no orders, but a tenant that no runtime gave can only be the operator's.
Orders::Orders(RecordTable& table, const Registry& registry, Tenants& tenants, const Records& stored)
    : table_(table), registry_(registry), tenants_(tenants) {
  for (const Order& order : stored.orders) orders_[order.netns_cookie] = order;
  if (stored.has_orders) return;
  living_ = stored.vms.size() + stored.released.size();
  for (const auto* list : {&stored.vms, &stored.released}) {
    for (const VmRecord& vm : *list) {
      const std::string given = vm.enrolments.empty() ? "" : vm.enrolments[0].vm.tenant;
      if (vm.discovered || vm.spec.tenant == given) continue;
      note(vm, true);
      tenants_.declare(vm.spec, vm.enrolments);
      if (vm.enrolments.empty()) converted_.insert(vm.netns_cookie);
    }
  }
  table_.put("has_orders", true);
}

void Orders::note(const VmRecord& vm, bool names_tenant, bool is_declared) {
  // A VM that is no container may have taken its tenant over from discovery.
  const bool had_tenant =
      with_tenant(vm.netns_cookie) != nullptr || (vm.enrolments.empty() && !vm.spec.tenant.empty());
  Order order{vm.netns_cookie, vm.spec.netns, vm.spec.name, names_tenant || had_tenant, vm.spec.tenant};
  const Order* const earlier = with_tenant(vm.netns_cookie);
  order.is_inherited = vm.enrolments.empty() &&
                       (is_declared || (!names_tenant && earlier != nullptr && earlier->is_inherited));
  Names automatic = vm.spec.addresses;
  if (!vm.enrolments.empty()) {
    order.holders = holders_of(vm.enrolments);
    order.pid = vm.spec.pid;
    automatic = vm.enrolments[0].vm.addresses;
  } else if (registry_.members().contains(vm.spec.name) && is_hosts(vm.spec.netns)) {
    automatic = sockets::addresses_of_netns(sockets::open_netns(vm.spec.netns).get());
  } else if (!order.has_tenant) {
    return;
  }
  order.added = without(vm.spec.addresses, automatic);
  order.dropped = without(automatic, vm.spec.addresses);
  if (!vm.enrolments.empty() && !order.added.empty() && registry_.members().contains(vm.spec.name))
    order.awaited = without(order.added, present_in(vm.spec.netns));
  put(order);
  forget_ended();
}

void Orders::unset(const std::string& subject) {
  const auto is_declared = [this](const Vm& vm) {
    control::VmSpec own = vm.spec;
    own.tenant = vm.enrolments[0].vm.tenant;
    return tenants_.tenant_of(own, vm.enrolments).has_value();
  };
  std::vector<const Vm*> heirs;
  for (const auto& [name, vm] : registry_.members()) {
    const Order* const order = with_tenant(vm->netns_cookie);
    if (order != nullptr && order->is_inherited && !vm->enrolments.empty() && is_declared(*vm))
      heirs.push_back(&*vm);
  }
  tenants_.unset(subject);
  for (const Vm* const vm : heirs) {
    if (is_declared(*vm)) continue;
    Order order = orders_.at(vm->netns_cookie);
    order.tenant = vm->enrolments[0].vm.tenant;
    put(order);
  }
}

// A `vm remove` ends the name's declaration, and the same namespace is then no stranger.
void Orders::renew(const control::VmSpec& vm, uint64_t netns_cookie) {
  const Order* const order = with_tenant(netns_cookie);
  if (order == nullptr || !order->holders.empty()) return;
  const std::optional<std::string> today = tenants_.tenant_of(vm, {});
  if (today ? !fleet::is_unknown_tenant(*today) &&
                  (order->is_inherited || fleet::is_unknown_tenant(order->tenant))
            : order->is_inherited) {
    Order rest = *order;
    rest.has_tenant = false;
    put(rest);
  }
}

void Orders::complete_conversion(const VmRecord& vm) {
  if (converted_.erase(vm.netns_cookie) == 0) return;
  const Order* const order = with_tenant(vm.netns_cookie);
  if (order != nullptr && order->holders.empty() && order->tenant == vm.spec.tenant)
    tenants_.declare(vm.spec, vm.enrolments);
}

void Orders::note_removal(const VmRecord& vm) {
  const auto found = orders_.find(vm.netns_cookie);
  if (found == orders_.end() && !is_hosts(vm.spec.netns)) return;
  Order order =
      found != orders_.end() ? found->second : Order{vm.netns_cookie, vm.spec.netns, vm.spec.name, false, ""};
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

bool Orders::is_removed(uint64_t netns_cookie) const {
  return orders_.contains(netns_cookie) && orders_.at(netns_cookie).has_lapsed;
}

// The result becomes an order, so that the VM keeps its tenant while containers come and go.
void Orders::follow_declarations(const control::VmSpec& container, uint64_t netns_cookie,
                                 const Enrolments& enrolments) {
  tenants_.note_restore(container, enrolments);
  const std::optional<std::string> tenant = tenants_.tenant_of(container, enrolments);
  const Order* const earlier = with_tenant(netns_cookie);
  const bool was_unknown = earlier != nullptr && fleet::is_unknown_tenant(earlier->tenant);
  if (!tenant) {
    // The plugin comes before the runtime, and knows no annotation.
    if (was_unknown && std::ranges::any_of(enrolments, &Enrolment::chose_tenant)) erase(netns_cookie);
    return;
  }
  if (fleet::is_unknown_tenant(*tenant)) {
    if (was_unknown) return;
    log::warning("tenant_in_doubt", {{"name", container.name}});
  }
  const bool is_declared =
      !fleet::is_unknown_tenant(*tenant) || std::ranges::any_of(enrolments, &Enrolment::brings_order);
  if (is_declared && (earlier == nullptr || earlier->tenant != *tenant || earlier->name != container.name))
    tenants_.guard_name({container.name, container.netns, {}, *tenant}, enrolments);
  put(Order{.netns_cookie = netns_cookie,
            .netns = container.netns,
            .name = container.name,
            .has_tenant = true,
            .tenant = *tenant,
            .holders = holders_of(enrolments),
            .is_inherited = true});
  forget_ended();
}

void Orders::amend(control::VmSpec& container, uint64_t netns_cookie, const Enrolments& enrolments) {
  if (!enrolments.empty()) {
    if (is_removed(netns_cookie) && !is_among(orders_.at(netns_cookie).holders, enrolments))
      erase(netns_cookie);
    if (!orders_.contains(netns_cookie) || orders_.at(netns_cookie).is_inherited)
      follow_declarations(container, netns_cookie, enrolments);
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
    const Names present = present_in(container.netns);
    order.awaited = without(order.awaited, present);
    order.added = without(order.added, without(without(order.added, present), order.awaited));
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

void Orders::erase(uint64_t netns_cookie) {
  if (orders_.erase(netns_cookie) != 0) table_.erase(RecordTable::key_of_order(netns_cookie));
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
