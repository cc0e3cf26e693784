#include "bench/shop.hpp"

#include <fmt/format.h>

#include <sstream>

#include "base/files.hpp"
#include "base/paths.hpp"

namespace nearwire::bench {
namespace {

using larkspur::Tier;

constexpr Seconds kPatience{120};

std::string topology_text(const Rig& rig) {
  std::string text;
  for (const lab::Vm vm : rig.vms()) {
    text += fmt::format("{} {}\n", vm.ipv4(), lab::Host{vm.number / rig.shape().vms}.name());
  }
  return text;
}

std::vector<lab::Vm> vms_of_tiers(const Rig& rig, Tier first, Tier last) {
  const larkspur::Topology topology = topology_of(rig);
  std::vector<lab::Vm> vms = rig.vms();
  std::erase_if(vms, [&](lab::Vm vm) {
    const Tier tier = make_plan(topology, {}, vm.number).tier;
    return tier < first || tier > last;
  });
  return vms;
}

std::unique_ptr<Process> start_in(const Rig& rig, const larkspur::Shape& shape, lab::Vm vm) {
  const Words program = rig.uses(Carrier::kQueues)
                            ? Words{base::installed_part("floor-larkspur"), rig.queue_memory()}
                            : Words{base::installed_part("larkspur")};
  const auto mix =
      std::ranges::find(larkspur::kMixNames, shape.mix, [](auto& named) { return named.second; });
  Words options{"--control",
                "--topology=" + (rig.folder() / "topology").string(),
                "--mix=" + mix->first,
                fmt::format("--index={}", vm.number),
                fmt::format("--seed={}", shape.seed),
                fmt::format("--connections={}", shape.connections),
                fmt::format("--local-share={}", shape.local_share),
                fmt::format("--tail-share={}", shape.tail_share),
                fmt::format("--work-us={}", shape.work_us),
                fmt::format("--workers={}", shape.workers),
                fmt::format("--lifetime={}", shape.lifetime),
                fmt::format("--shift={}", shape.shift)};
  if (shape.timeout_ms > 0)
    options = options + Words{"--reconnect", fmt::format("--timeout-ms={}", shape.timeout_ms)};
  return rig.start(vm, program + options);
}

void await_workers(Process& service, size_t workers) {
  for (size_t worker = 0; worker < workers; ++worker) service.read_line(kPatience);
}

Processes start_all(const Rig& rig, const larkspur::Shape& shape, const std::vector<lab::Vm>& vms) {
  Processes started;
  for (const lab::Vm vm : vms) started.push_back(start_in(rig, shape, vm));
  return started;
}

}  // namespace

larkspur::Topology topology_of(const Rig& rig) {
  std::istringstream text(topology_text(rig));
  return larkspur::read_topology(text);
}

std::vector<lab::Vm> service_vms(const Rig& rig) {
  return vms_of_tiers(rig, Tier::kFront, Tier::kStore);
}

Workload start_larkspur(const Rig& rig, const larkspur::Shape& shape) {
  base::replace_file(rig.folder() / "topology", topology_text(rig));
  constexpr auto kSharing = Workload::Sharing::kTheyDivideIt;
  if (shape.workers == 1 && shape.timeout_ms == 0)
    return {rig, {}, start_all(rig, shape, rig.vms()), kSharing};

  // Only the gateways report, since the others are many, or may end. A tier starts when all the workers of
  // the next one listen, or the first of those would get every connection.
  Processes servers;
  for (const Tier tier : {Tier::kStore, Tier::kMiddle, Tier::kFront}) {
    for (auto& service : start_all(rig, shape, vms_of_tiers(rig, tier, tier))) {
      await_workers(*service, shape.workers);
      servers.push_back(std::move(service));
    }
  }
  std::vector<lab::Vm> gateways = vms_of_tiers(rig, Tier::kGateway, Tier::kGateway);
  gateways.resize(gateways.size() / rig.shape().hosts * rig.shape().loaded_hosts());
  return {rig, std::move(servers), start_all(rig, shape, gateways), kSharing, shape.timeout_ms > 0};
}

std::unique_ptr<Process> revive_service(const Rig& rig, const larkspur::Shape& shape, lab::Vm vm) {
  rig.boot(vm);
  auto service = start_in(rig, shape, vm);
  await_workers(*service, shape.workers);
  return service;
}

}  // namespace nearwire::bench
