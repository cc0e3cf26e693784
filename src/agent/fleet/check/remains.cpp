#include "agent/fleet/check/remains.hpp"

#include <sys/stat.h>
#include <unistd.h>

#include "agent/fleet/anchors.hpp"
#include "agent/fleet/transport.hpp"
#include "agent/processes/process.hpp"
#include "base/error.hpp"

namespace nearwire::fleet {
namespace {

// The time at which a process started, in the terms of `steady_now`, at the latest.
Time start_of(const agent::Process& process) {
  timespec boot{};
  clock_gettime(CLOCK_BOOTTIME, &boot);
  const Time uptime = 1s * boot.tv_sec + duration_cast<Time>(1ns * boot.tv_nsec);
  const Time tick = Time(1s) / sysconf(_SC_CLK_TCK);
  return steady_now() - uptime + tick * static_cast<int64_t>(anchor_of(process.thread_group()).started + 1);
}

}  // namespace

Sparing spare_next_run(Time seen_alive) {
  return [seen_alive](int netns, std::vector<const ListedSocket*>& doomed) {
    struct stat file {};
    base::check(fstat(netns, &file), "cannot look at a namespace");
    std::array<std::set<std::string>, 2> held;  // by the elder processes, and by the younger ones
    for (const agent::Located& located : agent::live_processes()) {
      if (located.netns != file.st_ino) continue;
      const agent::Process process(located.task);
      auto& links = held.at(start_of(process) < seen_alive ? 0 : 1);
      process.each_descriptor([&](int, std::string_view link) {
        if (link.starts_with("socket:")) links.emplace(link);
      });
    }
    std::erase_if(doomed, [&](const ListedSocket* socket) {
      // One that waits to be accepted does not say whose listener it has.
      if (socket->inode == 0) return held[0].empty() || !held[1].empty();
      const std::string link = fmt::format("socket:[{}]", socket->inode);
      return !held[0].contains(link) || held[1].contains(link);
    });
  };
}

Sparing spare_other_addresses(const std::vector<AddressKey>& lost) {
  std::set<Address> addresses;
  for (const AddressKey& key : lost) {
    if (!key.address.is_link_local()) addresses.insert(key.address);  // those are of every link
  }
  return [addresses](int /*netns*/, std::vector<const ListedSocket*>& doomed) {
    std::erase_if(
        doomed, [&](const ListedSocket* socket) { return !addresses.contains(socket->flow.local.address); });
  };
}

}  // namespace nearwire::fleet
