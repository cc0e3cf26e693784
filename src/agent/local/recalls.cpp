#include "agent/local/recalls.hpp"

#include <fmt/format.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <chrono>
#include <map>
#include <thread>

#include "agent/local/dead_peers.hpp"
#include "agent/local/loans.hpp"
#include "agent/local/refill.hpp"
#include "agent/local/rousing.hpp"
#include "protocol/channel/recall.hpp"
#include "protocol/wire/recall.hpp"
#include "protocol/wire/slot_marks.hpp"

namespace nearwire::agent {
namespace {

using Clock = std::chrono::steady_clock;
using channel::Header;
using channel::Recall;
using channel::Run;

// From the news of a death until the kernel has closed that process's sockets, as a rule.
constexpr std::chrono::milliseconds kClosing{100};
constexpr std::chrono::milliseconds kRousing{5};
constexpr Clock::duration kFirstPause = std::chrono::microseconds(250);
constexpr Clock::duration kLongestPause = std::chrono::milliseconds(8);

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
    const bool is_behind_fin = has_sent_fin();
    if (connect(socket_, &nowhere, sizeof nowhere) != 0 || is_behind_fin)
      writer_.fate.store(channel::Fate::kFinIsReset);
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

// Of the peer's FIN or reset. The program's own shutdown for reading gives POLLRDHUP too.
short events_of(int socket) {
  pollfd polled{socket, POLLRDHUP, 0};
  poll(&polled, 1, 0);
  uint8_t state = 0;  // the first field of tcp_info
  socklen_t size = sizeof state;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &state, &size);
  constexpr uint8_t kFinWait2 = 5;  // no earlier state has heard the peer's end
  return state > kFinWait2 ? polled.revents : short{};
}

// The socket's events if its peer has died with no word. Behind a FIN that it meant to send, TCP gives EPIPE
// too.
short dead_peers_end(int socket, const SlotEnd& end) {
  return end.has_peer_died() && end.peer().has_ended.load() == 0 ? events_of(socket) : short{};
}

// Whether a dead peer's FIN or reset matters, and has yet to come. None does if a forked child has its
// socket.
bool awaits_dead_peer(int socket, const SlotEnd& end) {
  const bool matters =
      end.peer().run() != Run::kNone || (end.peer().has_ended.load() == 0 && owes_bytes(end));
  return end.has_peer_died() && matters && events_of(socket) == 0;
}

// For bytes that have been recalled behind a dead reader's FIN. That may be the half-close of an heir, whose
// kernel takes them.
bool are_bytes_lost(int socket, const SlotEnd& writer) {
  pollfd answer{socket, 0, 0};
  return !writer.peer().may_have_heir() || poll(&answer, 1, 1) > 0;
}

// Whether the socket has closed before they all came. Their reader then has the only copy.
bool has_lost_recalled_bytes(int socket, const channel::Ring& incoming) {
  tcp_info info{};
  socklen_t size = sizeof info;
  return channel::has_unread(incoming) && !wire::RecallingSocket<Kernel>(socket).given() &&
         getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
         static_cast<uint32_t>(info.tcpi_bytes_received) - incoming.tcp_taken.load() <
             channel::unread_in(incoming);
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

// Whether the peer has died in a run with its ring empty, and its reset has come or may yet.
bool was_peer_killed_in_run(int socket, const SlotEnd& end, bool is_early) {
  return end.peer().run() != Run::kNone && !channel::has_unread(end.incoming()) && end.has_peer_died() &&
         end.peer().has_ended.load() == 0 &&
         (is_early || !end.peer().may_have_heir() || events_of(socket) != 0);
}

// False if it is to be tried again. `is_early` says that it will be, once a dead peer's socket has closed.
bool settle(int socket, const SlotEnd& end, Scope scope, bool is_early = false) {
  bool has_locked_run = false;
  if (end.shared().run() != Run::kNone) {
    // A dead reader's kernel knows nothing of the ring, and sends a FIN. Bytes that cross it turn the
    // writer's reset into EPIPE. The writer's guest sees to its own error, but other holders must be left
    // one.
    const bool crosses_fin = dead_peers_end(socket, end) == POLLRDHUP && owes_bytes(end);
    // The lock goes when the socket is given back.
    if (!change_mark(socket, F_SETLK, F_WRLCK, wire::kRecallMark)) return false;
    has_locked_run = end.shared().run() != Run::kNone;
    if (!end_run(socket, end)) return false;
    if (crosses_fin && are_bytes_lost(socket, end)) mark_taken_error(socket, ECONNRESET);
  }
  if (end.shared().run() != Run::kNone) return true;
  if (end.shared().has_left()) {
    // A guest that closes during the recall leaves this mark. No relative takes a slot under the lock.
    if (has_locked_run) change_mark(socket, F_OFD_SETLK, F_UNLCK, wire::kWritingRingMark);
    return true;
  }
  // Another holder must then ask the guest, which alone can tell whether a reset stands for a FIN.
  const bool was_killed_in_run = was_peer_killed_in_run(socket, end, is_early);
  wire::Owed owed(end.shared(), end.peer(), end.incoming());
  owed.has_bytes |= was_killed_in_run || has_lost_recalled_bytes(socket, end.incoming());
  if (tcp_info info{}; owed.has_bytes && owed.has_peers_run) {
    socklen_t size = sizeof info;
    const bool is_counted = getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0;
    if (const auto behind = wire::marks_behind(end.incoming(), info.tcpi_bytes_received);
        is_counted && behind)
      change_mark(socket, F_OFD_SETLK, F_UNLCK, *behind);
  }
  const bool is_last = was_killed_in_run || scope == Scope::kChannel;
  if (const auto spent = wire::spent_marks(owed, is_last ? wire::Look::kLast : wire::Look::kAgain))
    change_mark(socket, F_OFD_SETLK, F_UNLCK, *spent);
  return true;
}

// A living guest maps a channel for as long as it has a slot there.
bool has_executed(const Process& process, const std::vector<SlotEnd>& ends, ino_t memfd) {
  return memfd != 0 && process.has_unmapped(memfd) && std::ranges::any_of(ends, [](const SlotEnd& end) {
           return end.shared().hold.load() == channel::Hold::kAttached && is_in_slot(end);
         });
}

bool is_peer_running(const SlotEnd& end) {
  return end.peer().run() != Run::kNone && !end.peer().has_left() && !end.has_peer_died();
}

// An heir has no ring, and so would take its peer's death in a run for a reset. So if `later` is given, it
// keeps its marks while that run lasts, and the end goes there. Unread bytes keep them anyway.
void take_over(int socket, const SlotEnd& dead, std::vector<SlotEnd>* later) {
  const channel::RunWord found{dead.shared().run_word.load()};
  if (found.run() == Run::kWriterRecalls)
    dead.shared().run_word.replace(found.word, found.then(Run::kPartlyRecalled));
  if (later != nullptr && is_peer_running(dead) && !channel::has_unread(dead.incoming()) &&
      events_of(socket) == 0 && change_mark(socket, F_SETLK, F_WRLCK, wire::kRecallMark) &&
      end_run(socket, dead))
    return later->push_back(dead);
  settle(socket, dead, Scope::kSlot);  // an heir waits a moment for its peer's bytes
  refill_for_heirs(socket, dead);
}

// A dead process's ends, by their sockets' links in /proc.
using Inheritance = std::map<std::string, SlotEnd, std::less<>>;

// A loan keeps a socket in its holder's epoll sets beyond its close, so a link is read first.
void serve_heir(pid_t task, Inheritance& left, std::vector<SlotEnd>* later) {
  constexpr int kTries = 3;  // it may be moving a socket to another descriptor
  bool has_missed = true;
  for (int tries = 0; tries < kTries && std::exchange(has_missed, false); ++tries) {
    std::optional<Lender> lender;
    Process(task).each_descriptor([&](int descriptor, std::string_view link) {
      const auto found = left.find(link);
      if (found == left.end()) return;
      if (!lender) lender.emplace(task);
      const SlotEnd& end = found->second;
      const Loan loan = with_loan(
          *lender, end, [&](int socket) { take_over(socket, end, later); }, descriptor);
      has_missed |= loan == Loan::kNeedless;
      if (loan == Loan::kMade) left.erase(found);
    });
  }
}

void serve_heirs(const Heirs& heirs, const std::vector<SlotEnd>& ends, std::vector<SlotEnd>* later) {
  Inheritance left;
  for (const SlotEnd& end : ends) {
    if (const uint32_t inode = end.shared().shared_inode.load(); inode != 0 && is_in_slot(end))
      left.emplace(fmt::format("socket:[{}]", inode), end);
  }
  if (left.empty()) return;
  Residents candidates = heirs.get();
  std::set<pid_t> asked;
  const auto ask_newcomers = [&] {
    for (auto next = candidates.tasks().rbegin(); next != candidates.tasks().rend() && !left.empty();
         ++next) {
      if (asked.insert(*next).second) serve_heir(*next, left, later);
    }
  };
  // An heir may leave the socket to a child of its own meanwhile, as a daemon does.
  with_own_descriptors([&] {
    constexpr int kMostRounds = 8;
    ask_newcomers();
    for (int round = 0; round < kMostRounds && !left.empty() && candidates.update(); ++round) ask_newcomers();
  });
}

}  // namespace

Heirs heirs_in(ino_t netns) {
  return std::async(std::launch::deferred, Residents::shared, netns);
}

std::vector<SlotEnd> recall_ends(const Process& process, const std::vector<SlotEnd>& ends, Scope scope,
                                 const Acquaintance* known) {
  if (ends.empty()) return {};
  const Clock::time_point closed_by = Clock::now() + kClosing;
  std::vector<SlotEnd> unfinished;
  bool has_had_all = true;
  bool needs_guest = false;
  // False if it is too early.
  const auto recall = [&](const Lender& lender, const SlotEnd& end) {
    bool is_early = false;
    bool is_settled = true;
    const Loan loan = with_loan(lender, end, [&](int socket) {
      is_early = Clock::now() < closed_by && awaits_dead_peer(socket, end);
      // The peer's heir may go on meanwhile, and would take this process's own death for a reset.
      if (is_early && end.shared().run() == Run::kRunning && !owes_bytes(end))
        settle(socket, end, Scope::kSlot, true);
      if (is_early) return;
      is_settled = settle(socket, end, scope);
      if (scope == Scope::kChannel)
        judge_dead_peer(socket, end, known != nullptr ? &known->peers_vm : nullptr);
      if (scope == Scope::kSlot && end.peer().has_left() && is_owed_a_reset(end)) draw_reset(socket);
    });
    has_had_all &= loan == Loan::kMade || end.shared().has_left();
    const bool is_withheld = (loan == Loan::kRefused || loan == Loan::kUnproved) && owes_bytes(end);
    needs_guest |= is_withheld && loan == Loan::kUnproved;
    if (!is_settled || is_withheld) unfinished.push_back(end);
    return !is_early;
  };
  // It sleeps with no loan, which would keep a socket open beyond its process's own death.
  const auto recall_all = [&] {
    const Lender lender(process.pid());
    std::vector<SlotEnd> left = ends;
    for (Clock::duration pause = kFirstPause;; pause = std::min(2 * pause, kLongestPause)) {
      std::erase_if(left, [&](const SlotEnd& end) { return recall(lender, end); });
      if (left.empty()) return;
      std::this_thread::sleep_for(pause);
    }
  };
  if (!with_own_descriptors(recall_all)) return ends;
  // By the next try the guest has been told of the seal, and makes the recall itself.
  if (needs_guest) detach_processes({process.pid()}, Rousing::kUnnoticed, kRousing);
  if (has_had_all ||
      !(process.is_ending() || (known != nullptr && has_executed(process, ends, known->memfd))))
    return unfinished;
  const SlotEnd& any = ends.front();
  if ((any.memory->header.state.load() & Header::kSealed) == 0)
    any.memory->desk(any.side, any.desk).state.fetch_or(channel::Desk::kDied);
  if (known != nullptr) recall_from_heirs(known->heirs, ends, Peers::kAreBeingRecalled);
  return {};
}

void recall_from_heirs(const Heirs& heirs, const std::vector<SlotEnd>& ends, Peers peers) {
  std::vector<SlotEnd> later;
  serve_heirs(heirs, ends, peers == Peers::kAreBeingRecalled ? &later : nullptr);
  const Clock::time_point until = Clock::now() + 3 * kClosing;
  while (std::ranges::any_of(later, is_peer_running) && Clock::now() < until)
    std::this_thread::sleep_for(kFirstPause);
  serve_heirs(heirs, later, nullptr);
}

}  // namespace nearwire::agent
