#include "bench/workload.hpp"

#include "base/error.hpp"
#include "bench/turns.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kPatience{120};
constexpr Seconds kBetweenReports{0.02};

}  // namespace

Workload::Workload(const Rig& rig, Processes servers, Processes clients, Sharing sharing, bool retrying)
    : rig_(rig),
      servers_(std::move(servers)),
      clients_(std::move(clients)),
      sharing_(sharing),
      retrying_(retrying) {
  for (const auto& client : clients_) read_line(*client);
}

void Workload::add_servers(Processes servers) {
  std::ranges::move(servers, std::back_inserter(servers_));
}

void Workload::set_load(const larkspur::Load& load) {
  load_ = load;
  for (size_t index = 0; index < clients_.size(); ++index) {
    write_line(*clients_[index],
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

Figures Workload::measure_without_agents(const std::function<void()>& meanwhile) {
  Meter meter(rig_, false);
  const larkspur::Report report = watch(meter, meanwhile);
  return meter.figures(report);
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
  // A retry hides from the clients what a server has found.
  for (const auto& server : servers_) {
    if (retrying_ && server->errors().find(": wrong ") != std::string::npos)
      server->fail("got a wrong message");
  }
  for (const auto& client : clients_) client->close_input();
  for (const auto& client : clients_) client->finish(kPatience);
}

void Workload::ask_for_reports() {
  for (const auto& client : clients_) write_line(*client, "report");
}

// A client that fails may only have lost a server that found the fault.
void Workload::write_line(Process& client, const std::string& line) try {
  client.write_line(line);
} catch (const std::exception& error) {
  base::fail("{}\n{}", error.what(), complaints());
}

std::string Workload::read_line(Process& client) try {
  return client.read_line(kPatience);
} catch (const std::exception& error) {
  base::fail("{}\n{}", error.what(), complaints());
}

std::string Workload::complaints() const {
  std::string text;
  for (const Processes* side : {&clients_, &servers_}) {
    for (const auto& process : *side) text += process->errors().substr(0, 200);
  }
  return text;
}

larkspur::Report Workload::read_reports() {
  larkspur::Report total;
  for (const auto& client : clients_) total += nlohmann::json::parse(read_line(*client));
  if (total.wrong + (retrying_ ? 0 : total.errors + total.failed_calls) > 0) {
    base::fail("there were {} wrong messages, {} connection errors and {} lost calls:\n{}", total.wrong,
               total.errors, total.failed_calls, complaints());
  }
  verified_bytes_ += total.bytes;
  return total;
}

}  // namespace nearwire::bench
