#include "agent/local/recalls.hpp"

#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <thread>

#include "agent/local/loans.hpp"
#include "agent/local/refill.hpp"
#include "protocol/channel/recall.hpp"
#include "protocol/wire/recall.hpp"

namespace nearwire::agent {
namespace {

using Clock = std::chrono::steady_clock;
using channel::Header;
using channel::Recall;
using channel::Run;

// From the news of a death until the kernel has closed that process's sockets, as a rule.
constexpr std::chrono::milliseconds kClosing{100};

struct Kernel {
  static long call(long number, auto... arguments) {
    const long result = syscall(number, arguments...);
    return result < 0 ? -errno : result;
  }
};

bool change_mark(int socket, int command, short type, wire::MarkField field) {
  struct flock lock {
    type, SEEK_SET, field.start, field.length, 0
  };
  return fcntl(socket, command, &lock) == 0;
}

// For the socket's other holders.
void mark_taken_error(int socket, int error) {
  change_mark(socket, F_OFD_SETLK, F_RDLCK, {wire::kTakenMark.start + error, 1});
}

class BorrowedSocket : public wire::RecallingSocket<Kernel> {
 public:
  BorrowedSocket(int socket, channel::End& writer)
      : RecallingSocket(socket), socket_(socket), writer_(writer) {}

  void reset() const {
    const sockaddr nowhere{AF_UNSPEC, {}};
    if (connect(socket_, &nowhere, sizeof nowhere) != 0)
      writer_.always_resets.store(channel::End::kFinIsReset);
    shutdown(socket_, SHUT_RDWR);
  }

  // The last step before the run is over, when the guest looks for an error.
  void restore_linger() const {
    // A crash aborts its partners' sockets, which guests report as a reset.
    if (const int error = taken_error() == ECONNABORTED ? ECONNRESET : taken_error(); error != 0) {
      mark_taken_error(socket_, error);
      writer_.taken_error.store(error);
    }
    const linger off{};
    if (!writer_.has_chosen_reset()) setsockopt(socket_, SOL_SOCKET, SO_LINGER, &off, sizeof off);
  }

 private:
  int socket_;
  channel::End& writer_;
};

bool owes_bytes(const SlotEnd& writer) {
  const Run run = writer.shared().run();
  return run != Run::kNone && run != Run::kWriterRecalls && run != Run::kStranded &&
         channel::has_unread(writer.outgoing());
}

// The socket's events once a dead peer's FIN or reset has come. If none does, a forked child has its socket.
short await_dead_peers_end(int socket, const SlotEnd& end, Clock::time_point closed_by) {
  if (!end.has_peer_died()) return 0;
  if (end.peer().has_ended.load() != 0) return 0;  // behind its own FIN, TCP gives EPIPE too
  const auto left = std::chrono::ceil<std::chrono::milliseconds>(closed_by - Clock::now());
  pollfd polled{socket, POLLRDHUP, 0};
  poll(&polled, 1, std::max(static_cast<int>(left.count()), 0));
  return polled.revents;
}

// Bytes that crossed a dead reader's FIN would turn the writer's reset into EPIPE. So the run is left to the
// writer's guest, and the socket's other holders get the error that TCP would give.
bool has_lost_reader(int socket, const SlotEnd& writer, Clock::time_point closed_by) {
  const short events = await_dead_peers_end(socket, writer, closed_by);
  if (events == 0) return false;
  if (!owes_bytes(writer)) return false;  // recalled meanwhile, so the FIN may be that child's answer
  if (writer.shared().has_left()) return true;
  if ((events & POLLHUP) == 0) mark_taken_error(socket, ECONNRESET);
  change_mark(socket, F_OFD_SETLK, F_UNLCK, wire::kRingsMark);
  return true;
}

// A reset that comes with a death is the dead process's own. An agent that finds it dead later cannot tell.
void rule_out_peers_heir(int socket, const SlotEnd& end, Clock::time_point closed_by) {
  auto& resets = end.peer().always_resets;
  if (resets.load() == channel::End::kMayHaveHeir && end.peer().run() != Run::kNone &&
      (await_dead_peers_end(socket, end, closed_by) & POLLHUP) != 0)
    resets.replace(channel::End::kMayHaveHeir, 0);
}

// It cannot tell a kill from a VM's crash either. But a reset that has not come by now is not the death's.
void doubt_later_reset(int socket, const SlotEnd& end, Clock::time_point closed_by) {
  if (end.has_peer_died() && end.peer().run() != Run::kNone &&
      await_dead_peers_end(socket, end, closed_by) == 0)
    end.peer().always_resets.replace(0, channel::End::kMayHaveHeir);
}

// False if the kernel has no memory for the bytes.
bool end_run(int socket, const SlotEnd& writer) {
  const channel::View view = whole_view(*writer.memory);
  BorrowedSocket borrowed(socket, writer.shared());
  const auto has_no_room = [&] {
    return channel::recall(view, writer.outgoing(), writer.shared(), Run::kAgentRecalls, borrowed) ==
           Recall::kNoRoom;
  };
  if (!has_no_room()) return true;
  // A run begins when TCP is empty, so only a forged one has more than a pool queued.
  constexpr uint32_t kMostQueued = sizeof(channel::Channel::pool);
  if (int queued = 0; ioctl(socket, SIOCOUTQ, &queued) == 0 && std::cmp_greater(queued, kMostQueued)) {
    borrowed.reset();
    has_no_room();
    return true;
  }
  const auto programs = socket_option<uint32_t>(socket, SO_SNDBUF);
  force_send_buffer(socket, std::max(programs, 4 * kMostQueued));
  const bool is_done = !has_no_room();
  force_send_buffer(socket, programs);
  return is_done;
}

// For an end whose own run is over.
wire::MarkField spent_marks(const SlotEnd& end, Scope scope) {
  const bool is_peers_over = end.peer().run() == Run::kNone;
  if (!channel::has_unread(end.incoming()) || (is_peers_over && channel::is_frozen(end.incoming())))
    return wire::kSlotMarks;
  return is_peers_over || scope == Scope::kChannel ? wire::kRingsMark : wire::kWritingRingMark;
}

// False if it is to be tried again.
bool settle(int socket, const SlotEnd& end, Scope scope, Clock::time_point closed_by) {
  if (end.shared().run() != Run::kNone) {
    if (owes_bytes(end) && has_lost_reader(socket, end, closed_by)) return true;
    // The lock goes when the socket is given back.
    if (!change_mark(socket, F_SETLK, F_WRLCK, wire::kRecallMark) || !end_run(socket, end)) return false;
  }
  if (end.shared().run() != Run::kNone || end.shared().has_left()) return true;
  // Another holder must then ask the guest, which alone can tell whether a reset stands for a FIN.
  const bool was_killed_in_run = end.peer().run() != Run::kNone && !channel::has_unread(end.incoming()) &&
                                 await_dead_peers_end(socket, end, closed_by) != 0;
  change_mark(socket, F_OFD_SETLK, F_UNLCK, was_killed_in_run ? wire::kRingsMark : spent_marks(end, scope));
  return true;
}

// A POSIX lock belongs to a table of descriptors, and goes when any descriptor of its file is closed there.
// Other errands borrow and close the same sockets, so `work` gets a thread with an empty table of its own.
// That also keeps two of the agent's recalls apart. False if there is no such thread.
bool with_own_descriptors(const std::function<void()>& work) try {
  bool has_table = false;
  std::jthread([&] {
    has_table = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0;
    if (has_table) work();
  }).join();
  return has_table;
} catch (const std::system_error&) {
  return false;
}

}  // namespace

Heirs heirs_in(ino_t netns) {
  return std::async(std::launch::deferred, Residents::shared, netns);
}

std::vector<SlotEnd> recall_ends(const Process& process, const std::vector<SlotEnd>& ends, Scope scope,
                                 const Heirs& heirs) {
  if (ends.empty()) return {};
  const Clock::time_point closed_by = Clock::now() + kClosing;
  std::vector<SlotEnd> unfinished;
  bool has_had_all = true;
  const auto recall_all = [&] {
    const Lender lender(process.pid());
    for (const SlotEnd& end : ends) {
      bool is_settled = true;
      const Loan loan = with_loan(lender, end, [&](int socket) {
        is_settled = settle(socket, end, scope, closed_by);
        if (heirs.valid()) return rule_out_peers_heir(socket, end, closed_by);
        if (scope == Scope::kChannel) doubt_later_reset(socket, end, closed_by);
      });
      has_had_all &= loan == Loan::kMade || end.shared().has_left();
      if (!is_settled || (loan == Loan::kRefused && owes_bytes(end))) unfinished.push_back(end);
    }
  };
  if (!with_own_descriptors(recall_all)) return ends;
  if (has_had_all || !process.is_ending()) return unfinished;
  const SlotEnd& any = ends.front();
  if ((any.memory->header.state.load() & Header::kSealed) == 0)
    any.memory->desk(any.side, any.desk).state.fetch_or(channel::Desk::kDied);
  if (heirs.valid()) recall_from_heirs(process, heirs, ends);
  return {};
}

void recall_from_heirs(const Process& ended, const Heirs& heirs, std::vector<SlotEnd> ends) {
  const bool is_dead = ended.is_ending();  // it may only have closed its session
  const auto take_over = [is_dead](int socket, const SlotEnd& end) {
    const channel::RunWord found{end.shared().run_word.load()};
    if (is_dead && found.run() == Run::kWriterRecalls)
      end.shared().run_word.replace(found.word, found.then(Run::kPartlyRecalled));
    settle(socket, end, Scope::kSlot, {});  // an heir waits a moment for its peer's bytes
    refill_for_heirs(socket, end);
  };
  Residents candidates = heirs.get();
  std::set<pid_t> asked;
  const auto ask_newcomers = [&] {
    for (auto next = candidates.tasks().rbegin(); next != candidates.tasks().rend() && !ends.empty();
         ++next) {
      if (!asked.insert(*next).second) continue;
      const Lender lender(*next);
      std::erase_if(ends, [&](const SlotEnd& end) {
        return with_loan(lender, end, [&](int socket) { take_over(socket, end); }) == Loan::kMade;
      });
    }
  };
  // An heir may leave the socket to a child of its own meanwhile, as a daemon does.
  with_own_descriptors([&] {
    constexpr int kMostRounds = 8;
    ask_newcomers();
    for (int round = 0; round < kMostRounds && !ends.empty() && candidates.update(); ++round) ask_newcomers();
  });
}

}  // namespace nearwire::agent

#ifdef __SANITIZE_THREAD__
// It takes all threads to share one table of descriptors, and so two files with one number for the same file.
extern "C" const char* __tsan_default_suppressions() {
  return "race:with_own_descriptors\n";
}
#endif
