#include "guest/process/hand_back.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "guest/link/session.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/signals.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {
namespace {

using wire::Phase;

constexpr int64_t kRetryInterval = 5 * kMillisecond;
// An agent that is there is waited for without end. One that is not gets two minutes of the VM's own time,
// far more than a restart takes: past that the host has none, and no call may block for ever.
constexpr int kTriesWithoutAgent = wire::kHandBackPatienceSeconds * kSecond / kRetryInterval;
constexpr int kMostDeclined = 20;

int tries_without_agent;  // in a row, so that a host without one is waited for once

// While the child of a vfork waits for the agent, under process_lock.
Atomic<Thread*> waiting_child;
Socket* locked_socket;

enum class Answer { kDone, kFailed, kNoAgent, kDeclined };

long stamp_of(int descriptor) {
  struct stat inode {};
  sys(SYS_fstat, descriptor, &inode);
  return wire::hand_back_stamp(inode);
}

// What became of a request that got no answer. If its agent has died, the next one finishes it.
Phase await_outcome(int descriptor, long stamp_before) {
  for (int tries = 0; tries < kTriesWithoutAgent; ++tries, nap(kRetryInterval)) {
    const long stamp = stamp_of(descriptor);
    if (stamp == stamp_before) return Phase::kDropped;
    if (wire::phase_of(stamp) != Phase::kBusy) return wire::phase_of(stamp);
  }
  return Phase::kFailed;
}

Answer ask_once(int descriptor, int file, int32_t error) {
  const long agent = connect_to_agent(0);
  if (agent < 0) return agent == -EMFILE ? Answer::kFailed : Answer::kNoAgent;
  const wire::HandBack request{.wire_version = wire::kVersion, .error = error};
  wire::HandedBack reply{.error = EIO};
  long received = -ECONNRESET;
  const long stamp_before = stamp_of(descriptor);
  set_lasting_mark(descriptor, wire::kWantedMark);
  if (send_with_descriptors(agent, &request, sizeof request, descriptor, file)) {
    do {
      received = sys(SYS_recvfrom, agent, &reply, sizeof reply, 0, nullptr, nullptr);
    } while (received == -EINTR);
  }
  sys(SYS_close, agent);
  if (received == sizeof reply && reply.error == 0) return Answer::kDone;
  const Phase outcome =
      error == wire::HandBack::kGrowFile ? Phase::kDropped : await_outcome(descriptor, stamp_before);
  if (outcome == Phase::kDone) return Answer::kDone;
  if (outcome == Phase::kFailed) return Answer::kFailed;
  // A Unix socket reports a reset only if the other end closed it with the request unread.
  return received == -ECONNRESET || reply.error == EAGAIN ? Answer::kNoAgent : Answer::kDeclined;
}

bool ask_agent(int descriptor, int file, int32_t error) {
  for (int declined = 0;; nap(kRetryInterval)) {
    const Answer answer = ask_once(descriptor, file, error);
    tries_without_agent =
        answer == Answer::kNoAgent ? std::min(tries_without_agent + 1, kTriesWithoutAgent) : 0;
    declined += answer == Answer::kDeclined ? 1 : 0;
    if (answer == Answer::kDone) return true;
    if (answer == Answer::kFailed || declined == kMostDeclined || tries_without_agent == kTriesWithoutAgent)
      return false;
  }
}

// RLIMIT_FSIZE limits growing a file and writing to it, but not shrinking it or storing to its mapping.
bool fill_file(int descriptor, int file, const unsigned char* bytes, size_t count) {
  if (!file_may_hold(count) && !ask_agent(descriptor, file, wire::HandBack::kGrowFile)) return false;
  if (count == 0) return true;
  void* content = sys(SYS_ftruncate, file, count) == 0 ? map_memory(count, MAP_SHARED, file) : nullptr;
  if (content == nullptr) return false;
  __builtin_memcpy(content, bytes, count);
  sys(SYS_munmap, content, count);
  return true;
}

struct Request {
  const unsigned char* bytes;
  size_t count;
  int32_t error;
};

bool submit(int descriptor, const Request& request) {
  const auto file = static_cast<int>(sys(SYS_memfd_create, "nearwire-hand-back", MFD_CLOEXEC));
  if (file < 0) return false;
  const bool done =
      fill_file(descriptor, file, request.bytes, request.count) && ask_agent(descriptor, file, request.error);
  sys(SYS_close, file);
  return done;
}

bool has_two_free_descriptors(int descriptor) {
  const long first = sys(SYS_dup, descriptor);
  const long second = sys(SYS_dup, descriptor);
  sys(SYS_close, first);
  sys(SYS_close, second);
  return second >= 0;
}

// A child has a table of its own to make room in. It sends no signal, so the program's waits never see it.
bool submit_in_child(int descriptor, const Request& request) {
  const long child = sys(SYS_clone, 0, nullptr, nullptr, nullptr, 0);
  if (child == 0) {
    sys(SYS_prctl, PR_SET_PDEATHSIG, SIGKILL);
    for (int other = 0; other <= 2; ++other) {
      if (other != descriptor) sys(SYS_close, other);
    }
    sys(SYS_exit_group, submit(descriptor, request) ? 0 : 1);
  }
  int status = -1;
  while (child > 0 && sys(SYS_wait4, child, &status, __WCLONE, nullptr) == -EINTR) {
  }
  return status == 0;
}

bool have_done(int descriptor, const Request& request) {
  return has_two_free_descriptors(descriptor) ? submit(descriptor, request)
                                              : submit_in_child(descriptor, request);
}

// With process_lock, and both locks of `locked` unless it is null.
template <typename Wait>
auto wait_under_locks(Socket* locked, Wait wait) {
  Thread& thread = front::this_thread();
  locked_socket = locked;
  if (in_vfork_child(thread)) waiting_child.store(&thread);
  const auto result = wait();
  waiting_child.store(nullptr);
  return result;
}

bool have_done_under_locks(int descriptor, const Request& request, Socket* locked) {
  return wait_under_locks(locked, [&] { return have_done(descriptor, request); });
}

// The next holder would take a FIN at its word. So once there is an agent, the doubt ends in proof or in a
// reset.
void await_guard(Socket& socket, int descriptor) {
  if (fate_of_sent(socket, descriptor) != Fate::kUnknown) return;
  if (have_done_under_locks(descriptor, {nullptr, 0, wire::HandBack::kGrowFile}, nullptr)) {
    ask_agent_to_guard(socket);
    await_fate(socket, descriptor);
  }
  if (fate_of_sent(socket, descriptor) != Fate::kUnknown) return;
  hold_reset(socket, descriptor);
  socket.note(Fact::kSentAreSettled);
}

// A process that has never met an agent does not wait for one.
int error_to_hand_back(const Socket& socket) {
  return socket.offering.cookie != 0 ? socket.error.load() : 0;
}

void requeue(Socket& socket, int descriptor) {
  const InBothTurns turns(socket);
  SavedBytes* saved = socket.saved.load();
  const SavedBytes::Turn turn(saved, descriptor);
  const Request request{saved != nullptr ? saved->front() : nullptr, saved != nullptr ? saved->unread() : 0,
                        error_to_hand_back(socket)};
  if (request.count == 0 && request.error == 0) return;
  if (saved != nullptr) set_lasting_mark(descriptor, wire::kAskedMark, stamp_of(descriptor));
  const bool rebuilt = have_done_under_locks(descriptor, request, &socket);
  if (!rebuilt) reset_connection(socket, descriptor);
  if (rebuilt && request.error != 0) socket.error.exchange(0);
  if (saved == nullptr) return;
  saved->consume(saved->unread(), descriptor);
  remove_lasting_marks(descriptor, wire::kAskedMark);
}

}  // namespace

bool knows_more_than_kernel(const Socket& socket) {
  return socket.saved.load() != nullptr || socket.is(State::kDraining) || error_to_hand_back(socket) != 0;
}

void release_killed_childs_locks() {
  Thread& thread = front::this_thread();
  if (waiting_child.load() != &thread) return;
  waiting_child.store(nullptr);
  if (locked_socket != nullptr) {
    end_turn(*locked_socket, locked_socket->out.turn);
    end_turn(*locked_socket, locked_socket->in.turn);
  }
  process_lock.unlock();
  leave(thread);
}

void hand_back(Socket& socket, int descriptor) {
  if (!knows_more_than_kernel(socket)) return;
  const auto settle_here = [&] {
    const int own = std::exchange(socket.descriptor, descriptor);
    settle(socket);
    socket.descriptor = own;
  };
  await_guard(socket, descriptor);
  if (!save_unread(socket, descriptor)) end_rings(socket, Cause::kNonsense);
  settle_here();
  requeue(socket, descriptor);
  settle_here();
}

}  // namespace nearwire::guest
