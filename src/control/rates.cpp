#include "control/rates.hpp"

#include <algorithm>
#include <map>

#include "control/status.hpp"
#include "sockets/flow.hpp"

namespace nearwire::control {
namespace {

using nlohmann::json;

struct Traffic {
  double shm_bytes = 0;
  double tcp_bytes = 0;
  uint64_t shm_connections = 0;
};
using Names = std::pair<std::string, std::string>;

// A count can fall, when a host loses its totals or a socket is restored.
double rise(const json& before, const json& after, const char* key) {
  return std::max(after.at(key).get<double>() - (before.is_null() ? 0 : before.at(key).get<double>()), 0.0);
}

// Each sample's totals by VM. A host that gave only one of them would add all that it has ever counted.
std::pair<json, json> totals_of_hosts_in_both(const Sample& before, const Sample& after) {
  std::pair totals(json::object(), json::object());
  for (const json& now : after.status.at("hosts")) {
    for (const json& earlier : before.status.at("hosts")) {
      if (now.contains("error") || earlier.contains("error") || earlier.at("host") != now.at("host"))
        continue;
      add_vm_totals(totals.first, earlier);
      add_vm_totals(totals.second, now);
    }
  }
  return totals;
}

json ranked(const std::map<Names, Traffic>& all, const char* first, const char* second, double seconds) {
  std::vector<std::pair<Names, Traffic>> entries(all.begin(), all.end());
  std::ranges::stable_sort(entries, std::greater(),
                           [](const auto& entry) { return entry.second.shm_bytes + entry.second.tcp_bytes; });
  json list = json::array();
  for (const auto& [names, traffic] : entries) {
    list.push_back({{first, names.first},
                    {second, names.second},
                    {"shm_bytes_per_second", traffic.shm_bytes / seconds},
                    {"tcp_bytes_per_second", traffic.tcp_bytes / seconds},
                    {"shm_connections", traffic.shm_connections}});
  }
  return list;
}

}  // namespace

Sample take_sample(const std::vector<std::filesystem::path>& state_folders) {
  Sample sample{std::chrono::steady_clock::now(), combined_status(state_folders, Freshness::kNow), {}};
  sample.connections = combined_connections(state_folders, sample.status);
  return sample;
}

json rates_between(const Sample& before, const Sample& after) {
  std::map<Names, Traffic> vms;
  std::map<std::string, std::string> tenants;
  std::map<std::pair<std::string, sockets::Address>, std::string> owners;
  const auto [then, latest] = totals_of_hosts_in_both(before, after);
  for (const json& host : after.status.at("hosts")) {
    for (const json& vm : host.value("vms", json::array())) {
      if (vm.at("state") != "present") continue;
      const std::string name = vm.at("name");
      tenants[name] = vm.at("tenant");
      for (const json& address : vm.at("addresses"))
        owners[{tenants[name], sockets::Address::parse(address)}] = name;
      if (!latest.contains(name)) continue;
      const json earlier = then.value(name, json());
      const json& now = latest.at(name);
      const uint64_t tcp_before =
          earlier.is_null() ? 0 : std::min(all_tcp_bytes(earlier), all_tcp_bytes(now));
      vms[{name, host.at("host")}] = {rise(earlier, now, "shm_bytes"),
                                      static_cast<double>(all_tcp_bytes(now) - tcp_before),
                                      now.at("shm_connections")};
    }
  }

  std::map<uint64_t, const json*> by_cookie;
  for (const json& connection : before.connections) by_cookie[connection.at("cookie")] = &connection;
  std::map<Names, Traffic> pairs;
  for (const json& now : after.connections) {
    const std::string from = now.at("vm");
    const auto remote = sockets::Endpoint::parse(now.at("remote")).address;
    const auto owner = owners.find({tenants[from], remote});
    Traffic& pair = pairs[{from, owner != owners.end() ? owner->second : remote.text()}];
    pair.shm_connections += now.at("path") == "shm" ? 1 : 0;
    // A connection that the first sample lacks may have migrated here with its VM, so its bytes may be old.
    const auto earlier = by_cookie.find(now.at("cookie"));
    if (earlier == by_cookie.end()) continue;
    if (earlier->second->at("pid") == now.at("pid"))
      pair.shm_bytes += rise(*earlier->second, now, "shm_sent");
    pair.tcp_bytes += rise(*earlier->second, now, "tcp_sent");
  }
  const double seconds = std::chrono::duration<double>(after.time - before.time).count();
  return {{"vms", ranked(vms, "vm", "host", seconds)}, {"pairs", ranked(pairs, "from", "to", seconds)}};
}

}  // namespace nearwire::control
