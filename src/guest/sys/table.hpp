// The table of descriptor words: for each of the process's descriptors, the object that the guest keeps for
// it and the path that a call on it takes.
//
// The table grows with the highest descriptor. An outgrown table stays mapped, and every word in it that
// named an object then says "slow" and names none. So a thread that is still reading it takes the slow path,
// and finds the new table there.
#pragma once

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// Guards changes to this table, the session, the channels, and each socket's coming and going from its slot.
extern ProcessLock process_lock;

// The low bits of a descriptor word.
enum class Path : uint8_t {
  kNotOurs,  // the guest has no part in calls on it. The whole word is 0
  kDirect,  // a read, write or wait goes straight to the kernel, with the thread's note naming the descriptor
  kRing,    // a read or write tries the short ring path first
  kSet,     // a wait tries the short epoll path first
  kSlow,    // every call goes through `dispatch`
  kBorrowed,  // likewise, but the word names no object. See socket/other_file.hpp
};

struct Watch;

// An open file description. All descriptors that dup has made from one another point to the same File.
struct alignas(16) File {
  enum class Kind : uint8_t { kFree, kSocket, kEpoll, kPrivate };

  // A socket's direct path takes 1 from this for each call, with no atomic, and goes the slow path instead
  // when the result is negative. It must stay the first field.
  int32_t direct_calls_left;
  Kind kind;
  Path path;          // of `descriptor`. Calls on its other descriptors take the slow path
  bool is_uncounted;  // its direct calls take nothing from `direct_calls_left`, and so do not touch this
                      // object
  bool is_held_back;  // from the direct path. See number_reuse.hpp
  // Any one that names it, for the guest's own calls; -1 once it is closed. Changes only under every lock of
  // the file, and before that descriptor is closed.
  int descriptor;
  uint32_t descriptor_count;
  PrivateAtomic<uint32_t> users;  // slow calls under way, plus one for all its descriptors
  Lock watches_lock;
  Watch* watches;  // its registrations in epoll sets
};

struct Word {
  static constexpr uintptr_t kPathBits = 7;
  static constexpr uintptr_t kUncounted = 8;  // with Path::kDirect, for File::is_uncounted

  uintptr_t value;

  [[nodiscard]] Path path() const { return static_cast<Path>(value & kPathBits); }
  [[nodiscard]] File* file() const {
    return pointer<File>(static_cast<long>(value & ~(kPathBits | kUncounted)));
  }
};

// A reader must load `size` before `words`.
struct DescriptorTable {
  Atomic<Atomic<uintptr_t>*> words;
  Atomic<uint64_t> size;
};

extern "C" [[gnu::visibility("hidden")]] DescriptorTable nearwire_descriptor_table;

// While it is set, the word of every socket says Path::kSlow (socket/tap.hpp). Changes under process_lock.
[[gnu::visibility("hidden")]] inline constinit Atomic<bool> is_tapped{};

// The kernel's own limit, unless fs.nr_open has been raised. Higher descriptors are left to the kernel.
inline constexpr int kMaxDescriptors = 1 << 20;

inline Word word_at(long descriptor) {
  const auto index = static_cast<uint32_t>(descriptor);
  const DescriptorTable& table = nearwire_descriptor_table;
  return {index < table.size.load() ? table.words.load()[index].load() : 0};
}

inline File* file_at(long descriptor) {
  Word found = word_at(descriptor);
  while (found.value == static_cast<uintptr_t>(Path::kSlow))
    found = word_at(descriptor);  // it has just grown
  return found.file();
}

inline bool is_a(File::Kind kind, long descriptor) {
  const File* file = file_at(descriptor);
  return file != nullptr && file->kind == kind;
}

// In the word of a socket's descriptor from when the guest forgets it until the kernel has closed it, all of
// which is under process_lock. A call that passed to the kernel meanwhile would skip unread bytes.
[[gnu::visibility("hidden")]] extern File closing_file;

// With no lock held. Waits for such a close. Null if the descriptor names no file of that kind.
File* settled_file_at(File::Kind kind, long descriptor);

// Returns the file with one more user, which the caller must `release`, or null.
File* acquire(File::Kind kind, long descriptor);

// Closes and frees a file. It is set before any file enters the table, by a layer that knows every kind.
inline void (*after_last_user)(File&);

// With no lock held.
inline void release(File& file) {
  if (file.users.fetch_sub(1) == 1) after_last_user(file);
}

// Makes the descriptor's direct calls count again until its word is next set, with no need for the lock.
void count_direct_calls(int descriptor);

// The rest need process_lock.

// Makes the table hold this descriptor. False if it is too high, or there is no memory.
bool make_room_in_table(int descriptor);
// Unless `file` is null, there must be room. The descriptor gets the file's path if it is `file->descriptor`.
void set_file_at(int descriptor, File* file);
// Clears the word if it is `closing_file`.
void end_closing(int descriptor);
// For a descriptor that names no object. There must be room.
void set_borrowed(int descriptor);
// Also to be called when `file.descriptor` has changed.
void set_path(File& file, Path path);

}  // namespace nearwire::guest
