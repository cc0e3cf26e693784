// The scenarios of a host with many VMs, processes and connections, which never stops changing.
#include <fmt/format.h>

#include <iostream>

#include "bench/deploy.hpp"
#include "bench/mesh.hpp"
#include "bench/mover.hpp"
#include "bench/programs.hpp"

namespace nearwire::bench {
namespace {

// A deploy's rate is the highest that Uber has given for its clusters.
Defaults dense_host(const Defaults& more) {
  Defaults all{{"--vms", "110"},         {"--connections", "50000"}, {"--workers", "4"},
               {"--lifetime", "30"},     {"--shift", "10"},          {"--replacements", "15"},
               {"--timeout-ms", "1000"}, {"--concurrency", "512"},   {"--cold", "true"}};
  all.insert(all.end(), more.begin(), more.end());
  return all;
}

// Time goes on for a lab that waits for its turn, and its connections would age unused. So there are no
// turns.
Subject dense_subject(Settings& settings) {
  settings.turns = 0;
  Subject subject = larkspur_subject(settings);
  subject.name = fmt::format("{} VMs of {} workers with {} connections", settings.vms, settings.workers,
                             settings.connections);
  subject.paths = {"tcp", "nearwire"};
  subject.tcp_is_soon_warm = true;
  return subject;
}

Cases dense(Settings settings) {
  const Subject subject = dense_subject(settings);
  return {relative_case(subject, settings, {}, [=](Trial& trial) {
    Deploy deploy(trial.rig, shape_of(settings, trial.round.seed), settings.replacements);
    Rows rows = loads_and_peak(trial, settings, [&] { return trial.measure(); });
    rows.front().second.update(deploy.finish(trial.workload));
    return rows;
  })};
}

// Each command is tried a few times. One that fails is counted, and so is its time.
class Commands {
 public:
  explicit Commands(const Rig& rig) : rig_(rig) {}

  template <typename Command = Words>
  void time(const std::string& name, const Command& command) {
    times_ms_[name].push_back(milliseconds_for([&] { run(command); }));
  }

  void run(const Words& arguments) {
    run([&] { rig_.nearwire(arguments); });
  }

  void run(const std::invocable auto& command) try { command(); } catch (const std::exception& error) {
    check_interrupt();
    std::cerr << error.what() << '\n';
    ++failures_;
  }

  Figures figures() const {
    Figures all{{"failed_commands", failures_}};
    for (const auto& [name, times] : times_ms_) summarise(all, name, times);
    return all;
  }

 private:
  const Rig& rig_;
  std::map<std::string, std::vector<double>> times_ms_;
  size_t failures_ = 0;
};

// The VM that departs is a gateway, which no deploy stops, and it stays after all.
Figures time_commands(const Rig& rig) {
  constexpr int kTries = 3;
  Process newcomer("unshare", {"unshare", "--net", "sh", "-c", "echo && exec cat"});
  newcomer.read_line(kStartAndEnd);
  const Words here{"--state-dir", rig.lab().agent_folder({0})};
  const Words where{fmt::format("--netns=/proc/{}/ns/net", newcomer.pid()), "--address=10.3.0.1"};
  Commands commands(rig);
  for (int tried = 0; tried < kTries; ++tried) {
    commands.time("vm_add", Words{"vm", "add", "newcomer"} + where + here);
    commands.run(Words{"vm", "remove", "newcomer"} + here);
    commands.time("status", {"status"});
    commands.time("ss", {"ss"});
    commands.time("vm_depart", Words{"vm", "depart", lab::Vm{0}.name()} + here);
    commands.run(Words{"vm", "arrive", lab::Vm{0}.name()} + here);
  }
  return commands.figures();
}

Cases dense_commands(Settings settings) {
  Subject subject = dense_subject(settings);
  subject.rig.spare_host = true;
  const double share = chosen_shares(settings, {40}).front();
  return {relative_case(subject, settings, {}, [=](Trial& trial) {
    const Rig& rig = trial.rig;
    Deploy deploy(rig, shape_of(settings, trial.round.seed), settings.replacements);
    trial.go_to(share);
    Figures times = Figures::object();
    Figures during = trial.workload.measure_without_agents([&] {
      // TCP has no commands, and is watched for about as long as they take.
      const auto end = Clock::now() + 2 * trial.window();
      if (rig.uses(Carrier::kNearwire)) times = time_commands(rig);
      pause_for(std::max<Seconds>(trial.window() / 4, end - Clock::now()));
    });
    during.update(times);
    during.update(deploy.finish(trial.workload));

    Commands drain(rig);
    std::vector<lab::MigrationReport> moves;
    Figures drained = trial.workload.measure_without_agents([&] {
      drain.time("drain", [&] {
        for (const lab::Vm vm : rig.vms()) moves.push_back(rig.migrate(vm, rig.spare_host()));
      });
    });
    drained.update(drain.figures());
    drained.update(figures_of(moves));
    return Rows{{load_label(share) + ", while commands run in a deploy", during},
                {load_label(share) + ", while the host is drained", drained}};
  })};
}

// Every connection is busy from the start, so the agent sets the pace.
Cases pairing(const Settings& settings) {
  const auto pairs = static_cast<size_t>(settings.vms / 2);
  const size_t each = std::max<size_t>(1, settings.connections / pairs);
  const Echo echo{.connections = each, .in_flight = each, .clients = pairs, .vms = settings.vms / 2};
  return {peak_case(echo_subject(fmt::format("{} connections that are all busy at once", each * pairs), echo),
                    settings)};
}

}  // namespace

std::vector<Scenario> dense_scenarios() {
  return {
      {"dense", "Larkspur on a crowded host with shifting traffic and a rolling deploy, at 40% and at peak",
       dense, dense_host({{"--warmup", "20"}, {"--seconds", "10"}})},
      {"dense-commands", "The times of commands on that host, and of draining it", dense_commands,
       dense_host({{"--warmup", "10"}})},
      {"pairing",
       "How many connections the agent pairs in a second",
       pairing,
       {{"--connections", "50000"}, {"--cold", "true"}, {"--warmup", "8"}, {"--seconds", "1"}}},
  };
}

}  // namespace nearwire::bench
