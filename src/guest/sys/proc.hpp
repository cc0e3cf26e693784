// What /proc and pidfds tell of processes and descriptors.
#pragma once

#include <dirent.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/statfs.h>
#include <sys/wait.h>

#include <algorithm>
#include <charconv>
#include <optional>
#include <string_view>

#include "guest/sys/kernel.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {

// The library's comparison would call memcmp.
inline bool is_same(std::string_view one, std::string_view other) {
  return std::ranges::equal(one, other, [](char a, char b) { return a == b; });
}

// What follows the last slash of a path in good memory. A plain loop would become a call of strlen.
inline std::string_view last_name_in(const char* path) {
  const char* end = path;
  while (const char letter = *static_cast<const volatile char*>(end)) {
    ++end;
    if (letter == '/') path = end;
  }
  return {path, end};
}

// A zombie counts as dead: its parent may be the caller.
inline bool is_alive(uint32_t process) {
  const long handle = open_own(SYS_pidfd_open, process, 0);
  if (handle < 0) return handle != -ESRCH;
  const bool alive = poll_now(static_cast<int>(handle), POLLIN) == 0;
  sys(SYS_close, handle);
  return alive;
}

// A short path under /proc, with a number in it.
class NumberedPath {
 public:
  NumberedPath(std::string_view before, uint32_t number, std::string_view after) {
    constexpr size_t kDigits = 10;
    char* digits = std::copy(before.begin(), before.end(), text_);
    std::copy(after.begin(), after.end(), std::to_chars(digits, digits + kDigits, number).ptr);
  }
  [[nodiscard]] const char* text() const { return text_; }

 private:
  char text_[64] = {};
};

// Whether the file holds `word`, whose first letter must not recur in it. Empty if the file cannot be opened.
inline std::optional<bool> file_has_word(const char* path, std::string_view word) {
  const long file = open_own(SYS_open, path, O_RDONLY | O_CLOEXEC);
  if (file < 0) return std::nullopt;
  char text[1024] = {};
  size_t matched = 0;
  for (long size = 0; matched < word.size() && (size = sys(SYS_read, file, text, sizeof text)) > 0;) {
    for (long at = 0; at < size && matched < word.size(); ++at)
      matched = text[at] == word[matched] ? matched + 1 : text[at] == word[0] ? 1 : 0;
  }
  sys(SYS_close, file);
  return matched == word.size();
}

// Whether `is_wanted(folder, name, number)` is true of an entry whose name is a number. Empty if the folder
// cannot be read.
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
      int number = 0;
      found = std::from_chars(&entry.d_name[0], entries + at, number).ec == std::errc{} &&
              is_wanted(folder, &entry.d_name[0], number);
    }
  }
  sys(SYS_close, folder);
  return size < 0 ? std::nullopt : std::optional(found);
}

// Such as an io_uring, an epoll set or an eventfd.
inline bool is_anonymous(int descriptor) {
  struct statfs system {};
  return sys(SYS_fstatfs, descriptor, &system) == 0 && system.f_type == ANON_INODE_FS_MAGIC;
}

// Whether the symbolic link says just that, in under 32 letters. Empty if it may not be read.
inline std::optional<bool> link_says(long folder, const char* path, std::string_view text) {
  char found[32];
  const long size = sys(SYS_readlinkat, folder, path, found, sizeof found);
  if (size == -EACCES) return std::nullopt;
  return size > 0 && is_same({found, found + size}, text);
}

inline bool is_io_uring(int descriptor) {
  return is_anonymous(descriptor) &&
         link_says(AT_FDCWD, NumberedPath("/proc/thread-self/fd/", descriptor, "").text(),
                   "anon_inode:[io_uring]") == true;
}

}  // namespace nearwire::guest
