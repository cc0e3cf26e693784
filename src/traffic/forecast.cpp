#include "traffic/forecast.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace nearwire::traffic {
namespace {

// The kernel's usual time at one end of a TCP connection, with the wake-up.
constexpr double kSecondsPerMessage = 16e-6;
constexpr double kSecondsPerByte = 0.2e-9;

// Beyond this the kernel is taken to be busy with something else.
constexpr double kMostDearness = 4;
// With less, a VM's time in the kernel says nothing of its traffic.
constexpr double kLeastCoresToJudge = 0.002;
// Such a program has a thread for each connection, and each must be woken on rings too.
constexpr uint32_t kManyThreads = 40;

// The parts of the kernel's time that rings save.
constexpr Saving kOfMeasuredTime{0.4, 0.9, 1.4};
constexpr Saving kOfUsualTime{0.1, 0.9, 4};
constexpr Saving kWithManyThreads{-0.1, 0.25, 0.7};
constexpr Saving kOfCopying{-0.2, 0.3, 0.7};

constexpr Saving kSecondsPerShortConnection{-12e-6, -5e-6, 0};

}  // namespace

std::string Saving::text() const {
  return fmt::format("{0:.{2}f} to {1:.{2}f}", low + 0.0, high + 0.0, decimals());
}

Forecast::Forecast(const Usage& usage, const Sent& on_tcp)
    : has_many_threads_(usage.threads >= kManyThreads) {
  const double usual = on_tcp.messages * kSecondsPerMessage + on_tcp.bytes * kSecondsPerByte;
  if (usual >= kLeastCoresToJudge && usage.kernel_cores > 0)
    dearness_ = std::min(usage.kernel_cores / usual, kMostDearness);
}

Saving Forecast::on_rings(const Sent& per_second) const {
  const Saving& part = has_many_threads_ ? kWithManyThreads : dearness_ ? kOfMeasuredTime : kOfUsualTime;
  Saving saving = part * (per_second.messages * kSecondsPerMessage);
  saving += kOfCopying * (per_second.bytes * kSecondsPerByte);
  return saving * dearness_.value_or(1);
}

Saving Forecast::of_short_connections(double per_second) {
  return kSecondsPerShortConnection * per_second;
}

}  // namespace nearwire::traffic
