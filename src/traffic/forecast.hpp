// How many cores rings save on some traffic. journal/forecast.md has the measurements behind the constants.
#pragma once

#include <optional>

#include "traffic/sample.hpp"

namespace nearwire::traffic {

// In cores. A negative saving is a cost.
struct Saving {
  double low = 0;
  double likely = 0;
  double high = 0;

  Saving& operator+=(const Saving& more) {
    return *this = {low + more.low, likely + more.likely, high + more.high};
  }
  Saving operator*(double factor) const { return {low * factor, likely * factor, high * factor}; }
  [[nodiscard]] int decimals() const { return high < 0.1 && low > -0.1 ? 3 : 2; }
  // Such as "0.12 to 0.40".
  [[nodiscard]] std::string text() const;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Saving, low, likely, high)

// One VM's side of the saving. It pays for what it sends and for what it receives, so count both.
class Forecast {
 public:
  // For a VM of which nothing is known.
  Forecast() = default;
  // For one that has that usage while it has so much traffic a second on TCP.
  Forecast(const Usage& usage, const Sent& on_tcp);

  [[nodiscard]] Saving on_rings(const Sent& per_second) const;
  // Nearwire's cost for connections that are too short for rings.
  static Saving of_short_connections(double per_second);

 private:
  std::optional<double> dearness_;  // its kernel's time, over what its traffic usually takes
  bool has_many_threads_ = false;
};

}  // namespace nearwire::traffic
