#include "advice/settings.hpp"

#include <fmt/ranges.h>

#include <cmath>
#include <map>

namespace nearwire::advice {
namespace {

void add_for_reconnecting(const traffic::View& view, std::vector<Setting>& settings) {
  std::map<std::tuple<std::string, std::string, uint16_t>, traffic::Flow> pairs;
  for (const traffic::Flow& flow : view.flows) {
    if (flow.connections_per_second <= 0 || !flow.client.is_vm() || !flow.server.is_vm()) continue;
    const auto [pair, is_new] = pairs.try_emplace(
        {view.vms[flow.client.vm].service, view.vms[flow.server.vm].service, flow.port}, flow);
    if (!is_new) pair->second.connections_per_second += flow.connections_per_second;
  }
  std::multimap<double, Setting, std::greater<>> ranked;
  for (const auto& [key, flow] : pairs) {
    const double in_a_minute = 60 * flow.connections_per_second;
    if (in_a_minute < kTooManyConnectionsInAMinute) continue;
    const traffic::Vm& client = view.vms[flow.client.vm];
    const traffic::Vm& server = view.vms[flow.server.vm];
    ranked.emplace(in_a_minute, Setting{client.service,
                                        fmt::format("made {:.0f} connections in a minute to port {} of {}",
                                                    in_a_minute, flow.port, server.service),
                                        cure_for_reconnecting(client.usage.programs.contains("nginx"),
                                                              server.usage.programs)});
  }
  for (auto& [count, setting] : ranked) settings.push_back(std::move(setting));
}

// Go wakes a thread for each core that it is given, however little there is to do.
void add_for_small_go_services(const traffic::View& view, std::vector<Setting>& settings) {
  constexpr double kLeastCores = 0.02;
  std::map<std::string, const traffic::Vm*> busiest;
  for (const traffic::Vm& vm : view.vms) {
    if (!vm.usage.has_unlimited_go) continue;
    const traffic::Vm*& known = busiest[vm.service];
    if (known == nullptr || vm.usage.cores > known->usage.cores) known = &vm;
  }
  for (const auto& [service, vm] : busiest) {
    const double enough = std::ceil(2 * vm->usage.cores);
    const double cores = view.hosts[vm->host].cores;
    if (vm->usage.cores < kLeastCores || 4 * enough > cores) continue;
    settings.push_back(
        {service,
         fmt::format("is a Go program that uses {:.2f} of its host's {:g} cores", vm->usage.cores, cores),
         fmt::format("start it with GOMAXPROCS={:g}, unless one request computes on more cores at once",
                     enough)});
  }
}

}  // namespace

std::vector<Setting> settings_that_pay(const traffic::View& view) {
  std::vector<Setting> settings;
  add_for_reconnecting(view, settings);
  add_for_small_go_services(view, settings);
  return settings;
}

std::string cure_for_reconnecting(bool is_from_nginx, const std::set<std::string>& servers_programs) {
  const auto server_runs = [&](std::string_view name) {
    return std::ranges::any_of(servers_programs,
                               [&](const std::string& each) { return each.starts_with(name); });
  };
  std::vector<const char*> cures;
  if (is_from_nginx) {
    cures.push_back(server_runs("php-fpm")
                        ? "give nginx's upstream `keepalive`, with `fastcgi_keep_conn on`"
                        : "give nginx's upstream `keepalive`, with `proxy_http_version 1.1` and "
                          "`proxy_set_header Connection \"\"`");
  }
  if (server_runs("gunicorn")) cures.push_back("start gunicorn with `--threads 2` or more");
  if (cures.empty()) cures.push_back("turn on keep-alive or a pool of connections in the client");
  return fmt::format("{}", fmt::join(cures, ", and "));
}

}  // namespace nearwire::advice
