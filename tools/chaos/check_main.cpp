#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <cmath>
#include <iostream>

#include "chaos/judge.hpp"

namespace {

using namespace nearwire::chaos;

constexpr int kBroken = 1;
constexpr int kCannotJudge = 2;

std::vector<const Breach*> breaches_of(const Verdict& verdict, Promise promise) {
  std::vector<const Breach*> found;
  for (const Breach& breach : verdict.breaches) {
    if (breach.promise == promise) found.push_back(&breach);
  }
  return found;
}

void print_text(const Verdict& verdict, size_t shown) {
  for (const auto& [name, value] : verdict.figures) {
    fmt::print("{:<36} {:.{}f}\n", name, value, value == std::floor(value) ? 0 : 3);
  }
  fmt::print("\n");
  for (int number = 0; number < kPromises; ++number) {
    const auto promise = static_cast<Promise>(number);
    const auto breaches = breaches_of(verdict, promise);
    fmt::print("{:<36} {}\n", name_of(promise),
               breaches.empty() ? "held" : fmt::format("BROKEN {} times", breaches.size()));
    for (const Breach* breach : std::span(breaches).first(std::min(shown, breaches.size()))) {
      fmt::print("  {}\n{}", breach->what, breach->details);
    }
  }
  if (!verdict.late_errors.empty()) fmt::print("\nWaits of over 2 s, with the time of second faults:\n");
  for (const std::string& wait :
       std::span(verdict.late_errors).first(std::min(shown, verdict.late_errors.size())))
    fmt::print("{}", wait);
}

void print_json(const Verdict& verdict) {
  nlohmann::json report{{"version", 1},
                        {"figures", verdict.figures},
                        {"slowest_error", verdict.slowest_error},
                        {"late_errors", verdict.late_errors},
                        {"breaches", nlohmann::json::array()}};
  for (const Breach& breach : verdict.breaches) {
    report["breaches"].push_back(
        {{"promise", name_of(breach.promise)}, {"what", breach.what}, {"details", breach.details}});
  }
  std::cout << report.dump(2) << '\n';
}

int run(int argc, char** argv) {
  std::vector<std::filesystem::path> folders;
  Limits limits;
  int clock_error_ms = 0;
  size_t shown = 3;
  bool json = false;
  CLI::App app{
      "Judges the record of a chaos run. Exits with 0 if every promise held, 1 if not, 2 on an error."};
  app.add_option("folders", folders, "Searched for .ends and .timeline files")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--clock-error-ms", clock_error_ms, "Between the machines that made the record")
      ->check(CLI::Range(0, 1000));
  app.add_option("--least-ring-share", limits.least_ring_share,
                 "Of the bytes between programs under Nearwire")
      ->check(CLI::Range(0.0, 1.0));
  app.add_option("--first-bursts-mib", limits.first_bursts_mib, "Of each end's bulk, that may take TCP")
      ->check(CLI::NonNegativeNumber);
  app.add_option("--show", shown, "Breaches to describe for each promise");
  app.add_flag("--json", json, "Print the figures and every breach as JSON");
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kCannotJudge;
  }
  limits.clock_error = clock_error_ms * kMillisecond;

  const Verdict verdict = judge(Evidence::read(folders), limits);
  if (json) {
    print_json(verdict);
  } else {
    print_text(verdict, shown);
  }
  return verdict.breaches.empty() ? 0 : kBroken;
}

}  // namespace

int main(int argc, char** argv) {
  try {
    return run(argc, argv);
  } catch (const std::exception& error) {
    std::cerr << "chaos-check: " << error.what() << '\n';
    return kCannotJudge;
  }
}
