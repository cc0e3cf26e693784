#include "guest/socket/pending_error.hpp"

#include <sys/ioctl.h>

#include <sys/uio.h>

#include "guest/link/session.hpp"
#include "guest/socket/peers_death.hpp"
#include "guest/socket/tcp_state.hpp"
#include "guest/sys/marks.hpp"
#include "protocol/wire/unread_reset.hpp"

namespace nearwire::guest {
namespace {

// A process that takes the socket with pidfd_getfd learns of a held error from its mark.
bool may_have_told_taker(const Socket& socket) {
  return (socket.has(Fact::kWasReset) || socket.has(Fact::kHasFailed) || socket.out.ring_bytes != 0) &&
         process_barrier() != wire::Reason::kSeccomp;
}

// Where marks are refused, every holder is the first. A taker sets its mark before it looks for the error's.
bool is_first_to_tell(const Socket& socket) {
  if (!socket.holders.may_be_shared()) {
    if (!may_have_told_taker(socket)) return true;
    remove_lasting_marks(socket.descriptor, wire::kTakenMark);
    if (!find_mark(socket.descriptor, wire::kOutsideMark)) return true;
  }
  await_exclusive_mark(socket.descriptor, wire::kTellingMark);
  const bool is_first = !was_error_told(socket);
  set_lasting_mark(socket.descriptor, wire::kToldMark);
  remove_process_marks(socket.descriptor, wire::kTellingMark);
  return is_first;
}

int taken_error(const Socket& socket) {
  const auto mark =
      socket.holders.may_be_shared() ? find_mark(socket.descriptor, wire::kTakenMark) : std::nullopt;
  return mark && mark->length == 1 ? static_cast<int>(mark->number) : 0;
}

// recvmmsg stores the error of a later message in the socket, and no other call stores one without emptying
// the queue. It cannot be made to fail with ECONNRESET.
void store_stand_in(int descriptor) {
  mmsghdr messages[2] = {};
  messages[1].msg_hdr.msg_iovlen = UIO_MAXIOV + 1;
  sys(SYS_recvmmsg, descriptor, messages, std::size(messages), MSG_PEEK | MSG_DONTWAIT, nullptr);
}

bool is_on(int descriptor, int option) {
  int value = 0;
  return get_option(descriptor, SOL_SOCKET, option, value) && value != 0;
}

bool is_flagged(int descriptor) {
  return process_barrier() != wire::Reason::kSeccomp && is_on(descriptor, wire::kUnreadResetOption);
}

void clear_flags(int descriptor) {
  set_option(descriptor, SOL_SOCKET, wire::kUnreadResetOption, 0);
  set_option(descriptor, SOL_SOCKET, wire::kWasOpenOption, 0);
}

// A socket that was restored closed has no error, has sent no SYN and no byte, and has had only CRIU's FIN
// and ACK.
bool is_flag_due(int descriptor) {
  tcp_info info{};
  return get_option(descriptor, IPPROTO_TCP, TCP_INFO, info) &&
         static_cast<TcpState>(info.tcpi_state) == TcpState::kClosed &&
         (!is_on(descriptor, wire::kWasOpenOption) ||
          (info.tcpi_bytes_sent == 0 && info.tcpi_bytes_acked <= 1 && info.tcpi_segs_in <= 2 &&
           (poll_now(descriptor, 0) & POLLERR) == 0));
}

}  // namespace

bool has_unread_reset(int descriptor) {
  return is_flagged(descriptor) && is_flag_due(descriptor);
}

long take_unread_reset(int descriptor) {
  if (!is_flagged(descriptor)) return 0;
  const bool is_due = is_flag_due(descriptor);
  if (is_due || is_on(descriptor, wire::kWasOpenOption)) clear_flags(descriptor);
  return is_due ? -ECONNRESET : 0;
}

void flag_unread_reset(int descriptor) {
  set_option(descriptor, SOL_SOCKET, wire::kWasOpenOption, 0);
  set_option(descriptor, SOL_SOCKET, wire::kUnreadResetOption, 1);
}

void expect_clean_close(int descriptor, bool has_told_program) {
  if (is_flagged(descriptor) && is_on(descriptor, wire::kWasOpenOption) &&
      (has_told_program || tcp_state(descriptor) != TcpState::kClosed))
    clear_flags(descriptor);
}

bool uses_error_queue(int descriptor) {
  return is_on(descriptor, SO_ZEROCOPY) || is_on(descriptor, SO_TIMESTAMPING);
}

// This option shows the FIN, and leaves the error alone.
bool fin_hides_errors(int descriptor) {
  constexpr int kZeroCopyReceive = 35;
  struct {
    uint64_t address;
    uint32_t length;
    uint32_t skip;
    uint32_t unread_with_fin;
  } probe{};
  socklen_t size = offsetof(decltype(probe), unread_with_fin) + sizeof probe.unread_with_fin;
  const long result = sys(SYS_getsockopt, descriptor, IPPROTO_TCP, kZeroCopyReceive, &probe, &size);
  return result != 0 || probe.unread_with_fin > static_cast<uint32_t>(queued_bytes(descriptor, FIONREAD));
}

void hold_error(Socket& socket, int error) {
  socket.error.store(error);
  socket.direct_calls_left = 0;
  count_direct_calls(socket.descriptor);
  post_news(socket, SocketNews::kUnsettled);
}

void hold_taken_error(Socket& socket, int error) {
  if (socket.holders.may_be_shared() || may_have_told_taker(socket))
    set_lasting_mark(socket.descriptor, wire::kTakenMark, error);
  hold_error(socket, error);
}

void leave_stand_in_error(const Socket& socket) {
  if (process_barrier() != wire::Reason::kSeccomp && taken_error(socket) != 0 &&
      socket.holders.may_have_outsider(socket.descriptor))
    store_stand_in(socket.descriptor);
}

bool leave_error_in_kernel(const Socket& socket, int error) {
  const int descriptor = socket.descriptor;
  set_lasting_mark(descriptor, wire::kTakenMark, error);
  if (fin_hides_errors(descriptor)) return false;
  if ((poll_now(descriptor, 0) & POLLERR) == 0 || uses_error_queue(descriptor)) store_stand_in(descriptor);
  return (poll_now(descriptor, 0) & POLLERR) != 0;
}

long past_stand_in_error(const Socket& socket, long result) {
  const int error = result == -EMSGSIZE ? taken_error(socket) : 0;
  return error != 0 ? -error : result;
}

// With an error of the kernel's it has lost none.
void learn_of_reset_before_dump(Socket& socket) {
  if (!socket.has(Fact::kHasFailed) && socket.error.load() == 0 && has_unread_reset(socket.descriptor) &&
      (poll_now(socket.descriptor, 0) & POLLERR) == 0)
    hold_error(socket, ECONNRESET);
}

// The writer sets its mark and then looks for the kFamilyMark, which this process has just removed.
void learn_of_relatives_error(Socket& socket) {
  if (socket.has(Fact::kHasFailed) || socket.error.load() != 0) return;
  if (const int error = taken_error(socket)) return hold_error(socket, error);
  if (is_kernels_alone(socket)) share_peers_close(socket);
}

// No step sleeps on a closed socket, so a thread's is soon over. Another holder may be stopped in its step,
// and cannot say which error it has.
void learn_of_taken_error(Socket& socket) {
  while (socket.taking_steps.load() != 0 && tcp_state(socket.descriptor) == TcpState::kClosed)
    nap(50 * kMicrosecond);
  if (socket.has(Fact::kHasFailed) || socket.error.load() != 0) return;
  if (!socket.holders.may_be_shared()) return;
  const auto mark = find_mark(socket.descriptor, wire::mark_fields(wire::kTakingMark, wire::kTakenMark));
  if (!mark || mark->length != 1 || tcp_state(socket.descriptor) != TcpState::kClosed) return;
  const int taken = taken_error(socket);
  hold_error(socket, taken != 0 ? taken : ECONNRESET);
}

// The child of a vfork may be killed in its step, and its parent's threads would then wait for ever.
MayTakeError::MayTakeError(Socket& socket)
    : socket_(socket), count_(in_vfork_child(front::this_thread()) ? 0 : 1) {
  socket_.taking_steps.fetch_add(count_);
}

MayTakeError::~MayTakeError() {
  socket_.taking_steps.fetch_sub(count_);
}

TakingStep::TakingStep(Socket& socket)
    : for_threads_(socket), descriptor_(socket.holders.may_be_shared() ? socket.descriptor : -1) {
  if (descriptor_ >= 0) set_process_mark(descriptor_, wire::kTakingMark);
}

TakingStep::~TakingStep() {
  if (descriptor_ >= 0) remove_process_marks(descriptor_, wire::kTakingMark);
}

int held_error(const Socket& socket) {
  const int error = socket.error.load();
  return error != 0 && was_error_told(socket) ? 0 : error;
}

long take_held_error(Socket& socket) {
  const int error = socket.error.load() != 0 ? socket.error.exchange(0) : 0;
  if (error == 0) return 0;
  socket.note(Fact::kHasFailed);
  if (error != EPIPE) take_unread_reset(socket.descriptor);
  post_news(socket, SocketNews::kUnsettled);
  return is_first_to_tell(socket) ? -error : 0;
}

bool was_error_told(const Socket& socket) {
  return (socket.holders.may_be_shared() || may_have_told_taker(socket)) &&
         surely_has_lasting_mark(socket.descriptor, wire::kToldMark);
}

}  // namespace nearwire::guest
