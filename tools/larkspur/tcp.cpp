#include "larkspur/tcp.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <utility>

#include "base/error.hpp"
#include "larkspur/clock.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::larkspur {
namespace {

using base::check;

class TcpTransport final : public Transport {
 public:
  TcpTransport(const Topology& topology, size_t index)
      : topology_(topology),
        epoll_(check(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
        listener_(listen_at(Endpoint(topology.vms[index].address, topology.vms[index].port), SOCK_NONBLOCK,
                            topology.shared_ports)) {
    add(listener_.get(), State::kListening, EPOLLIN);
  }

  Stream connect(size_t vm) override {
    const Endpoint peer(topology_.vms[vm].address, topology_.vms[vm].port);
    const int socket = open_socket(peer, SOCK_NONBLOCK).release();
    // Three tries in 7 s, so that a restarted peer is not found only after minutes of back-off.
    set_option(socket, IPPROTO_TCP, TCP_SYNCNT, 2);
    const int error = ::connect(socket, peer.address(), peer.size()) == 0 || errno == EINPROGRESS ? 0 : errno;
    add(socket, State::kConnecting, EPOLLOUT);
    if (error != 0) doom(socket, error);
    return socket;
  }

  size_t send(Stream stream, std::span<const iovec> pieces, size_t size) override {
    const int socket = static_cast<int>(stream);
    const ssize_t sent = writev(socket, pieces.data(), static_cast<int>(pieces.size()));
    if (sent < 0 && errno != EAGAIN) {
      doom(socket, errno);
    } else if (std::cmp_less(sent, size)) {
      change(socket, EPOLLIN | EPOLLOUT);
    }
    return std::max<ssize_t>(sent, 0);
  }

  void abort(Stream stream) override { doom(static_cast<int>(stream), EPROTO); }

  void watch(int descriptor) override { add(descriptor, State::kWatched, EPOLLIN); }

  void wake_on(int bell) override { add(bell, State::kBell, EPOLLIN | EPOLLET); }

  bool wait(int64_t deadline, Events& events) override {
    const int count = wait_for_events(epoll_.get(), ready_, doomed_.empty() ? deadline : 0);
    bool watched = false;
    for (int i = 0; i < count; ++i) {
      const int descriptor = ready_[i].data.fd;
      switch (states_[descriptor]) {
        case State::kListening:
          accept_all(events);
          break;
        case State::kConnecting:
          finish_connecting(descriptor, events);
          break;
        case State::kOpen:
          serve(descriptor, ready_[i].events, events);
          break;
        case State::kWatched:
          watched = true;
          break;
        case State::kBell:
        case State::kDoomed:
          break;
      }
    }
    // Closing only between batches means that no event can refer to a reused descriptor.
    for (const auto& [socket, error] : std::exchange(doomed_, {})) {
      close(socket);
      events.on_closed(socket, error);
    }
    return watched;
  }

 private:
  enum class State : uint8_t { kDoomed, kListening, kConnecting, kOpen, kWatched, kBell };

  void control(int operation, int descriptor, uint32_t interest) {
    epoll_event event{.events = interest, .data = {.fd = descriptor}};
    check(epoll_ctl(epoll_.get(), operation, descriptor, &event), "epoll_ctl");
  }

  void add(int descriptor, State state, uint32_t interest) {
    states_.resize(std::max<size_t>(states_.size(), descriptor + 1));
    states_[descriptor] = state;
    control(EPOLL_CTL_ADD, descriptor, interest);
  }

  void change(int socket, uint32_t interest) { control(EPOLL_CTL_MOD, socket, interest); }

  void doom(int socket, int error) {
    if (std::exchange(states_[socket], State::kDoomed) != State::kDoomed) doomed_.emplace_back(socket, error);
  }

  void accept_all(Events& events) {
    for (;;) {
      const int socket = accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
      if (socket < 0 && (errno == EAGAIN || errno == ECONNABORTED)) return;
      add(check(socket, "accept4"), State::kOpen, EPOLLIN);
      events.on_accepted(socket);
    }
  }

  void finish_connecting(int socket, Events& events) {
    int error = 0;
    socklen_t size = sizeof error;
    check(getsockopt(socket, SOL_SOCKET, SO_ERROR, &error, &size), "getsockopt");
    if (error != 0) return doom(socket, error);
    states_[socket] = State::kOpen;
    change(socket, EPOLLIN);
    events.on_connected(socket);
  }

  void serve(int socket, uint32_t ready, Events& events) {
    if ((ready & EPOLLOUT) != 0) {
      change(socket, EPOLLIN);
      events.on_writable(socket);
    }
    // A short read means that the queue is empty, which saves the read that would fail.
    for (bool more = (ready & ~EPOLLOUT) != 0; more && states_[socket] == State::kOpen;) {
      const ssize_t size = read(socket, buffer_.data(), buffer_.size());
      more = std::cmp_equal(size, buffer_.size());
      if (size > 0) {
        events.on_bytes(socket, {buffer_.data(), static_cast<size_t>(size)});
      } else if (size == 0 || errno != EAGAIN) {
        doom(socket, size == 0 ? 0 : errno);
      }
    }
  }

  const Topology& topology_;
  base::Descriptor epoll_;
  base::Descriptor listener_;
  std::vector<State> states_;                // by descriptor
  std::vector<std::pair<int, int>> doomed_;  // sockets to close, each with its error
  std::array<epoll_event, 256> ready_{};
  alignas(64) std::array<char, size_t{128} << 10> buffer_{};
};

}  // namespace

std::unique_ptr<Transport> make_tcp_transport(const Topology& topology, size_t index) {
  return std::make_unique<TcpTransport>(topology, index);
}

}  // namespace nearwire::larkspur
