#include "bench/asker/waiter.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>

#include <array>

#include "base/descriptor.hpp"
#include "base/error.hpp"
#include "larkspur/clock.hpp"
#include "larkspur/sockets.hpp"

namespace nearwire::bench {
namespace {

using base::check;
using larkspur::kNever;
using larkspur::time_until;

void stop_blocking(int socket) {
  if (socket >= 0) check(fcntl(socket, F_SETFL, O_NONBLOCK), "fcntl");
}

// A freeze for migration may interrupt a wait.
int count_of(int result, const char* call) {
  return result < 0 && errno == EINTR ? 0 : check(result, "{}", call);
}

class Blocker final : public Waiter {
  void set(size_t number, int /*socket*/) override {
    if (number > 0) base::fail("--wait block needs a thread for each connection");
  }
  void wait(std::vector<size_t>& ready, int64_t deadline) override {
    if (deadline == kNever) return ready.push_back(0);
    const timespec time = time_until(deadline);
    nanosleep(&time, nullptr);
  }
};

class Poller : public Waiter {
 protected:
  void set(size_t number, int socket) override {
    stop_blocking(socket);
    entries_.resize(std::max(entries_.size(), number + 1));
    entries_[number] = {socket, POLLIN, 0};
  }
  void wait(std::vector<size_t>& ready, int64_t deadline) override {
    const timespec time = deadline == kNever ? timespec{} : time_until(deadline);
    int left = count_of(deadline == kNever ? poll(entries_.data(), entries_.size(), -1)
                                           : ppoll(entries_.data(), entries_.size(), &time, nullptr),
                        "poll");
    for (size_t number = 0; left > 0; ++number) {
      if (entries_[number].revents == 0) continue;
      ready.push_back(number);
      --left;
    }
  }

  std::vector<pollfd> entries_;
};

class Selector final : public Poller {
  void set(size_t number, int socket) override {
    if (socket >= FD_SETSIZE) base::fail("select takes descriptors below {}", FD_SETSIZE);
    Poller::set(number, socket);
  }
  void wait(std::vector<size_t>& ready, int64_t deadline) override {
    fd_set readable{};
    int highest = 0;
    for (const pollfd& entry : entries_) {
      if (entry.fd >= 0) FD_SET(entry.fd, &readable);
      highest = std::max(highest, entry.fd);
    }
    const timespec exact = deadline == kNever ? timespec{} : time_until(deadline);
    timeval time{exact.tv_sec, exact.tv_nsec / 1000};
    timeval* timeout = deadline == kNever ? nullptr : &time;
    if (count_of(select(highest + 1, &readable, nullptr, nullptr, timeout), "select") == 0) return;
    for (size_t number = 0; number < entries_.size(); ++number) {
      if (entries_[number].fd >= 0 && FD_ISSET(entries_[number].fd, &readable)) ready.push_back(number);
    }
  }
};

class Epoller final : public Waiter {
  void set(size_t number, int socket) override {
    if (socket < 0) return;
    stop_blocking(socket);
    epoll_event event{.events = EPOLLIN, .data = {.u64 = number}};
    check(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
  }
  void wait(std::vector<size_t>& ready, int64_t deadline) override {
    const int count = larkspur::wait_for_events(epoll_.get(), events_, deadline);
    for (int i = 0; i < count; ++i) ready.push_back(events_[i].data.u64);
  }

  base::Descriptor epoll_{check(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")};
  std::array<epoll_event, 256> events_{};
};

}  // namespace

std::unique_ptr<Waiter> make_waiter(const std::string& kind) {
  if (kind == "block") return std::make_unique<Blocker>();
  if (kind == "select") return std::make_unique<Selector>();
  if (kind == "poll") return std::make_unique<Poller>();
  return std::make_unique<Epoller>();
}

}  // namespace nearwire::bench
