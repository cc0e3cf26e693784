#include "lab/verify.hpp"

#include <map>
#include <set>

#include "base/error.hpp"
#include "lab/cgroup.hpp"
#include "lab/process.hpp"

namespace nearwire::lab {
namespace {

struct SharedFile {
  std::string name;
  std::map<int, std::string> holder_on;  // a host's number, and one who maps the file there
};

// All memfds are on one file system, so an inode's number identifies one.
using SharedFiles = std::map<ino_t, SharedFile>;

std::vector<Mapping> mappings_of_process(pid_t process) {
  for (const pid_t thread : threads_of(process)) {
    if (std::vector<Mapping> mappings = mappings_of(thread); !mappings.empty()) return mappings;
  }
  return {};
}

std::set<ino_t> add_holders(SharedFiles& files, const Lab& lab, const std::string& part, Host host) {
  std::set<ino_t> found;
  for (const pid_t process : Cgroup(lab.cgroup(part)).processes()) {
    for (const Mapping& mapping : mappings_of_process(process)) {
      if (!mapping.shared || memfd_name(mapping.path).empty()) continue;
      SharedFile& file = files[mapping.inode];
      file.name = memfd_name(mapping.path);
      file.holder_on[host.number] = fmt::format("process {} of {} on {}", process,
                                                part == host.name() ? "the agent" : part, host.name());
      found.insert(mapping.inode);
    }
  }
  return found;
}

}  // namespace

size_t verify(const Lab& lab) {
  struct Seen {
    Vm vm;
    VmRecord record;
    std::set<ino_t> files;
  };
  SharedFiles files;
  std::vector<Seen> seen;
  for (const Vm vm : lab.vms()) {
    const VmRecord record = lab.record(vm);
    seen.push_back({vm, record, add_holders(files, lab, vm.name(), Host{record.host})});
  }
  for (const Host host : lab.hosts()) {
    if (lab.record(host).state == State::kRunning) add_holders(files, lab, host.name(), host);
  }
  for (const Seen& each : seen) {
    if (!each.record.moving() && lab.record(each.vm) == each.record) continue;
    for (const ino_t inode : each.files) files.erase(inode);
  }

  std::string faults;
  for (const auto& [inode, file] : files) {
    if (file.holder_on.size() < 2) continue;
    faults += fmt::format("\n  {} (inode {}) is mapped by {} and by {}", file.name, inode,
                          file.holder_on.begin()->second, file.holder_on.rbegin()->second);
  }
  if (!faults.empty()) base::fail("memory is shared between hosts:{}", faults);
  return files.size();
}

}  // namespace nearwire::lab
