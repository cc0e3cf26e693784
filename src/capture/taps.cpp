#include "capture/taps.hpp"

#include <sys/file.h>

#include <algorithm>
#include <condition_variable>
#include <cstring>
#include <functional>
#include <unordered_map>

#include "agent/common/mapped_file.hpp"
#include "agent/common/memory_group.hpp"
#include "agent/processes/process.hpp"
#include "protocol/wire/mailbox.hpp"
#include "protocol/wire/tap.hpp"

namespace nearwire::capture {
namespace {

using namespace std::chrono_literals;
using agent::Process;
using wire::Tap;
using Clock = std::chrono::steady_clock;

// Calls `visit` for each process that has a mailbox, with all its memfds.
void for_each_guest(const std::set<ino_t>& namespaces,
                    const std::function<void(const Process&, ino_t, wire::Mailbox&,
                                             const std::vector<Process::Memfd>&)>& visit) {
  for (const auto& [task, netns] : agent::live_processes()) {
    if (!namespaces.contains(netns)) continue;
    const Process process(task);
    const auto memfds = process.memfds();
    const auto found = std::ranges::find(memfds, wire::kMailboxName, &Process::Memfd::name);
    if (found == memfds.end()) continue;
    const auto mailbox = agent::map_foreign_memfd<wire::Mailbox>(process.open(*found).get());
    if (mailbox && mailbox->wire_version == wire::kVersion) visit(process, netns, *mailbox, memfds);
  }
}

sockets::Endpoint endpoint_of(const sockaddr_in6& name) {
  sockaddr_storage whole{};
  std::memcpy(&whole, &name, sizeof name);
  if (whole.ss_family != AF_INET) whole.ss_family = AF_INET6;
  return sockets::Endpoint::from(whole);
}

bool renew(Tap& tap) {
  const uint64_t until = tap.until.load();
  const uint64_t now = __builtin_ia32_rdtsc();
  return Tap::holds(until, now) && tap.until.replace(until, now + Tap::kLease);
}

// What a guest may record at its own cost, before its tap has been found. Many may share its cgroup.
uint32_t guests_share(const Process& process) {
  return std::clamp<int64_t>(agent::unused_memory(process.read("cgroup")) / 1024, 4096, sizeof(Tap::records));
}

}  // namespace

struct Taps::Attached {
  ino_t netns;
  base::Descriptor file;  // for its lock
  agent::MappedFile<Tap> memory;
  uint64_t read = memory->read.load();
  uint64_t dropped_bytes = 0;
  uint32_t filled = 0;
  uint64_t latest = 0;                                           // counter
  bool is_over = false;                                          // after one more drain
  std::unordered_map<uint64_t, std::array<uint32_t, 2>> next{};  // offsets, by cookie and direction

  // The pages are then charged to this process, and not to a container that may be near its limit.
  void fill(uint64_t wanted) {
    const uint32_t size = wanted < Tap::kCapacity ? wanted : sizeof(Tap::records);
    if (size <= filled || fallocate(file.get(), 0, offsetof(Tap, records), size) != 0) return;
    filled = size;
    if (size > memory->filled.load()) memory->filled.store(size);
  }
};

Taps::Taps(std::set<ino_t> namespaces, Filter filter) : namespaces_(std::move(namespaces)), filter_(filter) {
  search();
  searcher_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex unused;
    std::unique_lock held(unused);
    std::condition_variable_any stopped;
    for (Clock::duration rest = 10ms;
         !stopped.wait_for(held, stop, rest, [&] { return stop.stop_requested(); });) {
      const auto began = Clock::now();
      search();
      rest = std::clamp<Clock::duration>(10 * (Clock::now() - began), 50ms, 500ms);
    }
  });
}

void Taps::stop_searching() {
  if (!searcher_.joinable()) return;
  searcher_ = {};
  search();
}

Taps::~Taps() {
  stop_searching();
  for_each_guest(namespaces_, [](const auto&, ino_t, wire::Mailbox& mailbox, const auto&) {
    mailbox.notices.fetch_and(~wire::kTapNotice);
  });
  // An idle process keeps its tap until its next read or write.
  for (const auto& [inode, tap] : taps_) {
    tap->memory->until.store(0);
    tap->memory->filled.store(0);
    fallocate(tap->file.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offsetof(Tap, records),
              Tap::kCapacity);
  }
}

void Taps::search() {
  Figures found;
  std::set<ino_t> seen;
  for_each_guest(namespaces_,
                 [&](const Process& process, ino_t netns, wire::Mailbox& mailbox, const auto& memfds) {
                   ++found.processes;
                   const auto tap = std::ranges::find(memfds, wire::kTapName, &Process::Memfd::name);
                   if (tap != memfds.end() && attach(netns, tap->inode, process.open(*tap), found)) {
                     seen.insert(tap->inode);
                   } else {
                     mailbox.tap_port.store(filter_.port);
                     mailbox.tap_filled.store(guests_share(process));
                     mailbox.notices.fetch_or(wire::kTapNotice);
                   }
                 });
  const std::lock_guard locked(lock_);
  figures_.processes = found.processes;
  figures_.taken = std::max(figures_.taken, found.taken);
  for (auto& [inode, tap] : taps_) {
    if (tap->is_over) continue;
    const bool has_lapsed = !renew(*tap->memory);
    figures_.lapses += has_lapsed ? 1 : 0;
    tap->is_over = has_lapsed || !seen.contains(inode);
  }
}

bool Taps::attach(ino_t netns, ino_t inode, base::Descriptor file, Figures& found) {
  if (const std::lock_guard locked(lock_); taps_.contains(inode)) return true;
  auto memory = agent::map_foreign_memfd<Tap>(file.get());
  if (!memory) return false;
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) return ++found.taken, false;
  if (!renew(*memory)) return false;
  memory->port.store(filter_.port);
  memory->skips_bytes.store(filter_.skips_bytes ? 1 : 0);
  auto tap = std::make_unique<Attached>(Attached{netns, std::move(file), std::move(memory)});
  if (!filter_.skips_bytes) tap->fill(Tap::kCapacity);
  const std::lock_guard locked(lock_);
  taps_[inode] = std::move(tap);
  return true;
}

void Taps::drain(Attached& tap, std::vector<Transfer>& transfers) {
  constexpr size_t kMostSockets = 1 << 20;
  Tap& memory = *tap.memory;
  const uint64_t written = memory.written.load();
  if (tap.next.size() > kMostSockets) tap.next.clear();
  // A trial taps all of a host's processes, of which most are quiet.
  if (8 * written > tap.filled) tap.fill(16 * written);
  while (written - tap.read - 1 < Tap::kCapacity) {
    const unsigned char* const place = memory.records + tap.read % Tap::kCapacity;
    wire::TapRecord record{};
    std::memcpy(&record, place, sizeof record);
    if (record.kept > record.kMostBytes || (record.kept != 0 && record.kept != record.length)) break;
    const sockets::Flow flow{endpoint_of(record.local), endpoint_of(record.remote)};
    const uint32_t expected =
        std::exchange(tap.next[record.cookie][record.is_write != 0 ? 1 : 0], record.offset + record.length);
    // A tap that a killed reader has left has had another filter.
    if (filter_.port == 0 || flow.local.port == filter_.port || flow.remote.port == filter_.port) {
      transfers.push_back({record.counter, tap.netns, record.cookie, flow, record.is_write != 0,
                           record.has_dialled != 0, record.offset - expected, record.length,
                           std::string(reinterpret_cast<const char*>(place) + sizeof record, record.kept)});
    }
    tap.read += record.span();
  }
  memory.read.store(tap.read = written);
  const uint64_t dropped = memory.dropped_bytes.load();
  figures_.dropped_bytes += dropped - std::exchange(tap.dropped_bytes, dropped);
}

std::vector<Transfer> Taps::take() {
  std::vector<Transfer> transfers;
  const std::lock_guard locked(lock_);
  for (const auto& [inode, tap] : taps_) {
    const size_t first = transfers.size();
    drain(*tap, transfers);
    // A process's own order stands, since a write bears the time at which it began.
    for (size_t index = first; index < transfers.size(); ++index) {
      tap->latest = std::max(tap->latest, transfers[index].counter);
      transfers[index].rank = tap->latest;
    }
  }
  std::erase_if(taps_, [](const auto& each) { return each.second->is_over; });
  std::ranges::stable_sort(transfers, {}, &Transfer::rank);
  return transfers;
}

Taps::Figures Taps::figures() {
  const std::lock_guard locked(lock_);
  return figures_;
}

CounterClock::Reading CounterClock::read() {
  const auto nanoseconds = [](auto time) {
    return std::chrono::nanoseconds(time.time_since_epoch()).count();
  };
  return {__builtin_ia32_rdtsc(), nanoseconds(Clock::now()), nanoseconds(std::chrono::system_clock::now())};
}

int64_t CounterClock::time_of(uint64_t counter) const {
  const double rate = static_cast<double>(latest_.steady - first_.steady) /
                      static_cast<double>(latest_.counter - first_.counter + 1);
  const auto age = static_cast<double>(static_cast<int64_t>(latest_.counter - counter));
  return latest_.wall - static_cast<int64_t>(std::clamp(age * rate, -1e18, 1e18));
}

}  // namespace nearwire::capture
