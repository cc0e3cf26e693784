#include "advice/kubernetes.hpp"

#include <regex>

#include "base/error.hpp"
#include "traffic/services.hpp"

namespace nearwire::advice {
namespace {

using nlohmann::json;
using traffic::View;

// A replica's load over the mean, once its Service sends it all the calls from its node.
constexpr double kMostUnevenness = 1.5;

// Of one service.
struct Replicas {
  std::vector<size_t> vms;
  std::map<std::string, uint32_t> on_host;
  bool moves = false;

  [[nodiscard]] uint32_t most_on_a_host() const {
    return std::ranges::max_element(on_host, {}, [](const auto& each) { return each.second; })->second;
  }
};

// Where the VMs are after some moves.
struct Layout {
  Layout(const View& view, const std::vector<Move>& moves) {
    std::map<std::string_view, std::string> destinations;
    for (const Move& move : moves) destinations[move.vm] = move.to;
    for (const traffic::Vm& vm : view.vms) {
      Replicas& replicas = services[vm.service];
      replicas.vms.push_back(hosts.size());
      const auto moved = destinations.find(vm.name);
      replicas.moves |= moved != destinations.end();
      ++replicas.on_host[hosts.emplace_back(moved != destinations.end() ? moved->second
                                                                        : view.hosts[vm.host].name)];
    }
  }

  std::vector<std::string> hosts;  // by VM
  std::map<std::string, Replicas> services;
};

void pin(const Replicas& replicas, Rules& rules) {
  for (const size_t vm : replicas.vms) rules.vms[vm].is_pinned = true;
}

// A patch only prefers nodes, so it could not keep a workload to a list of them.
void add_rules_of_workloads(const View& view, const Layout& now, const Workloads& workloads, size_t most_pods,
                            Rules& rules) {
  for (const auto& [service, replicas] : now.services) {
    const auto found = workloads.find(service);
    const bool is_held = std::ranges::any_of(replicas.vms, [&, name = &service](size_t vm) {
      return rules.vms[vm].is_pinned || rules.vms[vm].hosts ||
             traffic::workload_of(view.vms[vm].name).service != *name;
    });
    if (found == workloads.end() || is_held || found->second.places_itself || replicas.vms.size() > most_pods)
      pin(replicas, rules);
    if (found == workloads.end() || !found->second.avoids_pods) continue;
    const uint32_t today = replicas.most_on_a_host();
    for (const size_t vm : replicas.vms)
      rules.vms[vm].most_on_host = std::min(rules.vms[vm].most_on_host.value_or(today), today);
  }
  for (const traffic::Flow& flow : view.flows) {
    if (workloads.empty() || !flow.server.is_vm()) continue;
    const auto found = workloads.find(view.vms[flow.server.vm].service);
    if (found != workloads.end() && !found->second.services.empty()) continue;
    rules.called_singly.insert(view.vms[flow.server.vm].service);
  }
}

// Pins all but the moved workloads that gain most for each pod. False if there were not too many pods.
bool keep_to_limit(const Layout& after, const Advice& advice, size_t most_pods, Rules& rules) {
  std::map<std::string, double> gains;
  for (const auto& [client, server, messages] : advice.affinities)
    gains[client] += messages, gains[server] += messages;
  std::multimap<double, const Replicas*, std::greater<>> moved;
  for (const auto& [service, replicas] : after.services) {
    replicas.moves ? void(moved.emplace(gains[service] / static_cast<double>(replicas.vms.size()), &replicas))
                   : pin(replicas, rules);
  }
  bool has_too_many = false;
  for (const auto& [gain, replicas] : moved) {
    const bool fits = replicas->vms.size() <= most_pods;
    fits ? void(most_pods -= replicas->vms.size()) : pin(*replicas, rules);
    has_too_many |= !fits;
  }
  return has_too_many;
}

// JSON is YAML too, except where it writes one character as two surrogates.
std::string yaml(const json& value) {
  static const std::regex escape(R"(\\u(d[89ab]..)\\u(d...)|\\.)");
  const std::string text = value.dump(-1, ' ', true, json::error_handler_t::replace);
  std::string mended;
  auto rest = text.cbegin();
  for (std::smatch found; std::regex_search(rest, text.cend(), found, escape); rest = found[0].second) {
    const auto bits = [&](int part) { return std::stoul(found[part], nullptr, 16) & 0x3ff; };
    mended += found.prefix();
    mended += found[1].matched ? fmt::format("\\U{:08x}", 0x10000 + (bits(1) << 10 | bits(2))) : found.str();
  }
  return mended.append(rest, text.cend());
}

std::string head(const char* version, const std::string& kind, const std::string& space,
                 const std::string& name) {
  return fmt::format("---\napiVersion: {}\nkind: {}\nmetadata:\n  namespace: {}\n  name: {}\n", version, kind,
                     yaml(space), yaml(name));
}

// A patch replaces the whole list of preferences, so it repeats the workload's own. Those weigh more.
std::string patch_of(const Workload& workload, const Replicas& replicas, const std::string& label) {
  std::string text = head("apps/v1", workload.kind, workload.space, workload.name) + R"(spec:
  template:
    spec:
      affinity:
        nodeAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
)";
  double heaviest = 100;
  for (const json& own : workload.preferences) {
    text += fmt::format("            - {}\n", yaml(own));
    heaviest = std::min(heaviest, own.at("weight").get<double>() - 1);
  }
  // The scheduler would fill the heaviest node first, so they all weigh the same and get an even share.
  const size_t most = (replicas.vms.size() - 1) / replicas.on_host.size() + 1;
  for (const auto& [host, count] : replicas.on_host) {
    text += fmt::format(R"(            - weight: {}
              preference:
                matchFields: [{{key: metadata.name, operator: In, values: [{}]}}]
                matchExpressions: [{{key: {}, operator: DoesNotExist}}]
)",
                        std::max(std::lround(heaviest), 1L), yaml(host), kMark);
  }
  // A Deployment's old pods must not count, or they would keep its new ones off their nodes.
  return text + fmt::format(
                    R"(      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: {}
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          labelSelector: {}
{})",
                    most,
                    yaml(label.empty() ? workload.selector : json{{"matchLabels", {{label, workload.name}}}}),
                    workload.kind == "Deployment" ? "          matchLabelKeys: [pod-template-hash]\n" : "");
}

// Kustomize refuses a file that has no patch, so this one only names a workload.
std::string empty_patch(const View& view, const Workloads& workloads) {
  using enum traffic::Workload::Kind;
  for (const traffic::Vm& vm : view.vms) {
    const auto [service, kind] = traffic::workload_of(vm.name);
    if (const auto found = workloads.find(service); found != workloads.end())
      return head("apps/v1", found->second.kind, found->second.space, found->second.name);
    if (!workloads.empty() || (kind != kDeployment && kind != kStatefulSet)) continue;
    const size_t slash = service.find('/');
    return head("apps/v1", kind == kDeployment ? "Deployment" : "StatefulSet", service.substr(0, slash),
                service.substr(slash + 1));
  }
  return "";
}

// Those that would have an overloaded replica if each node's calls stayed on it.
std::set<std::string> uneven_services(const View& view, const Layout& after) {
  std::map<std::string, std::map<std::string, double>> calls;  // by service, and by the host of their caller
  for (const traffic::Flow& flow : view.flows) {
    if (!flow.server.is_vm()) continue;
    const std::string& service = view.vms[flow.server.vm].service;
    if (flow.client.is_vm() && view.vms[flow.client.vm].service == service) continue;
    calls[service][flow.client.is_vm() ? after.hosts[flow.client.vm] : ""] += flow.per_second.messages;
  }
  std::set<std::string> uneven;
  for (const auto& [service, by_host] : calls) {
    const Replicas& replicas = after.services.at(service);
    double all = 0;
    double scattered = 0;
    double most_local = 0;  // for one replica
    for (const auto& [host, messages] : by_host) {
      all += messages;
      const auto here = replicas.on_host.find(host);
      here == replicas.on_host.end() ? scattered += messages
                                     : most_local = std::max(most_local, messages / here->second);
    }
    if (most_local * static_cast<double>(replicas.vms.size()) + scattered > kMostUnevenness * all)
      uneven.insert(service);
  }
  return uneven;
}

}  // namespace

Advice advise_for_kubernetes(const View& view, Rules rules, const Workloads& workloads,
                             const Search& search) {
  if (std::ranges::none_of(view.vms,
                           [](const traffic::Vm& vm) { return vm.name.find('/') != std::string::npos; }))
    base::fail("none of the VMs is a pod, whose name would be NAMESPACE/POD");
  add_rules_of_workloads(view, Layout(view, {}), workloads, search.most_moves, rules);
  Advice advice = advise(view, rules, true, search);
  if (keep_to_limit(Layout(view, advice.moves), advice, search.most_moves, rules))
    advice = advise(view, rules, true, search);
  return advice;
}

std::string kubernetes_patches(const View& view, const Advice& advice, const Workloads& workloads,
                               const std::string& label) {
  const Layout after(view, advice.moves);
  std::string text;
  for (const auto& [service, replicas] : after.services) {
    if (replicas.moves) text += patch_of(workloads.at(service), replicas, label);
  }
  const std::set<std::string> uneven = uneven_services(view, after);
  std::set<std::pair<std::string, std::string>> preferring;  // Services, with their namespaces
  std::set<std::string> left_out;
  for (const Affinity& affinity : advice.affinities) {
    const std::string& server = affinity.server;
    const size_t slash = server.find('/');
    if (uneven.contains(server)) {
      left_out.insert(yaml(server));
    } else if (const auto found = workloads.find(server); found != workloads.end()) {
      for (const std::string& name : found->second.services) preferring.emplace(found->second.space, name);
    } else if (workloads.empty() && slash != std::string::npos) {
      preferring.emplace(server.substr(0, slash), server.substr(slash + 1));
    }
  }
  for (const auto& [space, name] : preferring)
    text += head("v1", "Service", space, name) + "spec:\n  trafficDistribution: PreferSameNode\n";
  if (text.empty())
    text = "# No affinity or Service would bring more messages onto rings.\n" + empty_patch(view, workloads);
  for (const std::string& service : left_out)
    text += fmt::format("# Calls to {} stay spread, since its replicas would be loaded unevenly.\n", service);
  return text;
}

}  // namespace nearwire::advice
