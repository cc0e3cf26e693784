#include "bench/workload.hpp"

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"
#include "bench/turns.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kPatience{120};
constexpr Seconds kBetweenReports{0.02};

}  // namespace

Workload::Workload(const Rig& rig, Processes servers, Processes clients, Sharing sharing)
    : rig_(rig), servers_(std::move(servers)), clients_(std::move(clients)), sharing_(sharing) {
  for (const auto& client : clients_) client->read_line(kPatience);
}

void Workload::set_load(const larkspur::Load& load) {
  load_ = load;
  for (size_t index = 0; index < clients_.size(); ++index) {
    clients_[index]->write_line(
        control_line(sharing_ == Sharing::kEvenly ? load.part(index, clients_.size()) : load));
  }
}

larkspur::Report Workload::drain() {
  set_load({});
  larkspur::Report total;
  for (const auto start = Clock::now();; pause_for(kBetweenReports)) {
    ask_for_reports();
    const larkspur::Report report = read_reports();
    total += report;
    if (report.in_flight == 0) return total;
    if (Clock::now() - start > kPatience) base::fail("{} requests are never answered", report.in_flight);
  }
}

larkspur::Report Workload::await_requests(uint64_t count) {
  larkspur::Report total;
  for (const auto start = Clock::now();; pause_for(kBetweenReports)) {
    ask_for_reports();
    total += read_reports();
    if (total.requests >= count) return total;
    if (Clock::now() - start > kPatience)
      base::fail("only {} of {} requests are answered", total.requests, count);
  }
}

Figures Workload::measure(Seconds time) {
  return measure([time] { pause_for(time); });
}

Figures Workload::measure(const std::function<void()>& meanwhile) {
  const auto [meter, report] = watch(meanwhile);
  Figures figures = meter.figures(report);
  if (servers_.size() == 1) figures["server_cores"] = meter.first_vm_cores();
  figures.update(memory_figures(rig_));
  return figures;
}

// One turn's stall would decide the tail of them all, so the median of the turns' tails is given too.
Figures Workload::measure_in_turns(Seconds time, int turns) {
  constexpr Seconds kToWarmCaches{0.05};
  larkspur::Load load = load_;
  load.ramp = 0;
  Meter meter(rig_);
  meter.stop();
  larkspur::Report total;
  std::vector<double> tails;
  for (int turn = 0; turn < turns; ++turn) {
    drain();
    end_turn();
    set_load(load);
    pause_for(kToWarmCaches);
    meter.resume();
    const larkspur::Report report = watch(meter, [&] { pause_for(time / turns); });
    total += report;
    if (report.latency.count() > 0) tails.push_back(report.latency.microseconds_at(0.99));
  }
  Figures figures = meter.figures(total);
  std::ranges::sort(tails);
  if (!tails.empty()) figures["median_turns_p99_us"] = tails[tails.size() / 2];
  return figures;
}

Figures Workload::measure_to_the_end(const std::function<void()>& meanwhile) {
  auto [meter, report] = watch(meanwhile);
  report.latency += drain().latency;
  return meter.figures(report);
}

std::pair<Meter, larkspur::Report> Workload::watch(const std::function<void()>& meanwhile) {
  Meter meter(rig_);
  const larkspur::Report report = watch(meter, meanwhile);
  return {meter, report};
}

larkspur::Report Workload::watch(Meter& meter, const std::function<void()>& meanwhile) {
  ask_for_reports();
  meanwhile();
  meter.stop();
  ask_for_reports();
  read_reports();  // those from before the start
  larkspur::Report report = read_reports();
  if (report.requests == 0) {
    report += await_requests(1);
    meter.stop();
  }
  return report;
}

void Workload::finish() {
  drain();
  for (const auto& client : clients_) client->close_input();
  for (const auto& client : clients_) client->finish(kPatience);
}

void Workload::ask_for_reports() {
  for (const auto& client : clients_) client->write_line("report");
}

larkspur::Report Workload::read_reports() {
  larkspur::Report total;
  for (const auto& client : clients_) total += nlohmann::json::parse(client->read_line(kPatience));
  if (total.wrong + total.errors + total.failed_calls > 0) {
    std::string details;
    for (const auto& client : clients_) details += client->errors().substr(0, 200);
    base::fail("there were {} wrong messages, {} connection errors and {} lost calls:\n{}", total.wrong,
               total.errors, total.failed_calls, details);
  }
  verified_bytes_ += total.bytes;
  return total;
}

Workload start_larkspur(const Rig& rig, const larkspur::Shape& shape) {
  std::string topology;
  for (const lab::Vm vm : rig.lab().vms()) {
    topology += fmt::format("{} {}\n", vm.ipv4(), rig.lab().host_of(vm).name());
  }
  const std::string file = rig.folder() / "topology";
  base::replace_file(file, topology);

  const Words program = rig.uses(Carrier::kQueues)
                            ? Words{base::installed_part("floor-larkspur"), rig.queue_memory()}
                            : Words{base::installed_part("larkspur")};
  const auto mix =
      std::ranges::find(larkspur::kMixNames, shape.mix, [](auto& named) { return named.second; });
  const Words options{"--control",
                      "--topology=" + file,
                      "--mix=" + mix->first,
                      fmt::format("--seed={}", shape.seed),
                      fmt::format("--connections={}", shape.connections),
                      fmt::format("--local-share={}", shape.local_share),
                      fmt::format("--tail-share={}", shape.tail_share),
                      fmt::format("--work-us={}", shape.work_us)};
  Processes services;
  for (const lab::Vm vm : rig.lab().vms()) {
    services.push_back(rig.start(vm, program + options + Words{fmt::format("--index={}", vm.number)}));
  }
  return {rig, {}, std::move(services), Workload::Sharing::kTheyDivideIt};
}

}  // namespace nearwire::bench
