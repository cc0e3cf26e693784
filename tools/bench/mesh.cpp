#include "bench/mesh.hpp"

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kPatience{60};

}  // namespace

Mesh::Mesh(const Rig& rig, const larkspur::Shape& shape) : rig_(rig) {
  std::string topology;
  for (const lab::Vm vm : rig.lab().vms()) {
    topology += fmt::format("{} {}\n", vm.ipv4(), rig.lab().host_of(vm).name());
  }
  const std::string file = rig.folder() / "topology";
  base::replace_file(file, topology);

  const Words program = rig.path() == Path::kBare
                            ? Words{base::installed_part("bare-larkspur"), rig.bare_memory()}
                            : Words{base::installed_part("larkspur")};
  const Words options{"--control",
                      "--topology=" + file,
                      fmt::format("--seed={}", shape.seed),
                      fmt::format("--connections={}", shape.connections),
                      fmt::format("--local-share={}", shape.local_share),
                      fmt::format("--tail-share={}", shape.tail_share)};
  for (const lab::Vm vm : rig.lab().vms()) {
    services_.push_back(rig.start(vm, program + options + Words{fmt::format("--index={}", vm.number)}));
  }
  for (const auto& service : services_) service->read_line(kPatience);
}

void Mesh::set_load(const larkspur::Load& load) {
  for (const auto& service : services_) {
    service->write_line(load.rate > 0 ? fmt::format("rate {}", load.rate)
                                      : fmt::format("concurrency {}", load.concurrency));
  }
}

void Mesh::drain() {
  set_load({});
  const auto start = Clock::now();
  for (;; pause_for(Seconds(0.05))) {
    ask_for_reports();
    const uint64_t left = read_reports().in_flight;
    if (left == 0) return;
    if (Clock::now() - start > kPatience) base::fail("{} of Larkspur's requests are never answered", left);
  }
}

Figures Mesh::measure(Seconds time) {
  Meter meter(rig_);
  ask_for_reports();
  pause_for(time);
  meter.stop();
  ask_for_reports();
  read_reports();  // those from before the start
  Figures figures = meter.figures(read_reports());
  figures.update(memory_figures(rig_));
  return figures;
}

void Mesh::finish() {
  drain();
  for (const auto& service : services_) service->close_input();
  for (const auto& service : services_) service->finish(kPatience);
}

void Mesh::ask_for_reports() {
  for (const auto& service : services_) service->write_line("report");
}

larkspur::Report Mesh::read_reports() {
  larkspur::Report total;
  for (const auto& service : services_) total += nlohmann::json::parse(service->read_line(kPatience));
  if (total.wrong + total.errors + total.failed_calls > 0) {
    std::string details;
    for (const auto& service : services_) details += service->errors().substr(0, 200);
    base::fail("Larkspur saw {} wrong messages, {} connection errors and {} lost calls:\n{}", total.wrong,
               total.errors, total.failed_calls, details);
  }
  verified_bytes_ += total.bytes;
  return total;
}

}  // namespace nearwire::bench
