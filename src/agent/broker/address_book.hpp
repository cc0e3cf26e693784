#pragma once

#include <map>

#include "agent/broker/vm.hpp"

namespace nearwire::agent {

// Without the loopback addresses: every VM has those, and no packet leaves a VM for them.
std::set<sockets::Address> addresses_of(const control::VmSpec& spec);

// Which of the VMs that are here claim each address of each tenant.
class AddressBook {
 public:
  // Enters the addresses of the VM's `spec` if it is here, and takes its earlier claims out. Returns the
  // other VMs that claim any of either.
  std::set<Vm*> update(Vm& vm);

  // A discovered VM chooses its own addresses, so it loses any that another VM of its tenant has too.
  [[nodiscard]] std::set<sockets::Address> undisputed(const Vm& vm) const;
  // Null unless a VM that is here owns it.
  [[nodiscard]] const Vm* owner(const std::string& tenant, const sockets::Address& address) const;
  [[nodiscard]] bool is_near(const std::string& tenant, const sockets::Address& address) const {
    return owner(tenant, address) != nullptr;
  }

 private:
  using Claims = std::multimap<sockets::Address, Vm*>;

  Claims claims_;
  std::multimap<const Vm*, Claims::iterator> by_vm_;
};

}  // namespace nearwire::agent
