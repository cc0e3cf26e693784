// Finds out whether the network still carries a connection, both ways, by a packet of the connection itself.
// A window probe has no byte of the stream and starts no timer, so the socket is none the worse if it is
// lost.
#pragma once

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

namespace nearwire::sockets {

// How many probes this process sends in one network namespace, while somebody holds the count. The kernel's
// own count, TCPWinProbe, gains each of them after `begun` does and before `sent` does.
struct OwnProbes {
  static std::shared_ptr<const OwnProbes> count_in(uint64_t netns_cookie);

  std::atomic<int64_t> begun = 0;
  std::atomic<int64_t> sent = 0;
};

class WindowProbe {
 public:
  // A peer answers one such packet in 500 ms, by net.ipv4.tcp_invalid_ratelimit.
  static constexpr std::chrono::milliseconds kBetweenAnswers{520};

  // Sends a probe, unless an earlier call's has been answered. True once one has. It takes the socket's lock,
  // and would end its repair mode.
  bool ask(int socket);
  // Whether one has been sent so long after the peer's last answer that it would not be ignored.
  [[nodiscard]] bool is_answer_owed() const { return is_answer_owed_; }

 private:
  std::optional<std::chrono::steady_clock::time_point> first_sent_;
  uint32_t heard_before_ = 0;  // segments without bytes
  bool is_answer_owed_ = false;
};

}  // namespace nearwire::sockets
