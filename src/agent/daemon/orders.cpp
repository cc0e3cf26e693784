#include "agent/daemon/orders.hpp"

#include "sockets/namespaces.hpp"

namespace nearwire::agent {
namespace {

using control::without;

std::vector<std::string> holders_of(const std::vector<control::Enrolment>& enrolments) {
  std::vector<std::string> holders;
  std::ranges::transform(enrolments, std::back_inserter(holders), &control::Enrolment::holder);
  return holders;
}

}  // namespace

// Release 0.4.0 kept no orders, but a tenant that no runtime gave can only be the operator's.
Orders::Orders(RecordTable& table, const Registry& registry, const Records& stored)
    : table_(table), registry_(registry) {
  for (const Order& order : stored.orders) orders_[order.netns_cookie] = order;
  if (stored.has_orders) return;
  living_ = stored.vms.size() + stored.released.size();
  for (const auto* list : {&stored.vms, &stored.released}) {
    for (const VmRecord& vm : *list) {
      const std::string given = vm.enrolments.empty() ? "" : vm.enrolments[0].vm.tenant;
      if (!vm.discovered && vm.spec.tenant != given) note(vm, true);
    }
  }
  table_.put("has_orders", true);
}

void Orders::note(const VmRecord& vm, bool names_tenant) {
  const bool had_tenant = with_tenant(vm.netns_cookie) != nullptr;
  Order order{vm.netns_cookie, vm.spec.netns, vm.spec.name, names_tenant || had_tenant, vm.spec.tenant};
  if (!vm.enrolments.empty()) {
    order.holders = holders_of(vm.enrolments);
    order.added = without(vm.spec.addresses, vm.enrolments[0].vm.addresses);
    order.dropped = without(vm.enrolments[0].vm.addresses, vm.spec.addresses);
    order.pid = vm.spec.pid;
  } else if (!order.has_tenant || order.tenant.empty()) {
    return erase(vm.netns_cookie);
  }
  put(order);
  forget_ended();
}

void Orders::end_with_containers(uint64_t netns_cookie, const std::vector<control::Enrolment>& living) {
  const auto found = orders_.find(netns_cookie);
  if (found == orders_.end()) return;
  const std::vector<std::string>& holders = found->second.holders;
  if (!holders.empty() && without(holders, holders_of(living)) == holders) erase(netns_cookie);
}

const Order* Orders::with_tenant(uint64_t netns_cookie) const {
  const auto found = orders_.find(netns_cookie);
  return found != orders_.end() && found->second.has_tenant ? &found->second : nullptr;
}

void Orders::amend(control::VmSpec& container, uint64_t netns_cookie,
                   const std::vector<control::Enrolment>& enrolments) {
  if (!orders_.contains(netns_cookie)) return;
  Order order = orders_.at(netns_cookie);
  if (order.has_tenant) container.tenant = order.tenant;
  // A runtime registers lost addresses by themselves, in order to end them.
  if (enrolments.empty()) return;
  const std::vector<std::string>& enrolled = enrolments[0].vm.addresses;
  if (!without(container.addresses, enrolled).empty()) return;
  if (!order.holders.empty()) order.holders = holders_of(enrolments);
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
