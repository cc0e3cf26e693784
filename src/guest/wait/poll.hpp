// poll and select over rings.
#pragma once

#include <span>

#include "guest/sys/deadline.hpp"
#include "guest/sys/table.hpp"

namespace nearwire::guest {

// A private copy of the descriptors that one call waits for.
class PollList {
 public:
  struct Entry {
    int descriptor;
    uint16_t events;
    uint16_t revents;
  };

  // What the guest has found out about an entry.
  struct Finding {
    enum class Source : uint8_t { kNone, kRings, kKernel };

    Source source;    // of its answer. kNone for one that is ignored
    File::Kind told;  // the kind of file that knows of this sleeper, or kFree
    bool is_kept;     // it is a socket, which the sleeper keeps open
    bool was_open;    // at some time in this call
    int in_place;     // a descriptor to poll in its place, or -1
    File* file;       // that one
  };

  explicit PollList(size_t capacity);
  ~PollList();
  PollList(const PollList&) = delete;
  PollList& operator=(const PollList&) = delete;

  [[nodiscard]] bool has_memory() const { return entries != nullptr; }
  // Whether the kernel's own answer would be right, for a call with this timeout.
  [[nodiscard]] bool is_kernels_alone(int64_t timeout) const;

  // Fills in `revents`, and returns how many entries have some, or -errno. With `for_select`, an error or a
  // hang-up counts only where select would report it.
  long wait(Deadline& deadline, const void* signal_mask, bool for_select);

  Entry* entries = nullptr;
  Finding* findings = nullptr;
  pollfd* asked = nullptr;  // what the kernel is given, with room for one more
  size_t count = 0;
  bool is_plain_poll = false;  // the program has called poll, and neither ppoll nor select

 private:
  static constexpr size_t kOnStack = 32;
  static constexpr size_t kBytesEach = sizeof(Entry) + sizeof(Finding) + sizeof(pollfd);

  int size_class_ = -1;  // of its memory, if that is not on the stack
  alignas(8) char few_[(kOnStack + 1) * kBytesEach];
};

// With no lock held.
long poll_descriptors(const Call& call);    // poll and ppoll
long select_descriptors(const Call& call);  // select and pselect6

// In the child of a fork.
void forget_poll_memory_holder();

}  // namespace nearwire::guest
