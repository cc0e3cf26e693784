#include "demo/demo.hpp"

#include <fmt/format.h>

#include <iostream>
#include <random>

#include "bench/programs.hpp"
#include "bench/shop.hpp"
#include "bench/table.hpp"
#include "lab/migration.hpp"

namespace nearwire::demo {
namespace {

using bench::Figures;
using bench::Rig;
using bench::Seconds;

constexpr int kHosts = 2;
constexpr double kUsualShare = 0.4;
constexpr int kVms = 10;
constexpr size_t kConnections = 1000;
constexpr size_t kConcurrency = 32;
constexpr Seconds kStep{2};
constexpr uint64_t kWarmupRequests = 2000;  // enough to use nearly every connection a few times
constexpr lab::Vm kBusyService{3};          // the most popular of the middle tier
constexpr lab::Host kHome{0};
constexpr lab::Host kAway{1};

void print(const auto&... cells) {
  std::cout << fmt::format("  {:<40}{:>11}{:>13}{:>8}{:>9}{:>10}", cells...) << std::endl;
}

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

  double tcp_rate() const { return tcp_rate_; }

 private:
  double tcp_rate_ = 0;
};

Figures measure_when_warm(bench::Workload& workload) {
  workload.await_requests(kWarmupRequests);
  return workload.measure(kStep);
}

// Takes three measurements of one running load, and moves a VM away and back between them.
void show_migration(const Rig& rig, lab::Vm vm, Steps& steps, bench::Workload& workload) {
  steps.add("Nearwire", measure_when_warm(workload));
  for (const lab::Host host : {kAway, kHome}) {
    const double pause = rig.migrate(vm, host).pause_ms;
    const char* where = host == kHome ? "back" : "away";
    steps.add(fmt::format("Nearwire, {} moved {} ({:.0f} ms pause)", vm.name(), where, pause),
              measure_when_warm(workload));
  }
}

uint64_t show_redis(Rig& rig, uint64_t seed) {
  Steps steps("Stock redis-server in vm0, and 50 connections from vm1");
  uint64_t verified = 0;
  for (const char* path : {"tcp", "nearwire"}) {
    rig.use(bench::known_path(path));
    const bench::Subject redis = bench::redis_subject();
    bench::Workload client = redis.start(rig, seed);
    client.set_load({.concurrency = redis.concurrency});
    bench::pause_for(kStep / 4);
    if (rig.uses(bench::Carrier::kTcp)) {
      steps.add("Plain TCP", measure_when_warm(client));
    } else {
      show_migration(rig, bench::kServerVm, steps, client);
    }
    verified += client.verified_bytes();
  }
  return verified;
}

void show_cost(const Figures& tcp, const Figures& nearwire) {
  std::cout << fmt::format("\nThe same shop at {:g}% of TCP's peak, where hosts usually run\n",
                           100 * kUsualShare);
  print("", "requests/s", "cores used", "saving", "p50 us", "p99 us");
  for (const auto& [name, figures] : {std::pair{"Plain TCP", tcp}, {"Nearwire", nearwire}}) {
    const auto number = [&own = figures](const char* key) {
      return bench::short_number(own.value(key, 0.0));
    };
    const double saving = tcp.value("cgroup_cores", 0.0) / figures.value("cgroup_cores", 0.0);
    print(name, number("requests_per_second"), number("cgroup_cores"), fmt::format("{:.1f}x", saving),
          number("p50_us"), number("p99_us"));
  }
}

// Shows the peak of each path, and then what each costs at the same, usual load.
uint64_t show_larkspur(Rig& rig, uint64_t seed) {
  Steps steps(
      fmt::format("Larkspur: a shop of {} services and {} connections on each host, 13 calls a request", kVms,
                  kConnections));
  uint64_t verified = 0;
  std::vector<Figures> at_equal_load;
  for (const char* path : {"tcp", "nearwire"}) {
    rig.use(bench::known_path(path));
    bench::Workload shop = bench::start_larkspur(
        rig, {.seed = seed, .connections = kConnections, .local_share = 1, .mix = larkspur::Mix::kTypical});
    shop.set_load({.concurrency = kConcurrency});
    bench::pause_for(kStep / 2);
    if (rig.uses(bench::Carrier::kTcp)) {
      steps.add("Plain TCP", measure_when_warm(shop));
    } else {
      show_migration(rig, kBusyService, steps, shop);
    }
    shop.set_load({.rate = kUsualShare * steps.tcp_rate() / kHosts});
    bench::pause_for(kStep / 2);
    at_equal_load.push_back(shop.measure(kStep));
    shop.finish();
    verified += shop.verified_bytes();
  }
  show_cost(at_equal_load.front(), at_equal_load.back());
  return verified;
}

}  // namespace

void run() {
  bench::catch_interrupts();
  Rig rig({.hosts = kHosts, .vms = kVms, .cores = 4}, bench::allowed_cpus());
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
