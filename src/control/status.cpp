#include "control/status.hpp"

#include <algorithm>
#include <deque>
#include <future>
#include <set>

#include "base/error.hpp"
#include "control/client.hpp"
#include "control/vm_lists.hpp"

namespace nearwire::control {
namespace {

using nlohmann::json;

void add_to(json& sums, const json& figures) {
  if (sums.is_null()) sums = json::object();
  for (const auto& [key, value] : figures.items())
    sums[key] = sums.value(key, uint64_t{0}) + value.get<uint64_t>();
}

json connections_of(const std::filesystem::path& state_folder, const json& host, const std::string& vm) {
  json connections = Client::if_running(state_folder).call("connections", {{"name", vm}});
  if (connections.size() == kMostListedConnections)
    fmt::print(stderr, "nearwire: only the first {} connections of {} are shown\n", connections.size(), vm);
  for (json& connection : connections) connection["host"] = host;
  return connections;
}

}  // namespace

// There are two counts, and each can be too low. The library counts only the programs under Nearwire. The
// kernel's count covers every program, but misses the bytes sent just around a migration.
bool has_vm(const nlohmann::json& host, const std::string& name) {
  return std::ranges::any_of(host.at("vms"), [&](const nlohmann::json& vm) {
    return is_listed({name}, vm.at("name")) || vm.value("aliases", std::set<std::string>()).contains(name);
  });
}

uint64_t all_tcp_bytes(const json& totals) {
  uint64_t by_kernel = 0;
  for (const char* part : {"local_tcp_bytes", "remote_tcp_bytes", "unseen_tcp_bytes"})
    by_kernel += totals.value(part, uint64_t{0});
  return std::max(by_kernel, totals.at("tcp_bytes").get<uint64_t>());
}

void add_vm_totals(json& by_vm, const json& host) {
  for (const auto& [name, totals] : host.at("vm_totals").items()) add_to(by_vm[name], totals);
}

json combined_status(const std::vector<std::filesystem::path>& state_folders, Freshness freshness) {
  std::vector<std::future<json>> answers;
  answers.reserve(state_folders.size());
  for (const auto& folder : state_folders) {
    answers.push_back(std::async(std::launch::async, [&folder, freshness] {
      return Client::if_running(folder).call("status", {{"fresh", freshness == Freshness::kNow}});
    }));
  }
  json all{{"totals", nullptr}, {"vms", json::object()}, {"hosts", json::array()}};
  std::string error = "no agent is running";
  for (size_t i = 0; i < answers.size(); ++i) {
    try {
      json host = answers[i].get();
      add_to(all["totals"], host.at("totals"));
      add_to(all["tcp_reasons"], host.value("tcp_reasons", json::object()));
      add_vm_totals(all["vms"], host);
      all["hosts"].push_back(std::move(host));
    } catch (const std::runtime_error& failure) {
      error = failure.what();
      all["hosts"].push_back({{"host", state_folders[i].filename()}, {"error", error}});
    }
  }
  if (all["totals"].is_null()) throw std::runtime_error(error);
  return all;
}

json combined_connections(const std::vector<std::filesystem::path>& state_folders, const json& status,
                          const std::vector<std::string>& only_vms) {
  json all = json::array();
  visit_connections(state_folders, status, only_vms, [&](json& each) { all.push_back(std::move(each)); });
  return all;
}

void visit_connections(const std::vector<std::filesystem::path>& state_folders, const json& status,
                       const std::vector<std::string>& only_vms, const std::function<void(json&)>& visit) {
  std::set<std::string> unseen(only_vms.begin(), only_vms.end());
  std::set<std::string> present;
  for (const json& host : status.at("hosts")) {
    for (const json& vm : host.value("vms", json::array())) {
      if (vm.value("state", "") == "present") present.insert(vm.at("name").get<std::string>());
    }
  }
  for (size_t i = 0; i < state_folders.size(); ++i) {
    const json& host = status.at("hosts").at(i);
    std::vector<std::string> names;
    for (const json& vm : host.value("vms", json::array())) {
      const std::string name = vm.at("name");
      if (vm.value("state", "") == "departed" && present.contains(name)) continue;
      if (only_vms.empty() || std::ranges::count(only_vms, name) != 0) names.push_back(name);
      unseen.erase(name);
    }
    // Each VM gets a short request of its own. With a few at once, the agent's steps and the parsing overlap.
    constexpr size_t kAtOnce = 4;
    std::deque<std::future<json>> answers;
    for (auto next = names.begin(); next != names.end() || !answers.empty(); answers.pop_front()) {
      while (next != names.end() && answers.size() < kAtOnce)
        answers.push_back(
            std::async(std::launch::async, connections_of, state_folders[i], host.at("host"), *next++));
      for (json& connection : answers.front().get()) visit(connection);
    }
  }
  if (unseen.empty()) return;
  for (const json& host : status.at("hosts")) {
    if (host.contains("error"))
      base::fail("cannot tell where {} is: {}", *unseen.begin(), host.at("error").get<std::string>());
  }
  base::fail(
      "no VM named {} is registered: a container needs the runtime nearwire-runc or nearwire-crun, and a "
      "namespace needs `nearwire vm add`",
      *unseen.begin());
}

}  // namespace nearwire::control
