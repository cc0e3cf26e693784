#include "demo/demo.hpp"

#include <fmt/format.h>

#include <iostream>
#include <random>

#include "bench/mesh.hpp"
#include "bench/pair.hpp"
#include "bench/table.hpp"
#include "lab/migration.hpp"

namespace nearwire::demo {
namespace {

using bench::Figures;
using bench::Path;
using bench::Rig;
using bench::Seconds;

constexpr int kVms = 10;
constexpr size_t kConnections = 1000;
constexpr size_t kConcurrency = 32;
constexpr Seconds kStep{2};
constexpr size_t kStepsOnNearwire = 3;
constexpr lab::Vm kBusyService{3};  // the most popular of the middle tier
constexpr lab::Host kHome{0};
constexpr lab::Host kAway{1};

// Prints each step as it ends, with its speed against that of the first.
class Steps {
 public:
  explicit Steps(const std::string& title) {
    std::cout << '\n' << title << '\n';
    print("", "requests/s", "against TCP", "MB/s", "p99 us", "on rings");
  }

  void add(const std::string& step, const Figures& figures) {
    const double rate = figures.value("requests_per_second", 0.0);
    if (tcp_rate_ == 0) tcp_rate_ = rate;
    print(step, bench::short_number(rate), fmt::format("{:.1f}x", rate / tcp_rate_),
          bench::short_number(1000 * figures.value("gb_per_second", 0.0)),
          bench::short_number(figures.value("p99_us", 0.0)),
          fmt::format("{:.0f}%", figures.value("ring_percent", 0.0)));
  }

 private:
  static void print(const auto&... cells) {
    std::cout << fmt::format("  {:<40}{:>11}{:>13}{:>8}{:>9}{:>10}", cells...) << std::endl;
  }

  double tcp_rate_ = 0;
};

// Takes three measurements of one running load, and moves a VM away and back between them.
void show_migration(const Rig& rig, lab::Vm vm, Steps& steps, const std::function<Figures()>& measure) {
  steps.add("Nearwire", measure());
  for (const lab::Host host : {kAway, kHome}) {
    const double pause = lab::migrate(rig.lab(), vm, host).pause_ms;
    const char* where = host == kHome ? "back" : "away";
    steps.add(fmt::format("Nearwire, {} moved {} ({:.0f} ms pause)", vm.name(), where, pause), measure());
  }
}

uint64_t show_redis(Rig& rig, uint64_t seed) {
  Steps steps("Stock redis-server in vm0, and 50 connections from vm1");
  uint64_t verified = 0;
  for (const Path path : {Path::kTcp, Path::kNearwire}) {
    rig.use(path);
    const auto server = bench::serve_redis(rig);
    bench::Asking client(rig, bench::asker(rig, seed, bench::redis_options()), kStep, kStepsOnNearwire);
    if (path == Path::kTcp) {
      steps.add("Plain TCP", client.measure());
    } else {
      show_migration(rig, bench::kServerVm, steps, [&] { return client.measure(); });
    }
    verified += client.verified_bytes();
  }
  return verified;
}

uint64_t show_larkspur(Rig& rig, uint64_t seed) {
  Steps steps(
      fmt::format("Larkspur: a shop of {} services and {} connections on each host, 13 calls a request", kVms,
                  kConnections));
  uint64_t verified = 0;
  for (const Path path : {Path::kTcp, Path::kNearwire}) {
    rig.use(path);
    bench::Mesh mesh(rig, {.seed = seed, .connections = kConnections, .local_share = 1});
    mesh.set_load({.concurrency = kConcurrency});
    bench::pause_for(kStep / 2);
    if (path == Path::kTcp) {
      steps.add("Plain TCP", mesh.measure(kStep));
    } else {
      show_migration(rig, kBusyService, steps, [&] { return mesh.measure(kStep); });
    }
    mesh.finish();
    verified += mesh.verified_bytes();
  }
  return verified;
}

}  // namespace

void run() {
  bench::catch_interrupts();
  Rig rig({.hosts = 2, .vms = kVms, .cores = 4}, bench::allowed_cpus());
  std::cout << fmt::format(
      "A lab of 2 hosts with {} VMs each, on {} cores. No program is changed or restarted to migrate.\n",
      kVms, rig.cpus().size());
  const uint64_t seed = std::random_device()();
  uint64_t verified = show_redis(rig, seed);
  verified += show_larkspur(rig, seed);
  std::cout << fmt::format("\nVerified {} bytes. None was wrong, and no connection was lost.\n",
                           fmt::group_digits(verified));
}

}  // namespace nearwire::demo
