// Visits every entry of a map a few at a time. Visiting thousands at once would hold a core for milliseconds,
// and with it each program that the kernel had queued there.
#pragma once

#include <functional>

#include "agent/common/scheduling.hpp"

namespace nearwire::agent {

template <typename Map>
class Tour {
 public:
  // It may erase the entry that it is given.
  using Visit = std::function<void(typename Map::mapped_type&)>;

  Tour(asio::io_context& loop, Map& map) : map_(map), pause_(loop) {}

  [[nodiscard]] bool is_under_way() const { return visit_ != nullptr; }

  // It takes about `span` at most. A small map is visited within this call.
  void begin(Clock::duration span, Visit visit) {
    visit_ = std::move(visit);
    go_on(map_.begin(), std::min<Clock::duration>(span / (std::ssize(map_) / kAtOnce + 1), kLongestPause));
  }

 private:
  static constexpr int kAtOnce = 128;
  static constexpr std::chrono::milliseconds kLongestPause{25};

  void go_on(typename Map::iterator next, Clock::duration pause) {
    for (int visits = 0; visits < kAtOnce && next != map_.end(); ++visits) visit_((next++)->second);
    if (next == map_.end()) return void(visit_ = nullptr);
    pause_.expires_after(pause);
    pause_.async_wait([this, key = next->first, pause](std::error_code cancelled) {
      if (!cancelled) go_on(map_.lower_bound(key), pause);
    });
  }

  Map& map_;
  asio::steady_timer pause_;
  Visit visit_;
};

}  // namespace nearwire::agent
