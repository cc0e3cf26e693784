#include "agent/local/diag_lock.hpp"

#include <sys/utsname.h>

#include <atomic>
#include <cstring>

#include "base/jobs.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::milliseconds kPatience{100};

}  // namespace

bool diag_has_one_lock() {
  utsname system{};
  uname(&system);
  return strverscmp(system.release, "6.9") < 0;
}

bool try_diag_lookup(std::function<void()> lookup) {
  static const bool may_stall = diag_has_one_lock();
  if (!may_stall) return lookup(), true;
  static const base::JobQueue lookups;
  static std::atomic<int> overdue;
  if (overdue != 0) return false;
  std::future<void> ended = lookups.start(std::move(lookup));
  if (ended.wait_for(kPatience) == std::future_status::ready) return ended.get(), true;
  ++overdue;
  lookups.add([] { --overdue; });
  return false;
}

}  // namespace nearwire::agent
