#include "guest/process/pinning.hpp"

#include "guest/process/following.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/socket/tcp_state.hpp"

namespace nearwire::guest {
namespace {

Atomic<uint32_t> owed;  // not 0 if some socket may have Fact::kOwesHandOver

}  // namespace

// An unseen copy, a registered file or an asynchronous request outlasts its descriptor, and so this process's
// mark. Only the kernel's count can then tell a relative that it is the only holder. A later child inherits
// the barrier.
void bar_for_kernel(Socket& socket, wire::Reason reason) {
  const bool may_outlast_mark = reason == wire::Reason::kIoUring || reason == wire::Reason::kUnknownCall ||
                                reason == wire::Reason::kRawSystemCalls ||
                                reason == wire::Reason::kGeneratedCode;
  if (may_outlast_mark && socket.holders.has_relatives()) socket.holders.disown(socket.descriptor);
  bar_from_rings(socket, reason);
}

void pin_to_kernel(Socket& socket, wire::Reason reason) {
  join_or_reset(socket);
  {
    const Locked locked(process_lock);
    bar_for_kernel(socket, reason);
  }
  Patience patience;
  hand_over(socket, patience);
}

void pass_barrier_on(const Socket& socket) {
  using wire::Reason;
  if (socket.barrier == Reason::kSocketOption || socket.barrier == Reason::kDriver ||
      socket.barrier == Reason::kUnknownCall ||
      (socket.barrier == Reason::kClosing && tcp_state(socket.descriptor) == TcpState::kEstablished))
    bar_every_holder(socket.descriptor);
}

void hand_over_for_good(Socket& socket, Patience& patience) {
  join_or_reset(socket);
  {
    const Locked locked(process_lock);
    pass_barrier_on(socket);
    expect_new_holder(socket);
  }
  hand_over(socket, patience);
}

void owe_hand_over(File& file) {
  auto& socket = static_cast<Socket&>(file);
  if (socket.descriptor < 0) return;
  end_rings(socket);
  ask_for_recall(socket);  // so that the agent works on all of them side by side
  socket.note(Fact::kOwesHandOver);
  owed.fetch_add(1);
}

void pay_hand_overs() {
  uint32_t seen = owed.load();
  if (seen == 0) return;
  Patience patience;
  for_each_open_socket([&](Socket& socket) {
    if (!socket.has(Fact::kOwesHandOver)) return;
    hand_over(socket, patience);
    socket.forget(Fact::kOwesHandOver);
  });
  owed.compare_exchange(seen, 0);
}

}  // namespace nearwire::guest
