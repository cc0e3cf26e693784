#include <iostream>

#include "agent/daemon/server.hpp"
#include "cli/command.hpp"
#include "cli/traffic_tables.hpp"
#include "cli/view_options.hpp"
#include "control/families.hpp"
#include "sockets/flow.hpp"
#include "traffic/metrics.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

struct Options {
  explicit Options(CLI::App& command) : view(command) {}

  ViewChoice view;
  bool as_json = false;
  bool as_metrics = false;
  std::string listen;
  size_t most = 0;
  std::set<std::string> complaints;  // that have been printed
};

std::string report(Options& options) {
  traffic::View view = options.view.take();
  // VMs come and go, and rules only name services here.
  for (const std::string& complaint : advice::read_rules(options.view.rules_file, view).unmatched) {
    if (options.complaints.insert(complaint).second)
      fmt::print(stderr, "nearwire: {}\n", printable(complaint));
  }
  const traffic::Summary summary = traffic::summarize(view);
  if (options.as_metrics || !options.listen.empty())
    return traffic::prometheus_text(view, summary, options.most == 0 ? 1000 : options.most);
  if (options.as_json) {
    json document = json_of(view);
    document.update(json_of(summary));
    return json_text(document, 1);
  }
  const size_t most = options.most == 0 ? 30 : options.most;
  return fmt::format("{}\n\n{}\n{}", sentence_on(view, summary), table_of_pairs(summary, most).text(),
                     table_of_services(summary, most).text());
}

// Scrapes that queue behind a sample share its result.
void serve(Options& options) {
  using Clock = std::chrono::steady_clock;
  std::string latest;
  Clock::time_point stale_at;
  const auto answer = [&](const std::string& head, bool /*awaited*/, const agent::Server::Reply& reply) {
    if (!control::asks_for_metrics(head))
      return reply(control::http_response("404 Not Found", "Try GET /metrics.\n"));
    if (Clock::now() < stale_at) return reply(latest);
    try {
      latest = control::http_response("200 OK", report(options));
    } catch (const std::exception& error) {
      latest = control::http_response("503 Service Unavailable", fmt::format("{}\n", error.what()));
    }
    stale_at = Clock::now() + std::chrono::seconds(1);
    reply(latest);
  };
  asio::io_context loop;
  std::optional<agent::Server> server;
  try {
    const auto endpoint =
        sockets::Endpoint::parse((options.listen.starts_with(':') ? "0.0.0.0" : "") + options.listen);
    const sockaddr_storage address = endpoint.name(endpoint.address.family());
    server.emplace(loop, asio::generic::stream_protocol::endpoint(&address, sizeof address),
                   agent::Server::Protocol{"\r\n\r\n", false, answer});
  } catch (const std::exception& error) {
    base::fail("cannot listen at {}: {}", options.listen, error.what());
  }
  loop.run();
}

const Command kTraffic([](CLI::App& nearwire) {
  CLI::App* command =
      nearwire.add_subcommand("traffic", "Show which services talk to each other, and by which path");
  const auto options = std::make_shared<Options>(*command);
  CLI::Option* as_json = command->add_flag("--json", options->as_json, "Print JSON, with every VM and flow");
  CLI::Option* as_metrics =
      command->add_flag("--prometheus", options->as_metrics, "Print Prometheus metrics")->excludes(as_json);
  command
      ->add_option("--listen", options->listen,
                   "Serve those metrics at ADDRESS:PORT, and watch for each scrape")
      ->excludes(as_json, as_metrics);
  command
      ->add_option("--most", options->most,
                   "How many pairs and services to show (default: 30, or 1000 in metrics)")
      ->check(CLI::Range(1, 1'000'000))
      ->excludes(as_json);
  command->callback(
      [options] { options->listen.empty() ? void(std::cout << report(*options)) : serve(*options); });
});

}  // namespace
}  // namespace nearwire::cli
