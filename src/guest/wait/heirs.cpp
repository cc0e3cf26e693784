#include "guest/wait/heirs.hpp"

#include <dirent.h>
#include <linux/kcmp.h>

#include "guest/sys/proc.hpp"

namespace nearwire::guest {
namespace {

// Until `is_wanted` is true of an entry whose name is a number. Empty if the folder cannot be read.
template <typename IsWanted>
std::optional<bool> has_numbered_entry(const char* path, IsWanted is_wanted) {
  const long folder = open_own(SYS_open, path, O_DIRECTORY | O_CLOEXEC);
  if (folder < 0) return std::nullopt;
  alignas(dirent64) char entries[1024]{};
  bool found = false;
  long size = 0;
  while (!found && (size = sys(SYS_getdents64, folder, entries, sizeof entries)) > 0) {
    for (long at = 0; at < size && !found;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(entries + at);
      at += entry.d_reclen;
      uint32_t number = 0;
      found = std::from_chars(&entry.d_name[0], entries + at, number).ec == std::errc{} &&
              is_wanted(folder, &entry.d_name[0], number);
    }
  }
  sys(SYS_close, folder);
  return size < 0 ? std::nullopt : std::optional(found);
}

struct Origin {
  uint64_t parent;
  uint64_t born_at;
  bool is_kernels;
};

// Returns 0 or -errno. The fields of the file are counted from 1, and the second is a name that may have
// any character.
long read_origin(uint32_t process, Origin& origin) {
  constexpr uint64_t kKernelThread = 0x200000;
  const long file = open_own(SYS_open, NumberedPath("/proc/", process, "/stat").text(), O_RDONLY | O_CLOEXEC);
  if (file < 0) return file;
  char text[512];
  const long size = sys(SYS_read, file, text, sizeof text);
  sys(SYS_close, file);
  if (size < 0) return size;
  const std::string_view line(text, size);
  uint64_t fields[23] = {};
  const char* next = std::find(line.rbegin(), line.rend(), ')').base();
  for (size_t index = 3; index < std::size(fields) && next != line.end(); ++index) {
    std::from_chars(next + 1, line.end(), fields[index]);
    next = std::find(next + 1, line.end(), ' ');
  }
  origin = {fields[4], fields[22], (fields[9] & kKernelThread) != 0};
  return 0;
}

// It may be another namespace's, or hide other users' processes.
bool proc_shows_all() {
  char link[12] = {};
  uint32_t own = 0;
  sys(SYS_readlinkat, AT_FDCWD, "/proc/self", link, sizeof link);
  std::from_chars(link, link + sizeof link, own);
  Origin first{};
  return own == sys(SYS_getpid) && read_origin(1, first) == 0;
}

}  // namespace

uint64_t ticks_since_boot() {
  timespec now{};
  sys(SYS_clock_gettime, CLOCK_BOOTTIME, &now);
  return (now.tv_sec * kSecond + now.tv_nsec) / (10 * kMillisecond);
}

std::optional<bool> holds_set(uint32_t process, int set) {
  const NumberedPath path("/proc/", process, "/fd");
  bool is_unsure = false;
  const auto is_the_set = [&](long folder, const char* name, uint32_t descriptor) {
    if (link_says(folder, name, "anon_inode:[eventpoll]") == false) return false;
    const long order = sys(SYS_kcmp, sys(SYS_gettid), process, KCMP_FILE, set, descriptor);
    is_unsure |= order < 0;
    return order == 0;
  };
  const std::optional<bool> holds = has_numbered_entry(path.text(), is_the_set);
  if (holds != false) return holds;
  // An ending process loses all its descriptors at once.
  const bool has_any = has_numbered_entry(path.text(), [](auto...) { return true; }) == true;
  return is_unsure || !has_any ? std::nullopt : holds;
}

// The listing goes by rising id and takes in newborns, so it has the child of a holder that ends meanwhile.
std::optional<uint32_t> find_heir(int set, uint64_t since, uint32_t parent) {
  if (!proc_shows_all()) return std::nullopt;
  const long own = sys(SYS_getpid);
  uint32_t last = 0;
  const auto is_heir = [&](long /*folder*/, const char* /*name*/, uint32_t process) {
    Origin origin{};
    last = process;
    if (const long error = read_origin(process, origin)) return error != -ENOENT && error != -ESRCH;
    return process != own && origin.born_at >= since && !origin.is_kernels &&
           holds_set(process, set).value_or(parent == 0 || parent == origin.parent) && is_alive(process);
  };
  const std::optional<bool> found = has_numbered_entry("/proc", is_heir);
  return found ? std::optional(*found ? last : 0) : std::nullopt;
}

}  // namespace nearwire::guest
