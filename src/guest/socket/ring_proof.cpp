#include "guest/socket/ring_proof.hpp"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>

#include "guest/socket/joining.hpp"
#include "guest/socket/lost_bytes.hpp"
#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {
namespace {

using channel::Tenancy;

int make_pipe(const Socket& socket) {
  const GuestTakesNumbers taking;
  int ends[2] = {-1, -1};
  if (sys(SYS_pipe2, ends, O_CLOEXEC | O_NONBLOCK) != 0) return -1;
  iovec answers[8];
  std::ranges::fill(answers,
                    iovec{&socket.mapping->shared->tenancy(socket.slot_index, 0), sizeof(Tenancy[2])});
  sys(SYS_vmsplice, ends[1], answers, std::size(answers), SPLICE_F_NONBLOCK);
  sys(SYS_close, ends[1]);
  return static_cast<int>(taking.move_aside(ends[0]));
}

}  // namespace

void open_proof_pipe(Socket& socket) {
  const int pipe = make_pipe(socket);
  if (pipe < 0) return;
  socket.proof_pipe = private_copy(pipe);
  sys(SYS_close, pipe);
}

// In the child of a vfork, the number of an inherited pipe may be any file's.
int proof_pipe_for_heir(const Socket& socket) {
  if (socket.doubt.load() == 0 || socket.answer_at == kNeverAnswered) return -1;
  if (socket.slot.load() != nullptr) {
    const bool is_followed = (peer_state(socket) & Tenancy::kLastByteIsTaken) != 0;
    return socket.has(Fact::kShutForWriting) && !is_followed ? make_pipe(socket) : -1;
  }
  if (socket.proof_pipe < 0 || in_vfork_child(front::this_thread())) return -1;
  return static_cast<int>(open_own(SYS_fcntl, socket.proof_pipe, F_DUPFD_CLOEXEC, 0));
}

// The agent gives the slot to another connection only once the reader has left it.
bool pipe_has_proof(const Socket& socket) {
  Tenancy tenancies[2];
  if (socket.proof_pipe < 0 ||
      sys(SYS_read, socket.proof_pipe, tenancies, sizeof tenancies) != sizeof tenancies)
    return false;
  const uint64_t cookie = tenancies[socket.side].cookie;
  const uint32_t reader = tenancies[1 - socket.side].state.load();
  return (cookie != 0 && cookie != socket.holders.cookie()) || channel::has_reset_on_close(reader) ||
         (reader & (Tenancy::kLeft | Tenancy::kDrained | Tenancy::kAnswersForUnread)) != 0;
}

// The child of a vfork would close it in the wrong table.
void close_proof_pipe(Socket& socket) {
  if (!in_vfork_child(front::this_thread())) close_private(socket.proof_pipe);
}

}  // namespace nearwire::guest
