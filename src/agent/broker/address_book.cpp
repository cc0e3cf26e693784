#include "agent/broker/address_book.hpp"

#include <algorithm>

namespace nearwire::agent {

using sockets::Address;

std::set<Address> addresses_of(const control::VmSpec& spec) {
  std::set<Address> addresses;
  for (const auto& text : spec.addresses) addresses.insert(Address::parse(text));
  std::erase_if(addresses, [](const Address& address) { return address.is_loopback(); });
  return addresses;
}

std::set<Vm*> AddressBook::update(Vm& vm) {
  const std::set<Address> wanted = addresses_of(vm.spec);
  std::set<Address> concerned = wanted;
  while (const auto earlier = by_vm_.extract(&vm)) concerned.insert(claims_.extract(earlier.mapped()).key());
  std::set<Vm*> rivals;
  for (const Address& address : concerned) {
    for (auto [claim, end] = claims_.equal_range(address); claim != end; ++claim) {
      if (claim->second->spec.tenant == vm.spec.tenant) rivals.insert(claim->second);
    }
    if (vm.is_here() && wanted.contains(address)) by_vm_.emplace(&vm, claims_.emplace(address, &vm));
  }
  return rivals;
}

std::set<Address> AddressBook::undisputed(const Vm& vm) const {
  std::set<Address> addresses = addresses_of(vm.spec);
  std::erase_if(addresses, [&](const Address& address) {
    const auto [first, end] = claims_.equal_range(address);
    return vm.discovered && std::count_if(first, end, [&](const auto& claim) {
                              return claim.second->spec.tenant == vm.spec.tenant;
                            }) > 1;
  });
  return addresses;
}

const Vm* AddressBook::owner(const std::string& tenant, const sockets::Address& address) const {
  for (auto [claim, end] = claims_.equal_range(address); claim != end; ++claim) {
    if (claim->second->spec.tenant == tenant && claim->second->owns(address)) return claim->second;
  }
  return nullptr;
}

}  // namespace nearwire::agent
