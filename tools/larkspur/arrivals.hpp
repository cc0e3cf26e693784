// When an open loop's requests are due. The times never depend on how fast requests are answered: one that
// cannot be made on time stays due, and its lateness counts in its latency.
#pragma once

#include "larkspur/clock.hpp"
#include "larkspur/random.hpp"

namespace nearwire::larkspur {

class Arrivals {
 public:
  explicit Arrivals(uint64_t seed) : random_(seed) {}

  // Moves to `rate` requests a second in a straight line over `ramp` seconds. A rate of 0 stops at once.
  void set_rate(double rate, double ramp) {
    const int64_t time = now();
    first_rate_ = rate_at(time);
    last_rate_ = rate;
    ramp_starts_ = time;
    ramp_ends_ = time + nanoseconds(ramp);
    if (rate == 0) {
      first_rate_ = 0;
      next_ = kNever;
    } else if (next_ > time) {
      next_ = time;
      advance();
    }
  }

  int64_t next() const { return next_; }
  // Draws the time of the request after `next()`. The gaps are those of a Poisson process.
  void advance() { next_ += nanoseconds(random_.exponential(1 / rate_at(next_))); }

 private:
  // A ramp from nothing starts at this share of its end, or its first gap would outlast it.
  static constexpr double kLeastShare = 0.1;

  double rate_at(int64_t time) const {
    if (time >= ramp_ends_) return last_rate_;
    if (time <= ramp_starts_) return std::max(first_rate_, kLeastShare * last_rate_);
    const double done =
        static_cast<double>(time - ramp_starts_) / static_cast<double>(ramp_ends_ - ramp_starts_);
    return std::max(std::lerp(first_rate_, last_rate_, done), kLeastShare * last_rate_);
  }

  Random random_;
  double first_rate_ = 0;  // at the start of the ramp
  double last_rate_ = 0;   // from its end on
  int64_t ramp_starts_ = 0;
  int64_t ramp_ends_ = 0;
  int64_t next_ = kNever;
};

}  // namespace nearwire::larkspur
