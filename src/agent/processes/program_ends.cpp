#include "agent/processes/program_ends.hpp"

#include <algorithm>
#include <mutex>
#include <unordered_map>

namespace nearwire::agent {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::minutes kKept{10};

struct LastEnds {
  Clock::time_point success = Clock::time_point::min();
  Clock::time_point failure = Clock::time_point::min();
};

struct Record {
  std::mutex mutex;
  std::unordered_map<std::string, LastEnds> vms;
  Clock::time_point tidied;
};

// Threads may still use it while the process exits.
Record& record() {
  static Record& only = *new Record;
  return only;
}

void note(const std::string& vm, Clock::time_point LastEnds::*which) {
  auto& [mutex, vms, tidied] = record();
  const std::lock_guard lock(mutex);
  const Clock::time_point now = vms[vm].*which = Clock::now();
  if (now < tidied + kKept) return;
  tidied = now;
  std::erase_if(vms, [now](const auto& each) {
    return std::max(each.second.success, each.second.failure) + kKept < now;
  });
}

}  // namespace

void note_program_success(const std::string& vm) {
  note(vm, &LastEnds::success);
}

void note_program_failure(const std::string& vm) {
  note(vm, &LastEnds::failure);
}

bool have_programs_succeeded(const std::string& vm, Clock::time_point since) {
  const std::lock_guard lock(record().mutex);
  const auto found = record().vms.find(vm);
  return found != record().vms.end() && found->second.success >= since && found->second.failure < since;
}

}  // namespace nearwire::agent
