#include "guest/process/passing.hpp"

#include <fcntl.h>
#include <sys/uio.h>

#include <algorithm>

#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/unseen_close.hpp"
#include "guest/process/vfork.hpp"
#include "guest/process/wrapper.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/deadline.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

// The kernel's limit for one message, and room for the other kinds of control data that a sender may add.
constexpr size_t kMostPassed = 253;
constexpr size_t kMostControlBytes = CMSG_SPACE(kMostPassed * sizeof(int)) + 128;

// Calls `visit` with each descriptor that a message passes, and its offset in the control data.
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
      if (copy(&descriptor, control + at + offset, sizeof descriptor)) visit(descriptor, at + offset);
    }
  }
}

// Message `index` of a call that has one message or an array of them.
const msghdr* message_of(const Call& call, long index) {
  return &pointer<mmsghdr>(call.arg[1])[index].msg_hdr;
}

void adopt(int descriptor, bool closes_on_exec) {
  note_programs_descriptor(descriptor);
  if (adopt_socket(descriptor) != nullptr) return;
  is_wrapper(descriptor) ? unwrap(descriptor, closes_on_exec) : examine_foreign_file(descriptor);
}

// One call that sends descriptors.
class Passing {
 public:
  explicit Passing(const Call& call) : call_(call), carrier_(static_cast<int>(call.arg[0])) {}

  long run() {
    const long count =
        call_.number == SYS_sendmsg ? 1 : std::min<long>(static_cast<uint32_t>(call_.arg[2]), UIO_MAXIOV);
    for (long index = 0; index < count; ++index)
      for_each_passed(message_of(call_, index),
                      [this](int descriptor, size_t offset) { prepare(descriptor, offset); });
    if (!has_wrappers_) return error_ != 0 ? error_ : kPass;
    const long result = error_ != 0 ? error_ : send_wrapped();
    for_each_passed(&message_, [](int descriptor, size_t /*offset*/) {
      if (file_at(descriptor) == nullptr && is_wrapper(descriptor)) sys(SYS_close, descriptor);
    });
    return result;
  }

 private:
  // A signal stops only a send that has to wait. A restart would wait for the agent again.
  long send_wrapped() {
    Call send = call_of(SYS_sendmsg, carrier_, &message_, call_.arg[2]);
    if (const long result = front::block(send); result != kRestart) return result;
    const bool may_block =
        (send.arg[2] & MSG_DONTWAIT) == 0 && (sys(SYS_fcntl, carrier_, F_GETFL) & O_NONBLOCK) == 0;
    send.arg[2] |= MSG_DONTWAIT;
    const long result = make(send);
    return result == -EAGAIN && may_block ? interrupted(Deadline(Deadline::kNever)) : result;
  }

  void prepare(int descriptor, size_t offset) {
    if (error_ != 0) return;
    if (is_a(File::Kind::kEpoll, descriptor) && !in_vfork_child(front::this_thread())) {
      give_set_to_kernel(descriptor);
      return pay_hand_backs();
    }
    const SocketInUse used(descriptor);
    Socket* socket = used.get();
    if (socket == nullptr) return;
    if (socket->is(State::kListening)) {
      const Locked locked(process_lock);
      return socket->holders.disown(socket->descriptor);
    }
    const bool is_saved = try_to_end_rings_and_save(*socket);
    if (is_saved && hand_over_.make_whole(*socket, HandOver::Heir::kUnknown)) return;
    const int wrapper = is_saved && call_.number == SYS_sendmsg && copy_message() ? wrap(*socket) : -1;
    if (wrapper >= 0) __builtin_memcpy(control_ + offset, &wrapper, sizeof wrapper);
    if (wrapper < 0) error_ = is_saved ? -ENOBUFS : -ENOMEM;
  }

  bool copy_message() {
    if (has_wrappers_) return true;
    has_wrappers_ = copy(&message_, pointer<msghdr>(call_.arg[1]), sizeof message_) &&
                    message_.msg_controllen <= sizeof control_ &&
                    copy(control_, message_.msg_control, message_.msg_controllen);
    message_.msg_control = control_;
    return has_wrappers_;
  }

  const Call& call_;
  int carrier_;
  HandOver hand_over_;
  long error_ = 0;  // for a socket that cannot be passed whole
  bool has_wrappers_ = false;
  msghdr message_;  // with wrappers, the program's message and a copy of its control data
  alignas(cmsghdr) char control_[kMostControlBytes];
};

// With process_lock.
void give_to_kernel(EpollSet& set) {
  give_up_set(set, [](File& member) {
    if (member.kind == File::Kind::kEpoll) return give_to_kernel(as_set(member));
    bar_from_rings(static_cast<Socket&>(member), wire::Reason::kShared);
    owe_hand_back(member);
  });
  unfollow_everywhere(as_file(set));
}

}  // namespace

long send_rights(const Call& call) {
  return Passing(call).run();
}

long receive_rights(const Call& call) {
  const CatchingFaults catching(front::this_thread());
  if (msghdr first{}; may_be_near_limit() && copy(&first, message_of(call, 0), sizeof first) &&
                      first.msg_controllen >= CMSG_LEN(sizeof(int))) {
    make_room_for_descriptors(std::min((first.msg_controllen - CMSG_LEN(0)) / sizeof(int), kMostPassed));
  }
  const long result = front::block(call);
  const bool closes_on_exec = (call.arg[call.number == SYS_recvmsg ? 2 : 3] & MSG_CMSG_CLOEXEC) != 0;
  const auto for_each_received = [&](auto visit) {
    for (long index = 0; result >= 0 && index < (call.number == SYS_recvmsg ? 1 : result); ++index)
      for_each_passed(message_of(call, index), [&](int descriptor, size_t /*offset*/) { visit(descriptor); });
  };
  // All first, since an adoption may read every socket's cookie.
  for_each_received(note_new_number);
  for_each_received([&](int descriptor) { adopt(descriptor, closes_on_exec); });
  pay_hand_backs();
  return result;
}

void give_set_to_kernel(int descriptor) {
  if (!is_a(File::Kind::kEpoll, descriptor)) return;
  const Locked locked(process_lock);
  if (is_a(File::Kind::kEpoll, descriptor)) give_to_kernel(as_set(*file_at(descriptor)));
}

}  // namespace nearwire::guest
