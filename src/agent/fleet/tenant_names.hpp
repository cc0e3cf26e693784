// The fleet knows a tenant by a key, and pairing knows it by its name. So a VM whose tenant is not known gets
// a name that no other VM has, with the key of the tenant whose crashes concern it.
#pragma once

#include <cstdint>
#include <string>

namespace nearwire::fleet {

// Another name at each call.
std::string unknown_tenant(uint64_t key);
bool is_unknown_tenant(const std::string& name);
uint64_t key_of_tenant(const std::string& name);

}  // namespace nearwire::fleet
