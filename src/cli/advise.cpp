#include <unistd.h>

#include <iostream>

#include "advice/kubernetes.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "cli/command.hpp"
#include "cli/report_page.hpp"
#include "cli/traffic_tables.hpp"
#include "cli/view_options.hpp"

namespace nearwire::cli {
namespace {

using Clock = std::chrono::steady_clock;

struct Options {
  explicit Options(CLI::App& command) : view(command) {}

  ViewChoice view;
  advice::Search search{20};
  bool prefer_same_host = false;
  bool as_json = false;
  bool for_kubernetes = false;
  std::string workloads_file;
  std::string label;
  std::string page;
};

void run(Options& options) {
  traffic::View view = options.view.take();
  const advice::Rules rules = advice::read_rules(options.view.rules_file, view);
  // A misspelt pin must not let a VM move. But the VM may be on a host that did not answer.
  for (const std::string& complaint : rules.unmatched) {
    if (view.silent_hosts.empty()) base::fail("{}", complaint);
    fmt::print(stderr, "nearwire: {}\n", printable(complaint));
  }
  const advice::Workloads workloads =
      options.workloads_file.empty() ? advice::Workloads() : advice::read_workloads(options.workloads_file);
  if (options.for_kubernetes && workloads.empty()) {
    fmt::print(stderr,
               "nearwire: only Services get patches, since a patch could drop a workload's own affinities. "
               "Give --workloads what `kubectl get deployments,statefulsets,services -A -o json` prints\n");
  }
  options.search.progress = [shown = Clock::now()](double share) mutable {
    if (Clock::now() - shown < std::chrono::seconds(2)) return;
    shown = Clock::now();
    fmt::print(stderr, "nearwire: searching for moves, {:.0f}% done\n", 100 * share);
  };
  const advice::Advice advice = options.for_kubernetes || !options.workloads_file.empty()
                                    ? advice::advise_for_kubernetes(view, rules, workloads, options.search)
                                    : advice::advise(view, rules, options.prefer_same_host, options.search);
  if (options.as_json) {
    std::cout << json_text(advice);
  } else if (options.for_kubernetes) {
    std::cout << advice::kubernetes_patches(view, advice, workloads, options.label);
  } else {
    std::cout << sentence_on(advice) << '\n';
    if (!advice.moves.empty()) std::cout << '\n' << table_of_moves(advice, SIZE_MAX).text();
    if (!advice.settings.empty()) std::cout << '\n';
    for (const advice::Setting& setting : advice.settings) std::cout << sentence_on(setting) << '\n';
  }
  if (!options.page.empty()) base::replace_file(options.page, report_page(view, advice));
}

const Command kAdvise([](CLI::App& nearwire) {
  CLI::App* command = nearwire.add_subcommand(
      "advise", "List the moves and settings that would bring most onto rings. It moves nothing");
  const auto options = std::make_shared<Options>(*command);
  command->add_option("--moves", options->search.most_moves, "The most VMs to move")
      ->check(CLI::Range(0, 100'000'000))
      ->capture_default_str();
  command->add_flag("--prefer-same-host", options->prefer_same_host,
                    "Assume that callers will choose a replica on their own host where they can");
  command->add_option("--effort", options->search.effort, "Search so many times as long")
      ->check(CLI::Range(0.01, 1000.0))
      ->capture_default_str();
  CLI::Option* as_json = command->add_flag("--json", options->as_json, "Print JSON");
  CLI::Option* kubernetes = command
                                ->add_flag("--kubernetes", options->for_kubernetes,
                                           "Print patches for Kustomize. It implies --prefer-same-host")
                                ->excludes(as_json);
  command->add_option(
      "--workloads", options->workloads_file,
      "The Deployments, StatefulSets and Services, from `kubectl get -o json`. Only those move");
  command
      ->add_option("--label", options->label,
                   "The pods' label that has their workload's name (default: use its selector)")
      ->needs(kubernetes);
  command->add_option("--html", options->page, "Also write a report with a map to this file");
  command->callback([options] { run(*options); });
});

}  // namespace
}  // namespace nearwire::cli
