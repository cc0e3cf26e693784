// /proc is no snapshot. A descriptor can hide from one walk by moving to a process that was already visited
// or not yet listed, or by sitting in a Unix socket's queue. So a walk goes on until no process has been
// born that might be one more, a queued descriptor counts as a holder of everything, and two walks must
// agree.
#include "agent/pairing/holders.hpp"

#include <fmt/format.h>
#include <sys/un.h>

#include <cstring>
#include <map>
#include <set>
#include <unordered_set>

#include "agent/vms/process.hpp"
#include "agent/vms/residents.hpp"
#include "protocol/wire/messages.hpp"

namespace nearwire::agent {
namespace {

using wire::Reason;

constexpr int kMostRounds = 64;
constexpr int kWalks = 2;

bool is_session(const base::Descriptor& socket) {
  sockaddr_un peer{};
  socklen_t size = sizeof peer;
  return getpeername(socket.get(), reinterpret_cast<sockaddr*>(&peer), &size) == 0 && peer.sun_path[0] == 0 &&
         std::strcmp(peer.sun_path + 1, wire::kAgentAddress) == 0;
}

// Grants that wait for an idle guest don't count.
bool has_queued_descriptors(const Process& process, int descriptor) {
  constexpr std::string_view kField = "scm_fds: ";
  const std::string info = process.read(fmt::format("fdinfo/{}", descriptor));
  const size_t field = info.find(kField);
  return field != std::string::npos && info[field + kField.size()] != '0' &&
         !is_session(process.borrow(descriptor));
}

// Counts the descriptors of some sockets, named as in /proc/PID/fd.
class Walk {
 public:
  Walk(Residents& residents, const std::set<std::string>& sockets, const std::set<pid_t>& offerers) {
    for (const auto& socket : sockets) holders_[socket];
    for (const pid_t pid : offerers) visit_with_descendants(pid);
    for (int round = 0; !conclusive_ && round < kMostRounds; ++round) {
      for (const pid_t task : residents.tasks()) visit_with_descendants(task);
      conclusive_ = !residents.update();
    }
    for (const pid_t pid : offerers) {
      for (pid_t above = Process(pid).parent(); above > 1; above = Process(above).parent()) {
        if (visited_.insert(above).second) count(Process(above), false);
      }
    }
  }

  [[nodiscard]] bool held_alone(const std::string& socket, const HolderQuery& query) const {
    return conclusive_ && !in_flight_ &&
           holders_.at(socket) == std::map<pid_t, uint32_t>{{query.pid, query.descriptor_count}};
  }

 private:
  void visit_with_descendants(pid_t first) {
    for (std::vector<pid_t> pending{first}; !pending.empty();) {
      const pid_t pid = pending.back();
      pending.pop_back();
      if (!visited_.insert(pid).second) continue;
      const Process process(pid);
      count(process, true);
      for (const pid_t child : process.children()) pending.push_back(child);
    }
  }

  void count(const Process& process, bool with_queues) {
    process.each_descriptor([&](int descriptor, std::string_view link) {
      if (const auto found = holders_.find(link); found != holders_.end()) {
        ++found->second[process.pid()];
      } else if (with_queues && !in_flight_ && link.starts_with("socket:")) {
        in_flight_ = has_queued_descriptors(process, descriptor);
      }
    });
  }

  std::map<std::string, std::map<pid_t, uint32_t>, std::less<>> holders_;
  std::unordered_set<pid_t> visited_;
  bool conclusive_ = false;
  bool in_flight_ = false;
};

}  // namespace

std::vector<Reason> inspect_holders(ino_t netns, const std::vector<HolderQuery>& queries) {
  std::vector<Reason> verdicts(queries.size(), Reason::kNone);
  std::map<size_t, std::string> doubtful;  // by index in `queries`
  for (size_t i = 0; i < queries.size(); ++i) {
    const auto socket = Process(queries[i].pid).socket_at(queries[i].descriptor);
    doubtful[i] = fmt::format("socket:[{}]", socket ? socket->inode : 0);
  }
  Residents residents(netns);
  for (int round = 0; round < kWalks && !doubtful.empty(); ++round) {
    std::set<std::string> sockets;
    std::set<pid_t> offerers;
    for (const auto& [i, socket] : doubtful) {
      sockets.insert(socket);
      offerers.insert(queries[i].pid);
    }
    const Walk walk(residents, sockets, offerers);
    for (const auto& [i, socket] : doubtful) {
      if (!walk.held_alone(socket, queries[i])) verdicts[i] = Reason::kShared;
    }
    std::erase_if(doubtful, [&](const auto& entry) { return verdicts[entry.first] != Reason::kNone; });
  }
  return verdicts;
}

}  // namespace nearwire::agent
