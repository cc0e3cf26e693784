#include "bench/asker/waiter.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/select.h>

#include <array>

#include "base/descriptor.hpp"
#include "base/error.hpp"

namespace nearwire::bench {
namespace {

using base::check;

void stop_blocking(int socket) {
  check(fcntl(socket, F_SETFL, O_NONBLOCK), "fcntl");
}

// A freeze for migration interrupts epoll_wait.
int count_of(int result, const char* call) {
  return result < 0 && errno == EINTR ? 0 : check(result, "{}", call);
}

class Blocker final : public Waiter {
  void set(size_t number, int /*socket*/) override {
    if (number > 0) base::fail("--wait block needs a thread for each connection");
  }
  void wait(std::vector<size_t>& ready) override { ready.push_back(0); }
};

class Poller : public Waiter {
 protected:
  void set(size_t number, int socket) override {
    stop_blocking(socket);
    entries_.resize(std::max(entries_.size(), number + 1));
    entries_[number] = {socket, POLLIN, 0};
  }
  void wait(std::vector<size_t>& ready) override {
    int left = count_of(poll(entries_.data(), entries_.size(), -1), "poll");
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
  void wait(std::vector<size_t>& ready) override {
    fd_set readable{};
    int highest = 0;
    for (const pollfd& entry : entries_) {
      FD_SET(entry.fd, &readable);
      highest = std::max(highest, entry.fd);
    }
    if (count_of(select(highest + 1, &readable, nullptr, nullptr, nullptr), "select") == 0) return;
    for (size_t number = 0; number < entries_.size(); ++number) {
      if (FD_ISSET(entries_[number].fd, &readable)) ready.push_back(number);
    }
  }
};

class Epoller final : public Waiter {
  void set(size_t number, int socket) override {
    stop_blocking(socket);
    epoll_event event{.events = EPOLLIN, .data = {.u64 = number}};
    check(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, socket, &event), "epoll_ctl");
  }
  void wait(std::vector<size_t>& ready) override {
    const int count = count_of(epoll_wait(epoll_.get(), events_.data(), events_.size(), -1), "epoll_wait");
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
