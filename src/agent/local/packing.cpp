#include "agent/local/packing.hpp"

#include <algorithm>
#include <map>
#include <mutex>

#include "agent/local/restored.hpp"
#include "agent/local/rousing.hpp"
#include "agent/local/unread_resets.hpp"
#include "agent/processes/residents.hpp"
#include "base/netns.hpp"
#include "sockets/diag.hpp"

namespace nearwire::agent {
namespace {

using control::SavedConnection;
using control::Starts;

// Nothing if a packet was being counted just then, or a segment has been counted twice.
std::optional<uint32_t> syns_counted(const sockets::TcpSocket& socket) {
  const tcp_info& info = socket.info;
  const uint64_t data = info.tcpi_bytes_sent - info.tcpi_bytes_retrans + info.tcpi_notsent_bytes;
  const uint64_t syns = info.tcpi_bytes_acked + socket.unacknowledged - data;
  return syns <= 1 ? std::optional<uint32_t>(syns) : std::nullopt;
}

std::optional<Starts> counters_of(const sockets::TcpSocket& socket) {
  const auto now = sockets::read_sequences(socket.flow, socket.interface);
  if (!now) return std::nullopt;
  return Starts{now->unacknowledged - now->acknowledged, now->expected - now->received};
}

// To count a SYN as a byte only keeps that direction on TCP (protocol/wire/positions.hpp).
std::vector<SavedConnection> connections_in(const Netns& netns) {
  constexpr int kMostListings = 4;
  RestoredSockets restored(netns.cookie);
  const base::NetnsVisit visit(netns.descriptor.get());
  sockets::Diag diag;
  std::vector<SavedConnection> all;
  std::set<uint64_t> saved;
  bool is_whole = false;
  for (int listing = 1; listing <= kMostListings && !std::exchange(is_whole, true); ++listing) {
    for (const sockets::TcpSocket& socket : diag.list(true)) {
      if (socket.state != sockets::State::kEstablished || socket.inode == 0 || saved.contains(socket.cookie))
        continue;
      const std::optional<Starts> counters = counters_of(socket);
      if (!counters) continue;
      const auto lost = restored.lost_by(socket.flow, counters->sent, counters->received);
      const std::optional<uint32_t> syns = lost ? 0 : syns_counted(socket);
      if (counters != counters_of(socket) || (!syns && listing < kMostListings)) {
        is_whole = false;
        continue;
      }
      const auto [sent, received] = lost.value_or(RestoredSockets::Lost{});
      saved.insert(socket.cookie);
      all.push_back({socket.flow.local.text(),
                     socket.flow.remote.text(),
                     socket.inode,
                     {counters->sent - sent + syns.value_or(0), counters->received - received}});
    }
  }
  return all;
}

std::set<pid_t> processes_in(const Netns& netns) {
  Residents residents(netns.inode);
  residents.update();
  return residents.tasks();
}

std::set<pid_t> family_of(pid_t root) {
  std::set<pid_t> tasks;
  for (std::vector<pid_t> left{root}; !left.empty();) {
    const pid_t next = left.back();
    left.pop_back();
    if (const auto located = locate(next); located && tasks.insert(located->task).second)
      std::ranges::copy(Process(next).children(), std::back_inserter(left));
  }
  return tasks;
}

// A search of the machine costs several times as much as the rest of a departure, so an evacuation shares
// one.
std::set<pid_t> processes_lately_in(const Netns& netns) {
  using Clock = std::chrono::steady_clock;
  constexpr std::chrono::milliseconds kListingLasts(250);
  static std::mutex mutex;
  static std::optional<ProcessListing> listing;
  static Clock::time_point listed;
  const std::lock_guard lock(mutex);
  if (!listing || Clock::now() > listed + kListingLasts) {
    listing = ProcessListing();
    listed = Clock::now();
  }
  listing->update();
  return Residents(netns.inode, *listing).tasks();
}

bool holds_lock_on_file(pid_t pid) {
  const Process process(pid);
  bool holds = false;
  process.each_descriptor([&](int descriptor, std::string_view link) {
    if (!holds && link.starts_with('/'))
      holds = process.read("fdinfo/" + std::to_string(descriptor)).find("\nlock:") != std::string::npos;
  });
  return holds;
}

}  // namespace

std::vector<int> detach(const Netns& netns, std::chrono::milliseconds patience, std::atomic<pid_t>& holder) {
  const std::set<pid_t> processes = processes_lately_in(netns);
  std::vector<int> still_tied = detach_processes(processes, Rousing::kUnnoticed, patience);
  holder = flag_unread_resets(processes);
  return still_tied;
}

void flag_late_resets(const Netns& netns) {
  flag_unread_resets(processes_lately_in(netns));
}

control::Checkpoint pack(const Netns& netns, pid_t root, std::chrono::milliseconds patience,
                         std::atomic<pid_t>& holder) {
  const std::set<pid_t> processes = root != 0 ? family_of(root) : processes_in(netns);
  control::Checkpoint made;
  made.still_tied = detach_processes(processes, Rousing::kAnySleeper, patience);
  made.has_own_locks = std::ranges::any_of(processes, holds_lock_on_file);
  made.connections = connections_in(netns);
  holder = flag_unread_resets(processes);
  return made;
}

}  // namespace nearwire::agent
