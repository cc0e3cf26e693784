#include "chaos/census.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <fstream>
#include <mutex>

#include "base/files.hpp"
#include "base/netns.hpp"
#include "control/client.hpp"
#include "lab/agents.hpp"
#include "lab/wait.hpp"
#include "protocol/channel/layout.hpp"
#include "sockets/diag.hpp"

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

void keep_evidence_of_leak(pid_t process, const std::filesystem::path& folder) {
  if (count_mappings(process, channel::kMemfdPrefix) == 0) return;
  const std::filesystem::path proc = fmt::format("/proc/{}", process);
  std::ofstream file(folder / fmt::format("{}.leak", process));
  file << std::ifstream(proc / "cmdline").rdbuf() << '\n' << std::ifstream(proc / "maps").rdbuf();
  for (const auto& thread : std::filesystem::directory_iterator(proc / "task"))
    file << std::ifstream(thread.path() / "syscall").rdbuf();
}

void examine_stalls(const lab::Lab& lab, const std::vector<End>& ends, TimelineWriter& timeline) {
  std::map<std::string, std::set<sockets::Flow>> flows_by_address;
  for (const End& end : ends) {
    if (end.role != Role::kCaller || end.established == 0 || now() - end.waiting_since() < 3 * kSecond)
      continue;
    const sockets::Flow flow{sockets::Endpoint::parse(to_string(end.local)),
                             sockets::Endpoint::parse(to_string(end.remote))};
    flows_by_address[to_string(end.local.address)].insert(flow);
    flows_by_address[to_string(end.remote.address)].insert(flow.reversed());
  }
  for (const lab::Vm vm : lab.vms()) {
    const auto flows = flows_by_address.find(vm.ipv4());
    if (flows == flows_by_address.end()) continue;
    std::vector<sockets::TcpSocket> all;
    try {
      all = base::in_netns(base::open_file(lab.netns(vm.name()), O_RDONLY).get(),
                           [] { return sockets::Diag().list(true); });
    } catch (const std::system_error&) {
      continue;  // it has crashed
    }
    for (const sockets::TcpSocket& socket : all) {
      if (!flows->second.contains(socket.flow)) continue;
      // The kernel's timers may be an eighth late.
      const Time timeout = Time{socket.info.tcpi_rto} * 1000 / 8 * 9;
      // Pacing sets the timer later than the timeout alone would.
      const Time by_timer = socket.resend_in_ms > 0 ? now() + socket.resend_in_ms * kMillisecond : 0;
      const Time retry = std::max(by_timer, now() - socket.info.tcpi_last_data_sent * kMillisecond + timeout);
      timeline.add({{"socket",
                     {{"local", socket.flow.local.text()},
                      {"remote", socket.flow.remote.text()},
                      {"at", now()},
                      {"unread", socket.unread},
                      {"unacked", socket.unacknowledged},
                      {"retry", socket.info.tcpi_unacked > 0 ? retry : 0}}}});
    }
  }
}

void AgentWatch::sample() {
  std::mutex mutex;
  lab::for_each_at_once(lab_.hosts(), [&](lab::Host host) {
    nlohmann::json status;
    try {
      status = control::Client(lab_.agent_folder(host), 1s).status();
    } catch (const std::exception&) {
      return;
    }
    const std::lock_guard lock(mutex);
    const MemoryUse use{status.at("totals").at("shm_memory_bytes"), status.at("budget_bytes")};
    peak_memory_ = std::max(peak_memory_, use.bytes);
    const auto share = [](MemoryUse each) {
      return static_cast<double>(each.bytes) / static_cast<double>(each.budget);
    };
    fullest_ = std::ranges::max(fullest_, use, {}, share);
    timeline_.add({{"granted",
                    {{"host", host.number},
                     {"at", now()},
                     {"bytes", status.at("granted_bytes")},
                     {"budget", status.at("budget_bytes")}}}});
    workers_[host.number].insert(status.at("worker_pid").get<pid_t>());
  });
}

}  // namespace nearwire::chaos
