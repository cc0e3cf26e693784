// Which Kubernetes pod a container belongs to, by the annotations that its engine writes.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

namespace nearwire::runtime {

struct Pod {
  std::string name;                 // NAMESPACE/POD
  bool is_sandbox = false;          // this container only holds the pod's namespaces
  bool always_has_sandbox = false;  // its engine starts such a container for every pod
};

// Empty for a container outside Kubernetes. Throws if the pod's owner has forged another engine's
// annotations.
std::optional<Pod> pod_of(const nlohmann::json& annotations);

}  // namespace nearwire::runtime
