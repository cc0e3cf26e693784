// What an operator has said of a network namespace. The agent alone holds that, apart from the VM, which may
// be removed and registered again many times. Each registration that nobody has ordered is amended by it.
#pragma once

#include "agent/daemon/tenants.hpp"

namespace nearwire::agent {

class Orders {
 public:
  using Enrolments = std::vector<control::Enrolment>;

  Orders(RecordTable& table, const Registry& registry, Tenants& tenants, const Records& stored);

  // After an operator has added the VM. `names_tenant` is false if the tenant was only kept.
  void note(const VmRecord& vm, bool names_tenant, bool is_declared = false);
  // Takes a declaration back. A container that had its tenant from that gets its own when it is next amended.
  void unset(const std::string& subject);
  // Before the next run of a VM that is no container: what it had by a declaration yields to today's.
  void renew(const control::VmSpec& vm, uint64_t netns_cookie);
  // After the files have given the VM its enrolments. Release 0.4.0 dropped those at an operator's `add`, so
  // only now can its containers' tenant be declared.
  void complete_conversion(const VmRecord& vm);
  // Before an operator removes a VM that is no container.
  void note_removal(const VmRecord& vm);
  // When a namespace's last enrolment has gone. Its order then counts only for the same containers.
  void lapse(uint64_t netns_cookie);
  // When the last container of a namespace has been deleted. The next one there starts afresh.
  // The order stays if one of its containers is among `living`.
  void end_with_containers(uint64_t netns_cookie, const Enrolments& living);

  // Null unless the operator has given the namespace a tenant.
  [[nodiscard]] const Order* with_tenant(uint64_t netns_cookie) const;
  [[nodiscard]] bool is_removed(uint64_t netns_cookie) const;
  void amend(control::VmSpec& container, uint64_t netns_cookie, const Enrolments& enrolments);
  // The same for the host's own namespace, which a service registers.
  void amend(control::VmSpec& host, uint64_t netns_cookie) const;

 private:
  void follow_declarations(const control::VmSpec& container, uint64_t netns_cookie,
                           const Enrolments& enrolments);
  void put(const Order& order);
  void erase(uint64_t netns_cookie);
  void forget_ended();

  RecordTable& table_;
  const Registry& registry_;
  Tenants& tenants_;
  std::map<uint64_t, Order> orders_;  // by cookie
  std::set<uint64_t> converted_;      // the cookies of 0.4.0's orders that came with no enrolments
  size_t living_ = 0;                 // at the last count
};

}  // namespace nearwire::agent
