#include "guest/wait/echoes.hpp"

#include <netinet/in.h>

#include <iterator>
#include <utility>

#include "guest/socket/attachment.hpp"
#include "guest/wait/epoll_sharing.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::guest {
namespace {

constexpr uint64_t kClosed = 2;

// A number that changes with whatever the peer does to raise an edge, and that a hand-back keeps. Never 0.
uint64_t standing_of(const Socket& socket) {
  tcp_info info{};
  struct stat inode {};
  get_option(socket.descriptor, IPPROTO_TCP, TCP_INFO, info);
  if (static_cast<TcpState>(info.tcpi_state) == TcpState::kClosed) return kClosed;
  sys(SYS_fstat, socket.descriptor, &inode);
  uint64_t standing = info.tcpi_state;
  for (const uint64_t part :
       {wire::bytes_taken(info, 0, inode), uint64_t{poll_now(socket.descriptor, POLLOUT)}})
    standing = (standing + part) * kGoldenRatio;
  return standing | 1;
}

template <typename Visit>
void for_each_edge_watch(Socket& socket, Visit&& visit) {
  const Locked watched(socket.watches_lock);
  for (Watch* watch = socket.watches; watch != nullptr; watch = watch->next_of_target) {
    const Locked locked(watch->set->lock);
    if ((watch->events & (EPOLLET | EPOLLONESHOT)) == EPOLLET) visit(*watch);
  }
}

void hear_true_edges(EpollSet& set) {
  epoll_event heard[16];
  for (long count = 0; (count = sys(SYS_epoll_wait, set.ear, heard, std::size(heard), 0)) > 0;) {
    for (long index = 0; index < count; ++index) {
      // A registration that was not named any more has outlived its watch.
      if (auto& watch = *static_cast<Watch*>(heard[index].data.ptr); watch.set == &set) forget_echo(watch);
    }
  }
}

bool has_only_an_echo(Watch& watch) {
  if (watch.expects_echo) hear_true_edges(*watch.set);
  return watch.expects_echo && !others_may_have_changed(*watch.set);
}

// What the peer did before the ear began to listen shows in the socket's standing.
void expect_echo(Watch& watch, bool was_quiet, uint64_t standing) {
  EpollSet& set = *watch.set;
  forget_echo(watch);
  if (!was_quiet || !is_named(watch)) return;
  if (set.ear < 0) set.ear = make_private(sys(SYS_epoll_create1, EPOLL_CLOEXEC));
  epoll_event event{(watch.events & kEventBits) | EPOLLET, {.ptr = &watch}};
  if (sys(SYS_epoll_ctl, set.ear, EPOLL_CTL_ADD, watch.descriptor, &event) != 0) return;
  hear_true_edges(set);  // and the one that adding it has raised
  watch.expects_echo = true;
  if (standing_of(static_cast<Socket&>(*watch.target)) != standing) forget_echo(watch);
}

}  // namespace

// The echo would merge with an edge that is still to be reported. The kernel tells only whether a set has
// any.
Hush::Hush(Socket& socket) : socket_(socket) {
  if (socket.watches == nullptr || in_vfork_child(front::this_thread())) return;
  before_ = standing_of(socket);
  for_each_edge_watch(socket, [&](Watch& watch) {
    watch.was_quiet = has_only_an_echo(watch) ||
                      poll_now(socket.descriptor, watch.events & kEventBits) == 0 ||
                      poll_now(watch.set->descriptor, POLLIN) == 0;
  });
}

void Hush::after_rebuild() const {
  if (before_ == 0) return;
  for_each_edge_watch(socket_, [&](Watch& watch) { expect_echo(watch, watch.was_quiet, before_); });
}

void Hush::after_reset() const {
  if (before_ == 0) return;
  for_each_edge_watch(socket_, [&](Watch& watch) {
    // A watch that does not read may have slept through the FIN that stood for the reset.
    const bool has_heard = before_ == kClosed || (watch.events & (EPOLLIN | EPOLLRDHUP)) != 0;
    expect_echo(watch, std::exchange(watch.has_shown_loss, false) || (watch.was_quiet && has_heard), kClosed);
  });
}

bool is_echo(Watch& watch) {
  const bool is_alone = has_only_an_echo(watch);
  forget_echo(watch);
  return is_alone;
}

void forget_echo(Watch& watch) {
  if (std::exchange(watch.expects_echo, false) && is_named(watch))
    sys(SYS_epoll_ctl, watch.set->ear, EPOLL_CTL_DEL, watch.descriptor, nullptr);
}

// The registrations stay, since after a fork they are the parent's.
void close_ear(EpollSet& set) {
  if (set.ear < 0) return;
  close_private(set.ear);
  for_each_watch_in(set, [](Watch& watch) { watch.expects_echo = false; });
}

}  // namespace nearwire::guest
