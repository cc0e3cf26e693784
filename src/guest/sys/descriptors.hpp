// Which of the process's descriptors name something that the guest follows, and the guest's own descriptors.
#pragma once

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// Guards this table, the session, the channels, and each socket's coming and going from its slot.
extern Lock process_lock;

struct Watch;

// An open file description: all descriptors that dup has made from one another point to the same File.
struct File {
  enum class Kind : uint8_t { kFree, kSocket, kEpoll, kPrivate };

  Kind kind;
  // Any one that names it, for the guest's own calls; -1 once it is closed. Changes only under every lock of
  // the file, and before that descriptor is closed.
  int descriptor;
  uint32_t descriptor_count;
  PrivateAtomic<uint32_t> users;  // calls under way, plus one for all its descriptors
  Lock watches_lock;
  Watch* watches;  // its registrations in epoll sets
};

// Higher descriptors are left to the kernel.
inline constexpr int kMaxDescriptors = 1 << 20;

[[gnu::visibility("hidden")]] extern Atomic<File*> file_table[kMaxDescriptors];

inline File* file_at(long descriptor) {
  const auto index = static_cast<uint32_t>(descriptor);
  return index < kMaxDescriptors ? file_table[index].load() : nullptr;
}

inline bool is_a(File::Kind kind, long descriptor) {
  const File* file = file_at(descriptor);
  return file != nullptr && file->kind == kind;
}

// Returns the file with one more user, which the caller must `release`, or null.
File* acquire(File::Kind kind, long descriptor);
// With no lock held.
void release(File& file);

// The rest need process_lock.

void set_file_at(int descriptor, File* file);
// Above every descriptor that has been in the table, the guest's own apart.
int descriptor_limit();
void raise_descriptor_limit(int descriptor);

// Returns a close-on-exec copy far above the numbers that the program uses, or -1 if there is no room.
int private_copy(int descriptor);
// The same, and closes the original. Passes a negative argument on as -1.
int make_private(long descriptor);
// Has the kernel's table reach that far now, if the process has one thread. With more, growing the table
// waits for an RCU grace period, which can take tens of milliseconds. `open` is any open descriptor.
void make_room_for_private(int open);
// Does nothing with -1, and leaves -1.
void close_private(int& descriptor);
// Whether any of the guest's own lies under the soft limit.
bool takes_programs_descriptors();
// The lowest of the guest's own descriptors from `first` on, or -1.
int next_private(uint32_t first);

}  // namespace nearwire::guest
