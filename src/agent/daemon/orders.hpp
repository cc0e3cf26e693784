// What `vm add` has said of a namespace. The agent alone holds that, apart from the VM, which may be removed
// and registered again many times. Each registration that nobody has ordered is amended by it.
#pragma once

#include "agent/broker/registry.hpp"

namespace nearwire::agent {

class Orders {
 public:
  Orders(RecordTable& table, const Registry& registry, const Records& stored);

  // After an operator has added the VM. `names_tenant` is false if the tenant was only kept.
  void note(const VmRecord& vm, bool names_tenant);
  // When the last container of a namespace has been deleted. The next one there starts afresh.
  // The order stays if one of its containers is among `living`.
  void end_with_containers(uint64_t netns_cookie, const std::vector<control::Enrolment>& living);

  // Null unless the operator has given the namespace a tenant.
  [[nodiscard]] const Order* with_tenant(uint64_t netns_cookie) const;
  void amend(control::VmSpec& container, uint64_t netns_cookie,
             const std::vector<control::Enrolment>& enrolments);

 private:
  void put(const Order& order);
  void erase(uint64_t netns_cookie);
  void forget_ended();

  RecordTable& table_;
  const Registry& registry_;
  std::map<uint64_t, Order> orders_;  // by cookie
  size_t living_ = 0;                 // at the last count
};

}  // namespace nearwire::agent
