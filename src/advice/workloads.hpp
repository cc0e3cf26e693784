// What Kubernetes' own objects say of the pods: the file that `--workloads` names. Agents cannot see those.
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>

namespace nearwire::advice {

// A node preference that requires the absence of this label is from earlier advice.
inline constexpr char kMark[] = "nearwire/advice";

// A Deployment or a StatefulSet.
struct Workload {
  std::string kind;
  std::string space;  // its namespace
  std::string name;
  nlohmann::json selector;
  nlohmann::json pod_labels;
  std::vector<nlohmann::json> preferences{};  // for nodes, without those of earlier advice
  bool places_itself = false;                 // it names a node, or has its own limit for each node
  bool avoids_pods = false;                   // by an anti-affinity
  std::vector<std::string> services{};        // its Services that can prefer the caller's node
};

using Workloads = std::map<std::string, Workload>;  // by the service that its pods' names give

// Throws an error that names the file, the item and its fault.
Workloads read_workloads(const std::filesystem::path& file);

}  // namespace nearwire::advice
