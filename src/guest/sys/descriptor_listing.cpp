#include "guest/sys/descriptor_listing.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <charconv>
#include <cstddef>
#include <initializer_list>

#include "guest/sys/descriptors.hpp"

namespace nearwire::guest {
namespace {

volatile bool hides_private;

bool lists_own_descriptors(long folder) {
  struct statfs system = {};
  struct stat listed = {};
  if (sys(SYS_fstatfs, folder, &system) != 0 || system.f_type != PROC_SUPER_MAGIC ||
      sys(SYS_fstat, folder, &listed) != 0)
    return false;
  for (const char* path : {"/proc/self/fd", "/proc/thread-self/fd"}) {
    struct stat own = {};
    if (sys(SYS_newfstatat, AT_FDCWD, path, &own, 0) == 0 && own.st_dev == listed.st_dev &&
        own.st_ino == listed.st_ino)
      return true;
  }
  return false;
}

// Returns the size of the entries that remain.
long remove_private(char* entries, long size) {
  long kept = 0;
  for (long at = 0; at < size;) {
    uint16_t length = 0;
    __builtin_memcpy(&length, entries + at + offsetof(dirent64, d_reclen), sizeof length);
    int descriptor = -1;
    std::from_chars(entries + at + offsetof(dirent64, d_name), entries + at + length, descriptor);
    if (!is_a(File::Kind::kPrivate, descriptor) || (!hides_private && descriptor != program_file)) {
      __builtin_memmove(entries + kept, entries + at, length);
      kept += length;
    }
    at += length;
  }
  return kept;
}

}  // namespace

void before_program_closes(int descriptor) {
  if (is_a(File::Kind::kPrivate, descriptor)) hides_private = true;
}

long list_folder(const Call& call) {
  if ((!hides_private && program_file < 0) || !lists_own_descriptors(call.arg[0])) return kPass;
  for (;;) {
    const long size = make(call);
    if (size <= 0) return size;
    if (const long kept = remove_private(pointer<char>(call.arg[1]), size); kept > 0) return kept;
  }
}

}  // namespace nearwire::guest
