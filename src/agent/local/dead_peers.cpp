#include "agent/local/dead_peers.hpp"

#include <fmt/format.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <asio/steady_timer.hpp>

#include "agent/local/loans.hpp"
#include "agent/local/session.hpp"
#include "sockets/segment.hpp"
#include "sockets/window_probe.hpp"

namespace nearwire::agent {
namespace {

using channel::Fate;
using channel::Header;
using channel::Run;

constexpr std::chrono::milliseconds kFirstPause{200};
constexpr std::chrono::milliseconds kLongestPause{1000};
constexpr std::chrono::minutes kLongestDrawing{2};  // TCP gives up on a dead process's FIN sooner

int state_of(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info.tcpi_state;
}

sockets::Endpoint name_of(int socket, int (*get_name)(int, sockaddr*, socklen_t*)) {
  sockaddr_storage name{};
  socklen_t size = sizeof name;
  get_name(socket, reinterpret_cast<sockaddr*>(&name), &size);
  return sockets::Endpoint::from(name);
}

// A crash ends all of a VM's processes. Between two kernels, only a VM that lives can report a death.
bool has_outlived_it(const PeersVm& vm) {
  const auto lives = [](pid_t pid) { return !Process(pid).has_exited(); };
  if (vm.netns == 0) return true;
  return vm.pid != 0 ? lives(vm.pid) : std::ranges::any_of(Residents::shared(vm.netns).tasks(), lives);
}

// While the bytes that a dead peer has left unread do not reach its kernel, nothing on the connection tells
// an heir's half-close from the last holder's end.
bool may_need_word_on_fin(const SlotEnd& end) {
  return end.peer().may_have_heir() && channel::has_unread(end.outgoing());
}

bool is_held_in(ino_t netns, uint32_t inode) {
  const std::string wanted = fmt::format("socket:[{}]", inode);
  return std::ranges::any_of(Residents::shared(netns).tasks(), [&](pid_t task) {
    bool holds = false;
    Process(task).each_descriptor([&](int, std::string_view link) { holds |= link == wanted; });
    return holds;
  });
}

enum class Fin { kNeedsNoWord, kAwaited, kCame };

Fin look_for_fin(int socket, const SlotEnd& end) {
  const int state = state_of(socket);
  int queued = 0;
  ioctl(socket, SIOCOUTQ, &queued);
  if (state == TCP_CLOSE || (queued == 0 && end.shared().run() == Run::kNone)) return Fin::kNeedsNoWord;
  return state > TCP_FIN_WAIT2 ? Fin::kCame : Fin::kAwaited;
}

struct Drawing {
  std::weak_ptr<Session> session;
  std::shared_ptr<const Process> process;
  std::weak_ptr<ChannelFile> file;
  std::vector<SlotEnd> ends;
  std::vector<SlotEnd> beside_heirs;  // see may_need_word_on_fin
  std::optional<PeersVm> peers_vm;
  Clock::duration paused{};

  [[nodiscard]] bool is_over() const { return ends.empty() && beside_heirs.empty(); }

  // A living peer may yet be found dead while the seal lasts. After a crash, crash detection takes over.
  void draw() {
    const std::shared_ptr<ChannelFile> kept = file.lock();
    const uint32_t state = kept ? kept->memory().header.state.load() : Header::kCrashed;
    if ((state & Header::kCrashed) != 0 || session.expired() || paused > kLongestDrawing)
      return ends.clear(), beside_heirs.clear();
    std::erase_if(beside_heirs, [&](const SlotEnd& end) {
      return !is_in_slot(end) || (end.has_peer_died() ? !awaits_fin(end) : (state & Header::kSealed) != 0);
    });
    std::erase_if(ends, [state](const SlotEnd& end) {
      return !is_in_slot(end) || end.peer().run() == Run::kNone ||
             ((state & Header::kSealed) != 0 && !is_owed_a_reset(end));
    });
    if (std::ranges::none_of(ends, is_owed_a_reset)) return;
    with_own_descriptors([this] {
      const Lender lender(process->pid());
      std::erase_if(ends, [&](const SlotEnd& end) { return is_owed_a_reset(end) && !draw(lender, end); });
    });
  }

  // The search comes after the FIN, and with no loan.
  [[nodiscard]] bool awaits_fin(const SlotEnd& end) const {
    Fin fin = Fin::kNeedsNoWord;
    with_own_descriptors([&] {
      with_loan(Lender(process->pid()), end, [&](int socket) { fin = look_for_fin(socket, end); });
    });
    if (fin == Fin::kCame && is_held_in(peers_vm->netns, end.peer().shared_inode.load()) && is_in_slot(end) &&
        !end.peer().is_fin_a_reset())
      end.peer().fate.store(Fate::kHalfClosed);
    return fin == Fin::kAwaited;
  }

  // False if it needs no more.
  [[nodiscard]] bool draw(const Lender& lender, const SlotEnd& end) const {
    bool is_open = false;
    with_loan(lender, end, [&](int socket) {
      judge_dead_peer(socket, end, peers_vm ? &*peers_vm : nullptr);
      draw_reset(socket);
      is_open = state_of(socket) != TCP_CLOSE;
    });
    return is_open;
  }
};

// A session that has been closed may be a departed VM's, whose sockets a checkpoint is reading.
void draw_after(asio::io_context& loop, Clock::duration pause, std::shared_ptr<Drawing> work) {
  const auto timer = std::make_shared<asio::steady_timer>(loop, pause);
  timer->async_wait([&loop, pause, timer, work = std::move(work)](std::error_code) {
    const std::shared_ptr<Session> session = work->session.lock();
    if (!session || !session->pager()) return;
    work->paused += pause;
    const auto go_on = [&loop, pause, work](const auto&) {
      // A guest waits a second for the word on a FIN.
      const Clock::duration longest = work->beside_heirs.empty() ? kLongestPause : kFirstPause;
      if (!work->is_over()) draw_after(loop, std::min(2 * pause, longest), work);
    };
    session->site().errands.add([work] { work->draw(); }, go_on);
  });
}

}  // namespace

bool is_owed_a_reset(const SlotEnd& end) {
  const Run run = end.peer().run();
  return run == Run::kStranded || (run != Run::kNone && end.has_peer_died());
}

// A reset that comes with the death is the dead process's own. A later one may be an heir's, or come from the
// next run of a crashed VM.
void judge_dead_peer(int socket, const SlotEnd& end, const PeersVm* peers_vm) {
  channel::End& peer = end.peer();
  if (!end.has_peer_died() || peer.run() == Run::kNone || peer.fate.load() != Fate::kUnjudged) return;
  const bool was_killed = state_of(socket) == TCP_CLOSE
                              ? peers_vm != nullptr || !peer.may_have_heir()
                              : peers_vm != nullptr && !peer.may_have_heir() && has_outlived_it(*peers_vm);
  // Clang has no compare-and-swap for an enum.
  __sync_bool_compare_and_swap(reinterpret_cast<uint8_t*>(&peer.fate), static_cast<uint8_t>(Fate::kUnjudged),
                               static_cast<uint8_t>(was_killed ? Fate::kKilled : Fate::kInDoubt));
}

// A socket that has sent its FIN sends no window probe, but it answers a stray SYN (RFC 5961).
void draw_reset(int socket) try {
  const int state = state_of(socket);
  if (state == TCP_ESTABLISHED) sockets::WindowProbe().ask(socket);
  if (state != TCP_FIN_WAIT2 || setns(base::Descriptor(ioctl(socket, SIOCGSKNS)).get(), CLONE_NEWNET) != 0)
    return;
  sockets::deliver_from_peer({name_of(socket, getpeername), name_of(socket, getsockname)},
                             {.flags = sockets::Segment::kSyn}, socket_option<int>(socket, SO_BINDTOIFINDEX));
} catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): it is as good as lost
}

void draw_lost_resets(asio::io_context& loop, Session& session, std::weak_ptr<ChannelFile> file,
                      std::vector<SlotEnd> ends, std::optional<PeersVm> peers_vm) {
  std::vector<SlotEnd> beside_heirs;
  if (peers_vm && peers_vm->netns != 0)
    std::ranges::copy_if(ends, std::back_inserter(beside_heirs), may_need_word_on_fin);
  std::erase_if(ends, [](const SlotEnd& end) { return end.peer().run() == Run::kNone; });
  if (ends.empty() && beside_heirs.empty()) return;
  draw_after(
      loop, kFirstPause,
      std::make_shared<Drawing>(Drawing{session.weak_from_this(), session.shared_process(), std::move(file),
                                        std::move(ends), std::move(beside_heirs), peers_vm}));
}

}  // namespace nearwire::agent
