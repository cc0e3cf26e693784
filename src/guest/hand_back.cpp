#include "guest/hand_back.hpp"

#include <netinet/in.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "guest/attachment.hpp"
#include "guest/session.hpp"

namespace nearwire::guest {
namespace {

constexpr int64_t kRetryInterval = 5 * kMillisecond;
// An agent that is there is waited for without end. One that is not gets two minutes of the VM's own time,
// far more than a restart takes: past that the host has none, and no call may block for ever.
constexpr int kTriesWithoutAgent = 120 * kSecond / kRetryInterval;
constexpr int kMostDeclined = 20;
// The memfd's offset, until an agent is about to touch the socket.
constexpr long kUntouched = long{1} << 40;

int tries_without_agent;  // in a row, so that a host without one is waited for once

enum class Answer { kDone, kFailed, kNoAgent, kDeclined };

Answer ask_once(int descriptor, int file, int32_t error) {
  const long agent = connect_to_agent(0);
  if (agent < 0) return agent == -EMFILE ? Answer::kFailed : Answer::kNoAgent;
  const wire::HandBack request{.wire_version = error != 0 ? wire::kVersion : 1, .error = error};
  const size_t size = error != 0 ? sizeof request : offsetof(wire::HandBack, error);
  wire::HandedBack reply{.error = EIO};
  long received = -ECONNRESET;
  sys(SYS_lseek, file, kUntouched, SEEK_SET);
  if (send_with_descriptors(agent, &request, size, descriptor, file)) {
    do {
      received = sys(SYS_recvfrom, agent, &reply, sizeof reply, 0, nullptr, nullptr);
    } while (received == -EINTR);
  }
  sys(SYS_close, agent);
  if (received == sizeof reply && reply.error == 0) return Answer::kDone;
  if (sys(SYS_lseek, file, 0, SEEK_CUR) != kUntouched) return Answer::kFailed;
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

bool requeue(int descriptor, Residue& residue) {
  const auto file = static_cast<int>(sys(SYS_memfd_create, "nearwire-hand-back", MFD_CLOEXEC));
  if (file < 0) return false;
  const bool done =
      fill_file(descriptor, file, residue.front(), residue.unread()) && ask_agent(descriptor, file, 0);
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
bool requeue_in_child(int descriptor, Residue& residue) {
  const long child = sys(SYS_clone, 0, nullptr, nullptr, nullptr, 0);
  if (child == 0) {
    for (int other = 0; other <= 2; ++other) {
      if (other != descriptor) sys(SYS_close, other);
    }
    sys(SYS_exit_group, requeue(descriptor, residue) ? 0 : 1);
  }
  int status = -1;
  while (child > 0 && sys(SYS_wait4, child, &status, __WCLONE, nullptr) == -EINTR) {
  }
  return status == 0;
}

}  // namespace

void hand_back(Socket& socket, int descriptor) {
  const BothLocked locked(socket);
  Residue* residue = socket.residue.load();
  if (residue == nullptr) return;
  // After `reset_connection` there is nothing to rebuild. Other code gets the error; the guest, the bytes
  // first.
  if (sockaddr_in peer{}; !get_option(descriptor, SOL_SOCKET, SO_PEERNAME, peer)) return;
  {
    const Residue::Turn turn(residue);
    const auto put_back = has_two_free_descriptors(descriptor) ? requeue : requeue_in_child;
    if (residue->unread() > 0 && !put_back(descriptor, *residue)) {
      reset_connection(socket, descriptor);
    }
    residue->consume(residue->unread(), descriptor);
  }
  socket.residue.store(nullptr);
  residue->unmap();
}

}  // namespace nearwire::guest
