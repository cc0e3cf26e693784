// Larkspur's reports, and the end of its part in a run.
#include <csignal>
#include <fstream>

#include "base/error.hpp"
#include "chaos/workload.hpp"
#include "lab/wait.hpp"

namespace nearwire::chaos {
namespace {

using namespace std::chrono_literals;
using nlohmann::json;

// What all the lives of one VM's Larkspur have printed.
struct Log {
  explicit Log(const std::filesystem::path& path) {
    std::ifstream file(path);
    for (std::string line; std::getline(file, line);) {
      const json report = json::parse(line, nullptr, false);
      if (report.contains("requests")) reports.push_back(report);
      if (report.contains("unanswered")) backlog = report;
      wrong += line.find(": wrong ") != std::string::npos ? 1 : 0;
    }
  }

  std::vector<json> reports;
  json backlog = json::object();  // its last answer to SIGURG
  int64_t wrong = 0;
};

json unanswered_in(lab::Vm vm, const json& report) {
  std::vector<std::string> callees;
  for (const int number : report.at("waiting_for")) callees.push_back(lab::Vm{number}.ipv4());
  return {{"address", vm.ipv4()},
          {"requests", report.at("unanswered")},
          {"oldest_ms", report.at("oldest_ms")},
          {"waiting_for", callees}};
}

}  // namespace

std::filesystem::path Workload::larkspur_log(lab::Vm vm) const {
  return settings_.folder / "logs" / (vm.name() + ".larkspur");
}

// A service may take another request after it was seen idle. If that one hangs, its gateway is never idle.
void Workload::wind_up_larkspur(Time patience) {
  if (settings_.larkspur_connections == 0) return;
  std::vector<lab::Vm> busy = lab_.vms();
  std::erase_if(busy, [&](lab::Vm vm) { return find(vm, topology()) == 0; });  // a trouble already
  for (const Time deadline = now() + patience; !busy.empty() && now() < deadline;) {
    for (const lab::Vm vm : busy) {
      if (const pid_t process = find(vm, topology())) kill(process, SIGURG);
    }
    sleep_until(now() + kSecond);
    std::erase_if(busy,
                  [&](lab::Vm vm) { return Log(larkspur_log(vm)).backlog.value("unanswered", -1) == 0; });
  }
  for (const lab::Vm vm : busy) {
    const json backlog = Log(larkspur_log(vm)).backlog;
    backlog.empty() ? timeline_.trouble(fmt::format("Larkspur in {} did not answer SIGURG", vm.name()))
                    : timeline_.add({{"unanswered", unanswered_in(vm, backlog)}});
  }
}

void Workload::have_larkspur_report() const {
  for (const lab::Vm vm : lab_.vms()) {
    try {
      if (const pid_t process = find(vm, topology())) kill(process, SIGWINCH);
    } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the VM is down
    }
  }
}

// A wrong message is logged at once. A life that crashes loses the other counts since its last report.
void Workload::finish_larkspur() {
  if (settings_.larkspur_connections == 0) return;
  for (const lab::Vm vm : lab_.vms()) {
    if (const pid_t process = find(vm, topology())) kill(process, SIGTERM);
  }
  Figures counts{{"verified", 0}, {"wrong", 0}, {"failed", 0}};
  for (const lab::Vm vm : lab_.vms()) {
    if (!lab::wait_until(10s, [&] { return find(vm, topology()) == 0; })) {
      timeline_.trouble(fmt::format("Larkspur in {} did not end at SIGTERM", vm.name()));
    }
    const Log log(larkspur_log(vm));
    counts["wrong"] += log.wrong;
    for (const json& report : log.reports) {
      counts["verified"] += report.at("requests").get<int64_t>();
      counts["failed"] += report.at("failed_requests").get<int64_t>();
    }
  }
  timeline_.add({{"larkspur", counts}});
}

}  // namespace nearwire::chaos
