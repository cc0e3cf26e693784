// The order and the pace in which wishes for desks are answered.
//
// A desk costs its process and the agent about half a millisecond. So a host that starts hundreds of workers
// at once keeps most of its cores for their requests, which use TCP meanwhile.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <set>
#include <utility>

namespace nearwire::agent {

class DeskPace {
 public:
  using Time = std::chrono::steady_clock::time_point;
  using Key = std::array<uint64_t, 3>;  // the asker's network namespace, the other's, and the asker's name

  static constexpr int kAtOnce = 256;
  static constexpr int kForEachCore = 125;  // a second, which is about a sixteenth of its time

  explicit DeskPace(int cores) : per_second_(kForEachCore * std::max(cores, 2)) {}

  void add(const Key& wish) { waiting_.insert(wish); }
  void clear() { waiting_.clear(); }
  [[nodiscard]] bool is_empty() const { return waiting_.empty(); }

  // Whether a wish may be answered without waiting.
  bool is_open(Time now) { return waiting_.empty() && has_allowance(now); }
  // The waiting wish to answer now, if any. The askers' namespaces take turns.
  std::optional<Key> take(Time now) {
    if (waiting_.empty() || !has_allowance(now)) return std::nullopt;
    const auto next = waiting_.upper_bound({last_served_, UINT64_MAX, UINT64_MAX});
    const Key wish = waiting_.extract(next != waiting_.end() ? next : waiting_.begin()).value();
    last_served_ = wish[0];
    return wish;
  }

  // One answer may give more desks than are left, and later ones then wait for longer.
  void spend(int64_t desks) { allowance_ -= static_cast<double>(desks); }

 private:
  bool has_allowance(Time now) {
    const std::chrono::duration<double> elapsed = now - std::exchange(counted_at_, now);
    allowance_ = std::min<double>(allowance_ + elapsed.count() * per_second_, kAtOnce);
    return allowance_ > 0;
  }

  double per_second_;
  std::set<Key> waiting_;
  uint64_t last_served_ = 0;
  double allowance_ = kAtOnce;
  Time counted_at_;
};

}  // namespace nearwire::agent
