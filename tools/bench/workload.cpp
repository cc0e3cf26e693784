#include "bench/workload.hpp"

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"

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

Figures Workload::measure_to_the_end(const std::function<void()>& meanwhile) {
  auto [meter, report] = watch(meanwhile);
  report.latency += drain().latency;
  return meter.figures(report);
}

std::pair<Meter, larkspur::Report> Workload::watch(const std::function<void()>& meanwhile) {
  Meter meter(rig_);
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
  return {meter, report};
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
