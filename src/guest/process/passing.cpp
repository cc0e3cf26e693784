#include "guest/process/passing.hpp"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>

#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/unseen_close.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/deadline.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

constexpr size_t kMostPassed = 253;  // the kernel's limit for one message

// Calls `visit` with each descriptor that a message passes.
template <typename Visit>
void for_each_passed(const msghdr* programs, Visit&& visit) {
  msghdr message{};
  cmsghdr header{};
  if (!copy(&message, programs, sizeof message)) return;
  const auto* control = static_cast<const char*>(message.msg_control);
  for (size_t at = 0; at + sizeof header <= message.msg_controllen; at += CMSG_ALIGN(header.cmsg_len)) {
    if (!copy(&header, control + at, sizeof header) || header.cmsg_len < sizeof header ||
        header.cmsg_len > message.msg_controllen - at) {
      return;
    }
    if (header.cmsg_level != SOL_SOCKET || header.cmsg_type != SCM_RIGHTS) continue;
    int descriptor = -1;
    for (size_t offset = CMSG_LEN(0); offset + sizeof descriptor <= header.cmsg_len;
         offset += sizeof descriptor) {
      if (copy(&descriptor, control + at + offset, sizeof descriptor)) visit(descriptor);
    }
  }
}

// Message `index` of a call that has one message or an array of them.
const msghdr* message_of(const Call& call, long index) {
  return &pointer<mmsghdr>(call.arg[1])[index].msg_hdr;
}

void adopt(int descriptor) {
  note_programs_descriptor(descriptor);
  if (adopt_socket(descriptor) == nullptr) examine_foreign_file(descriptor);
}

// The program's call is made after the guest has returned, and until then the kernel's count of holders would
// be too low. So this process never has rings for the socket again.
void prepare_to_pass(int descriptor, Patience& patience) {
  if (is_a(File::Kind::kEpoll, descriptor) && !in_vfork_child(front::this_thread())) {
    give_set_to_kernel(descriptor);
    return pay_hand_overs();
  }
  const SocketInUse used(descriptor);
  Socket* socket = used.get();
  if (socket == nullptr) return;
  if (!socket->is(State::kListening)) return hand_over_for_good(*socket, patience);
  const Locked locked(process_lock);
  socket->holders.disown(socket->descriptor);
}

// With process_lock.
void leave_to_kernel(EpollSet& set) {
  give_up_set(set, [](File& member) {
    if (member.kind == File::Kind::kEpoll) return leave_to_kernel(as_set(member));
    bar_from_rings(static_cast<Socket&>(member), wire::Reason::kShared);
    owe_hand_over(member);
  });
  unfollow_everywhere(as_file(set));
}

}  // namespace

long send_rights(const Call& call) {
  const long count =
      call.number == SYS_sendmsg ? 1 : std::min<long>(static_cast<uint32_t>(call.arg[2]), UIO_MAXIOV);
  Patience patience;
  for (long index = 0; index < count; ++index)
    for_each_passed(message_of(call, index), [&](int descriptor) { prepare_to_pass(descriptor, patience); });
  return kPass;
}

long receive_rights(const Call& call) {
  const CatchingFaults catching(front::this_thread());
  if (msghdr first{}; may_be_near_limit() && copy(&first, message_of(call, 0), sizeof first) &&
                      first.msg_controllen >= CMSG_LEN(sizeof(int))) {
    make_room_for_descriptors(std::min((first.msg_controllen - CMSG_LEN(0)) / sizeof(int), kMostPassed));
  }
  const long result = front::block(call);
  const auto for_each_received = [&](auto visit) {
    for (long index = 0; result >= 0 && index < (call.number == SYS_recvmsg ? 1 : result); ++index)
      for_each_passed(message_of(call, index), visit);
  };
  // All first, since an adoption may read every socket's cookie.
  for_each_received(note_new_number);
  for_each_received(adopt);
  pay_hand_overs();
  return result;
}

void give_set_to_kernel(int descriptor) {
  if (!is_a(File::Kind::kEpoll, descriptor)) return;
  const Locked locked(process_lock);
  if (is_a(File::Kind::kEpoll, descriptor)) leave_to_kernel(as_set(*file_at(descriptor)));
}

}  // namespace nearwire::guest
