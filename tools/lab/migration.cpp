#include "lab/migration.hpp"

#include <fcntl.h>

#include <algorithm>
#include <map>

#include "base/error.hpp"
#include "base/paths.hpp"
#include "lab/daemon.hpp"

namespace nearwire::lab {
namespace {

// Reads until the writer closes the pipe.
std::string read_all(int pipe) {
  std::string text;
  std::array<char, 1024> part{};
  while (const ssize_t size =
             base::check(TEMP_FAILURE_RETRY(read(pipe, part.data(), part.size())), "reading a pipe")) {
    text.append(part.data(), size);
  }
  return text;
}

}  // namespace

MigrationReport migrate(const Lab& lab, Vm vm, Host to, const MigrationOptions& options) {
  std::array<int, 2> ends{};
  base::check(pipe2(ends.data(), O_CLOEXEC), "making a pipe");
  const base::Descriptor answers(ends[0]);
  start_daemon({base::installed_part("lab-hypervisor"), lab.name(), vm.name(), to.name(),
                nlohmann::json(options).dump()},
               lab.cgroup(Site::kHypervisor), base::Descriptor(ends[1]).get());
  const std::string text = read_all(answers.get());
  const nlohmann::json answer = nlohmann::json::parse(text, nullptr, false);
  if (answer.is_object()) return answer.get<MigrationReport>();
  base::fail("migrating {} to {}: {}", vm.name(), to.name(),
             text.empty() ? "the hypervisor was killed" : text);
}

Lock take_settled_turn(const Lab& lab, Vm vm) {
  while (true) {
    if (Lock turn = lab.take_turn(vm.name()); !lab.record(vm).moving()) return turn;
    migrate(lab, vm, lab.host_of(vm));
  }
}

std::vector<MigrationReport> evacuate(const Lab& lab, Host host, const MigrationOptions& options) {
  lab.running(host);
  std::map<int, int> load;
  for (const Host other : lab.hosts()) {
    if (other != host && lab.record(other).state == State::kRunning) load[other.number] = 0;
  }
  for (const Vm vm : lab.vms()) {
    const VmRecord record = lab.record(vm);
    if (record.state == State::kRunning && load.contains(record.host)) ++load[record.host];
  }
  std::vector<MigrationReport> reports;
  for (const Vm vm : lab.vms_on(host)) {
    if (load.empty()) base::fail("{} is the only running host, so its VMs have nowhere to go", host.name());
    const auto emptiest = std::ranges::min_element(load, {}, [](const auto& entry) { return entry.second; });
    reports.push_back(migrate(lab, vm, Host{emptiest->first}, options));
    ++emptiest->second;
  }
  return reports;
}

}  // namespace nearwire::lab
