#include "bench/rig.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <iostream>
#include <regex>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/netns.hpp"
#include "base/paths.hpp"
#include "lab/build.hpp"
#include "lab/cgroup.hpp"
#include "lab/process.hpp"

namespace nearwire::bench {
namespace {

constexpr Seconds kLongestCommand{120};
constexpr off_t kQueueMemory = off_t{1} << 50;  // sparse

Cpus last_of(const Cpus& cpus, size_t count) {
  return {cpus.end() - static_cast<ptrdiff_t>(std::min(count, cpus.size())), cpus.end()};
}

// In a folder that programs of any user can reach.
std::filesystem::path make_folder() {
  std::string name = "/tmp/nearwire-bench-XXXXXX";
  if (mkdtemp(name.data()) == nullptr) base::fail_errno("making a folder in /tmp");
  base::check(chmod(name.c_str(), 0755), "opening {} to other users", name);
  return name;
}

// A VM inherits the machine's choice. If that is BBR, its pacing timers make TCP look worse than it need be.
// Reno does not pace, is always allowed, and loses nothing to the others on links that drop nothing.
void tune_tcp(const lab::Lab& lab, lab::Vm vm) {
  const base::NetnsVisit visit(base::open_file(lab.netns(vm.name()), O_RDONLY).get());
  base::write_file("/proc/sys/net/ipv4/tcp_congestion_control", "reno");
  // Short connections would otherwise spend most of their time looking for a free port.
  base::write_file("/proc/sys/net/ipv4/tcp_tw_reuse", "1");
  base::write_file("/proc/sys/net/ipv4/tcp_max_tw_buckets", "2000");
}

// `part` names a VM, or a host for its agent.
void confine_all(const lab::Lab& lab, const std::string& part, const Cpus& cpus) {
  for (const pid_t process : lab::Cgroup(lab.cgroup(part)).processes()) {
    for (const pid_t thread : lab::threads_of(process)) confine(thread, cpus);
  }
}

}  // namespace

Rig::Rig(const RigShape& shape, const Cpus& available)
    : shape_(shape),
      cpus_(last_of(available, shape.cores * shape.loaded_hosts())),
      spare_cpus_(last_of({available.begin(), available.end() - std::ssize(cpus_)}, shape.cores)),
      pinned_(cpus_),
      name_(fmt::format("bench{}", getpid())) {
  lab::require_privilege();
  base::check(setenv("NEARWIRE_LAB", name_.c_str(), 1), "setenv");
  folder_ = make_folder();
}

Rig::~Rig() {
  try {
    take_down();
    remove_all(folder_);
  } catch (const std::exception& error) {
    std::cerr << "nearwire: taking down lab " << name_ << ": " << error.what() << '\n';
  }
}

void Rig::take_down() {
  sockmap_.reset();
  queue_memory_.reset();
  lab_.reset();
  lab::down(name_);
  groups_.reset();
}

void Rig::use(const Path& path) {
  take_down();
  path_ = path;
  Words up{"lab", "up", fmt::format("--hosts={}", shape_.hosts + (shape_.spare_host ? 1 : 0)),
           fmt::format("--vms={}", shape_.vms), fmt::format("--mtu={}", shape_.mtu)};
  if (!uses(Carrier::kNearwire)) up.emplace_back("--no-agents");
  for (const std::string& setting : path.settings) up.push_back("--set=" + setting);
  nearwire(up);
  groups_.emplace(lab_.emplace(name_));
  if (shape_.spare_host) {
    for (const char* command : {"stop", "start"}) nearwire({"lab", command, spare_host().name()});
  }
  for (const lab::Vm vm : vms()) tune_tcp(lab(), vm);
  for (const lab::Host host : lab().hosts()) confine_all(lab(), host.name(), cpus_of(host));

  if (uses(Carrier::kSockmap)) {
    sockmap_.emplace(lab().cgroup());
    for (const lab::Vm vm : lab().vms()) sockmap_->add_vm(vm.ipv4(), lab().host_of(vm).number);
  } else if (uses(Carrier::kQueues)) {
    queue_memory_.reset(base::check(memfd_create("bare-queues", MFD_CLOEXEC), "memfd_create"));
    base::check(ftruncate(queue_memory_.get(), kQueueMemory), "sizing the memory for bare queues");
  }
}

std::vector<lab::Vm> Rig::vms() const {
  std::vector<lab::Vm> all = lab().vms();
  all.resize(static_cast<size_t>(shape_.hosts) * shape_.vms);
  return all;
}

std::string Rig::queue_memory() const {
  return fmt::format("/proc/{}/fd/{}", getpid(), queue_memory_.get());
}

Cpus Rig::cpus_of(lab::Host host) const {
  if (host == spare_host()) return spare_cpus_.empty() ? cpus_ : spare_cpus_;
  const auto each = static_cast<ptrdiff_t>(cpus_.size() / shape_.hosts);
  if (each == 0 || shape_.load_on_first_host) return cpus_;
  const auto first = cpus_.begin() + host.number * each;
  return {first, first + each};
}

std::string Rig::nearwire_program() const {
  return path_.build.empty() ? base::nearwire_command() : path_.build / "bin/nearwire";
}

std::string Rig::nearwire(const Words& arguments) const {
  return Process("nearwire " + arguments.at(0), Words{nearwire_program()} + arguments)
      .finish(kLongestCommand);
}

void Rig::boot(lab::Vm vm) const {
  nearwire({"lab", "start", vm.name()});
  tune_tcp(lab(), vm);
}

lab::MigrationReport Rig::migrate(lab::Vm vm, lab::Host to) const {
  const bool changes_cores = !path_.homes && cpus_of(lab().host_of(vm)) != cpus_of(to);
  const std::string report = nearwire({"lab", "migrate", "--json", vm.name(), to.name()});
  if (changes_cores) confine_all(lab(), vm.name(), cpus_of(to));
  return nlohmann::json::parse(report);
}

std::unique_ptr<Process> Rig::start(lab::Vm vm, const Words& command) const {
  Words exec = groups().joining(vm.name()) + Words{"env"} + path_.environment +
               Words{nearwire_program(), "lab", "exec"};
  if (!uses(Carrier::kNearwire)) exec.emplace_back("--plain");
  const Pinned pinned(cpus_of(vm));
  const std::string name = std::filesystem::path(command.at(0)).filename();
  return std::make_unique<Process>(name + " in " + vm.name(), exec + Words{vm.name(), "--"} + command);
}

void Rig::await_listening(Process& server, lab::Vm vm, int port) const {
  const std::regex listening(fmt::format(":{:04X} 0+:0000 0A", port));
  const std::filesystem::path own = fmt::format("/proc/{}", server.pid());
  const auto listens = [&](const char* table) {
    return exists(own / table) && std::regex_search(base::read_file(own / table), listening);
  };
  for (const auto start = Clock::now(); Clock::now() - start < Seconds(60); pause_for(Seconds(0.02))) {
    server.check_running();
    std::error_code ended;
    const bool inside = equivalent(own / "ns/net", lab().netns(vm.name()), ended);
    if (inside && (listens("net/tcp") || listens("net/tcp6"))) return;
  }
  server.fail("does not listen");
}

std::unique_ptr<Process> Rig::serve(lab::Vm vm, int port, const Words& command) const {
  auto server = start(vm, command);
  await_listening(*server, vm, port);
  return server;
}

std::string Rig::logs() const {
  constexpr size_t kQuotedBytes = 1000;
  std::string text;
  if (!lab_ || !uses(Carrier::kNearwire)) return text;
  for (const lab::Host host : lab_->hosts()) {
    const std::string log = base::read_file(lab_->log(host));
    text += fmt::format("\nThe log of {} ends:\n{}", host.name(),
                        log.substr(log.size() - std::min(log.size(), kQuotedBytes)));
  }
  return text;
}

std::vector<pid_t> Rig::processes() const {
  std::vector<pid_t> all;
  const auto add = [&](const auto& part) {
    std::ranges::copy(lab::Cgroup(lab().cgroup(part.name())).processes(), std::back_inserter(all));
  };
  std::ranges::for_each(lab().hosts(), add);
  std::ranges::for_each(vms(), add);
  return all;
}

}  // namespace nearwire::bench
