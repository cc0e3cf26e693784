#include "guest/hand_back.hpp"

#include "guest/attachment.hpp"
#include "guest/session.hpp"

namespace nearwire::guest {
namespace {

// Long enough for an agent to be restarted, or for a migration that began just now to end.
constexpr int kConnectTries = 1000;
constexpr int64_t kConnectInterval = 5 * kMillisecond;

long file_holding(const unsigned char* bytes, size_t count) {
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

}  // namespace

void hand_back(Socket& socket, int descriptor) {
  const BothLocked locked(socket);
  Residue* residue = socket.residue.load();
  if (residue == nullptr) return;
  {
    const Residue::Turn turn(residue);
    // A send that is already in the kernel could land in the socket's own receive queue.
    if (residue->unread() > 0 && (socket.out.tcp.calls != 0 || !requeue(descriptor, *residue))) {
      reset_connection(socket, descriptor);
    }
    residue->consume(residue->unread(), descriptor);
  }
  socket.residue.store(nullptr);
  residue->unmap();
}

}  // namespace nearwire::guest
