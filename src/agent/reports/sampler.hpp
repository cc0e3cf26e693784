// Says whom each VM talks to, from two listings of its connections that are a few seconds apart. It does
// nothing until somebody asks.
#pragma once

#include "agent/reports/meter.hpp"
#include "traffic/sample.hpp"

namespace nearwire::agent {

class Sampler {
 public:
  using Done = std::function<void(const std::shared_ptr<const traffic::Sample>&)>;

  Sampler(asio::io_context& loop, const Registry& registry, TrafficMeter& meter, std::string host)
      : loop_(loop), registry_(registry), meter_(meter), host_(std::move(host)) {}

  // A caller joins the sample that is under way, if that is as long. A `stranger` has
  // no credentials, so it gets the last sample again while that is recent for what it cost.
  void take(std::chrono::milliseconds length, bool is_stranger, Done done);

 private:
  struct Reading;
  struct Run;

  void read(bool is_last, const std::function<void(const std::shared_ptr<const Reading>&)>& then);
  void finish(const std::shared_ptr<Run>& run, const std::shared_ptr<const Reading>& before,
              const std::shared_ptr<const Reading>& after);

  asio::io_context& loop_;
  const Registry& registry_;
  TrafficMeter& meter_;
  std::string host_;
  Errands looks_{loop_, 8};  // which a VM can hold up
  Errands sums_{loop_};
  std::weak_ptr<Run> newest_;
  std::shared_ptr<const traffic::Sample> last_;
  Clock::time_point last_is_recent_until_;
};

}  // namespace nearwire::agent
