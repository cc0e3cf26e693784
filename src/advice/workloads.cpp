#include "advice/workloads.hpp"

#include <set>

#include "base/error.hpp"
#include "base/files.hpp"
#include "traffic/services.hpp"

namespace nearwire::advice {
namespace {

using nlohmann::json;

// Null if there is no such member.
json member(const json& object, const char* path) {
  return object.value(json::json_pointer(path), json());
}

Workload workload_in(const json& item) {
  const json& pod = item.at("spec").at("template");
  Workload workload{item.at("kind"), item.at("metadata").at("namespace"), item.at("metadata").at("name"),
                    item.at("spec").at("selector"), pod.at("metadata").at("labels")};
  bool has_had_advice = false;
  for (const json& term :
       member(pod, "/spec/affinity/nodeAffinity/preferredDuringSchedulingIgnoredDuringExecution")) {
    if (!term.at("weight").is_number())
      base::fail("a weight must be a number, not {}", term["weight"].dump());
    member(term, "/preference/matchExpressions/0/key") == kMark ? void(has_had_advice = true)
                                                                : workload.preferences.push_back(term);
  }
  workload.places_itself = !member(pod, "/spec/nodeName").is_null();
  for (const json& limit : member(pod, "/spec/topologySpreadConstraints"))
    workload.places_itself |= !has_had_advice && limit.at("topologyKey") == "kubernetes.io/hostname";
  workload.avoids_pods = !member(pod, "/spec/affinity/podAntiAffinity").empty();
  return workload;
}

std::string service_of(const Workload& workload) {
  const std::string pod =
      workload.kind == "StatefulSet"
          ? workload.name + "-0"
          : (workload.name + "-bcdfbcdfbc-").substr(0, traffic::kLongestPodPrefix) + "bcdfg";
  return traffic::workload_of(workload.space + '/' + pod).service;
}

// The callers of a headless Service choose a pod themselves, and an operator's own choice stands.
bool can_prefer_same_node(const json& spec) {
  return spec.contains("selector") && member(spec, "/clusterIP") != "None" &&
         member(spec, "/type") != "ExternalName" &&
         spec.value("trafficDistribution", "PreferSameNode") == "PreferSameNode";
}

bool selects(const json& selector, const json& labels) {
  for (const auto& [key, value] : selector.items()) {
    if (labels.value(key, json()) != value) return false;
  }
  return !selector.empty();
}

Workloads workloads_in(const json& document) {
  if (!document.contains("items") || !document["items"].is_array())
    base::fail(
        "it has no list named items, as `kubectl get deployments,statefulsets,services -o json` prints");
  const auto each_of = [&](const std::set<json>& kinds, const std::function<void(const json&)>& read) {
    size_t position = 0;
    try {
      for (const json& item : document["items"]) {
        if (kinds.contains(item.at("kind"))) read(item);
        ++position;
      }
    } catch (const std::exception& error) {
      base::fail("items[{}]: {}", position, error.what());
    }
  };
  Workloads workloads;
  std::set<std::string> ambiguous;
  each_of({"Deployment", "StatefulSet"}, [&](const json& item) {
    const Workload workload = workload_in(item);
    if (const auto [entry, is_new] = workloads.emplace(service_of(workload), workload); !is_new)
      ambiguous.insert(entry->first);
  });
  for (const std::string& service : ambiguous) workloads.erase(service);
  each_of({"Service"}, [&](const json& item) {
    if (!can_prefer_same_node(item.at("spec"))) return;
    const std::string space = item.at("metadata").at("namespace");
    for (auto each = workloads.lower_bound(space + '/');
         each != workloads.end() && each->second.space == space; ++each) {
      if (selects(item["spec"]["selector"], each->second.pod_labels))
        each->second.services.push_back(item["metadata"].at("name"));
    }
  });
  return workloads;
}

}  // namespace

Workloads read_workloads(const std::filesystem::path& file) {
  const std::string content = base::read_file(file);
  try {
    return workloads_in(json::parse(content));
  } catch (const std::exception& error) {
    base::fail("{}: {}", file.native(), error.what());
  }
}

}  // namespace nearwire::advice
