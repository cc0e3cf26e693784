// Advice that Kubernetes' scheduler carries out. A patch of a workload replaces all its pods, so the advice
// moves whole workloads. journal/kubernetes-patches.md has what the scheduler made of other patches.
#pragma once

#include "advice/advice.hpp"
#include "advice/workloads.hpp"

namespace nearwire::advice {

// The workloads that it moves have at most `search.most_moves` pods in all. It moves no other pod.
Advice advise_for_kubernetes(const traffic::View& view, Rules rules, const Workloads& workloads,
                             const Search& search);

// YAML patches that have each moved workload prefer the advised nodes, with a limit for each node, and have
// Services prefer the caller's node. With no workloads, a Service is taken to have its workload's name. If
// `label` is not empty, pods have their workload's name in it, and it takes the place of their selector.
std::string kubernetes_patches(const traffic::View& view, const Advice& advice, const Workloads& workloads,
                               const std::string& label);

}  // namespace nearwire::advice
