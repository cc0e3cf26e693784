// Sets, finds and removes marks (protocol/wire/marks.hpp).
#pragma once

#include <fcntl.h>

#include <optional>

#include "guest/sys/kernel.hpp"
#include "protocol/wire/marks.hpp"

namespace nearwire::guest {

inline long change_lock(int descriptor, int command, short type, wire::MarkField bytes) {
  const struct flock lock { type, SEEK_SET, bytes.start, bytes.length, 0 };
  return sys(SYS_fcntl, descriptor, command, &lock);
}

inline bool set_process_mark(int descriptor, wire::MarkField field, int64_t number = 0) {
  return change_lock(descriptor, F_SETLK, F_RDLCK, {field.start + number, 1}) == 0;
}

inline bool set_lasting_mark(int descriptor, wire::MarkField field, int64_t number = 0, int64_t length = 1) {
  return change_lock(descriptor, F_OFD_SETLK, F_RDLCK, {field.start + number, length}) == 0;
}

// The kernel takes two threads' waits for different sockets for one process's, and may see a deadlock in
// them.
inline void await_exclusive_mark(int descriptor, wire::MarkField field) {
  for (;;) {
    const long result = change_lock(descriptor, F_SETLKW, F_WRLCK, field);
    if (result == -EDEADLK) nap(100 * kMicrosecond);
    if (result != -EDEADLK && result != -EINTR) return;
  }
}

inline void remove_process_marks(int descriptor, wire::MarkField field) {
  change_lock(descriptor, F_SETLK, F_UNLCK, field);
}

inline void remove_lasting_marks(int descriptor, wire::MarkField field) {
  change_lock(descriptor, F_OFD_SETLK, F_UNLCK, field);
}

struct Mark {
  int64_t number;
  int64_t length;
  int process;  // whose mark it is, or -1 for a lasting one
};

// Finds any one mark in the field, other than this process's own. If the kernel refuses to tell, as under
// some security modules, the answer is a mark. That is the safe side for one that forbids something.
inline std::optional<Mark> find_mark(int descriptor, wire::MarkField field) {
  struct flock lock {
    F_WRLCK, SEEK_SET, field.start, field.length, 0
  };
  sys(SYS_fcntl, descriptor, F_GETLK, &lock);
  if (lock.l_type == F_UNLCK) return std::nullopt;
  return Mark{lock.l_start - field.start, lock.l_len, lock.l_pid};
}

// For a mark that permits something.
inline bool surely_has_lasting_mark(int descriptor, wire::MarkField field) {
  const auto mark = find_mark(descriptor, field);
  return mark && mark->process == -1 && mark->length == 1;
}

}  // namespace nearwire::guest
