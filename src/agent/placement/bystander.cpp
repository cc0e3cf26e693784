#include "agent/placement/bystander.hpp"

#include <sched.h>

#include <algorithm>
#include <filesystem>

namespace nearwire::agent {
namespace {

// With fewer cores left than this, a busy one could make the agent late.
constexpr uint32_t kFewestCores = 2;

}  // namespace

void Bystander::avoid(std::span<const uint32_t> homes) {
  wire::Cores present;
  if (sched_getaffinity(0, sizeof present, reinterpret_cast<cpu_set_t*>(&present)) != 0) return;
  if (present != taken_) allowed_ = present;

  uint32_t count = 0;
  taken_ = {};
  for (uint32_t core = 0; core < wire::Cores::kMost; ++core) {
    if (!allowed_.has(core) || std::ranges::binary_search(homes, core)) continue;
    taken_.add(core);
    ++count;
  }
  if (count < kFewestCores) taken_ = allowed_;
  if (taken_ == present) return;

  std::error_code failed;
  for (std::filesystem::directory_iterator task("/proc/self/task", failed), end; !failed && task != end;
       task.increment(failed)) {
    sched_setaffinity(std::stoi(task->path().filename()), sizeof taken_,
                      reinterpret_cast<const cpu_set_t*>(&taken_));
  }
}

}  // namespace nearwire::agent
