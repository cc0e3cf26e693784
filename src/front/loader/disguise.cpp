#include "front/loader/disguise.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <climits>
#include <string_view>

#include "front/common/system.hpp"
#include "front/common/text.hpp"
#include "front/entry/exec.hpp"
#include "guest/sys/descriptors.hpp"
#include "guest/sys/fault_signals.hpp"

namespace nearwire::front {
namespace {

using ShortPath = Text<64>;

// The kernel's link for a page of the program's file, which is mapped for no other purpose. Like
// /proc/self/exe, it follows the file when that is renamed or deleted. Anyone may read it, but few may follow
// it, so the others also keep a descriptor.
ShortPath link_to_program;
struct stat program_status;

bool readable(const char* address) {
  char byte = 0;
  return guest::copy_from_outside(&byte, address, 1);
}

// Where `path` goes on after `prefix`, or null. Its first byte is known to be readable.
const char* after(const char* path, std::string_view prefix) {
  for (const char expected : prefix) {
    if (*path++ != expected) return nullptr;
    if (expected != 0 && reinterpret_cast<uintptr_t>(path) % kPage == 0 && !readable(path)) return nullptr;
  }
  return path;
}

bool equals(const char* path, const char* text) {
  return after(path, {text, std::string_view(text).size() + 1}) != nullptr;
}

bool names_program(const char* path) {
  const char* rest = after(path, "/proc/");
  if (rest == nullptr) return false;
  return equals(rest, "self/exe") || equals(rest, "thread-self/exe") ||
         (*rest >= '1' && *rest <= '9' && equals(rest, (ShortPath() << sys(SYS_getpid) << "/exe").text()));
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

bool leads_to_program(const char* path) {
  struct stat status = {};
  return sys(SYS_newfstatat, AT_FDCWD, path, &status, 0) == 0 && status.st_dev == program_status.st_dev &&
         status.st_ino == program_status.st_ino;
}

}  // namespace

void start_disguise(int program) {
  constexpr int kHexadecimal = 16;
  const long page = sys(SYS_mmap, 0, kPage, PROT_NONE, MAP_SHARED, program, 0);
  link_to_program << "/proc/self/map_files/";
  (link_to_program.add_number(page, kHexadecimal) << "-").add_number(page + guest::word(kPage), kHexadecimal);
  sys(SYS_fstat, program, &program_status);
  if (leads_to_program(link_to_program.text())) return;
  const guest::Locked locked(guest::process_lock);
  guest::program_file = guest::private_copy(program);
}

bool takes_path(long number) {
  return path_argument(number) >= 0;
}

bool names_own_file(const guest::Call& call) {
  const auto* path = guest::pointer<const char>(call.arg[path_argument(call.number)]);
  return path != nullptr && readable(path) && names_program(path) && follows_link(call);
}

// The file's own name is best, since a program that is executed by it gets the loader again.
long make_on_own_file(guest::Call call) {
  Text<PATH_MAX> path;
  if (reads_link(call) || !leads_to_program(path.read_link(link_to_program.text()).text())) {
    path = {};
    const int kept = reads_link(call) ? -1 : guest::program_file;
    kept >= 0 ? path << "/proc/self/fd/" << kept : path << link_to_program.view();
  }
  call.arg[path_argument(call.number)] = guest::word(path.text());
  return call.number == SYS_execve || call.number == SYS_execveat ? execute(call) : guest::make(call);
}

}  // namespace nearwire::front
