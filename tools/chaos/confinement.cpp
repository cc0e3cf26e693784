#include "chaos/confinement.hpp"

#include <algorithm>
#include <fstream>
#include <mutex>
#include <regex>

#include "base/error.hpp"
#include "base/files.hpp"
#include "lab/cgroup.hpp"
#include "lab/process.hpp"

namespace nearwire::chaos {
namespace {

constexpr rlim_t kMiB = 1 << 20;
constexpr rlim_t kSpareDescriptors = 32;  // for the calls that it has yet to answer
constexpr rlim_t kSpareMemory = 16 * kMiB;
// A program with a thread for each connection needs a stack and an arena for each new one.
constexpr rlim_t kSpareAddressSpaceForThreads = 4096 * kMiB;
constexpr char kMemoryHierarchy[] = "/sys/fs/cgroup/memory";

// The first group of `pattern` in a file of /proc/PID, or nothing if the process has ended.
std::string from_proc(pid_t process, const char* file, const char* pattern) {
  const std::string text = lab::read_proc(process, file);
  // libstdc++ fills a table of the locale's, with no lock, as it compiles a pattern.
  static std::mutex compiling;
  const std::lock_guard lock(compiling);
  std::smatch found;
  return std::regex_search(text, found, std::regex(pattern)) ? found.str(1) : "";
}

std::string size_in_kib(pid_t process) {
  return from_proc(process, "status", R"(VmSize:\s*(\d+))");
}

}  // namespace

TightRlimits::TightRlimits(pid_t process) : process_(process) {
  std::string size_kib = size_in_kib(process);
  if (size_kib.empty()) return;
  // The limit is on a descriptor's number. The library's own count for nothing, since it must give them up.
  const auto files = lab::open_files_of(process);
  const auto own = std::ranges::count_if(files, [](const lab::OpenFile& file) {
    return file.path.starts_with("socket:") ||
           (file.path.starts_with('/') && lab::memfd_name(file.path).empty());
  });
  lower(RLIMIT_NOFILE, own + kSpareDescriptors);
  // By its style, since one that has just started may have made none yet.
  const bool has_threads = !from_proc(process, "cmdline", R"(--style[^a-z](blocking|hands|go))").empty();
  // The program may grow between a look at its size and the limit, which is then set again.
  for (rlim_t limited = 0; !size_kib.empty() && std::stoull(size_kib) > limited;
       size_kib = size_in_kib(process)) {
    limited = std::stoull(size_kib);
    lower(RLIMIT_AS, limited * 1024 + (has_threads ? kSpareAddressSpaceForThreads : 2 * kMiB));
  }
  lower(RLIMIT_MEMLOCK, 0);
  lower(RLIMIT_SIGPENDING, 0);
}

TightRlimits::~TightRlimits() {
  for (const auto& [resource, limits] : before_) prlimit(process_, resource, &limits, nullptr);
}

void TightRlimits::lower(__rlimit_resource resource, rlim_t limit) {
  rlimit before{};
  if (prlimit(process_, resource, nullptr, &before) != 0) return;
  if (const auto first = before_.find(resource); first != before_.end()) before = first->second;
  const rlimit lowered{std::min(limit, before.rlim_cur), before.rlim_max};
  if (prlimit(process_, resource, &lowered, nullptr) == 0) before_[resource] = before;
}

TightMemory::TightMemory(pid_t process, const std::filesystem::path& vm_cgroup)
    : process_(process), is_v1_(std::filesystem::exists(kMemoryHierarchy)), cgroup_(vm_cgroup) {
  if (!is_v1_) {
    for (const std::filesystem::path& above : {lab::Cgroup::root(), vm_cgroup.parent_path()})
      base::write_file(above / "cgroup.subtree_control", "+memory");
    std::ofstream(cgroup_ / "memory.max") << charged() + 4 * kSpareMemory;
    return;
  }
  // Pages that the program has already stay charged to where it was.
  cgroup_ = fmt::format("{}{}/nearwire-chaos-{}", kMemoryHierarchy,
                        from_proc(getpid(), "cgroup", R"(:memory:(.*))"), process);
  create_directory(cgroup_);
  base::write_file(cgroup_ / "memory.limit_in_bytes", std::to_string(kSpareMemory));
  std::ofstream(cgroup_ / "cgroup.procs") << process;
}

int64_t TightMemory::charged() const {
  int64_t bytes = 0;
  std::ifstream(cgroup_ / (is_v1_ ? "memory.usage_in_bytes" : "memory.current")) >> bytes;
  return bytes;
}

TightMemory::~TightMemory() {
  if (!is_v1_) {
    std::ofstream(cgroup_ / "memory.max") << "max";
    return;
  }
  // The program may have children by now.
  std::ofstream(cgroup_.parent_path() / "cgroup.procs") << process_;
  std::ifstream children(cgroup_ / "cgroup.procs");
  for (pid_t child = 0; children >> child;) std::ofstream(cgroup_.parent_path() / "cgroup.procs") << child;
  rmdir(cgroup_.c_str());
}

}  // namespace nearwire::chaos
