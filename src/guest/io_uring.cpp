#include "guest/io_uring.hpp"

#include <linux/io_uring.h>
#include <sys/stat.h>

#include <algorithm>
#include <span>

#include "guest/guest.hpp"
#include "guest/link/notices.hpp"
#include "guest/link/session.hpp"
#include "guest/process/closing.hpp"
#include "guest/process/passing.hpp"
#include "guest/process/pinning.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/proc.hpp"

namespace nearwire::guest {
namespace {

using wire::Reason;

constexpr uint32_t kNoIndexArray = 1U << 16;  // IORING_SETUP_NO_SQARRAY, which is newer than the headers
constexpr uint32_t kReadableSetups = IORING_SETUP_IOPOLL | IORING_SETUP_CQSIZE | IORING_SETUP_CLAMP |
                                     IORING_SETUP_ATTACH_WQ | IORING_SETUP_R_DISABLED |
                                     IORING_SETUP_SUBMIT_ALL | IORING_SETUP_COOP_TASKRUN |
                                     IORING_SETUP_TASKRUN_FLAG | IORING_SETUP_SQE128 | IORING_SETUP_CQE32 |
                                     IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | kNoIndexArray;

// An io_uring's submission queue.
struct Queue {
  int descriptor;  // that it was first given
  bool drains;     // a submission has made later ones wait for it
  dev_t device;
  uint32_t flags;
  uint32_t size;  // in submissions, a power of two
  // These three are offsets in `indexes`.
  uint32_t head;
  uint32_t tail;
  uint32_t array;
  long indexes;      // the address of the program's mapping of the head, the tail and the array
  long submissions;  // and of its mapping of the submissions themselves
};

struct KnownQueue {
  Atomic<ino_t> inode;  // 0 while `queue` is being written
  Queue queue;
};

// A process that has more open at once stays on TCP.
constinit KnownQueue known_queues[256]{};
Atomic<uint32_t> known_count;
volatile bool pins_every_socket;

std::span<KnownQueue> known() {
  return {known_queues, std::min<size_t>(known_count.load(), std::size(known_queues))};
}

struct stat status_of(long descriptor) {
  struct stat status = {};
  sys(SYS_fstat, descriptor, &status);
  return status;
}

Queue* queue_with_inode_of(long descriptor) {
  if (known().empty()) return nullptr;
  const struct stat status = status_of(descriptor);
  for (KnownQueue& each : known()) {
    if (each.inode.load() == status.st_ino && each.queue.device == status.st_dev) return &each.queue;
  }
  return nullptr;
}

// Before Linux 5.16 all io_urings have one inode, those that the guest has not seen included.
Queue* find_queue(long descriptor) {
  Queue* queue = queue_with_inode_of(descriptor);
  return queue != nullptr && queue->descriptor == static_cast<int>(descriptor) ? queue : nullptr;
}

// A new io_uring takes the place of an earlier one with the same descriptor, which has been closed.
KnownQueue* claim_place(int descriptor) {
  for (KnownQueue& each : known()) {
    ino_t inode = each.inode.load();
    if (inode != 0 && each.queue.descriptor == descriptor && each.inode.compare_exchange(inode, 0))
      return &each;
  }
  const size_t index = known_count.fetch_add(1);
  return index < std::size(known_queues) ? &known_queues[index] : nullptr;
}

// False if it could not be told from the others.
bool remember(int descriptor, const io_uring_params& made) {
  KnownQueue* place = claim_place(descriptor);
  if (place == nullptr || queue_with_inode_of(descriptor) != nullptr) return false;
  const struct stat status = status_of(descriptor);
  place->queue = {descriptor,
                  false,
                  status.st_dev,
                  made.flags,
                  made.sq_entries,
                  made.sq_off.head,
                  made.sq_off.tail,
                  made.sq_off.array,
                  0,
                  0};
  place->inode.store(status.st_ino);
  return true;
}

// Such a process may make no socket call of its own, and the agent would take it for one outside Nearwire.
void tell_agent() {
  if (sockets.count() == 0 || in_vfork_child(front::this_thread())) return;
  if (session_is_due()) {
    const Locked locked(process_lock);
    begin_session();
  }
  handle_agent_notices();
}

long pin_every_socket() {
  keep_process_on_tcp(Reason::kIoUring);
  if (!in_vfork_child(front::this_thread())) pins_every_socket = true;
  tell_agent();
  return kPass;
}

void pin(int descriptor) {
  if (socket_at(descriptor) != nullptr) {
    uint32_t none = 0;
    mailbox->reason.compare_exchange(none, wire::Mailbox::kHasUnseenSockets);
  }
  keep_on_tcp(descriptor, Reason::kIoUring);
  give_set_to_kernel(descriptor);
  pay_hand_overs();
}

// Null if the program has not mapped the queue, or has written nonsense in it.
io_uring_sqe* submission_at(const Queue& queue, uint32_t position) {
  uint32_t index = position & (queue.size - 1);
  if ((queue.flags & kNoIndexArray) == 0 &&
      !copy(&index, pointer<uint32_t>(queue.indexes + queue.array) + index, sizeof index))
    return nullptr;
  const size_t stride = (queue.flags & IORING_SETUP_SQE128) != 0 ? 2 : 1;
  return index < queue.size && queue.submissions != 0
             ? pointer<io_uring_sqe>(queue.submissions) + index * stride
             : nullptr;
}

// Only a Unix socket carries descriptors, which are the guest's business whatever message they are in.
bool may_pass_descriptors(const io_uring_sqe& submission) {
  int domain = AF_UNIX;
  if ((submission.flags & IOSQE_FIXED_FILE) == 0) get_option(submission.fd, SOL_SOCKET, SO_DOMAIN, domain);
  return domain == AF_UNIX;
}

// Whether it can reach no socket but by the descriptors in its own fields.
bool names_all_that_it_touches(const io_uring_sqe& submission) {
  switch (submission.opcode) {
    case IORING_OP_SENDMSG:
    case IORING_OP_SENDMSG_ZC:
    case IORING_OP_RECVMSG:
      return !may_pass_descriptors(submission);
    // These ranges leave out those three, FILES_UPDATE, MADVISE, which may drop redirected code, and
    // EPOLL_CTL.
    case IORING_OP_NOP ... IORING_OP_SYNC_FILE_RANGE:
    case IORING_OP_TIMEOUT ... IORING_OP_CLOSE:
    case IORING_OP_STATX ... IORING_OP_FADVISE:
    case IORING_OP_SEND ... IORING_OP_OPENAT2:
    case IORING_OP_SPLICE ... IORING_OP_SEND_ZC:
      return true;
    default:
      return false;
  }
}

// One look at the submissions that an io_uring_enter may take.
class Review {
 public:
  explicit Review(Queue& queue) : queue_(queue) {}

  // False if the guest cannot tell what it touches. `will_be_taken` if this call is to submit it.
  bool add(io_uring_sqe* place, bool will_be_taken) {
    io_uring_sqe submission{};
    if (place == nullptr || !copy(&submission, place, sizeof submission)) return false;
    // The guest makes a change at once, so nothing may have to come before it.
    if (submission.opcode == IORING_OP_EPOLL_CTL)
      return will_be_taken && has_only_changes_ && !queue_.drains && change_epoll_set(submission, *place);
    has_only_changes_ &= submission.opcode == IORING_OP_NOP && submission.flags == 0;
    queue_.drains |= (submission.flags & IOSQE_IO_DRAIN) != 0;
    if (!names_all_that_it_touches(submission)) return false;
    if (submission.opcode == IORING_OP_SPLICE || submission.opcode == IORING_OP_TEE)
      pin(submission.splice_fd_in);
    // A registered file was pinned when it was registered.
    if (submission.opcode != IORING_OP_NOP && (submission.flags & IOSQE_FIXED_FILE) == 0) pin(submission.fd);
    if (submission.opcode == IORING_OP_CLOSE && submission.file_index == 0) forget_descriptor(submission.fd);
    return true;
  }

 private:
  // A change that fails has changed nothing, so it is left for the kernel to fail in the same way. That holds
  // only if the guest makes no later change for the same descriptor in the meantime.
  bool change_epoll_set(const io_uring_sqe& submission, io_uring_sqe& place) {
    uint64_t& failures = failed_[submission.off / 64 % std::size(failed_)];
    const uint64_t bit = uint64_t{1} << (submission.off % 64);
    if (submission.flags != 0 || (failures & bit) != 0) return false;
    const Call change = call_of(SYS_epoll_ctl, submission.fd, submission.len,
                                static_cast<int>(submission.off), submission.addr);
    long result = dispatch(change);
    if (result == kPass) result = make(change);
    if (result != 0) {
      failures |= bit;
      return true;
    }
    io_uring_sqe nothing{};
    nothing.user_data = submission.user_data;
    return copy(&place, &nothing, sizeof nothing);
  }

  Queue& queue_;
  bool has_only_changes_ = true;  // to epoll sets, so far
  uint64_t failed_[256] = {};     // a bit for each descriptor, or for several
};

bool review_submissions(Queue& queue, uint32_t to_submit) {
  const CatchingFaults catching(front::this_thread());
  uint32_t head = 0;
  uint32_t tail = 0;
  if (queue.indexes == 0 || !copy(&head, pointer<void>(queue.indexes + queue.head), sizeof head) ||
      !copy(&tail, pointer<void>(queue.indexes + queue.tail), sizeof tail) || tail - head > queue.size) {
    return false;
  }
  Review review(queue);
  for (uint32_t index = 0; index < tail - head; ++index) {
    if (!review.add(submission_at(queue, head + index), index < to_submit)) return false;
  }
  return true;
}

// These name no file of the program's, or only an eventfd.
bool is_harmless_registration(uint32_t operation) {
  switch (operation) {
    case IORING_REGISTER_BUFFERS:
    case IORING_UNREGISTER_BUFFERS:
    case IORING_UNREGISTER_FILES:
    case IORING_REGISTER_EVENTFD:
    case IORING_UNREGISTER_EVENTFD:
    case IORING_REGISTER_EVENTFD_ASYNC ... IORING_UNREGISTER_PERSONALITY:
    case IORING_REGISTER_ENABLE_RINGS:
    case IORING_REGISTER_BUFFERS2 ... IORING_REGISTER_FILE_ALLOC_RANGE:
      return true;
    default:
      return false;
  }
}

}  // namespace

long set_up_io_uring(const Call& call) {
  const long descriptor = make(call);
  io_uring_params made{};
  if (descriptor < 0) return descriptor;
  if (!copy_from_outside(&made, pointer<void>(call.arg[1]), sizeof made) ||
      (made.flags & ~kReadableSetups) != 0 || !remember(static_cast<int>(descriptor), made))
    pin_every_socket();
  return descriptor;
}

void note_shared_mapping(int descriptor, long offset, long address) {
  if (offset != IORING_OFF_SQ_RING && offset != IORING_OFF_SQES) return;
  if (Queue* queue = find_queue(descriptor))
    (offset == IORING_OFF_SQES ? queue->submissions : queue->indexes) = address;
}

long enter_io_uring(const Call& call) {
  const auto to_submit = static_cast<uint32_t>(call.arg[1]);
  const auto flags = static_cast<uint32_t>(call.arg[3]);
  if (mailbox->reason.load() != 0) tell_agent();
  if ((to_submit == 0 && (flags & IORING_ENTER_SQ_WAKEUP) == 0) || pins_every_socket) return kPass;
  if ((flags & IORING_ENTER_REGISTERED_RING) != 0) return pin_every_socket();
  Queue* queue = find_queue(call.arg[0]);
  // Libraries probe for io_uring with any descriptor.
  if (queue == nullptr && !is_anonymous(static_cast<int>(call.arg[0]))) return kPass;
  return queue != nullptr && review_submissions(*queue, to_submit) ? kPass : pin_every_socket();
}

long register_with_io_uring(const Call& call) {
  const auto operation = static_cast<uint32_t>(call.arg[1]);
  if (is_harmless_registration(operation)) return kPass;
  if (operation != IORING_REGISTER_FILES) return pin_every_socket();
  const CatchingFaults catching(front::this_thread());
  int descriptor = -1;
  for (uint32_t index = 0; index < static_cast<uint32_t>(call.arg[3]) &&
                           copy(&descriptor, pointer<int>(call.arg[2]) + index, sizeof descriptor);
       ++index) {
    pin(descriptor);
  }
  return kPass;
}

}  // namespace nearwire::guest
