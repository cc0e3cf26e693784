#include "chaos/census.hpp"

#include <fmt/format.h>

#include <fstream>

#include "channel/layout.hpp"
#include "control/client.hpp"
#include "lab/agents.hpp"

namespace nearwire::chaos {
namespace {

using namespace std::chrono_literals;

int64_t count_mappings(pid_t process, const std::string& memfd) {
  std::ifstream maps(fmt::format("/proc/{}/maps", process));
  int64_t count = 0;
  for (std::string line; std::getline(maps, line);)
    count += line.find("/memfd:" + memfd) != std::string::npos ? 1 : 0;
  return count;
}

}  // namespace

int64_t count_descriptors(pid_t process) {
  return std::distance(std::filesystem::directory_iterator(fmt::format("/proc/{}/fd", process)), {});
}

Figures count_agents(const lab::Lab& lab) {
  Figures figures;
  if (!lab.plan().agents) return figures;
  for (const lab::Host host : lab.hosts()) {
    // Before the question, whose own connection would be counted.
    const pid_t worker = lab::agent_pid(lab, host);
    figures["agents.descriptors"] += count_descriptors(worker);
    figures["agents.memfd_mappings"] += count_mappings(worker, "");
    const nlohmann::json totals = control::Client(lab.agent_folder(host)).status().at("totals");
    for (const char* name : {"shm_memory_bytes", "shm_connections"})
      figures[name] += totals.at(name).get<int64_t>();
  }
  return figures;
}

Figures count_programs(const std::vector<pid_t>& processes) {
  int64_t mappings = 0;
  for (const pid_t process : processes) mappings += count_mappings(process, channel::kMemfdPrefix);
  return {{"programs.channel_mappings", mappings}};
}

void AgentWatch::sample() {
  for (const lab::Host host : lab_.hosts()) {
    nlohmann::json status;
    try {
      status = control::Client(lab_.agent_folder(host), 100ms).status();
    } catch (const std::exception&) {
      continue;
    }
    peak_memory_ = std::max(peak_memory_, status.at("totals").at("shm_memory_bytes").get<int64_t>());
    workers_[host.number].insert(status.at("worker_pid").get<pid_t>());
  }
}

}  // namespace nearwire::chaos
