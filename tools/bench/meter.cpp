#include "bench/meter.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>
#include <map>

#include "lab/cgroup.hpp"

namespace nearwire::bench {
namespace {

constexpr double kMib = 1 << 20;

nlohmann::json status_of(const Rig& rig) {
  return nlohmann::json::parse(rig.nearwire({"status", "--json"}));
}

// Asking for the status keeps a core busy for a while. Requests that it delays are not the path's to answer
// for.
std::optional<Carried> carried_before_start(const Rig& rig) {
  if (!rig.uses(Carrier::kNearwire)) return {};
  const Carried counts = Carried::from(status_of(rig).at("totals"));
  pause_for(Seconds(0.1));
  return counts;
}

}  // namespace

void summarise(Figures& figures, const std::string& name, std::vector<double> values) {
  if (values.empty()) return;
  std::ranges::sort(values);
  figures[name + "_ms"] = values[values.size() / 2];
  figures["worst_" + name + "_ms"] = values.back();
}

double milliseconds_for(const std::function<void()>& work) {
  const auto start = Clock::now();
  work();
  return 1000 * Seconds(Clock::now() - start).count();
}

Carried Carried::from(const nlohmann::json& totals) {
  return {totals.at("shm_bytes"), totals.at("tcp_bytes")};
}

double Carried::ring_share_since(const Carried& before) const {
  const double on_rings = rings - before.rings;
  return on_rings > 0 ? on_rings / (on_rings + tcp - before.tcp) : 0;
}

Meter::Reading::Reading(const Rig& rig) {
  for (const auto& entry : std::filesystem::directory_iterator(rig.lab().cgroup())) {
    const std::string name = entry.path().filename();
    if (name.starts_with("host")) agents += lab::Cgroup(entry).cpu_time();
    if (name.starts_with(kBatchGroup)) batch += lab::Cgroup(entry).cpu_time();
  }
  cgroup = lab::Cgroup(rig.lab().cgroup()).cpu_time() - batch;
  first_vm = lab::Cgroup(rig.lab().cgroup(lab::Vm{0}.name())).cpu_time();
  kernel = kernel_counts(rig.cpus());
  time = Clock::now();
}

Meter::Meter(const Rig& rig, bool asks_agents)
    : rig_(rig),
      carried_(asks_agents ? carried_before_start(rig) : std::nullopt),
      start_(rig),
      end_(start_) {}

void Meter::stop() {
  end_ = Reading(rig_);
}

void Meter::resume() {
  const Reading now(rig_);
  has_resumed_ = true;
  start_.agents += now.agents - end_.agents;
  start_.batch += now.batch - end_.batch;
  start_.first_vm += now.first_vm - end_.first_vm;
  start_.cgroup += now.cgroup - end_.cgroup;
  start_.kernel.idle += now.kernel.idle - end_.kernel.idle;
  start_.kernel.stolen += now.kernel.stolen - end_.kernel.stolen;
  start_.kernel.switches += now.kernel.switches - end_.kernel.switches;
  start_.time += now.time - end_.time;
}

Figures Meter::figures(const larkspur::Report& report) const {
  const double seconds = Seconds(end_.time - start_.time).count();
  const double cgroup = (end_.cgroup - start_.cgroup).count();
  const Seconds stolen = end_.kernel.stolen - start_.kernel.stolen;
  const Seconds not_ours = end_.kernel.idle - start_.kernel.idle + stolen + end_.batch - start_.batch;
  const double busy = std::max(0.0, seconds * static_cast<double>(rig_.cpus().size()) - not_ours.count());
  const double cpu = has_resumed_ ? cgroup : std::max(cgroup, busy);
  const auto requests = static_cast<double>(report.requests);
  Figures figures = Figures::object();
  if (requests > 0) {
    figures["requests_per_cpu_second"] = requests / cpu;
    figures["requests_per_cgroup_second"] = requests / cgroup;
    figures["requests_per_second"] = requests / seconds;
  }
  if (report.retries + report.failed_requests > 0) {
    figures["retries"] = report.retries;
    figures["failed_requests"] = report.failed_requests;
  }
  if (report.bytes > 0) figures["gb_per_second"] = static_cast<double>(report.bytes) / seconds / 1e9;
  figures["cores"] = cpu / seconds;
  figures["cgroup_cores"] = cgroup / seconds;
  figures["busy_cores"] = busy / seconds;
  if (requests > 0)
    figures["switches_per_request"] = (end_.kernel.switches - start_.kernel.switches) / requests;
  if (report.latency.count() > 0) {
    figures["p50_us"] = report.latency.microseconds_at(0.5);
    figures["p99_us"] = report.latency.microseconds_at(0.99);
    figures["p99.9_us"] = report.latency.microseconds_at(0.999);
  }
  // Time that the machine's own host has withheld lengthens the tail on any path.
  figures["stolen_cores"] = stolen.count() / seconds;
  if (rig_.uses(Carrier::kNearwire)) figures["agent_cores"] = (end_.agents - start_.agents).count() / seconds;
  if (carried_) {
    const nlohmann::json status = status_of(rig_);
    figures["ring_percent"] = 100 * Carried::from(status.at("totals")).ring_share_since(*carried_);
    // At the end, on the first host. An older build has none.
    figures["homes"] = status.at("hosts").at(0).value("home_cores", nlohmann::json::array()).size();
  }
  return figures;
}

double Meter::first_vm_cores() const {
  return (end_.first_vm - start_.first_vm) / (end_.time - start_.time);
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
