// A library that has been replaced is no reason for a restart, since most upgrades keep the messages. So this
// reads the messages' version in the file that each process has mapped.
#include "doctor/restarts.hpp"

#include <fmt/ranges.h>

#include <map>
#include <sstream>

#include "agent/processes/process.hpp"
#include "assess/proc.hpp"
#include "base/error.hpp"
#include "control/places.hpp"
#include "control/protocol.hpp"
#include "control/status.hpp"
#include "front/common/elf_file.hpp"
#include "front/common/maps_line.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::doctor {
namespace {

bool is_of_other_release(const agent::Process& process) {
  std::istringstream maps(process.read("maps"));
  for (std::string line; std::getline(maps, line);) {
    if (line.find("/libnearwire.so") == std::string::npos &&
        line.find("/nearwire-loader") == std::string::npos)
      continue;
    const front::MapsLine mapping(line);
    const front::OpenFile opened(
        fmt::format("/proc/{}/map_files/{:x}-{:x}", process.pid(), mapping.begin, mapping.end).c_str());
    const front::ElfFile file(opened.descriptor());
    return file.valid() && file.wire_version() != wire::kVersion;
  }
  return false;
}

// A shell or a supervisor gives the programs that it starts the new library, and need not be restarted.
bool uses_sockets(const agent::Process& process) {
  bool has_one = false;
  process.each_descriptor([&](int, std::string_view link) { has_one |= link.starts_with("socket:"); });
  return has_one || !process.memfds().empty();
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
    if (!is_of_other_release(process) || !uses_sockets(process)) continue;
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
