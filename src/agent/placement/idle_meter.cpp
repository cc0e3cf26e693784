#include "agent/placement/idle_meter.hpp"

#include <unistd.h>

#include <cstdio>
#include <sstream>
#include <utility>

#include "base/files.hpp"
#include "protocol/wire/home.hpp"

namespace nearwire::agent {

const std::vector<double>& IdleMeter::measure() {
  const auto now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> elapsed = now - std::exchange(measured_at_, now);
  idle_seconds_.resize(wire::Cores::kMost);
  shares_.resize(wire::Cores::kMost);

  std::istringstream text(base::read_file("/proc/stat"));
  std::string line;
  std::getline(text, line);  // the sum over all cores
  while (std::getline(text, line)) {
    unsigned core = 0;
    double idle = 0;
    double waiting_for_disk = 0;
    double stolen = 0;
    constexpr const char* kFormat = "cpu%u %*s %*s %*s %lf %lf %*s %*s %lf";
    // NOLINTNEXTLINE(cert-err34-c): the kernel wrote these numbers
    if (std::sscanf(line.c_str(), kFormat, &core, &idle, &waiting_for_disk, &stolen) != 4) break;
    if (core >= wire::Cores::kMost) break;
    const double seconds = (idle + waiting_for_disk + stolen) / static_cast<double>(sysconf(_SC_CLK_TCK));
    const double before = std::exchange(idle_seconds_[core], seconds);
    if (before == 0) continue;
    const double share = (seconds - before) / elapsed.count();
    if (readings_ == 1) shares_[core] = share;
    smooth(shares_[core], share);
  }
  ++readings_;
  return shares_;
}

}  // namespace nearwire::agent
