#include "bench/meter.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <map>

#include "control/places.hpp"
#include "control/status.hpp"
#include "lab/cgroup.hpp"

namespace nearwire::bench {
namespace {

constexpr double kMib = 1 << 20;

Carried carried(const Rig& rig) {
  if (rig.path() != Path::kNearwire) return {};
  return Carried::from(control::combined_status(control::state_folders()).at("totals"));
}

}  // namespace

Carried Carried::from(const nlohmann::json& totals) {
  return {totals.at("shm_bytes"), totals.at("tcp_bytes")};
}

double Carried::ring_share_since(const Carried& before) const {
  const double on_rings = rings - before.rings;
  return on_rings > 0 ? on_rings / (on_rings + tcp - before.tcp) : 0;
}

Meter::Reading::Reading(const Rig& rig)
    : idle(idle_time(rig.cpus())), cgroup(lab::Cgroup(rig.lab().cgroup()).cpu_time()) {}

Meter::Meter(const Rig& rig) : rig_(rig), carried_(carried(rig)), start_(rig), end_(start_) {}

void Meter::stop() {
  end_ = Reading(rig_);
}

Figures Meter::figures(const larkspur::Report& report) const {
  const double seconds = Seconds(end_.time - start_.time).count();
  const double cgroup = (end_.cgroup - start_.cgroup).count();
  // Idle time comes in hundredths of a second, so a nearly idle rig could seem to use less than its cgroup.
  const double cpu =
      std::max(cgroup, seconds * static_cast<double>(rig_.cpus().size()) - (end_.idle - start_.idle).count());
  const auto requests = static_cast<double>(report.requests);
  Figures figures = Figures::object();
  if (requests > 0) {
    figures["requests_per_cpu_second"] = requests / cpu;
    figures["requests_per_cgroup_second"] = requests / cgroup;
    figures["requests_per_second"] = requests / seconds;
  }
  if (report.bytes > 0) figures["gb_per_second"] = static_cast<double>(report.bytes) / seconds / 1e9;
  figures["cores"] = cpu / seconds;
  figures["cgroup_cores"] = cgroup / seconds;
  if (report.latency.count() > 0) {
    figures["p50_us"] = report.latency.microseconds_at(0.5);
    figures["p99_us"] = report.latency.microseconds_at(0.99);
    figures["p99.9_us"] = report.latency.microseconds_at(0.999);
  }
  if (rig_.path() == Path::kNearwire)
    figures["ring_percent"] = 100 * carried(rig_).ring_share_since(carried_);
  return figures;
}

double shared_mib(const Rig& rig) {
  std::map<ino_t, blkcnt_t> files;
  for (const pid_t pid : rig.processes()) {
    std::ifstream maps(fmt::format("/proc/{}/maps", pid));
    for (std::string line; std::getline(maps, line);) {
      if (line.find("/memfd:") == std::string::npos) continue;
      const std::string mapping = fmt::format("/proc/{}/map_files/{}", pid, line.substr(0, line.find(' ')));
      struct stat file {};
      if (stat(mapping.c_str(), &file) == 0) files[file.st_ino] = file.st_blocks;
    }
  }
  double bytes = 0;
  for (const auto& [inode, blocks] : files) bytes += 512 * static_cast<double>(blocks);
  return bytes / kMib;
}

Figures memory_figures(const Rig& rig) {
  double table_bytes = 0;
  for (const pid_t pid : rig.processes()) {
    std::ifstream status(fmt::format("/proc/{}/status", pid));
    for (std::string line; std::getline(status, line);) {
      if (line.starts_with("VmPTE:")) table_bytes += 1024 * std::stod(line.substr(line.find(':') + 1));
    }
  }
  return {{"shared_mib", shared_mib(rig)}, {"page_tables_mib", table_bytes / kMib}};
}

}  // namespace nearwire::bench
