// Many threads that each poll a connection beside one pipe. One of them watches the pipe for the rest.
#include <poll.h>

#include <atomic>
#include <thread>
#include <vector>

#include "harness/run.hpp"

namespace nearwire::differential {
namespace {

// Each takes the bytes that come, and reports when its poll has the pipe.
class Pollers {
 public:
  static constexpr int kCount = 20;

  // Every other thread's polls have this timeout.
  explicit Pollers(int timeout_ms) {
    for (int index = 0; index < kCount; ++index) pairs_.push_back(new_pair());
    for (int index = 0; index < kCount; ++index)
      threads_.emplace_back([=, this] { serve(pairs_[index].a, index % 2 == 0 ? -1 : timeout_ms); });
  }
  ~Pollers() {
    for (const Pair& pair : pairs_) close(pair.b);
  }
  Pollers(const Pollers&) = delete;
  Pollers& operator=(const Pollers&) = delete;

  void send_to(int index) {
    put_at_once(pairs_[index % kCount].b, "x");
    ++unread_;
  }

  bool all_hear_the_pipe() {
    EXPECT_EQ(heard_, 0);
    EXPECT_EQ(write(pipe_.b, "x", 1), 1);
    const bool have_heard = eventually([this] { return heard_ == kCount; });
    char byte = 0;
    EXPECT_EQ(read(pipe_.a, &byte, 1), 1);
    heard_ = 0;
    ++round_;
    round_.notify_all();
    return have_heard;
  }

  bool have_read_all() {
    return eventually([this] { return unread_ == 0; });
  }

 private:
  void serve(int socket, int timeout_ms) {
    for (char byte = 0;;) {
      const int round = round_;
      pollfd both[] = {{socket, POLLIN, 0}, {pipe_.a, POLLIN, 0}};
      const int ready = poll(both, 2, timeout_ms);
      EXPECT_GE(ready, timeout_ms < 0 ? 1 : 0);
      if (both[0].revents != 0) {
        if (read(socket, &byte, 1) != 1) return;
        --unread_;
      }
      if (both[1].revents == 0) continue;
      ++heard_;
      round_.wait(round);
    }
  }

  const Pair pipe_ = unix_pair();
  std::vector<Pair> pairs_;
  std::atomic<int> unread_ = 0;
  std::atomic<int> heard_ = 0;
  std::atomic<int> round_ = 0;
  std::vector<std::jthread> threads_;
};

// The messages make the lookout leave just as the pipe is written.
void write_pipe_among_messages(int timeout_ms) {
  Pollers pollers(timeout_ms);
  for (int round = 0; round < 60; ++round) {
    usleep(round % 4 * 500);
    for (int sent = 0; sent < round % Pollers::kCount; ++sent) pollers.send_to(round + 7 * sent);
    ASSERT_TRUE(pollers.all_hear_the_pipe()) << "in round " << round;
    ASSERT_TRUE(pollers.have_read_all()) << "in round " << round;
  }
}

HUGE_CASE(SharedPipe, IsHeardByEveryPoller) {
  write_pipe_among_messages(-1);
}

HUGE_CASE(SharedPipe, IsHeardThoughSomePollsTimeOut) {
  write_pipe_among_messages(1);
}

}  // namespace
}  // namespace nearwire::differential
