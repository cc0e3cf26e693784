#include "guest/process/unseen_close.hpp"

#include "guest/process/detaching.hpp"
#include "guest/process/following.hpp"
#include "guest/process/identity.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/pinning.hpp"
#include "guest/socket/guard.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/upkeep.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/signals.hpp"

namespace nearwire::guest {
namespace {

bool forget_number_if_closed(Socket& socket, int descriptor) {
  if (!was_closed_unseen(socket, descriptor)) return false;
  const Locked locked(process_lock);
  if (file_at(descriptor) != &socket) return true;
  // Another thread may have copied the socket to that number again.
  if (cookie_of(descriptor) == socket.identity.cookie) return false;
  unfollow(descriptor, false);
  return true;
}

// The guest makes its own calls on `socket.descriptor`, which may be another copy. True if the given one has
// gone.
bool forget_if_closed(Socket& socket, int descriptor) {
  for (int own = socket.descriptor; own != descriptor && forget_number_if_closed(socket, own);)
    own = socket.descriptor;
  return forget_number_if_closed(socket, descriptor);
}

// Copies come first, since one of them may be all that is left of its socket.
void compare_descriptors(void* /*nothing*/) {
  const auto adopt = [](long /*folder*/, const char* /*name*/, int descriptor) {
    if (cookie_of(descriptor) != 0) adopt_duplicate(descriptor);
    return false;
  };
  if (!has_numbered_entry("/proc/thread-self/fd", adopt).has_value()) {
    rlimit limit{};
    sys(SYS_prlimit64, 0, RLIMIT_NOFILE, nullptr, &limit);
    const auto count = static_cast<int>(std::min<rlim_t>(limit.rlim_cur, kMaxDescriptors));
    for (int descriptor = 0; descriptor < count; ++descriptor) adopt(0, nullptr, descriptor);
  }
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) guest::forget_if_closed(descriptor);
  pay_hand_overs();
}

}  // namespace

void note_new_number(long descriptor) {
  if (descriptor < 0 || file_at(descriptor) == nullptr || in_vfork_child(front::this_thread())) return;
  const Locked locked(process_lock);
  unfollow(static_cast<int>(descriptor), false);
}

void forget_if_closed(long descriptor) {
  File* file = acquire(File::Kind::kSocket, descriptor);
  if (file == nullptr) return;
  forget_if_closed(static_cast<Socket&>(*file), static_cast<int>(descriptor));
  release(*file);
}

// A short call's upkeep sets the news if the cookie has changed.
bool forget_if_closed_lately(Socket& socket, long descriptor) {
  const bool is_due = socket.is(State::kRing)
                          ? socket.kernel_news.is_set() || is_upkeep_due(socket, ticks_now())
                          : !is_kernels_alone(socket);
  return is_due && forget_if_closed(socket, static_cast<int>(descriptor));
}

void follow_unseen_changes(Thread& thread) {
  if (!thread.is_taken || thread.in_vfork || thread.note.descriptor != Note::kNone) return;
  const BlockingSignals all(~uint64_t{0});
  call_on_new_stack(compare_descriptors);
}

}  // namespace nearwire::guest
