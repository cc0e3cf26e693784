// The stream program with non-blocking calls on one thread. It makes a call only when it was told that the
// socket is ready, so a lost event is a stall.
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/error.hpp"
#include "chaos/stream.hpp"

namespace nearwire::chaos {
namespace {

static_assert(POLLIN == EPOLLIN && POLLOUT == EPOLLOUT && POLLERR == EPOLLERR && POLLHUP == EPOLLHUP);

constexpr uint32_t kOver = EPOLLERR | EPOLLHUP | EPOLLRDHUP;
constexpr int kCallsInATurn = 16;

struct Watched {
  std::unique_ptr<Connection> connection;  // null for the listener
  uint32_t registered = 0;                 // what is being waited for
  uint32_t ready = 0;                      // what was reported, and has not been used up
};

class EventLoop {
 public:
  EventLoop(const StreamSettings& settings, Readiness readiness)
      : switchboard_(settings, SOCK_NONBLOCK), readiness_(readiness) {
    if (readiness != Readiness::kPoll)
      epoll_.reset(base::check(epoll_create1(0), "cannot make an epoll set"));
    watch(switchboard_.listener(), EPOLLIN);
    for (unsigned call = 0; call < switchboard_.calls(); ++call) redials_.insert(0);
  }

  void turn() {
    while (!redials_.empty() && *redials_.begin() <= now()) {
      redials_.erase(redials_.begin());
      if (!Switchboard::winding_up()) adopt(switchboard_.dial());
    }
    // A SIGTERM that comes just before the wait is noticed after this long.
    Time deadline = now() + 15 * kSecond;
    for (auto entry = watched_.begin(); entry != watched_.end();) {
      if (entry->second.connection) {
        deadline = std::min(deadline, advance(entry->second));
        entry = entry->second.connection->conversation().finished() ? drop(entry) : std::next(entry);
      } else {
        ++entry;
      }
    }
    if (!redials_.empty()) deadline = std::min(deadline, *redials_.begin());
    wait(static_cast<int>(std::max<Time>(0, deadline - now() + kMillisecond - 1) / kMillisecond));
    if (std::exchange(watched_[switchboard_.listener()].ready, 0) == 0) return;
    while (auto connection = switchboard_.answer()) adopt(std::move(connection));
  }

 private:
  using Entry = std::map<int, Watched>::iterator;

  void adopt(std::unique_ptr<Connection> connection) {
    const int socket = connection->socket();
    watched_[socket].connection = std::move(connection);
  }

  Entry drop(Entry entry) {
    if (entry->second.connection->end().role == Role::kCaller) redials_.insert(now() + kRedialDelay);
    return watched_.erase(entry);
  }

  static uint32_t interest(Connection& connection) {
    if (connection.end().established == 0) return EPOLLOUT;
    const Conversation& conversation = connection.conversation();
    return (conversation.wants_read() ? EPOLLIN : 0U) | (conversation.wants_write() ? EPOLLOUT : 0U);
  }

  // Makes the calls that are due, and returns when to come back if no event arrives.
  Time advance(Watched& watched) {
    Connection& connection = *watched.connection;
    Conversation& conversation = connection.conversation();
    if (Switchboard::winding_up()) conversation.wind_up();
    for (int call = 0; call < kCallsInATurn && !conversation.finished(); ++call) {
      if (conversation.resting_until() > now()) {
        watch(connection.socket(), 0);
        return conversation.resting_until();
      }
      if (!make_call(watched)) {
        watch(connection.socket(), interest(connection));
        return INT64_MAX;
      }
    }
    return 0;
  }

  bool make_call(Watched& watched) {
    Connection& connection = *watched.connection;
    const uint32_t due = interest(connection) & watched.ready;
    if (connection.end().established == 0) {
      if (due != 0) connection.finish_connect();
      return due != 0;
    }
    if (connection.conversation().wants_shutdown()) {
      connection.shut_down();
    } else if ((due & EPOLLOUT) != 0) {
      if (connection.write_some(buffer_) == -EAGAIN) watched.ready &= ~EPOLLOUT;
    } else if ((due & EPOLLIN) != 0) {
      // As in nginx, a short read means that nothing is left, unless the end of the stream was reported.
      bool drained = false;
      const long result = connection.read_some(buffer_, drained);
      if (result == -EAGAIN || (drained && (watched.ready & kOver) == 0)) watched.ready &= ~EPOLLIN;
    } else {
      return false;
    }
    return true;
  }

  void watch(int socket, uint32_t events) {
    if (readiness_ == Readiness::kEpollEdge) events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET;
    const uint32_t before = std::exchange(watched_[socket].registered, events);
    if (readiness_ == Readiness::kPoll || before == events) return;
    const int change = events == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
    epoll_event event{events, {.fd = socket}};
    base::check(epoll_ctl(epoll_.get(), before == 0 ? EPOLL_CTL_ADD : change, socket, &event), "epoll_ctl");
  }

  void report(int socket, uint32_t events) {
    if ((events & (EPOLLERR | EPOLLHUP)) != 0) events |= EPOLLIN | EPOLLOUT;
    watched_.at(socket).ready |= events;
  }

  void wait(int timeout_ms) {
    int count = 0;
    if (readiness_ == Readiness::kPoll) {
      std::vector<pollfd> set;
      for (const auto& [socket, watched] : watched_) {
        if (watched.registered != 0) set.push_back({socket, static_cast<short>(watched.registered), 0});
      }
      count = poll(set.data(), set.size(), timeout_ms);
      if (count > 0) {
        for (const pollfd& entry : set) report(entry.fd, static_cast<uint16_t>(entry.revents));
      }
    } else {
      std::array<epoll_event, 8> events{};
      count = epoll_wait(epoll_.get(), events.data(), events.size(), timeout_ms);
      for (int index = 0; index < count; ++index) report(events.at(index).data.fd, events.at(index).events);
    }
    if (count < 0 && errno != EINTR) base::fail_errno("cannot wait for events");
  }

  Switchboard switchboard_;
  Readiness readiness_;
  base::Descriptor epoll_;
  std::map<int, Watched> watched_;
  std::multiset<Time> redials_;
  std::vector<std::byte> buffer_{kLargestCall};
};

}  // namespace

void serve_with_events(const StreamSettings& settings, Readiness readiness) {
  EventLoop loop(settings, readiness);
  for (;;) loop.turn();
}

}  // namespace nearwire::chaos
