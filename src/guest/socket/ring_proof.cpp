#include "guest/socket/ring_proof.hpp"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>

#include "guest/sys/standard_numbers.hpp"

namespace nearwire::guest {

using channel::Tenancy;

void open_proof_pipe(Socket& socket) {
  const GuestTakesNumbers taking;
  int ends[2] = {-1, -1};
  if (sys(SYS_pipe2, ends, O_CLOEXEC | O_NONBLOCK) != 0) return;
  iovec answers[8];
  std::ranges::fill(answers,
                    iovec{&socket.mapping->shared->tenancy(socket.slot_index, 0), sizeof(Tenancy[2])});
  if (sys(SYS_vmsplice, ends[1], answers, std::size(answers), SPLICE_F_NONBLOCK) > 0)
    socket.proof_pipe = private_copy(ends[0]);
  for (const int end : ends) sys(SYS_close, end);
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
