#include "guest/process/confinement.hpp"

#include <linux/prctl.h>
#include <linux/sched.h>

#include "guest/guest.hpp"
#include "guest/link/meeting.hpp"
#include "guest/link/session.hpp"
#include "guest/process/closing.hpp"
#include "guest/process/following.hpp"
#include "guest/process/notices.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/passing.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/deadline.hpp"
#include "guest/sys/fault_signals.hpp"

namespace nearwire::guest {
namespace {

using wire::Reason;

// In another user namespace the guest cannot tell that the agent is root.
bool hides_agent(const Call& call) {
  constexpr long kNamespaces = CLONE_NEWNET | CLONE_NEWUSER;
  if (call.number == SYS_unshare) return (call.arg[0] & kNamespaces) != 0;
  const auto kind = static_cast<int>(call.arg[1]);
  return call.number != SYS_setns || kind == 0 || (kind & kNamespaces) != 0;
}

// The guest's tables no longer describe every thread's descriptors, or it may make no more calls of its own.
void stop_following() {
  before_mask_is_inherited();
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) forget_descriptor(descriptor);
  const Locked locked(process_lock);
  give_up_descriptors(-1);
}

// The guest may see none of its later calls, which can give the next program any of its sockets.
void keep_vfork_child_on_tcp() {
  Patience patience;
  for_each_connection_of_child([&](Socket& socket) { hand_over_for_good(socket, patience); });
}

// A call that is passed starts again after a held signal's handler, and would wait for the agent again.
long pass_without_restart(const Call& call) {
  return signal_is_held() ? make(call) : kPass;
}

}  // namespace

// Afterwards the agent may be out of reach, and a migration may not find the process. So it has its rings
// recalled while that can be done. Rings come back if a later session can begin.
void before_losing_agent() {
  Patience patience;
  const auto leave_slot = [&](Socket& socket) { give_to_kernel(socket, patience); };
  // It may yet copy any of them for its next program.
  if (in_vfork_child(front::this_thread())) return for_each_connection_of_child(leave_slot);
  {
    const Locked locked(process_lock);
    hold_off_slots();
  }
  for_each_open_socket(leave_slot);
  const Locked locked(process_lock);
  end_session();
  allow_slots();
}

// It could have no later rings ended, so it must count as a holder even while it is idle.
void expect_child_out_of_reach() {
  if (in_vfork_child(front::this_thread())) return;  // which hands every socket over for its child
  for_each_open_socket([](Socket& socket) {
    if (const Locked locked(process_lock); !socket.is(State::kListening))
      socket.holders.disown(socket.descriptor);
    give_to_kernel(socket);
  });
}

// The agent borrows sockets through the main thread, and before Linux 6.9 through no other.
void before_main_thread_exits() {
  if (!follows_descriptors()) return;
  {
    const Locked locked(process_lock);
    if (process_barrier() == Reason::kNone) set_process_barrier(Reason::kUnverified);
    end_session();
  }
  handle_agent_notices();
}

// The agent seals the channels of a living process whose session ends, so its siblings leave them too.
long change_rights(const Call& call) {
  const auto option = static_cast<int>(call.arg[0]);
  if (in_vfork_child(front::this_thread()) || (call.number == SYS_prctl && option != PR_SET_NO_NEW_PRIVS &&
                                               (option != PR_SET_DUMPABLE || call.arg[1] != 0)))
    return kPass;
  if (const Locked locked(process_lock); !leave_family()) return kPass;
  before_losing_agent();
  return pass_without_restart(call);
}

// It would give pages to all of a pool that is mapped whole. A channel that is mapped later is exempt.
long lock_all_memory(const Call& /*call*/) {
  bool has_whole_pool = false;
  live_mappings.for_each(
      [&](const Mapping& each) { has_whole_pool |= each.view.mapped_blocks.load() == channel::kBlocks; });
  if (!has_whole_pool || in_vfork_child(front::this_thread())) return kPass;
  before_losing_agent();
  // A socket keeps its channel mapped until its peer's run is over.
  for (Patience patience(5 * kSecond); !ended_mappings.empty() && patience.nap(); handle_agent_notices()) {
    const Locked locked(process_lock);
    ended_mappings.for_each(settle_all);
  }
  return kPass;
}

long confine(const Call& call) {
  if (call.number == SYS_unshare && (call.arg[0] & CLONE_FILES) != 0) before_table_parts();
  if (!hides_agent(call)) return kPass;
  if (!in_vfork_child(front::this_thread())) {
    const Locked locked(process_lock);
    leave_family();
  }
  before_losing_agent();
  return pass_without_restart(call);
}

// A request to the agent needs a number.
long limit_resource(const Call& call) {
  constexpr rlim_t kFewestDescriptors = 4;
  const long* arg = call.number == SYS_prlimit64 ? call.arg + 1 : call.arg;
  rlimit limit{};
  if (static_cast<int>(arg[0]) != RLIMIT_NOFILE || arg[1] == 0 ||
      (sockets.count() == 0 && program_file < 0) ||
      !copy_from_outside(&limit, pointer<void>(arg[1]), sizeof limit))
    return kPass;
  if (limit.rlim_cur < kFewestDescriptors && sockets.count() != 0) before_losing_agent();
  if (!in_vfork_child(front::this_thread())) return change_descriptor_limit(call);
  if (sockets.count() != 0) before_childs_hard_limit(limit.rlim_max);
  return pass_without_restart(call);
}

void before_table_parts() {
  if (*channel::single_threaded == 0 && !in_vfork_child(front::this_thread()))
    keep_process_on_tcp(Reason::kShared);
}

void keep_on_tcp(int descriptor, Reason reason) {
  File* file = in_vfork_child(front::this_thread()) ? nullptr : acquire(File::Kind::kSocket, descriptor);
  if (file == nullptr) return;
  pin_to_kernel(static_cast<Socket&>(*file), reason);
  release(*file);
}

void keep_process_on_tcp(Reason reason) {
  if (process_barrier() == Reason::kSeccomp || process_barrier() == reason) return;
  if (in_vfork_child(front::this_thread())) return keep_vfork_child_on_tcp();
  {
    const Locked locked(process_lock);
    set_process_barrier(reason);
    for (Socket& socket : sockets) {
      if (socket.kind != File::Kind::kSocket || socket.descriptor < 0) continue;
      bar_for_kernel(socket, reason);
      owe_hand_over(socket);
    }
  }
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) give_set_to_kernel(descriptor);
  pay_hand_overs();
  if (!may_follow_descriptors()) stop_following();
}

}  // namespace nearwire::guest
