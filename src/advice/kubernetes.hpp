#pragma once

#include "advice/advice.hpp"

namespace nearwire::advice {

// YAML patches that give each workload a preferred affinity for its partners, and have each Service that is
// called prefer the caller's node. Agents cannot see Kubernetes' objects. So a workload's pods are taken to
// have its name in `label`, and its Service to have the same name.
std::string kubernetes_patches(const traffic::View& view, const Advice& advice, const std::string& label);

}  // namespace nearwire::advice
