// What an operator has said of a VM. The agent alone holds that, apart from the VM, which may be removed and
// registered again many times. Each registration that nobody has ordered is amended by it.
//
// An order is about one namespace. A grant outlasts that and a reboot, and gives the VM its tenant in the
// next.
#pragma once

#include "agent/broker/registry.hpp"

namespace nearwire::agent {

class Orders {
 public:
  using Enrolments = std::vector<control::Enrolment>;

  Orders(RecordTable& table, const Registry& registry, const Records& stored);

  // After an operator has added the VM. `names_tenant` is false if the tenant was only kept.
  void note(const VmRecord& vm, bool names_tenant);
  // After the files have given the VM its enrolments. Release 0.4.0 dropped those at an operator's `add`, so
  // only now can the grant name its containers.
  void complete_conversion(const VmRecord& vm);
  // Before an operator removes the VM, which may have ended already.
  void note_removal(const std::string& name, bool has_crashed);
  // When a namespace's last enrolment has gone. Its order then counts only for the same containers.
  void lapse(uint64_t netns_cookie);
  // When the last container of a namespace has been deleted. The next one there starts afresh.
  // The order stays if one of its containers is among `living`.
  void end_with_containers(uint64_t netns_cookie, const Enrolments& living);

  // Null unless the operator has given the namespace a tenant.
  [[nodiscard]] const Order* with_tenant(uint64_t netns_cookie) const;
  // Null unless the last VM of that name, which was no container, has been given a tenant.
  [[nodiscard]] const Grant* grant_of(const std::string& name) const;
  // The same for the host's own namespace, whatever it was called.
  [[nodiscard]] const Grant* grant_of_host() const;
  // The latest among these containers' grants here, or 0.
  [[nodiscard]] int64_t stamp_of(const Enrolments& enrolments) const;
  [[nodiscard]] bool is_removed(uint64_t netns_cookie) const;
  void amend(control::VmSpec& container, uint64_t netns_cookie, const Enrolments& enrolments);
  // The same for the host's own namespace, which a service registers.
  void amend(control::VmSpec& host, uint64_t netns_cookie) const;

 private:
  void inherit(const control::VmSpec& container, uint64_t netns_cookie, const Enrolments& enrolments);
  void give_way_to_checkpoint(const Enrolments& enrolments);
  void note_grant(const VmRecord& vm);
  void release_name(const std::string& name);
  void put(const Order& order);
  void put(const Grant& grant);
  void erase(uint64_t netns_cookie);
  void erase_grants(const std::function<bool(const Grant&)>& chosen);
  void forget_ended();

  RecordTable& table_;
  const Registry& registry_;
  std::map<uint64_t, Order> orders_;     // by cookie
  std::map<std::string, Grant> grants_;  // by their rows' keys
  std::set<uint64_t> converted_;         // the cookies of 0.4.0's orders that came with no enrolments
  size_t living_ = 0;                    // at the last count
};

}  // namespace nearwire::agent
