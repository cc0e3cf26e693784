// A library that has been replaced is no reason for a restart, since most upgrades keep the messages. So this
// asks each process's mailbox, which it makes before it first calls an agent.
#include "doctor/restarts.hpp"

#include <fmt/ranges.h>
#include <unistd.h>

#include <map>

#include "agent/processes/process.hpp"
#include "assess/proc.hpp"
#include "base/error.hpp"
#include "control/places.hpp"
#include "control/protocol.hpp"
#include "control/status.hpp"
#include "protocol/wire/mailbox.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::doctor {
namespace {

bool is_of_other_release(const agent::Process& process) {
  return std::ranges::any_of(process.memfds(), [&](const agent::Process::Memfd& memfd) {
    uint32_t version = 0;
    return memfd.name == wire::kMailboxName &&
           pread(process.open(memfd).get(), &version, sizeof version, offsetof(wire::Mailbox, wire_version)) >
               0 &&
           version != 0 && version != wire::kVersion;
  });
}

std::map<ino_t, std::string> vms_by_namespace(std::vector<std::filesystem::path> state_folders) {
  std::erase_if(state_folders, [](const auto& folder) { return !control::has_running_agent(folder); });
  std::map<ino_t, std::string> names;
  if (state_folders.empty()) return names;
  const nlohmann::json status = control::combined_status(state_folders);
  for (const nlohmann::json& host : status.at("hosts")) {
    for (const control::VmSpec& vm : host.value("vms", std::vector<control::VmSpec>()))
      names[assess::inode_of(vm.netns)] = vm.name;
  }
  return names;
}

}  // namespace

std::string check_restarts(const std::vector<std::filesystem::path>& state_folders) {
  const std::map<ino_t, std::string> vms = vms_by_namespace(state_folders);
  std::map<std::pair<std::string, std::string>, std::vector<pid_t>> found;  // by VM and program
  for (const auto& [task, netns] : agent::live_processes()) {
    if (!vms.contains(netns)) continue;
    const agent::Process process(task);
    if (!is_of_other_release(process)) continue;
    const std::string line = process.read("comm");
    found[{vms.at(netns), assess::printable(line.substr(0, line.rfind('\n')))}].push_back(task);
  }
  std::vector<std::string> named;
  named.reserve(found.size());
  for (const auto& [place, tasks] : found) {
    named.push_back(fmt::format("{} in {} (pid {}{})", place.second, place.first, tasks.front(),
                                tasks.size() == 1 ? "" : fmt::format(" and {} more", tasks.size() - 1)));
  }
  if (!named.empty()) base::fail("these run another release, and so use TCP: {}", fmt::join(named, ", "));
  return "no program runs a release that the agent cannot serve";
}

}  // namespace nearwire::doctor
