#include "assess/usage.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <sstream>

#include "assess/proc.hpp"
#include "base/error.hpp"

namespace nearwire::assess {
namespace {

// Go's linker puts this note within a program's first pages.
bool has_note_of_go(const fs::path& file) {
  using namespace std::string_view_literals;
  std::string start(8192, '\0');
  std::ifstream(file).read(start.data(), std::ssize(start));
  return start.find("\4\0\0\0Go\0\0"sv) != std::string::npos;
}

// Under Nearwire's loader, the program is among the few files that the process has mapped.
bool is_go(const fs::path& process) {
  constexpr size_t kMostMappings = 64;
  std::error_code gone;
  if (!fs::read_symlink(process / "exe", gone).filename().native().starts_with("nearwire-loader"))
    return has_note_of_go(process / "exe");
  std::ifstream maps(process / "maps");
  size_t left = kMostMappings;
  for (std::string line; left > 0 && std::getline(maps, line);) {
    uint64_t from = 0;
    uint64_t to = 0;
    char dash = 0;
    std::string rights;
    std::istringstream(line) >> std::hex >> from >> dash >> to >> rights;
    if (rights != "r-xp") continue;
    --left;
    const fs::path file = process / "map_files" / fmt::format("{:x}-{:x}", from, to);
    if (fs::is_regular_file(file, gone) && has_note_of_go(file)) return true;
  }
  return false;
}

bool has_variable(const fs::path& process, std::string_view prefix) {
  std::ifstream environment(process / "environ");
  for (std::string entry; std::getline(environment, entry, '\0');) {
    if (entry.starts_with(prefix)) return true;
  }
  return false;
}

}  // namespace

ProcessReading read_processes(bool (*counts_here)(pid_t)) {
  // As proc_pid_stat(5) numbers them.
  enum Field {
    kState = 3,
    kUser = 14,
    kKernel,
    kChildrensUser,
    kChildrensKernel,
    kThreads = 20,
    kPages = 24
  };
  static const auto tick = 1 / static_cast<double>(sysconf(_SC_CLK_TCK));
  ProcessReading reading{std::chrono::steady_clock::now(), {}};
  const ino_t own = inode_of("/proc/self/ns/net");
  for (const fs::path& process : processes()) {
    const ino_t netns = inode_of(process / "ns/net");
    if (netns == 0 ||
        (netns == own && (counts_here == nullptr || !counts_here(std::stoi(process.filename())))))
      continue;
    std::string line;
    std::getline(std::ifstream(process / "stat"), line, '\0');
    const size_t name = line.find('(') + 1;
    const size_t rest = line.rfind(')');
    std::istringstream words(line.substr(rest + 1));
    const std::vector<std::string> fields(std::istream_iterator<std::string>(words), {});
    if (fields.size() <= kPages - kState) continue;
    const auto at = [&](Field field) { return std::stod(fields[field - kState]); };
    const double kernel = (at(kKernel) + at(kChildrensKernel)) * tick;
    reading.processes.push_back(
        {std::stoi(process.filename()), netns, kernel + (at(kUser) + at(kChildrensUser)) * tick, kernel,
         static_cast<uint64_t>(at(kPages)) * getpagesize(), static_cast<uint32_t>(at(kThreads)),
         printable(line.substr(name, rest - name)),
         at(kThreads) > 1 && is_go(process) && !has_variable(process, "GOMAXPROCS=")});
  }
  return reading;
}

void divide_shared_memory(ProcessReading& reading, std::chrono::steady_clock::time_point deadline) {
  constexpr std::string_view kField = "Pss:";
  std::map<ino_t, size_t> counts;
  for (const auto& process : reading.processes) ++counts[process.netns];
  std::ranges::sort(reading.processes, std::greater(), &ProcessReading::Process::memory_bytes);
  for (auto& process : reading.processes) {
    if (counts[process.netns] == 1 || std::chrono::steady_clock::now() >= deadline) continue;
    std::ifstream sums(fmt::format("/proc/{}/smaps_rollup", process.pid));
    for (std::string line; std::getline(sums, line);) {
      if (line.starts_with(kField)) process.memory_bytes = 1024 * std::stoull(line.substr(kField.size()));
    }
  }
}

// A child's time passes to its parent, so a namespace's sum only falls when a process from outside ends.
std::map<ino_t, traffic::Usage> usage_between(const ProcessReading& before, const ProcessReading& after) {
  const double seconds = std::chrono::duration<double>(after.taken - before.taken).count();
  std::map<ino_t, traffic::Usage> usages;
  for (const auto& process : after.processes) {
    traffic::Usage& usage = usages[process.netns];
    usage.cores += process.seconds / seconds;
    usage.kernel_cores += process.kernel_seconds / seconds;
    usage.memory_bytes += process.memory_bytes;
    usage.threads += process.threads;
    usage.programs.insert(process.program);
    usage.has_unlimited_go |= process.is_unlimited_go;
  }
  for (const auto& process : before.processes) {
    traffic::Usage& usage = usages[process.netns];
    usage.cores = std::max(usage.cores - process.seconds / seconds, 0.0);
    usage.kernel_cores = std::max(usage.kernel_cores - process.kernel_seconds / seconds, 0.0);
  }
  return usages;
}

ino_t inode_of_netns(int descriptor) {
  struct stat file {};
  base::check(fstat(descriptor, &file), "cannot look at a network namespace");
  return file.st_ino;
}

}  // namespace nearwire::assess
