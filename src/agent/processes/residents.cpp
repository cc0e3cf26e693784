#include "agent/processes/residents.hpp"

#include <unistd.h>

#include <chrono>
#include <deque>
#include <memory>
#include <mutex>
#include <unordered_map>
#include <utility>

namespace nearwire::agent {
namespace {

using Clock = std::chrono::steady_clock;

// A tool that enters a VM, such as nsenter, does so as it starts.
constexpr std::chrono::seconds kSettling{1};

struct Sighting {
  ino_t entry;  // of its folder in /proc, which tells it from a later process with its id
  ino_t netns;
  Clock::time_point since;
  bool settled;
};
using Sightings = std::unordered_map<pid_t, Sighting>;

// From the last search, of any VM's thread. GCC 12's atomic shared_ptr does not order a load before a store.
std::mutex sightings_mutex;
std::shared_ptr<const Sightings> last_sightings;

std::shared_ptr<const Sightings> recall_sightings() {
  const std::lock_guard lock(sightings_mutex);
  return last_sightings;
}

void keep_sightings(std::shared_ptr<const Sightings> sightings) {
  const std::lock_guard lock(sightings_mutex);
  last_sightings.swap(sightings);
}

// A search skips kernel threads, which hold no descriptors and are most of an idle machine's processes. The
// result is empty in a PID namespace.
std::set<pid_t> kernel_threads() {
  const Process maker(2);
  if (maker.read("status").find("\nKthread:\t1") == std::string::npos) return {};
  const std::vector<pid_t> threads = maker.children();
  return {threads.begin(), threads.end()};
}

ino_t netns_of(pid_t pid) {
  return locate(pid).value_or(Located{}).netns;
}

// One listing for all who seek heirs. It follows each new id once, whoever asks, so a thousand deaths cost no
// more of that than one does.
class SharedListing {
 public:
  // Adds the namespace's processes, and returns a count of the times that a parent may have been missed.
  uint64_t look(ino_t netns, std::set<pid_t>& tasks) {
    constexpr std::chrono::seconds kLongestUse{10};
    const std::lock_guard lock(mutex_);
    pid_t newest = newest_task();
    if (!listing_ || Clock::now() - made_ > kLongestUse || listing_->earlier_failures != failed_looks() ||
        newest < listing_->newest || newest - listing_->newest > std::ssize(listing_->processes)) {
      listing_.emplace();
      made_ = Clock::now();
      unseen_.clear();
      ++misses_;
      newest = std::max(newest_task(), listing_->newest);
      listing_->newest = std::max(listing_->newest - kBeingBorn, 0);
    } else {
      std::erase_if(unseen_, [this](pid_t task) { return add(task); });
    }
    while (listing_->newest < newest) follow(++listing_->newest);
    for (const Located& process : listing_->processes) {
      if (process.netns == netns) tasks.insert(process.task);
    }
    return misses_;
  }

 private:
  static constexpr pid_t kBeingBorn = 32;  // a process has its id a moment before /proc shows it

  bool add(pid_t task) {
    const auto located = locate(task);
    if (!located) return false;
    if (const auto process = locate(Process(located->task).thread_group()))
      listing_->processes.push_back({process->task, located->netns});
    return true;
  }

  void follow(pid_t task) {
    if (add(task)) return;
    ++misses_;
    unseen_.push_back(task);
    if (std::ssize(unseen_) <= kBeingBorn) return;
    add(unseen_.front());
    unseen_.pop_front();
  }

  std::mutex mutex_;
  std::optional<ProcessListing> listing_;
  Clock::time_point made_;
  std::deque<pid_t> unseen_;  // the last ids that had no process
  uint64_t misses_ = 0;
} shared_listing;

}  // namespace

void ProcessListing::update() {
  pid_t before = std::exchange(newest, newest_task());
  if (newest < before) {
    processes = live_processes();
    return;
  }
  while (before < newest) {
    const auto located = locate(++before);
    if (!located) continue;
    if (const auto process = locate(Process(located->task).thread_group()))
      processes.push_back({process->task, located->netns});
  }
}

Residents::Residents(ino_t netns, const ProcessListing& listing)
    : netns_(netns), earlier_failures_(listing.earlier_failures), newest_(listing.newest) {
  for (const Located& process : listing.processes) {
    if (process.netns == netns) tasks_.insert(process.task);
  }
}

Residents Residents::shared(ino_t netns) {
  Residents residents(netns);
  residents.shared_misses_ = shared_listing.look(netns, residents.tasks_);
  return residents;
}

bool Residents::update() {
  if (shared_misses_) {
    const size_t known = tasks_.size();
    const uint64_t misses = shared_listing.look(netns_, tasks_);
    return std::exchange(*shared_misses_, misses) != misses || tasks_.size() != known;
  }
  const pid_t before = std::exchange(newest_, newest_task());
  if (newest_ < before) return search_machine();
  bool met = false;
  for (pid_t task = before + 1; task <= newest_; ++task) {
    const ino_t netns = consider(task);
    met |= netns == 0 || netns == netns_;
  }
  return met;
}

bool Residents::search_machine() {
  // The host's own processes come and go between namespaces, so they never settle.
  const std::set hosts_own{netns_of(1), netns_of(getppid())};
  const std::set<pid_t> skipped = kernel_threads();
  const auto earlier = recall_sightings();
  const auto now = Clock::now();
  Sightings sightings;
  bool met = false;
  for (const auto& [pid, entry] : all_processes()) {
    if (skipped.contains(pid)) continue;
    Sighting seen{entry, 0, now, false};
    if (earlier && earlier->contains(pid) && earlier->at(pid).entry == entry) seen = earlier->at(pid);
    if (!seen.settled || seen.netns == netns_) {
      const ino_t netns = consider(pid);
      met |= netns == 0 || netns == netns_;
      if (std::exchange(seen.netns, netns) != netns) seen.since = now;
      seen.settled = netns != 0 && now - seen.since > kSettling && !hosts_own.contains(netns);
    }
    sightings.emplace(pid, seen);
  }
  keep_sightings(std::make_shared<const Sightings>(std::move(sightings)));
  return met;
}

ino_t Residents::consider(pid_t task) {
  ++tasks_asked_;
  const auto located = locate(task);
  if (!located) return 0;
  if (located->netns != netns_) return located->netns;
  if (const auto process = locate(Process(located->task).thread_group())) tasks_.insert(process->task);
  return netns_;
}

}  // namespace nearwire::agent
