#include "lab/lab.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>

#include <algorithm>
#include <cstdlib>

#include "base/error.hpp"
#include "base/files.hpp"
#include "lab/agents.hpp"
#include "lab/cgroup.hpp"

namespace nearwire::lab {
namespace {

nlohmann::json read_json(const std::filesystem::path& path) {
  return nlohmann::json::parse(base::read_file(path));
}

template <typename Part>
std::vector<Part> numbered(int first, int count) {
  std::vector<Part> parts;
  parts.reserve(count);
  for (int number = first; number < first + count; ++number) parts.push_back(Part{number});
  return parts;
}

template <typename Part>
Part find_named(const std::vector<Part>& parts, const std::string& name, const char* kind) {
  const auto found = std::ranges::find(parts, name, &Part::name);
  if (found == parts.end()) {
    base::fail("there is no {} named '{}': this lab has {} to {}", kind, name, parts.front().name(),
               parts.back().name());
  }
  return *found;
}

template <typename Record>
Record require_running(const Record& record, const std::string& name) {
  if (record.state == State::kRunning) return record;
  base::fail("{0} has {1}: start it with `nearwire lab start {0}`", name,
             nlohmann::json(record.state).get<std::string>());
}

nlohmann::json state_of(const VmRecord& record) {
  if (record.state != State::kRunning) return record.state;
  if (record.moving()) return "migrating";
  return record.paused ? "paused" : "running";
}

}  // namespace

std::string current_name() {
  const char* name = std::getenv("NEARWIRE_LAB");  // NOLINT(concurrency-mt-unsafe)
  return name != nullptr && *name != '\0' ? name : "default";
}

Site::Site(std::string name) : name_(std::move(name)) {
  constexpr size_t kLongest = 56;  // so that the path of an agent's socket fits in a sockaddr_un
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.'; };
  if (name_.empty() || name_.size() > kLongest || name_[0] == '.' || !std::ranges::all_of(name_, plain)) {
    base::fail("'{}' cannot name a lab: NEARWIRE_LAB takes up to {} letters, digits, '-', '_' and inner dots",
               name_, kLongest);
  }
}

std::filesystem::path Site::folder() const {
  return std::filesystem::path("/run/nearwire/labs") / name_;
}

std::filesystem::path Site::cgroup() const {
  return Cgroup::root() / ("nearwire-lab-" + name_);
}

Lab::Lab(std::string name) : Site(std::move(name)) {
  if (!exists(folder())) {
    base::fail("lab '{}' is not up: start it with `nearwire lab up --hosts 2 --vms 2`", this->name());
  }
  if (!exists(plan_file())) {
    base::fail("lab '{}' is half built: unless `lab up` is still at work, clear it with `nearwire lab down`",
               this->name());
  }
  const nlohmann::json plan = read_json(plan_file());
  if (plan.value("version", 0) != Plan::kVersion) {
    base::fail("lab '{}' was made by another version: clear it with `nearwire lab down`", this->name());
  }
  plan_ = plan.get<Plan>();
}

std::vector<Vm> Lab::vms() const {
  return numbered<Vm>(plan_.first_vm(), plan_.hosts * plan_.vms);
}

std::vector<Host> Lab::hosts() const {
  return numbered<Host>(plan_.first_host(), plan_.hosts);
}

Vm Lab::vm(const std::string& name) const {
  return find_named(vms(), name, "VM");
}

Host Lab::host(const std::string& name) const {
  return find_named(hosts(), name, "host");
}

VmRecord Lab::record(Vm vm) const {
  return read_json(record_file(vm.name())).get<VmRecord>();
}

HostRecord Lab::record(Host host) const {
  return read_json(record_file(host.name())).get<HostRecord>();
}

std::vector<Vm> Lab::vms_on(Host host) const {
  std::vector<Vm> found = vms();
  std::erase_if(found, [&](Vm vm) {
    const VmRecord now = record(vm);
    return now.state != State::kRunning || now.host != host.number;
  });
  return found;
}

VmRecord Lab::running(Vm vm) const {
  return require_running(record(vm), vm.name());
}

HostRecord Lab::running(Host host) const {
  return require_running(record(host), host.name());
}

nlohmann::json Lab::describe() const {
  nlohmann::json all{{"lab", name()}, {"cgroup", cgroup()}};
  for (const Host host : hosts()) {
    const HostRecord now = record(host);
    const pid_t agent = agent_pid(*this, host);
    all["hosts"].push_back({{"name", host.name()},
                            {"address", host.ipv4()},
                            {"state", now.state},
                            {"partitioned", now.partitioned},
                            {"agent_pid", agent != 0 ? nlohmann::json(agent) : nullptr}});
  }
  for (const Vm vm : vms()) {
    const VmRecord now = record(vm);
    all["vms"].push_back({{"name", vm.name()},
                          {"host", Host{now.host}.name()},
                          {"address", vm.ipv4()},
                          {"ipv6", vm.ipv6()},
                          {"state", state_of(now)},
                          {"incarnation", now.incarnation}});
  }
  for (Vm vm{0}; vm.number < plan_.fleet_hosts() * plan_.vms; ++vm.number) {
    all["fleet"].push_back({{"address", vm.ipv4()}, {"first_host", Host{vm.number / plan_.vms}.name()}});
  }
  return all;
}

void Lab::enter(Vm vm) const {
  running(vm);
  base::write_file(cgroup(vm.name()) / "cgroup.procs", "0");
  // The VM may have ended since the first check. If it ends after this one, this process is already in its
  // cgroup and is killed with it.
  running(vm);
  base::check(setns(base::open_file(netns(vm.name()), O_RDONLY).get(), CLONE_NEWNET), "entering {}",
              vm.name());
}

Lock Lab::take_turn(const std::string& part) const {
  return lock_file(base::open_file(record_file(part, ".turn"), O_RDONLY | O_CREAT, 0600));
}

Lock Lab::lock(Vm vm) const {
  return lock_file(base::open_file(record_file(vm.name(), ".lock"), O_RDONLY | O_CREAT, 0600));
}

Lock Lab::lock(Host host) const {
  return lock_file(base::open_file(record_file(host.name(), ".lock"), O_RDONLY | O_CREAT, 0600));
}

void Lab::save(Vm vm, const VmRecord& record) const {
  base::replace_file(record_file(vm.name()), nlohmann::json(record).dump());
}

void Lab::save(Host host, const HostRecord& record) const {
  base::replace_file(record_file(host.name()), nlohmann::json(record).dump());
}

std::filesystem::path Lab::record_file(const std::string& part, const char* ending) const {
  return folder() / "records" / (part + ending);
}

Lock lock_file(base::Descriptor file) {
  base::check(TEMP_FAILURE_RETRY(flock(file.get(), LOCK_EX)), "taking one of the lab's locks");
  return file;
}

void require_privilege() {
  if (geteuid() != 0)
    base::fail("the lab needs root, to make and enter namespaces and cgroups: run this with sudo");
}

}  // namespace nearwire::lab
