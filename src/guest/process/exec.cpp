#include "guest/process/exec.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "guest/guest.hpp"
#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/hand_back.hpp"
#include "guest/process/opening.hpp"
#include "guest/process/parcel.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/signals.hpp"
#include "guest/wait/sharing.hpp"

namespace nearwire::guest {
namespace {

// A program that has found a socket to adopt looks on at its descriptors for as long as each block of so many
// has a socket.
constexpr int kBlock = 1024;

// The number of a kBequestMark has the heir's process id, and its parcel's descriptor. It is even, so that no
// two marks touch. A process that is killed as it executes leaves its mark to the next that has its id.
class Bequest {
 public:
  static constexpr int kMostParcel = (1 << 16) - 1;

  explicit Bequest(int socket) : socket_(socket) {}

  [[nodiscard]] bool make(int parcel) const {
    return set_lasting_mark(socket_, own_part(), int64_t{2} * parcel);
  }
  [[nodiscard]] std::optional<int> find() const {
    const auto mark = find_mark(socket_, own_part());
    return mark && mark->length == 1 ? std::optional(static_cast<int>(mark->number / 2)) : std::nullopt;
  }
  void remove() const { remove_lasting_marks(socket_, own_part()); }

 private:
  static wire::MarkField own_part() {
    constexpr int64_t kPart = 1 << 17;
    return {wire::kBequestMark.start + sys(SYS_getpid) * kPart, kPart};
  }

  int socket_;
};

template <typename Visit>
void for_each_survivor(Visit visit) {
  const bool is_table_true = !in_vfork_child(front::this_thread());
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    const File* file = file_at(descriptor);
    if (is_table_true ? file == nullptr || file->kind == File::Kind::kPrivate
                      : is_a(File::Kind::kPrivate, descriptor))
      continue;
    if (sys(SYS_fcntl, descriptor, F_GETFD) == 0) visit(descriptor);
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

// What one exec does with the sockets that survive it.
class Departure {
 public:
  // With no call, the next program counts as outside Nearwire.
  explicit Departure(const Call* call) : call_(call) {}

  // Returns an error if the exec is sure to fail. Nothing has been done then.
  long prepare() {
    for_each_survivor([&](int descriptor) {
      if (error_ == 0) is_a(File::Kind::kEpoll, descriptor) ? lend(descriptor) : part_with(descriptor);
    });
    if (!in_vfork_child(front::this_thread())) pay_hand_backs();
    return error_;
  }

  void undo() const {
    if (!has_bequeathed_) return;
    for_each_survivor([](int descriptor) {
      const Bequest bequest(descriptor);
      if (const auto parcel = bequest.find()) {
        bequest.remove();
        if (is_parcel_of(descriptor, *parcel)) sys(SYS_close, *parcel);
      }
    });
  }

 private:
  // Only an exec that has a survivor pays for this.
  bool may_succeed() {
    if (call_ != nullptr && !std::exchange(has_looked_, true)) error_ = error_of_missing_program(*call_);
    return error_ == 0;
  }

  // It takes some thirty system calls to find out, so only an exec that needs a parcel does.
  bool next_program_has_guest() {
    if (!has_guest_) has_guest_ = call_ != nullptr && front::runs_under_guest(*call_);
    return *has_guest_;
  }

  void lend(int descriptor) {
    if (!may_succeed()) return;
    EpollSet* set = nullptr;
    {
      const Locked locked(process_lock);
      if (!is_a(File::Kind::kEpoll, descriptor)) return;
      set = &as_set(*file_at(descriptor));
      in_vfork_child(front::this_thread()) ? lend_set_in_vfork_child(*set) : lend_set(*set, owe_hand_back);
    }
    if (!in_vfork_child(front::this_thread())) find_others_unread(*set, {});
  }

  void part_with(int descriptor) {
    const SocketInUse used(descriptor);
    Socket* socket = used.get();
    if (socket == nullptr || socket->is(State::kListening) || !may_succeed()) return;
    if (const Bequest bequest(descriptor); const auto parcel = bequest.find()) {
      // It is another descriptor of a socket that has been dealt with, or else the mark is a dead process's.
      if (is_parcel_of(descriptor, *parcel)) return note_found(descriptor);
      bequest.remove();
    }
    do_without_slot(*socket, patience_);
    await_end_of_doubt(*socket, patience_);
    const bool is_whole = !needs_parcel(*socket);
    const bool is_found = !is_whole && descriptor < end_of_search_ && next_program_has_guest();
    bool is_alone = false;
    {
      const Locked locked(process_lock);
      is_alone =
          is_found && !in_vfork_child(front::this_thread()) && socket->holders.is_alone_at_exec(descriptor);
      expect_new_holder(*socket);
      set_lasting_mark(descriptor, wire::kOutsideMark);
    }
    if (is_whole) return;
    // A held error is reported once, so it can go in a parcel only if no holder stays behind.
    if (!is_found || (!is_alone && socket->error.load() != 0)) hand_back(*socket, patience_);
    if (!is_found) return;
    if (bequeath(*socket, descriptor)) return note_found(descriptor);
    hand_back(*socket, patience_);
  }

  void note_found(int descriptor) { end_of_search_ = (descriptor / kBlock + 2) * kBlock; }

  bool bequeath(Socket& socket, int descriptor) {
    const int parcel = make_parcel(socket);
    if (parcel < 0) return false;
    if (parcel <= Bequest::kMostParcel && Bequest(descriptor).make(parcel)) return has_bequeathed_ = true;
    sys(SYS_close, parcel);
    return false;
  }

  const Call* call_;
  HandBackPatience patience_;
  long error_ = 0;
  int end_of_search_ = kBlock;  // the next program will find no descriptor from here on
  bool has_looked_ = false;
  bool has_bequeathed_ = false;
  std::optional<bool> has_guest_;  // once it has been found out
};

bool is_socket(int descriptor) {
  struct stat inode {};
  return sys(SYS_fstat, descriptor, &inode) == 0 && S_ISSOCK(inode.st_mode);
}

// False if no guest has had the socket. One with no parcel may wait, as a socket outside Nearwire, until the
// program has used it.
bool adopt_inherited(int descriptor) {
  if (!find_mark(descriptor, wire::kOutsideMark) && !find_mark(descriptor, wire::kBequestMark)) return false;
  const Bequest bequest(descriptor);
  const auto parcel = bequest.find();
  if (!parcel && !eager && front::will_adopt_later()) return true;
  const bool sees_all_calls = front::catch_all_calls();
  Socket* socket = adopt_socket(descriptor);
  if (parcel) {
    bequest.remove();
    const bool is_there = is_parcel_of(descriptor, *parcel);
    socket != nullptr&& is_there ? open_parcel(*socket, *parcel) : fail_visibly(descriptor);
    if (is_there) sys(SYS_close, *parcel);
  }
  if (socket != nullptr && !sees_all_calls) pin_to_kernel(*socket, wire::Reason::kRawSystemCalls);
  return true;
}

// poll refuses more entries than the descriptor limit, so this may have to take fewer at a time.
template <typename Visit>
void for_each_open_in_block(int first, Visit visit) {
  pollfd entries[256];
  for (int count = std::size(entries), next = first; count > 0 && next < first + kBlock;) {
    for (int index = 0; index < count; ++index) entries[index] = {next + index, 0, 0};
    if (const long result = sys(SYS_poll, entries, count, 0); result < 0) {
      count /= result == -EINTR ? 1 : 2;
      continue;
    }
    for (int index = 0; index < count; ++index) {
      if (entries[index].revents != POLLNVAL) visit(next + index);
    }
    next += count;
  }
}

}  // namespace

long execute(const Call& call) {
  before_mask_is_inherited();
  if (!follows_descriptors()) return execute_with_programs_signals(call);
  const bool is_own_process = !in_vfork_child(front::this_thread());
  handle_agent_notices();
  if (is_own_process) {
    const Locked locked(process_lock);
    hold_off_slots();
  }
  Departure departure(&call);
  long result = departure.prepare();
  if (result == 0) {
    before_exit();
    result = execute_with_programs_signals(call);
    departure.undo();
  }
  const Locked locked(process_lock);
  if (is_own_process) allow_slots();
  return result;
}

void hand_back_survivors() {
  Departure(nullptr).prepare();
}

void adopt_bequests() {
  int end = 0;
  bool has_any = false;
  for (bool has_found = true; has_found; end += kBlock) {
    has_found = false;
    for_each_open_in_block(end, [&](int descriptor) {
      if (!is_socket(descriptor)) return;
      has_any |= adopt_inherited(descriptor);
      has_found = has_any;
    });
  }
  if (sockets.count() == 0) return;
  // What else came with those sockets may be a copy of one, or may watch them.
  for (int first = 0; first < end; first += kBlock) {
    for_each_open_in_block(first, [](int descriptor) {
      if (file_at(descriptor) == nullptr && !adopt_duplicate(descriptor)) examine_foreign_file(descriptor);
    });
  }
}

}  // namespace nearwire::guest
