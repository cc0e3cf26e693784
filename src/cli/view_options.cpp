#include "cli/view_options.hpp"

#include <charconv>

#include "agent/daemon/host_names.hpp"
#include "agent/daemon/settings.hpp"
#include "cli/descriptors.hpp"
#include "cli/table.hpp"
#include "control/client.hpp"
#include "traffic/gather.hpp"

namespace nearwire::cli {

ViewChoice::ViewChoice(CLI::App& command) : agents_(command) {
  CLI::Option* seconds =
      command.add_option("--seconds", seconds_, "How long to watch")
          ->check(CLI::Range(traffic::kShortestSampleMs / 1e3, traffic::kLongestSampleMs / 1e3))
          ->capture_default_str();
  CLI::Option* fleet = command.add_flag(
      "--fleet", whole_fleet_, "Also ask every host that this one knows, at the port of its own metrics");
  CLI::Option* hosts = command
                           .add_option("--hosts", hosts_,
                                       "Ask these agents, as HOST:PORT of their metrics, with commas. A name "
                                       "stands for all its addresses")
                           ->delimiter(',')
                           ->excludes(fleet);
  command.add_option("--from", file_, "Ask nobody, and read what `traffic --json` printed from this file")
      ->excludes(seconds, fleet, hosts);
  command.add_option("--rules", rules_file,
                     "A TOML file that names services and gives capacities and limits");
}

traffic::View ViewChoice::ask_agents() const {
  raise_limit_on_descriptors();
  std::vector<traffic::Source> sources;
  std::vector<std::string> hosts = hosts_;
  if (hosts.empty()) {
    std::vector<std::filesystem::path> folders = agents_.folders();
    if (whole_fleet_ && !folders.empty()) {
      folders.resize(1);
      const auto own = control::Client::if_running(folders.front());
      const std::string listen = own.call("settings").get<agent::Settings>().metrics_listen;
      if (listen.empty())
        base::fail("--fleet needs the setting metrics.listen, with the same port on every host");
      for (const std::string address : own.call("other_hosts"))
        hosts.push_back(fmt::format("[{}]{}", address, listen.substr(listen.rfind(':'))));
    }
    std::ranges::transform(folders, std::back_inserter(sources), traffic::agent_in);
  }
  std::set<sockets::Endpoint> endpoints;
  for (const std::string& host : hosts) {
    const size_t colon = host.rfind(':');
    if (colon == std::string::npos || colon + 1 == host.size()) base::fail("--hosts: {} has no port", host);
    uint16_t port = 0;
    if (*std::from_chars(&host[colon + 1], host.data() + host.size(), port).ptr != '\0' || port == 0)
      base::fail("--hosts: the port in {} must be a number from 1 to 65535", host);
    try {
      for (const sockets::Endpoint& endpoint : agent::resolve(host)) {
        if (!endpoints.insert(endpoint).second) continue;
        traffic::Source& source = sources.emplace_back(traffic::agent_at(endpoint));
        if (!agent::is_numeric(host)) source.name = fmt::format("{} ({})", host, endpoint.address.text());
      }
    } catch (const std::exception&) {
      sources.push_back({host, [error = std::current_exception()](auto) -> nlohmann::json {
                           std::rethrow_exception(error);
                         }});
    }
  }
  return traffic::gather(sources, std::chrono::milliseconds(std::lround(seconds_ * 1000)));
}

traffic::View ViewChoice::take() const {
  traffic::View view = file_.empty() ? ask_agents() : traffic::read_view(file_);
  for (const auto& [name, error] : view.silent_hosts)
    fmt::print(stderr, "nearwire: {} is left out, since it did not answer: {}\n", printable(name),
               printable(error));
  return view;
}

}  // namespace nearwire::cli
