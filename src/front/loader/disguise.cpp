#include "front/loader/disguise.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <climits>
#include <string_view>

#include "front/common/route.hpp"
#include "front/common/sandbox.hpp"
#include "front/common/system.hpp"
#include "front/common/text.hpp"
#include "front/entry/exec.hpp"
#include "front/entry/reach.hpp"
#include "front/loader/own_filter.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/fault_signals.hpp"

namespace nearwire::front {
namespace {

using ShortPath = Text<64>;

constexpr int kGetAuxiliaryVector = 0x41555856;  // PR_GET_AUXV, which is newer than the headers

// The kernel's link for a page of the program's file, which is mapped for no other purpose. Like
// /proc/self/exe, it follows the file when that is renamed or deleted. Anyone may read it, but only root may
// follow it, and root may be given up. So a descriptor is kept too, until a seccomp filter takes it.
ShortPath link_to_program;
struct stat program_status;
Text<PATH_MAX> first_path;
std::span<const std::byte> programs_vector;

bool can_copy(const void* address) {
  char byte = 0;
  return guest::copy_from_outside(&byte, address, 1);
}

// Empty if it cannot be read.
std::string_view text_at(const char* path, bool (*can_read)(const void*)) {
  for (size_t size = 0; size < PATH_MAX; ++size) {
    const bool begins_page = size == 0 || reinterpret_cast<uintptr_t>(path + size) % kPage == 0;
    if (begins_page && !can_read(path + size)) break;
    if (path[size] == 0) return {path, size};
  }
  return {};
}

int path_argument(long number) {
  switch (number) {
    case SYS_open:
    case SYS_stat:
    case SYS_readlink:
    case SYS_execve:
      return 0;
    case SYS_openat:
    case SYS_newfstatat:
    case SYS_statx:
    case SYS_readlinkat:
    case SYS_execveat:
      return 1;
    default:
      return -1;
  }
}

bool follows_link(const guest::Call& call) {
  switch (call.number) {
    case SYS_open:
      return (call.arg[1] & O_NOFOLLOW) == 0;
    case SYS_openat:
      return (call.arg[2] & O_NOFOLLOW) == 0;
    case SYS_newfstatat:
      return (call.arg[3] & AT_SYMLINK_NOFOLLOW) == 0;
    case SYS_statx:
      return (call.arg[2] & AT_SYMLINK_NOFOLLOW) == 0;
    default:
      return true;
  }
}

bool reads_link(const guest::Call& call) {
  return call.number == SYS_readlink || call.number == SYS_readlinkat;
}

bool is_same_file(const struct stat& first, const struct stat& second) {
  return first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

bool leads_to_program(const char* path) {
  struct stat status = {};
  return sys(SYS_newfstatat, AT_FDCWD, path, &status, 0) == 0 && is_same_file(status, program_status);
}

// Whether the call's `path` is, by any spelling, the entry of this name in the process's own folder of /proc.
bool names_own(std::string_view name, std::string_view path, const guest::Call& call) {
  const long folder = path_argument(call.number) == 0 ? AT_FDCWD : call.arg[0];
  struct stat named = {};
  if (!path.ends_with(name) || sys(SYS_newfstatat, folder, path.data(), &named, AT_SYMLINK_NOFOLLOW) != 0)
    return false;
  return std::ranges::any_of(std::array{"/proc/self/", "/proc/thread-self/"}, [&](const char* own) {
    struct stat status = {};
    return sys(SYS_newfstatat, AT_FDCWD, (ShortPath() << own << name).text(), &status, AT_SYMLINK_NOFOLLOW) ==
               0 &&
           is_same_file(status, named);
  });
}

// As a program does that starts itself under another name, by a link to /proc/self/exe.
bool executes_loader_unawares(std::string_view path, const guest::Call& call) {
  const bool is_at = call.number == SYS_execveat;
  if ((!is_at && call.number != SYS_execve) || path.empty() || path.ends_with(kLoaderName)) return false;
  struct stat named = {};
  struct stat own = {};
  return sys(SYS_newfstatat, is_at ? call.arg[0] : AT_FDCWD, path.data(), &named, is_at ? call.arg[4] : 0) ==
             0 &&
         sys(SYS_newfstatat, AT_FDCWD, "/proc/self/exe", &own, 0) == 0 && is_same_file(named, own);
}

guest::Call with_path(guest::Call call, const char* path) {
  call.arg[path_argument(call.number)] = guest::word(path);
  return call;
}

// The file's own name is best, since a program that is executed by it gets the loader again.
long make_on_own_file(const guest::Call& call) {
  Text<PATH_MAX> path;
  if (reads_link(call) || !leads_to_program(path.read_link(link_to_program.text()).text())) {
    path = {};
    const int kept = reads_link(call) ? -1 : guest::program_file;
    kept >= 0 ? path << "/proc/self/fd/" << kept : path << link_to_program.view();
  }
  const guest::Call changed = with_path(call, path.text());
  return call.number == SYS_execve || call.number == SYS_execveat ? execute(changed) : guest::make(changed);
}

// The kernel's own copy stays the loader's, since debuggers find the program through that.
long open_own_vector(const guest::Call& call) {
  const long opened = guest::make(call);
  const OpenFile copy(opened >= 0 && guest::file_may_hold(programs_vector.size())
                          ? sys(SYS_memfd_create, "auxv", MFD_CLOEXEC)
                          : -1);
  if (sys(SYS_pwrite64, copy.descriptor(), programs_vector.data(), programs_vector.size(), 0) ==
      std::ssize(programs_vector))
    sys(SYS_dup3, copy.descriptor(), opened, call.arg[path_argument(call.number) + 1] & O_CLOEXEC);
  return opened;
}

long get_own_vector(const guest::Call& call) {
  const long result = guest::make(call);
  if (result > 0)
    guest::copy_from_outside(guest::pointer<void>(call.arg[1]), programs_vector.data(),
                             std::min<size_t>(call.arg[2], programs_vector.size()));
  return result;
}

bool spells_own_file(std::string_view path) {
  if (!take_until(path, "/").empty() || take_until(path, "/") != "proc") return false;
  const std::string_view process = take_until(path, "/");
  if (path != "exe") return false;
  return process == "self" || process == "thread-self" || process == (Text<16>() << own_process_id()).view();
}

template <typename Visit>
void for_each_value_of(std::string_view name, char* const* environment, Visit visit) {
  for (; page_can_be_read(static_cast<const void*>(environment)) && *environment != nullptr; ++environment) {
    if (text_at(*environment, page_can_be_read).starts_with(name)) visit(*environment + name.size());
  }
}

// In place, since a goroutine's stack has no room for a copy.
void mind_library(const char* path, char* const* environment) {
  std::string_view trial;
  for_each_value_of(kTrialVariable, environment, [&trial](const char* value) { trial = value; });
  const bool gets_library = trial == "yes" && seems_to_take_library(path);
  for_each_value_of(kPreload, environment, [gets_library](char* value) {
    blank_library_in(value, try_to_overwrite);
    if (gets_library) name_library_in(value, try_to_overwrite);
  });
}

}  // namespace

void start_disguise(int program, std::span<const std::byte> auxiliary_vector) {
  constexpr int kHexadecimal = 16;
  const long page = sys(SYS_mmap, 0, kPage, PROT_NONE, MAP_SHARED, program, 0);
  link_to_program << "/proc/self/map_files/";
  (link_to_program.add_number(page, kHexadecimal) << "-").add_number(page + guest::word(kPage), kHexadecimal);
  first_path.read_link(link_to_program.text());
  sys(SYS_fstat, program, &program_status);
  programs_vector = auxiliary_vector;
  const guest::Locked locked(guest::process_lock);
  guest::keep_program_file(program);
}

bool takes_path(long number) {
  return path_argument(number) >= 0;
}

std::optional<long> disguise(const guest::Call& call) {
  if (call.number == SYS_prctl && static_cast<int>(call.arg[0]) == kGetAuxiliaryVector)
    return get_own_vector(call);
  if (!takes_path(call.number)) return {};
  const std::string_view path =
      text_at(guest::pointer<const char>(call.arg[path_argument(call.number)]), can_copy);
  if ((follows_link(call) && names_own("exe", path, call)) || executes_loader_unawares(path, call)) {
    for (;;) {
      const int kept = guest::program_file;  // which another thread may move
      const long result = make_on_own_file(call);
      if (result != -ENOENT || guest::program_file == kept) return result;
    }
  }
  if ((call.number == SYS_open || call.number == SYS_openat) && names_own("auxv", path, call))
    return open_own_vector(call);
  return {};
}

long disguise_under_filter(const guest::Call& call) {
  const auto* path = guest::pointer<const char>(call.arg[path_argument(call.number)]);
  if (!can_look_for_library && (call.number == SYS_execve || call.number == SYS_execveat))
    mind_library(path, guest::pointer<char* const>(call.arg[path_argument(call.number) + 2]));
  if (!follows_link(call) || !spells_own_file(text_at(path, page_can_be_read))) return guest::kPass;
  const long result = guest::make(with_path(call, link_to_program.text()));
  return result == -EPERM ? guest::make(with_path(call, first_path.text())) : result;
}

}  // namespace nearwire::front
