#include "guest/echoes.hpp"

#include <netinet/in.h>

#include <utility>

#include "guest/attachment.hpp"
#include "guest/readiness.hpp"
#include "wire/positions.hpp"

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

bool may_hide_room(const Watch& watch) {
  return watch.echo != 0 && (watch.events & kWritable) != 0;
}

template <typename Visit>
void for_each_edge_watch(Socket& socket, Visit&& visit) {
  const Locked watched(socket.watches_lock);
  for (Watch* watch = socket.watches; watch != nullptr; watch = watch->next_of_target) {
    const Locked locked(watch->set->lock);
    if ((watch->events & (EPOLLET | EPOLLONESHOT)) == EPOLLET) visit(*watch);
  }
}

}  // namespace

// The echo would merge with an edge that is still to be reported. The kernel tells only whether a set has
// any.
Hush::Hush(Socket& socket) : socket_(socket) {
  if (socket.watches == nullptr || in_vfork_child(front::this_thread())) return;
  before_ = standing_of(socket);
  for_each_edge_watch(socket, [&](Watch& watch) {
    watch.was_quiet = watch.echo == before_ || poll_now(socket.descriptor, watch.events & kEventBits) == 0 ||
                      poll_now(watch.set->descriptor, POLLIN) == 0;
  });
}

void Hush::after_reset() const {
  expect_echoes(kClosed);
}

void Hush::expect_echoes(uint64_t standing) const {
  if (before_ == 0) return;
  for_each_edge_watch(socket_, [&](Watch& watch) {
    // A watch that does not read may have slept through the FIN that stood for the reset.
    const bool has_heard = standing == before_ || (watch.events & (EPOLLIN | EPOLLRDHUP)) != 0;
    watch.echo = std::exchange(watch.was_quiet, false) && has_heard ? standing : 0;
    if (may_hide_room(watch)) socket_.echo_may_hide_room.store(true);
  });
}

bool is_echo(Watch& watch) {
  return std::exchange(watch.echo, 0) == standing_of(static_cast<Socket&>(*watch.target));
}

// A set of the guest's own hears whether the call wakes anyone.
long make_amid_echoes(Socket& socket, const Call& call) {
  bool expects_echo = false;
  for_each_edge_watch(socket, [&](const Watch& watch) { expects_echo |= watch.echo != 0; });
  if (!expects_echo) return make(call);
  const Locked locked(process_lock);
  int ear = make_private(sys(SYS_epoll_create1, EPOLL_CLOEXEC));
  epoll_event event{EPOLLIN | EPOLLOUT | EPOLLET, {}};
  const bool listens = sys(SYS_epoll_ctl, ear, EPOLL_CTL_ADD, socket.descriptor, &event) == 0;
  sys(SYS_epoll_wait, ear, &event, 1, 0);
  const long result = make(call);
  if (!listens || sys(SYS_epoll_wait, ear, &event, 1, 0) != 0) forget_echoes(socket);
  close_private(ear);
  return result;
}

void review_echoes(Socket& socket, bool was_cut_short) {
  const bool is_full = was_cut_short || poll_now(socket.descriptor, POLLOUT) != POLLOUT;
  socket.echo_may_hide_room.store(false);
  for_each_edge_watch(socket, [&](Watch& watch) {
    if (may_hide_room(watch) && is_full && watch.echo != kClosed) watch.echo = 0;
    if (may_hide_room(watch)) socket.echo_may_hide_room.store(true);
  });
}

void forget_echoes(Socket& socket) {
  for_each_edge_watch(socket, [](Watch& watch) { watch.echo = 0; });
}

}  // namespace nearwire::guest
