#include "advice/kubernetes.hpp"

#include <map>

#include "base/error.hpp"
#include "traffic/services.hpp"

namespace nearwire::advice {
namespace {

using Kind = traffic::Workload::Kind;

constexpr size_t kMostTerms = 5;  // each slows the scheduler

// JSON's strings are YAML's too.
std::string yaml(const std::string& text) {
  return nlohmann::json(text).dump(-1, ' ', true, nlohmann::json::error_handler_t::replace);
}

std::string namespace_of(const std::string& service) {
  return yaml(service.substr(0, service.find('/')));
}

std::string name_of(const std::string& service) {
  return yaml(service.substr(service.find('/') + 1));
}

std::string head(const char* version, const char* kind, const std::string& service) {
  return fmt::format("---\napiVersion: {}\nkind: {}\nmetadata:\n  namespace: {}\n  name: {}\nspec:\n",
                     version, kind, namespace_of(service), name_of(service));
}

std::string terms_for(const std::map<std::string, double>& partners, const std::string& label) {
  std::vector<std::pair<std::string, double>> ranked(partners.begin(), partners.end());
  std::ranges::stable_sort(ranked, std::greater(), &std::pair<std::string, double>::second);
  ranked.resize(std::min(ranked.size(), kMostTerms));
  std::string text = R"(  template:
    spec:
      affinity:
        podAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
)";
  for (const auto& [partner, cores] : ranked) {
    text += fmt::format(R"(            - weight: {}
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                namespaces: [{}]
                labelSelector:
                  matchLabels:
                    {}: {}
)",
                        std::max(std::lround(100 * cores / ranked.front().second), 1L), namespace_of(partner),
                        yaml(label), name_of(partner));
  }
  return text;
}

}  // namespace

std::string kubernetes_patches(const traffic::View& view, const Advice& advice, const std::string& label) {
  std::map<std::string, Kind> kinds;
  for (const traffic::Vm& vm : view.vms) {
    const Kind kind = traffic::workload_of(vm.name).kind;
    if (kind != Kind::kNoPod && vm.service.find('/') != std::string::npos) kinds.emplace(vm.service, kind);
  }
  if (kinds.empty()) base::fail("none of the VMs is a pod, whose name would be NAMESPACE/POD");
  std::map<std::string, std::map<std::string, double>> partners;
  std::set<std::string> called;
  for (const auto& [client, server, cores] : advice.affinities) {
    if (!kinds.contains(client) || !kinds.contains(server)) continue;
    partners[server][client] = partners[client][server] += cores;
    called.insert(server);
  }
  std::string text;
  for (const auto& [service, own] : partners) {
    if (const Kind kind = kinds.at(service); kind != Kind::kOtherPod)
      text += head("apps/v1", kind == Kind::kDeployment ? "Deployment" : "StatefulSet", service) +
              terms_for(own, label);
  }
  for (const std::string& service : called)
    text += head("v1", "Service", service) + "  trafficDistribution: PreferSameNode\n";
  return text.empty() ? "# No affinity between pods would save CPU time.\n" : text;
}

}  // namespace nearwire::advice
