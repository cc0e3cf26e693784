#include "guest/process/exec.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "guest/guest.hpp"
#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/leaving.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/proc.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

// A program that has found a socket to adopt looks on at its descriptors for as long as each block of so many
// has a socket.
constexpr int kBlock = 1024;

// Each process has its own, so that the next guest can remove it while other holders execute too.
wire::MarkField own_inherited_mark() {
  return {wire::kInheritedMark.start + 2 * sys(SYS_getpid), 1};
}

template <typename Visit>
void for_each_survivor(Visit visit) {
  const bool is_table_true = !in_vfork_child(front::this_thread());
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    const File* file = file_at(descriptor);
    if ((is_table_true && file == nullptr) || sys(SYS_fcntl, descriptor, F_GETFD) != 0) continue;
    if (!is_table_true || file->kind != File::Kind::kPrivate) visit(descriptor);
  }
}

// A search of PATH tries many names. Returns the errno for one that does not exist, or 0.
long error_of_missing_program(const Call& call) {
  struct stat file {};
  const long result = call.number == SYS_execve
                          ? sys(SYS_newfstatat, AT_FDCWD, call.arg[0], &file, 0)
                          : sys(SYS_newfstatat, call.arg[0], call.arg[1], &file, call.arg[4]);
  return result == -ENOENT || result == -ENOTDIR ? result : 0;
}

// A JVM starts each command through this program, which closes all but the standard descriptors and its own
// pipes.
bool runs_jdks_helper(const Call& call) {
  if (call.number != SYS_execve || !in_vfork_child(front::this_thread()) ||
      sys(SYS_access, call.arg[0], X_OK) != 0)
    return false;
  return is_same(last_name_in(pointer<char>(call.arg[0])), "jspawnhelper");
}

// What one exec does with the sockets that survive it.
class Departure {
 public:
  Departure(const Call& call, Patience& patience) : call_(call), patience_(patience) {}

  // Returns an error if the exec must fail. No socket has lost anything then.
  long prepare() {
    for_each_survivor([&](int descriptor) {
      // In the child of a vfork, a socket may have the number of one of the parent's sets.
      if (error_ == 0) part_with(descriptor);
      if (error_ == 0 && is_a(File::Kind::kEpoll, descriptor)) lend(descriptor);
    });
    if (!in_vfork_child(front::this_thread())) pay_hand_overs();
    return error_;
  }

 private:
  // Only an exec that has a survivor pays for this.
  bool may_succeed() {
    if (!std::exchange(has_looked_, true)) error_ = error_of_missing_program(call_);
    return error_ == 0;
  }

  // It takes some thirty system calls to find out.
  bool next_program_seems_to_have_guest() {
    if (!has_guest_) has_guest_ = front::runs_under_guest(call_);
    return *has_guest_;
  }

  // A socket that the next program would only close is closed for it, and so does not change hands.
  bool closes_at_exec(int descriptor) {
    if (!is_jdks_helper_) is_jdks_helper_ = runs_jdks_helper(call_);
    return *is_jdks_helper_ && descriptor > 2 && sys(SYS_fcntl, descriptor, F_SETFD, FD_CLOEXEC) == 0;
  }

  void lend(int descriptor) {
    if (!may_succeed()) return;
    if (in_vfork_child(front::this_thread())) return static_cast<void>(lend_if_set(descriptor));
    const Locked locked(process_lock);
    if (is_a(File::Kind::kEpoll, descriptor)) lend_set(as_set(*file_at(descriptor)), owe_hand_over);
  }

  // No slot is taken during an exec, so this process may come back to rings once it is alone again.
  bool hand_over_if_connection(int descriptor) {
    const SocketInUse used(descriptor);
    Socket* socket = used.get();
    if (socket == nullptr || socket->is(State::kListening) || !may_succeed() || closes_at_exec(descriptor))
      return false;
    // First, since no relative is asked for a failed connection's last bytes once the socket is handed on.
    begin_holding(*socket);
    {
      const Locked locked(process_lock);
      pass_barrier_on(*socket);
      socket->holders.disown(socket->descriptor);
    }
    hand_over(*socket, patience_);
    return true;
  }

  // A SocketInUse may displace the descriptor by which the next program is to load the guest.
  void part_with(int descriptor) {
    if (!hand_over_if_connection(descriptor)) return;
    // A program with no guest would wait for this mark if it locked the socket.
    if (!next_program_seems_to_have_guest()) return remove_lasting_marks(descriptor, wire::kInheritedMark);
    set_lasting_mark(descriptor, own_inherited_mark());
  }

  const Call& call_;
  Patience& patience_;
  long error_ = 0;
  bool has_looked_ = false;
  std::optional<bool> has_guest_;       // once it has been found out
  std::optional<bool> is_jdks_helper_;  // likewise
};

bool is_socket(int descriptor) {
  struct stat inode {};
  return sys(SYS_fstat, descriptor, &inode) == 0 && S_ISSOCK(inode.st_mode);
}

// False if no guest has left the socket to this one.
bool adopt_inherited(int descriptor) {
  if (!find_mark(descriptor, wire::kInheritedMark)) return false;
  remove_lasting_marks(descriptor, own_inherited_mark());  // CRIU refuses a process with locks
  const bool sees_all_calls = front::catch_all_calls();
  Socket* socket = adopt_socket(descriptor);
  if (socket != nullptr && !sees_all_calls) pin_to_kernel(*socket, wire::Reason::kRawSystemCalls);
  return true;
}

// The descriptors that the program was started with. Every program pays for the list, which as a rule is
// short.
class Inherited {
 public:
  explicit Inherited(int table_size) {
    // Asking about so many numbers takes less time than the list in /proc does.
    constexpr int kFew = 256;
    int highest = -1;
    const auto note = [&](long folder, const char* /*name*/, int descriptor) {
      if (descriptor == folder) return false;
      if (descriptor < kBlock) first_block_[descriptor / 64] |= uint64_t{1} << descriptor % 64;
      highest = std::max(highest, descriptor);
      return false;
    };
    const bool is_small = table_size > 0 && table_size <= kFew;
    for (int descriptor = 0; is_small && descriptor < table_size; ++descriptor) {
      if (sys(SYS_fcntl, descriptor, F_GETFD) != -EBADF) note(-1, nullptr, descriptor);
    }
    is_listed_ = is_small || has_numbered_entry("/proc/self/fd", note).has_value();
    if (is_listed_) end_ = highest + 1;
  }

  template <typename Visit>
  void for_each(int first, int end, Visit visit) const {
    for (int descriptor = first; descriptor < std::min(end, end_); ++descriptor) {
      if (is_open(descriptor)) visit(descriptor);
    }
  }

 private:
  // A poll would be quicker, but some files tell of an event only to the first one, and the parent has them
  // too.
  [[nodiscard]] bool is_open(int descriptor) const {
    return is_listed_ && descriptor < kBlock ? (first_block_[descriptor / 64] >> descriptor % 64 & 1) != 0
                                             : sys(SYS_fcntl, descriptor, F_GETFD) >= 0;
  }

  uint64_t first_block_[kBlock / 64] = {};
  bool is_listed_;
  int end_ = kMaxDescriptors;
};

// What an exec keeps when a handler has to run first, and it then starts again.
struct Progress {
  Patience patience;  // what is left of it
  // Each of these has had its handler run. A timer's would come during every later attempt too.
  uint64_t signals = 0;
};

// Under process_lock.
constinit struct {
  long thread = 0;    // its id, or 0
  int64_t until = 0;  // since the handler may have jumped out
  std::optional<Progress> progress;
} restarting;

Progress earlier_progress() {
  if (restarting.thread == 0 || process_barrier() == wire::Reason::kSeccomp) return Progress();
  const Locked locked(process_lock);
  const bool is_own = restarting.thread == sys(SYS_gettid) && rough_now() < restarting.until;
  return is_own ? restarting.progress.value_or(Progress()) : Progress();
}

long attempt_exec(const Call& call, Progress& progress) {
  if (!follows_descriptors()) return execute_with_programs_signals(call, progress.signals);
  if (due_after_fork != nullptr) {
    if (const long error = error_of_missing_program(call)) return error;
    for_each_survivor([](int /*descriptor*/) { catch_up_after_fork(); });
    if (due_after_fork != nullptr) return execute_with_programs_signals(call, progress.signals);
  }
  const bool is_own_process = !in_vfork_child(front::this_thread());
  handle_agent_notices();
  if (is_own_process) {
    const Locked locked(process_lock);
    hold_off_slots();
  }
  Departure departure(call, progress.patience);
  long result = departure.prepare();
  if (result == 0) {
    before_exit(Exit::kByExec);
    result = execute_with_programs_signals(call, progress.signals);
  }
  const Locked locked(process_lock);
  if (is_own_process) after_failed_exec();
  return result;
}

}  // namespace

// The signals outlast a failure, since one call of the program's may try several ways.
long execute(const Call& call) {
  before_mask_is_inherited();
  Progress progress = earlier_progress();
  const long result = attempt_exec(call, progress);
  if (result == kRestart) progress.signals |= front::this_thread().held & ~Evicting::kHeld;
  if (result != kRestart) progress.patience.renew();
  if (progress.signals == 0 || process_barrier() == wire::Reason::kSeccomp) return result;
  const Locked locked(process_lock);
  restarting = {sys(SYS_gettid), rough_now() + kSecond, progress};
  return result;
}

void adopt_inherited_sockets(int table_size) {
  const Inherited inherited(table_size);
  int end = 0;
  int highest = -1;
  bool has_any = false;
  for (bool has_found = true; has_found; end += kBlock) {
    has_found = false;
    const auto examine = [&](int descriptor) {
      highest = descriptor;
      if (!is_socket(descriptor)) return;
      has_any |= adopt_inherited(descriptor);
      has_found = has_any;
    };
    inherited.for_each(end, end + kBlock, examine);
  }
  if (sockets.count() == 0) return;
  // What else came with those sockets may be a copy of one, or may watch them.
  inherited.for_each(0, highest + 1, [](int descriptor) {
    if (file_at(descriptor) == nullptr && !adopt_duplicate(descriptor)) examine_foreign_file(descriptor);
  });
}

}  // namespace nearwire::guest
