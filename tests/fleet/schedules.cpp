// Plays random schedules of faults: fleet_schedules [--lives] HOSTS COUNT [FIRST_SEED [THREADS [REPLAYS]]].
// It prints each that breaks a promise, with its seed, and exits with 1 if there was one.
#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <thread>

#include "schedule.hpp"

int main(int argc, char** argv) {
  using namespace nearwire::fleet;
  const bool with_lives = argc > 1 && std::string_view(argv[1]) == "--lives";
  if (with_lives) --argc, ++argv;
  const auto number = [&](int index, uint64_t otherwise) {
    return index < argc ? std::strtoull(argv[index], nullptr, 10) : otherwise;
  };
  const size_t hosts = number(1, 0);
  const uint64_t count = number(2, 0);
  const uint64_t first = number(3, std::random_device()());
  if (hosts < 2 || hosts > 5000 || count == 0) {
    fmt::print(stderr,
               "usage: fleet_schedules [--lives] HOSTS COUNT [FIRST_SEED [THREADS [REPLAYS]]], with 2 to "
               "5000 hosts\n");
    return 2;
  }
  const uint64_t plays = 1 + number(5, 0);
  std::atomic<uint64_t> next = 0;
  std::mutex mutex;
  Findings all;
  size_t broken = 0;
  const auto work = [&] {
    for (uint64_t turn = next++; turn < count * plays; turn = next++) {
      const uint64_t seed = first + turn / plays;
      const Played played =
          play_schedule(hosts, seed, with_lives ? Repertoire::kLives : Repertoire::kFaults, turn % plays);
      const std::lock_guard lock(mutex);
      all.add(played.findings);
      if (played.findings.clean()) continue;
      ++broken;
      fmt::print("seed {}, replay {}\n{}{}\n", seed, turn % plays, played.story, played.findings.breaches());
      std::fflush(stdout);
    }
  };
  {
    std::vector<std::jthread> threads(std::max<uint64_t>(1, number(4, 2)));
    for (std::jthread& thread : threads) thread = std::jthread(work);
  }
  fmt::print(
      "{} schedules of {} hosts from seed {}: {} broke a promise, with {} false resets, {} missed deaths and "
      "{} late "
      "errors.\n{} sockets heard of a death: the slowest after {} ms, and {} after 2 s behind a second "
      "fault.\n"
      "{} were rightly reset in a partition, and {} rightly kept. {} had a dead peer that no agent "
      "remembered.\n",
      count * plays, hosts, first, broken, all.false_resets.size(), all.missed_deaths.size(),
      all.late_errors.size(), all.deaths_heard, all.slowest.count(), all.excused_as_late,
      all.partition_resets, all.kept, all.forgotten);
  return broken == 0 ? 0 : 1;
}
