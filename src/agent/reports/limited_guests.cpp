#include "agent/reports/limited_guests.hpp"

#include <sys/resource.h>

#include "protocol/wire/mailbox.hpp"

namespace nearwire::agent {

bool has_low_limit(pid_t pid) {
  constexpr rlim_t kLeastLimit = 256;
  rlimit limits{};
  return prlimit(pid, RLIMIT_NOFILE, nullptr, &limits) == 0 && limits.rlim_max < kLeastLimit;
}

bool has_guest_without_mailbox(const Process& process) {
  const std::string maps = process.read("maps");
  const auto has = [&](const char* name) { return maps.find(name) != std::string::npos; };
  return (has("/libnearwire.so") || has("/nearwire-loader")) && !has(wire::kMailboxName);
}

std::vector<Located> LimitedGuests::limited_processes(std::chrono::steady_clock::duration oldest) {
  const std::lock_guard locked(mutex_);
  if (searched_at_ && std::chrono::steady_clock::now() - *searched_at_ < oldest) return limited_;
  limited_.clear();
  for (const Numbered& entry : all_processes()) {
    if (const auto located = has_low_limit(entry.number) ? locate(entry.number) : std::nullopt)
      limited_.push_back(*located);
  }
  searched_at_ = std::chrono::steady_clock::now();
  return limited_;
}

std::unordered_set<std::string> LimitedGuests::files_in(ino_t netns,
                                                        std::chrono::steady_clock::duration oldest) {
  int64_t left = 4096;  // processes and descriptors
  std::unordered_set<std::string> files;
  for (const Located& each : limited_processes(oldest)) {
    if (each.netns != netns || --left <= 0) continue;
    if (const Process process(each.task); has_guest_without_mailbox(process))
      process.each_descriptor([&](int, std::string_view file) { files.emplace(file), --left; }, left);
  }
  return files;
}

}  // namespace nearwire::agent
