#include "assess/assess.hpp"

#include <iostream>

#include "base/error.hpp"
#include "cli/command.hpp"
#include "cli/descriptors.hpp"
#include "cli/traffic_tables.hpp"

namespace nearwire::cli {
namespace {

using nlohmann::json;

struct Options {
  double seconds = 5;
  std::vector<std::string> namespaces;
  bool json = false;
};

Row with_shares(Row row, const json& shares, double seconds) {
  row.insert(row.end(), {fmt::format("{:.0f}", shares.at("messages").get<double>() / seconds),
                         fmt::format("{:.1f}%", 100 * shares.at("message_share").get<double>()),
                         size_text(shares.at("bytes").get<double>() / seconds),
                         fmt::format("{:.1f}%", 100 * shares.at("byte_share").get<double>())});
  return row;
}

std::string report_text(const json& report) {
  constexpr size_t kMostPairs = 20;
  const double seconds = report.at("seconds");
  std::vector<Row> classes{{"TCP TRAFFIC", "MESSAGES/S", "SHARE", "BYTES/S", "SHARE"}};
  for (const auto& [key, words] : {std::pair{"rings", "would use rings"},
                                   {"remote", "leaves this host"},
                                   {"host", "is outside VMs, or within one process"},
                                   {"short", "is on short connections"}}) {
    classes.push_back(with_shares({words}, report.at("classes").at(key), seconds));
  }
  std::string text = fmt::format("Watched {} VMs for {:.1f} s.\n\n{}", report.at("vms").dump(), seconds,
                                 table_text(classes, "<>>>>"));
  const json& pairs = report.at("pairs");
  std::vector<Row> rows{
      {"VM", "PROGRAM", "VM", "PROGRAM", "CONNECTIONS", "MESSAGES/S", "SHARE", "BYTES/S", "SHARE"}};
  for (size_t index = 0; index < std::min(pairs.size(), kMostPairs); ++index) {
    const json& ends = pairs[index].at("ends");
    rows.push_back(with_shares({ends[0].at("vm"), ends[0].at("program"), ends[1].at("vm"),
                                ends[1].at("program"), pairs[index].at("connections").dump()},
                               pairs[index], seconds));
  }
  if (!pairs.empty()) text += '\n' + table_text(rows, "<<<<>>>>>");
  if (pairs.size() > kMostPairs) text += fmt::format("--json lists all {} pairs.\n", pairs.size());
  text += fmt::format(
      "\nThese VMs use {:.2f} cores, {:.2f} of them in the kernel, where TCP is one cost among others.\n",
      report.at("cores").get<double>(), report.at("kernel_cores").get<double>());
  const json& services = report.at("services");
  return services.empty() ? text : text + '\n' + table_of_messages(services, "MESSAGES/S FOR RINGS").text();
}

void run(const Options& options) {
  if (geteuid() != 0) base::fail("only root may look into other network namespaces");
  raise_limit_on_descriptors();  // each namespace takes two
  const auto places =
      options.namespaces.empty() ? assess::places_on_this_machine() : assess::places_at(options.namespaces);
  const json report = assess::assess(places, std::chrono::duration<double>(options.seconds));
  std::cout << (options.json ? json_text(report) : report_text(report));
}

const Command kAssess([](CLI::App& nearwire) {
  CLI::App* command =
      nearwire.add_subcommand("assess", "Watch this host's TCP traffic, and say how much would use rings");
  const auto options = std::make_shared<Options>();
  command->add_option("--seconds", options->seconds, "How long to watch")
      ->check(CLI::Range(0.1, 600.0))
      ->capture_default_str();
  command->add_option("--netns", options->namespaces,
                      "The VMs' network namespaces (default: all that have a process)");
  command->add_flag("--json", options->json, "Print JSON");
  command->callback([options] { run(*options); });
});

}  // namespace
}  // namespace nearwire::cli
