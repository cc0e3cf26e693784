#include "assess/census.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/stat.h>
#include <sys/utsname.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <map>
#include <set>

#include "assess/proc.hpp"
#include "base/error.hpp"
#include "runtime/engines.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::assess {
namespace {

std::string program_of(const fs::path& process) {
  std::string name;
  std::getline(std::ifstream(process / "comm"), name);
  return printable(name);
}

pid_t parent_of(const fs::path& process) {
  constexpr std::string_view kField = "PPid:";
  std::ifstream status(process / "status");
  for (std::string line; std::getline(status, line);) {
    if (line.starts_with(kField)) return std::stoi(line.substr(kField.size()));
  }
  return 0;
}

// The host name that a process sees. It is empty if that process is in this one's UTS namespace.
std::string host_name_of(const fs::path& process) {
  if (inode_of(process / "ns/uts") == inode_of("/proc/self/ns/uts")) return "";
  const auto visit = [&]() -> std::string {
    const base::Descriptor uts(open((process / "ns/uts").c_str(), O_RDONLY | O_CLOEXEC));
    utsname names{};
    return setns(uts.get(), CLONE_NEWUTS) == 0 && uname(&names) == 0 ? printable(names.nodename) : "";
  };
  return std::async(std::launch::async, visit).get();
}

}  // namespace

std::vector<Place> places_on_this_machine() {
  std::map<ino_t, std::string> mounted;
  for (const fs::path& path : entries_of("/run/netns")) {
    const std::string name = path.filename();
    // Container runtimes also mount namespaces here, under random names that would tell an operator nothing.
    if (!name.starts_with("cni-") && !name.starts_with("netns-")) mounted[inode_of(path)] = name;
  }
  std::vector<Place> places;
  places.push_back({"(host)", sockets::open_netns("/proc/self/ns/net"), false});
  std::set<ino_t> met{inode_of("/proc/self/ns/net")};
  for (const fs::path& process : processes()) {
    base::Descriptor netns(open((process / "ns/net").c_str(), O_RDONLY | O_CLOEXEC));
    if (!netns && errno == EMFILE) base::fail_errno("cannot open every network namespace");
    struct stat file {};
    if (!netns || fstat(netns.get(), &file) != 0 || !met.insert(file.st_ino).second) continue;
    std::string name = mounted[file.st_ino];
    if (name.empty()) name = printable(runtime::name_from_conmon(parent_of(process)));
    if (name.empty()) name = host_name_of(process);
    if (name.empty()) name = fmt::format("{}[{}]", program_of(process), process.filename().native());
    places.push_back({name, std::move(netns)});
  }
  return places;
}

std::vector<Place> places_at(const std::vector<std::string>& paths) {
  std::vector<Place> places;
  std::set<ino_t> met;
  for (const fs::path path : paths) {
    Place place{path.native().starts_with("/proc/") ? path : path.filename(), sockets::open_netns(path)};
    if (met.insert(inode_of(path)).second) places.push_back(std::move(place));
  }
  return places;
}

void add_holders(Holders& holders) {
  constexpr std::string_view kSocket = "socket:[";
  for (const fs::path& process : processes()) {
    const Holder holder{program_of(process), std::stoi(process.filename())};
    for (const fs::path& descriptor : entries_of(process / "fd")) {
      std::error_code closed;
      const std::string target = fs::read_symlink(descriptor, closed);
      if (target.starts_with(kSocket)) holders.emplace(std::stoull(target.substr(kSocket.size())), holder);
    }
  }
}

}  // namespace nearwire::assess
