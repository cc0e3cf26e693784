#include "agent/processes/traffic_class.hpp"

#include <fmt/format.h>

#include <atomic>
#include <chrono>
#include <fstream>
#include <mutex>
#include <optional>
#include <sstream>

namespace nearwire::agent {
namespace {

using Clock = std::chrono::steady_clock;

bool has_controller(const std::string& list) {
  return ("," + list + ",").find(",net_cls,") != std::string::npos;
}

// Nothing if the controller has no hierarchy.
std::optional<std::string> group_of(const std::string& process) {
  std::ifstream lines(fmt::format("/proc/{}/cgroup", process));
  for (std::string number, list, group; getline(getline(getline(lines, number, ':'), list, ':'), group);) {
    if (has_controller(list)) return group;
  }
  return std::nullopt;
}

// Most hosts have no such hierarchy, and are asked only once a second.
std::optional<std::string> own_group() {
  static std::atomic<Clock::time_point> has_none_until;
  if (Clock::now() < has_none_until.load()) return std::nullopt;
  std::optional<std::string> group = group_of("self");
  if (!group) has_none_until = Clock::now() + std::chrono::seconds(1);
  return group;
}

// A host may have thousands of mounts, so the answer is kept for a while.
std::string hierarchy() {
  static std::mutex mutex;
  static auto& known = *new std::string;  // a job may outlast `main`
  static Clock::time_point known_until;
  const std::lock_guard lock(mutex);
  if (Clock::now() < known_until) return known;
  known_until = Clock::now() + std::chrono::seconds(10);
  known.clear();
  std::ifstream mounts("/proc/self/mounts");
  for (std::string line, device, folder, type, options; known.empty() && getline(mounts, line);) {
    std::istringstream(line) >> device >> folder >> type >> options;
    if (type == "cgroup" && has_controller(options)) known = folder;
  }
  return known;
}

std::string class_in(const std::filesystem::path& file) {
  std::string number;
  std::ifstream(file) >> number;
  return number;
}

}  // namespace

TrafficClass::TrafficClass(pid_t process) {
  const std::optional<std::string> own = own_group();
  const std::optional<std::string> theirs = own ? group_of(std::to_string(process)) : std::nullopt;
  if (!own || !theirs || theirs == own) return;
  const auto file_of = [root = hierarchy()](const std::string& group) {
    return root + group + "/net_cls.classid";
  };
  if (class_in(file_of(*theirs)) != class_in(file_of(*own))) file_ = file_of(*theirs);
}

void TrafficClass::put_back() const {
  if (file_.empty()) return;
  if (const std::string number = class_in(file_); !number.empty()) std::ofstream(file_) << number;
}

}  // namespace nearwire::agent
