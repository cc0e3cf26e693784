#include "bench/pair.hpp"

#include <fmt/format.h>

#include "base/paths.hpp"

namespace nearwire::bench {

Words asker(const Rig& rig, uint64_t seed, const Words& options) {
  Words command{base::installed_part("asker"), "--address=" + kServerVm.ipv4(),
                fmt::format("--port={}", kServerPort), fmt::format("--seed={}", seed)};
  if (rig.uses(Carrier::kQueues)) command.push_back("--memory=" + rig.queue_memory());
  return command + options;
}

Asking::Asking(const Rig& rig, const Words& command, Seconds window, size_t windows)
    : rig_(rig),
      window_(window),
      process_(
          rig.start(kClientVm, command + Words{fmt::format("--warmup={}", std::min(window.count() / 3, 0.5)),
                                               fmt::format("--seconds={}", window.count()),
                                               fmt::format("--windows={}", windows)})) {
  process_->read_line(kStartAndEnd);
  meter_.emplace(rig);
}

Figures Asking::measure() {
  const std::string line = process_->read_line(window_ + kStartAndEnd);
  meter_->stop();
  const larkspur::Report report = nlohmann::json::parse(line);
  verified_bytes_ += report.bytes;
  Figures figures = meter_->figures(report);
  meter_.emplace(rig_);
  return figures;
}

std::unique_ptr<Process> serve_redis(const Rig& rig) {
  return rig.serve(kServerVm, kServerPort,
                   {"redis-server", "--port", std::to_string(kServerPort), "--bind", kServerVm.ipv4(),
                    "--protected-mode", "no", "--save", "", "--dir", rig.folder()});
}

Words redis_options() {
  return {"--protocol=redis", "--size=100", "--connections=50", "--in-flight=50"};
}

}  // namespace nearwire::bench
