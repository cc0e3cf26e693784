#include "agent/local/hearing.hpp"

#include <sys/epoll.h>

#include <span>

#include "base/error.hpp"

namespace nearwire::agent {

Hearing::Hearing(asio::io_context& loop)
    : set_(base::check(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll set")),
      waiter_(loop),
      urgent_(loop, base::check(epoll_create1(EPOLL_CLOEXEC), "cannot make an epoll set")),
      rest_(loop) {
  await_round();
  await_urgency();
}

bool Hearing::add(int descriptor, Listener& listener) {
  epoll_event wanted{EPOLLIN | EPOLLET, {&listener}};
  if (epoll_ctl(set_.get(), EPOLL_CTL_ADD, descriptor, &wanted) != 0) return false;
  ++listeners_;
  set_urgent(descriptor, true);
  return true;
}

void Hearing::set_wants_room(int descriptor, Listener& listener, bool wants_room) {
  epoll_event wanted{EPOLLIN | EPOLLET | (wants_room ? uint32_t{EPOLLOUT} : 0), {&listener}};
  epoll_ctl(set_.get(), EPOLL_CTL_MOD, descriptor, &wanted);
}

void Hearing::set_urgent(int descriptor, bool is_urgent) {
  epoll_event wanted{EPOLLIN | EPOLLET, {}};
  epoll_ctl(urgent_.native_handle(), is_urgent ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, descriptor, &wanted);
}

void Hearing::remove(int descriptor) {
  set_urgent(descriptor, false);
  if (epoll_ctl(set_.get(), EPOLL_CTL_DEL, descriptor, nullptr) == 0) --listeners_;
}

void Hearing::hurry() {
  hurried_rounds_ = kRoundsInHurry;
  rest_.cancel();
}

void Hearing::stop_waiting() {
  if (waiter_.is_open()) waiter_.release();
}

void Hearing::await_round() {
  if (!waiter_.is_open()) waiter_.assign(set_.get());
  waiter_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code) { hold_round(); });
}

void Hearing::await_urgency() {
  urgent_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code cancelled) {
    if (cancelled) return;
    std::array<epoll_event, 64> events;
    while (epoll_wait(urgent_.native_handle(), events.data(), events.size(), 0) == events.size()) {
    }
    rest_.cancel();
    await_urgency();
  });
}

void Hearing::hold_round() {
  std::array<epoll_event, 1024> events;
  const int count = epoll_wait(set_.get(), events.data(), events.size(), 0);
  if (count <= 0) return await_round();
  for (const epoll_event& event : std::span(events).first(count))
    static_cast<Listener*>(event.data.ptr)->hear(event.events);
  if (listeners_ < kListenersForRests) return await_round();
  if (std::exchange(hurried_rounds_, std::max(hurried_rounds_ - 1, 0)) > 0) return await_round();
  const auto now = Clock::now();
  rested_at_ = std::min(std::max(rested_at_, now) + kRest, now + kRoundsInBurst * kRest);
  if (rested_at_ < now + (kRoundsInBurst - 1) * kRest || count == events.size()) return await_round();
  stop_waiting();
  rest_.expires_after(kRest);
  rest_.async_wait([this](std::error_code) { hold_round(); });
}

}  // namespace nearwire::agent
