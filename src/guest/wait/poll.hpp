// poll and select over rings.
#pragma once

#include "guest/wait/waiting.hpp"

namespace nearwire::guest {

// A private copy of the descriptors that one call waits for.
class PollList {
 public:
  static constexpr size_t kMost = kMaxDescriptors;

  explicit PollList(size_t capacity);
  ~PollList() { release(); }
  PollList(const PollList&) = delete;
  PollList& operator=(const PollList&) = delete;

  [[nodiscard]] bool has_memory() const { return entries != nullptr; }
  // Whether any entry is a TCP socket or an epoll set.
  [[nodiscard]] bool has_followed_files() const;

  // Fills in `revents`, and returns how many entries have some, or -errno. With `for_select`, an error or a
  // hang-up counts only where select would report it.
  long wait(Deadline& deadline, const void* signal_mask, bool for_select);

  struct Note {
    File* told;  // that a thread is asleep on it
    short events;
    bool left_out;  // of the kernel's poll
    int descriptor;
  };

  pollfd* entries = nullptr;  // with room for one more, the guest's own
  Note* notes = nullptr;
  size_t count = 0;

 private:
  static constexpr size_t kOnStack = 64;

  void release();

  pollfd few_entries_[kOnStack + 1];
  Note few_notes_[kOnStack];
};

// With no lock held.
long poll_descriptors(const Call& call);    // poll and ppoll
long select_descriptors(const Call& call);  // select and pselect6

// With process_lock.
void wake_pollers();
void remove_from_sleepers(const Mapping& mapping);
void close_sleepers();
void forget_sleepers();  // in the child of a fork

}  // namespace nearwire::guest
