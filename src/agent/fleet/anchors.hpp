#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <asio/steady_timer.hpp>
#include <functional>
#include <map>
#include <set>

#include "agent/fleet/record.hpp"

namespace nearwire::fleet {

// The process that now has this number. If there is none, the result is an anchor that has ended.
Anchor anchor_of(pid_t pid);
bool has_ended(const Anchor& anchor);

// Reports the end of processes. Use it on its loop's thread.
class Anchors {
 public:
  // `seen_alive` is kForever for an end that was seen as it happened. If nobody watched or the loop stood
  // still, it is the time of the last pulse before that, or kNever.
  using Ended = std::function<void(const Anchor&, Time seen_alive)>;

  using Pulsed = std::function<void(Time now)>;  // a few times a second, while any is watched

  Anchors(asio::io_context& loop, Ended ended, Pulsed pulsed)
      : loop_(loop), ended_(std::move(ended)), pulsed_(std::move(pulsed)) {}

  // Watches these and no others. Each is reported once, and never from within this call.
  void watch(const std::set<Anchor>& anchors);

 private:
  void await_end(const Anchor& anchor);
  void keep_watch();

  asio::io_context& loop_;
  Ended ended_;
  Pulsed pulsed_;
  std::map<Anchor, asio::posix::stream_descriptor> watched_;
  asio::steady_timer pulse_{loop_};
  Time last_pulse_ = kNever;
  Time halted_ = kNever;   // the last pulse before it stood still
  Time resumed_ = kNever;  // and the first afterwards
};

}  // namespace nearwire::fleet
