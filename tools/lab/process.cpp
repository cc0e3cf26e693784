#include "lab/process.hpp"

#include <dirent.h>
#include <sys/mman.h>

#include <array>
#include <cinttypes>
#include <climits>
#include <memory>
#include <sstream>

#include "base/error.hpp"
#include "base/files.hpp"
#include "protocol/channel/layout.hpp"

namespace nearwire::lab {
namespace {

bool has_ended(int error) {
  return error == ENOENT || error == ESRCH;
}

// Calls `visit` with the folder's descriptor and each name in it that is a number.
template <typename Visit>
void for_each_number(pid_t process, const char* folder, const Visit& visit) {
  const std::string path = fmt::format("/proc/{}/{}", process, folder);
  const std::unique_ptr<DIR, int (*)(DIR*)> entries(opendir(path.c_str()), closedir);
  if (!entries) {
    if (has_ended(errno)) return;
    base::fail_errno("cannot list {}", path);
  }
  while (const dirent* entry = readdir(entries.get())) {
    if (entry->d_name[0] != '.') visit(dirfd(entries.get()), entry->d_name);
  }
}

Mapping parse_mapping(const std::string& line) {
  Mapping mapping;
  std::array<char, 5> rights{};
  int path_at = 0;
  if (std::sscanf(line.c_str(), "%" SCNx64 "-%" SCNx64 " %4s %" SCNx64 " %*s %lu %n", &mapping.start,
                  &mapping.end, rights.data(), &mapping.offset, &mapping.inode, &path_at) != 5) {
    base::fail("cannot understand the mapping '{}'", line);
  }
  mapping.protection = (rights[0] == 'r' ? PROT_READ : 0) | (rights[1] == 'w' ? PROT_WRITE : 0) |
                       (rights[2] == 'x' ? PROT_EXEC : 0);
  mapping.shared = rights[3] == 's';
  mapping.path = line.substr(path_at);
  return mapping;
}

}  // namespace

pid_t parent_of(pid_t process) {
  const std::string stat = read_proc(process, "stat");
  std::istringstream fields(stat.substr(stat.rfind(')') + 1));
  char state = 0;
  pid_t parent = 0;
  fields >> state >> parent;
  return parent;
}

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  for_each_number(process, "task", [&](int, const char* name) { threads.push_back(std::stoi(name)); });
  return threads;
}

std::vector<Mapping> mappings_of(pid_t thread) {
  std::vector<Mapping> mappings;
  std::istringstream lines(read_proc(thread, "maps"));
  for (std::string line; std::getline(lines, line);) mappings.push_back(parse_mapping(line));
  return mappings;
}

void add_advice(pid_t thread, std::vector<Mapping>& mappings) {
  static constexpr std::array kAdvice{std::pair{" dc ", MADV_DONTFORK}, std::pair{" dd ", MADV_DONTDUMP},
                                      std::pair{" nh ", MADV_NOHUGEPAGE}};
  const std::string text = "\n" + read_proc(thread, "smaps");
  size_t at = 0;
  for (Mapping& mapping : mappings) {
    at = text.find("VmFlags:", text.find(fmt::format("\n{:08x}-", mapping.start), at));
    if (at == std::string::npos) return;  // the process has been killed
    const std::string flags = text.substr(at, text.find('\n', at) - at) + " ";
    for (const auto& [flag, advice] : kAdvice) {
      if (flags.find(flag) != std::string::npos) mapping.advice.push_back(advice);
    }
  }
}

std::vector<OpenFile> open_files_of(pid_t thread) {
  std::vector<OpenFile> files;
  std::array<char, PATH_MAX> path{};
  for_each_number(thread, "fd", [&](int folder, const char* name) {
    const ssize_t size = readlinkat(folder, name, path.data(), path.size());
    if (size > 0) files.push_back({std::stoi(name), std::string(path.data(), size)});
  });
  return files;
}

std::string read_proc(pid_t thread, std::string_view file) {
  try {
    return base::read_file(fmt::format("/proc/{}/{}", thread, file));
  } catch (const std::system_error& error) {
    if (has_ended(error.code().value())) return {};
    throw;
  }
}

std::string_view memfd_name(std::string_view path) {
  constexpr std::string_view kBefore = "/memfd:";
  constexpr std::string_view kAfter = " (deleted)";
  if (!path.starts_with(kBefore) || !path.ends_with(kAfter)) return {};
  return path.substr(kBefore.size(), path.size() - kBefore.size() - kAfter.size());
}

bool is_channel(std::string_view path) {
  return memfd_name(path).starts_with(channel::kMemfdPrefix);
}

}  // namespace nearwire::lab
