#pragma once

#include <set>
#include <string>

namespace nearwire::control {

// An entry such as "shop/" stands for every pod of that Kubernetes namespace.
inline bool is_listed(const std::set<std::string>& list, const std::string& vm) {
  const size_t slash = vm.find('/');
  return list.contains(vm) || (slash != std::string::npos && list.contains(vm.substr(0, slash + 1)));
}

}  // namespace nearwire::control
