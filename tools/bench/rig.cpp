#include "bench/rig.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <iostream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "base/paths.hpp"
#include "lab/build.hpp"
#include "lab/cgroup.hpp"

namespace nearwire::bench {
namespace {

Cpus last_of(const Cpus& cpus, size_t count) {
  return {cpus.end() - static_cast<ptrdiff_t>(std::min(count, cpus.size())), cpus.end()};
}

lab::Lab bring_up(const RigShape& shape) {
  lab::Plan plan;
  plan.hosts = shape.hosts;
  plan.vms = shape.vms;
  plan.mtu = shape.mtu;
  base::check(setenv("NEARWIRE_LAB", fmt::format("bench{}", getpid()).c_str(), 1), "setenv");
  return lab::up(plan);
}

// A VM inherits the machine's choice. If that is BBR, its pacing timers make TCP look worse than it need be.
// Reno does not pace, is always allowed, and loses nothing to the others on links that drop nothing.
void tune_tcp(const lab::Lab& lab, lab::Vm vm) {
  const base::NetnsVisit visit(base::open_file(lab.netns(vm.name()), O_RDONLY).get());
  base::write_file("/proc/sys/net/ipv4/tcp_congestion_control", "reno");
  // Earlier rounds of 10,000 connections would otherwise use up the ports.
  base::write_file("/proc/sys/net/ipv4/tcp_tw_reuse", "1");
}

}  // namespace

Rig::Rig(const RigShape& shape, const Cpus& available)
    : shape_(shape),
      cpus_(last_of(available, shape.cores * shape.hosts)),
      pinned_(cpus_),
      lab_(bring_up(shape)),
      folder_(lab_.folder() / "bench") {
  create_directory(folder_);
}

Rig::~Rig() {
  try {
    sockmap_.reset();
    lab::down(lab_.name());
  } catch (const std::exception& error) {
    std::cerr << "nearwire: taking down lab " << lab_.name() << ": " << error.what() << '\n';
  }
}

void Rig::use(Path path) {
  for (const lab::Vm vm : lab_.vms()) {
    lab::Cgroup(lab_.cgroup(vm.name())).kill();
    tune_tcp(lab_, vm);
  }
  path_ = path;
  sockmap_.reset();
  bare_memory_.reset();
  if (path == Path::kSockmap) {
    sockmap_.emplace(lab_.cgroup());
    for (const lab::Vm vm : lab_.vms()) sockmap_->add_vm(vm.ipv4(), lab_.host_of(vm).number);
  } else if (path == Path::kBare) {
    bare_memory_.reset(base::check(memfd_create("bare-rings", MFD_CLOEXEC), "memfd_create"));
  }
}

std::string Rig::bare_memory() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), bare_memory_.get());
}

// A VM keeps its first host's cores when it migrates.
Cpus Rig::cpus_of(lab::Vm vm) const {
  if (cpus_.size() < shape_.cores * shape_.hosts) return cpus_;
  const auto first = cpus_.begin() + static_cast<ptrdiff_t>(vm.number / shape_.vms * shape_.cores);
  return {first, first + static_cast<ptrdiff_t>(shape_.cores)};
}

std::unique_ptr<Process> Rig::start(lab::Vm vm, const Words& command) const {
  Words exec{base::nearwire_command(), "lab", "exec"};
  if (path_ != Path::kNearwire) exec.emplace_back("--plain");
  const Pinned pinned(cpus_of(vm));
  const std::string name = std::filesystem::path(command.at(0)).filename();
  return std::make_unique<Process>(name + " in " + vm.name(), exec + Words{vm.name(), "--"} + command);
}

std::unique_ptr<Process> Rig::serve(lab::Vm vm, int port, const Words& command) const {
  auto server = start(vm, command);
  const std::string listening = fmt::format(":{:04X} 00000000:0000 0A", port);
  const std::filesystem::path own = fmt::format("/proc/{}", server->pid());
  for (const auto start = Clock::now(); Clock::now() - start < Seconds(60); pause_for(Seconds(0.02))) {
    server->check_running();
    std::error_code ended;
    const bool inside = equivalent(own / "ns/net", lab_.netns(vm.name()), ended);
    if (inside && base::read_file(own / "net/tcp").find(listening) != std::string::npos) return server;
  }
  server->fail("does not listen");
}

std::vector<pid_t> Rig::processes() const {
  std::vector<pid_t> all;
  const auto add = [&](const auto& part) {
    std::ranges::copy(lab::Cgroup(lab_.cgroup(part.name())).processes(), std::back_inserter(all));
  };
  std::ranges::for_each(lab_.hosts(), add);
  std::ranges::for_each(lab_.vms(), add);
  return all;
}

}  // namespace nearwire::bench
