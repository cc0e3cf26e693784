#pragma once

#include <algorithm>
#include <chrono>
#include <future>
#include <thread>
#include <vector>

namespace nearwire::lab {

using Clock = std::chrono::steady_clock;

// Returns false if `done` is still false after `patience`. Looks often at first, then ever less so.
template <typename Condition>
bool wait_until(Clock::duration patience, const Condition& done) {
  const Clock::time_point start = Clock::now();
  while (!done()) {
    const Clock::duration waited = Clock::now() - start;
    if (waited >= patience) return false;
    const auto pause =
        std::clamp<Clock::duration>(waited / 8, std::chrono::microseconds(20), std::chrono::milliseconds(10));
    std::this_thread::sleep_for(std::min(pause, patience - waited));
  }
  return true;
}

// Calls `work` on each part, several at a time. Waits for all that began, and throws the first failure.
template <typename Part, typename Work>
void for_each_at_once(const std::vector<Part>& parts, const Work& work, size_t most_threads = 16) {
  const size_t threads = std::min(parts.size(), most_threads);
  std::vector<std::future<void>> results;
  for (size_t first = 0; first < threads; ++first) {
    results.push_back(std::async(std::launch::async, [&, first] {
      for (size_t next = first; next < parts.size(); next += threads) work(parts[next]);
    }));
  }
  for (std::future<void>& result : results) result.get();
}

}  // namespace nearwire::lab
