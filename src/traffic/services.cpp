#include "traffic/services.hpp"

#include <regex>

namespace nearwire::traffic {

using nlohmann::json;

// Kubernetes draws its suffixes from an alphabet with no vowels, and without 0, 1 and 3. A CronJob's pod has
// its minute in place of a Deployment's hash. That begins with a 2 or a 3, and no hash has either.
Workload workload_of(const std::string& vm) {
  using enum Workload::Kind;
  static const std::regex of_deployment(
      "-(?!2[0-9]{7}-)[bcdfghj-np-tv-xz24-9]{6,10}-[bcdfghj-np-tv-xz24-9]{5}$");
  static const std::regex generated("(-[0-9]+)?-[bcdfghj-np-tv-xz24-9]{5}$");
  static const std::regex numbered("[-_][0-9]+$");
  // The cut takes the last dash first, then the hash or the minute, and then the name itself.
  static const std::regex cut_in_hash("-(?!2)[bcdfghj-np-tv-xz24-9]{6,15}$");
  static const std::regex cut_elsewhere("(-[0-9]{0,10})?[bcdfghj-np-tv-xz24-9]{5}$");
  const bool is_pod = vm.find('/') != std::string::npos;
  const bool may_be_cut = is_pod && vm.size() - vm.find('/') - 1 == kLongestPodPrefix + 5;
  std::smatch suffix;
  if (is_pod && std::regex_search(vm, suffix, of_deployment)) return {suffix.prefix(), kDeployment};
  if (is_pod && std::regex_search(vm, suffix, generated)) return {suffix.prefix(), kOtherPod};
  if (may_be_cut && std::regex_search(vm, suffix, cut_in_hash)) return {suffix.prefix(), kDeployment};
  if (may_be_cut && std::regex_search(vm, suffix, cut_elsewhere)) return {suffix.prefix(), kOtherPod};
  if (std::regex_search(vm, suffix, numbered)) return {suffix.prefix(), is_pod ? kStatefulSet : kNoPod};
  return {vm, is_pod ? kOtherPod : kNoPod};
}

void Shares::add(const View& view, const Flow& flow) {
  all += flow.per_second.messages;
  if (view.is_local(flow)) local += flow.per_second.messages;
  if (view.is_local(flow) && flow.reason.empty()) on_rings += flow.per_second.messages;
}

void MessagesByService::add(const std::string& vm, double messages_per_second) {
  if (messages_per_second > 0) sums_[workload_of(vm).service] += messages_per_second;
}

json MessagesByService::json() const {
  std::multimap<double, std::string, std::greater<>> ranked;
  for (const auto& [name, messages] : sums_) ranked.emplace(messages, name);
  nlohmann::json list = nlohmann::json::array();
  for (const auto& [messages, name] : ranked)
    list.push_back({{"name", name}, {"messages_per_second", messages}});
  return list;
}

Summary summarize(const View& view) {
  std::map<std::string, Summary::Service> services;
  std::vector<Summary::Service*> service_of;
  for (const Vm& vm : view.vms) {
    Summary::Service& service = *service_of.emplace_back(&services[vm.service]);
    service.name = vm.service;
    service.cores += vm.usage.cores;
    service.kernel_cores += vm.usage.kernel_cores;
    ++service.vms;
  }
  const auto name_of = [&](const Party& party) {
    return party.is_vm() ? view.vms[party.vm].service : party.address.empty() ? kUnknownPeer : party.address;
  };
  Summary summary;
  std::map<std::tuple<std::string, std::string, uint16_t, std::string>, Flow> pairs;
  for (const Flow& flow : view.flows) {
    summary.messages.add(view, flow);
    const auto [pair, is_new] =
        pairs.try_emplace({name_of(flow.client), name_of(flow.server), flow.port, flow.reason}, flow);
    if (!is_new) pair->second.per_second += flow.per_second;
    if (!is_new) pair->second.connections_per_second += flow.connections_per_second;
    for (const Party* end : {&flow.client, &flow.server}) {
      if (end->is_vm()) service_of[end->vm]->messages.add(view, flow);
    }
  }
  for (auto& [name, service] : services) summary.services.push_back(std::move(service));
  for (auto& [key, sum] : pairs)
    summary.pairs.push_back({std::get<0>(key), std::get<1>(key), std::move(sum)});
  std::ranges::stable_sort(summary.services, std::greater(),
                           [](const auto& each) { return each.messages.all; });
  std::ranges::stable_sort(summary.pairs, std::greater(),
                           [](const auto& each) { return each.sum.per_second.messages; });
  return summary;
}

json json_of(const Summary& summary) {
  const auto figures = [](const Shares& messages) {
    return json{{"messages_per_second", messages.all},
                {"local_share", messages.local_share()},
                {"shm_share", messages.ring_share()}};
  };
  json document{{"totals", figures(summary.messages)}, {"services", json::array()}, {"pairs", json::array()}};
  for (const Summary::Service& service : summary.services) {
    document["services"]
        .emplace_back(figures(service.messages))
        .update({{"name", service.name},
                 {"vms", service.vms},
                 {"cores", service.cores},
                 {"kernel_cores", service.kernel_cores}});
  }
  for (const Summary::Pair& pair : summary.pairs)
    document["pairs"].push_back(json_of(pair.sum, pair.client, pair.server));
  return document;
}

}  // namespace nearwire::traffic
