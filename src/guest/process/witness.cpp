#include "guest/process/witness.hpp"

#include <utility>

#include "guest/sys/descriptors.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

enum Word : char { kClosed = 'c', kSpread = 's' };

// The latest few. One that is overwritten costs its child a search.
struct Releases {
  static constexpr uint32_t kCount = 509;

  static uint64_t note(uint32_t child, uint32_t socket) { return uint64_t{child} << 32 | socket; }
  Atomic<uint64_t>& place_of(uint64_t note) { return notes[note % kCount]; }

  Atomic<uint64_t> notes[kCount];
};

Releases* own_releases;
Releases* parents_releases;
int from_child = -1;
int for_child = -1;  // during a fork
int to_parent = -1;
Atomic<bool> is_listening;
bool vfork_is_clean;
bool heard_of_closing;
bool told_of_closing;

void tell_parent(Word word) {
  if (to_parent >= 0) sys(SYS_sendto, to_parent, &word, 1, MSG_DONTWAIT | MSG_NOSIGNAL, nullptr, 0);
}

void stop_listening() {
  close_private(from_child);
  vfork_is_clean = heard_of_closing = false;
  is_listening.store(false);
}

}  // namespace

bool has_witness() {
  return is_listening.load();
}

void lock_and_report_spread() {
  const Inside inside;
  const Locked locked(process_lock);
  report_spread();
}

void share_releases() {
  if (own_releases == nullptr)
    own_releases = static_cast<Releases*>(map_memory(sizeof(Releases), MAP_SHARED | MAP_ANONYMOUS));
}

void release_to_child(uint32_t child, uint32_t socket) {
  const uint64_t note = Releases::note(child, socket);
  if (own_releases != nullptr) own_releases->place_of(note).store(note);
}

bool parent_has_released(uint32_t child, uint32_t socket) {
  const uint64_t note = Releases::note(child, socket);
  return parents_releases != nullptr && parents_releases->place_of(note).load() == note;
}

void appoint_witness(Child child) {
  stop_listening();
  vfork_is_clean = child == Child::kVfork;
  int ends[2] = {-1, -1};
  if (child == Child::kFork && sys(SYS_socketpair, AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, ends) == 0) {
    from_child = make_private(ends[0]);
    for_child = make_private(ends[1]);
    if (for_child < 0) close_private(from_child);
  }
  is_listening.store(vfork_is_clean || from_child >= 0);
}

void part_from_witness(bool in_child) {
  if (!in_child) return close_private(for_child);
  stop_listening();
  if (parents_releases != nullptr) sys(SYS_munmap, parents_releases, sizeof(Releases));
  parents_releases = std::exchange(own_releases, nullptr);
  to_parent = for_child;
  told_of_closing = false;
  for_child = -1;
}

Testimony hear_witness() {
  char word = 0;
  const long heard = from_child >= 0 ? sys(SYS_recvfrom, from_child, &word, 1, MSG_DONTWAIT, nullptr, nullptr)
                                     : (vfork_is_clean ? 0 : 1);
  if (word == kClosed) heard_of_closing = true;
  if (heard == -EAGAIN || word == kClosed) return Testimony::kPending;
  stop_listening();
  return heard == 0 ? Testimony::kGone : Testimony::kNone;
}

bool is_witness() {
  return to_parent >= 0 || vfork_is_clean;
}

bool child_holds_everything() {
  return from_child >= 0 && !heard_of_closing;
}

void report_closing() {
  if (!std::exchange(told_of_closing, true)) tell_parent(kClosed);
}

void report_spread() {
  if (in_vfork_child(front::this_thread())) {
    vfork_is_clean = false;
    return;
  }
  tell_parent(kSpread);
  close_private(to_parent);
}

void dismiss_witnesses() {
  report_spread();
  stop_listening();
}

}  // namespace nearwire::guest
