#include "agent/local/hearing.hpp"

#include <sys/epoll.h>

#include <span>

#include "base/error.hpp"

namespace nearwire::agent {

Hearing::Hearing(asio::io_context& loop)
    : set_(loop, base::check(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll set")) {
  await_events();
}

bool Hearing::add(int descriptor, Listener& listener) {
  epoll_event wanted{EPOLLIN | EPOLLET, {&listener}};
  return epoll_ctl(set_.native_handle(), EPOLL_CTL_ADD, descriptor, &wanted) == 0;
}

void Hearing::set_wants_room(int descriptor, Listener& listener, bool wants_room) {
  epoll_event wanted{EPOLLIN | EPOLLET | (wants_room ? uint32_t{EPOLLOUT} : 0), {&listener}};
  epoll_ctl(set_.native_handle(), EPOLL_CTL_MOD, descriptor, &wanted);
}

void Hearing::remove(int descriptor) {
  epoll_ctl(set_.native_handle(), EPOLL_CTL_DEL, descriptor, nullptr);
}

void Hearing::await_events() {
  set_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code cancelled) {
    if (cancelled) return;
    std::array<epoll_event, 1024> events;
    const int count = epoll_wait(set_.native_handle(), events.data(), events.size(), 0);
    for (const epoll_event& event : std::span(events).first(std::max(count, 0)))
      static_cast<Listener*>(event.data.ptr)->hear(event.events);
    await_events();
  });
}

}  // namespace nearwire::agent
