#include "guest/hand_back.hpp"

#include <netinet/in.h>
#include <sys/wait.h>

#include "guest/attachment.hpp"
#include "guest/session.hpp"

namespace nearwire::guest {
namespace {

// Long enough for an agent to be restarted, or for a migration that began just now to end.
constexpr int kConnectTries = 1000;
constexpr int64_t kConnectInterval = 5 * kMillisecond;

long file_holding(const unsigned char* bytes, size_t count) {
  if (!file_may_hold(count)) return -EFBIG;
  const long file = sys(SYS_memfd_create, "nearwire-hand-back", MFD_CLOEXEC);
  while (file >= 0 && count > 0) {
    const long written = sys(SYS_write, file, bytes, count);
    if (written <= 0) {
      sys(SYS_close, file);
      return -EIO;
    }
    bytes += written;
    count -= written;
  }
  return file;
}

enum class Answer { kDone, kFailed, kNotTried };

Answer ask_agent(int descriptor, int file) {
  const long agent = connect_to_agent(0);
  if (agent < 0) return agent == -EMFILE ? Answer::kFailed : Answer::kNotTried;
  const wire::HandBack request{.wire_version = wire::kVersion};
  wire::HandedBack reply{.error = EIO};
  long received = -ECONNRESET;
  if (send_with_descriptors(agent, &request, sizeof request, descriptor, file)) {
    do {
      received = sys(SYS_recvfrom, agent, &reply, sizeof reply, 0, nullptr, nullptr);
    } while (received == -EINTR);
  }
  sys(SYS_close, agent);
  // A Unix socket reports a reset only if the other end closed it with the request unread.
  if (received == -ECONNRESET) return Answer::kNotTried;
  return received == sizeof reply && reply.error == 0 ? Answer::kDone : Answer::kFailed;
}

bool requeue(int descriptor, Residue& residue) {
  const long file = file_holding(residue.front(), residue.unread());
  if (file < 0) return false;
  Answer answer = ask_agent(descriptor, static_cast<int>(file));
  for (int tries = 1; answer == Answer::kNotTried && tries < kConnectTries; ++tries) {
    nap(kConnectInterval);
    answer = ask_agent(descriptor, static_cast<int>(file));
  }
  sys(SYS_close, file);
  return answer == Answer::kDone;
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
    // A send that is already in the kernel could land in the socket's own receive queue.
    if (residue->unread() > 0 && (residue->sends_in_kernel.load() != 0 || !put_back(descriptor, *residue))) {
      reset_connection(socket, descriptor);
    }
    residue->consume(residue->unread(), descriptor);
  }
  socket.residue.store(nullptr);
  residue->unmap();
}

}  // namespace nearwire::guest
