// What was done to the lab, and what was measured from outside the programs. A timeline is a file with one
// JSON object a line, so that other tools can add the faults that they cause. Times are Unix nanoseconds.
//
//   {"fault": KIND, "begin": T, "end": T, "addresses": [...]}   with "at", "port", "note", "others", "queue"
//   {"census": "start" | "end", "figures": {NAME: N, ...}}        each must end no higher than it started
//   {"placed": {"address", "host", "at"}}                         a VM runs there, until it moves again
//   {"granted": {"host", "at", "bytes", "budget"}}                a sample of a host's shared memory
//   {"larkspur": {"verified": N, "wrong": N, "failed": N}}
//   {"unanswered": {"address", "requests", "oldest_ms", "waiting_for": [...]}}   by Larkspur, after the
//   faults
//   {"memory": {"peak": N, "budget": N}}                          a host's shared memory, when it was fullest
//   {"observed": {NAME: N, ...}}                                  reported, and not judged
//   {"socket": {"local", "remote", "at", "unread", "unacked", "retry"}}   of a stalled connection
//   {"trouble": TEXT, "at": T}                                    a command failed, or a program died
//   {"finish": T}                                                 every connection should have ended by now
#pragma once

#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/descriptor.hpp"
#include "chaos/record.hpp"

namespace nearwire::chaos {

inline constexpr char kTimelineExtension[] = ".timeline";

enum class FaultKind {
  kMigration,
  kBrokenMigration,  // cut short by a crash
  kPause,            // a migration whose blackout is long enough to excuse a delay
  kVmCrash,
  kHostCrash,
  kVmStop,
  kVmStart,
  kProgramKill,
  kAgentKill,
  kAgentPause,
  kPartition,  // `addresses` are cut off from all others, or from `others` if there are any
  kLoss,
  kQueue,     // a host's link is slow, and has a deep queue
  kSplit,     // two hosts lose each other, and a third hears both
  kAgentCut,  // a host's own link is cut, and its VMs' links are not
  kClockStep,
  kLogStall,
  kDiskStall,  // of a host's state folder
  kFullDisk,
  kVmStall,  // a VM holds the locks of some sockets
  kMemoryLimit,
  kRlimits,
  kLateAnnouncement,  // a VM runs after a migration, and the lab has yet to tell an agent of it
};

const char* name_of(FaultKind kind);

// So much of any short migration excuses no late error.
inline constexpr Time kUsualMigration = 200 * kMillisecond;

// Packets between two addresses came out of a queue at about this time.
struct Crossing {
  Time at = 0;
  uint32_t from = 0;
  uint32_t to = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Crossing, at, from, to)

// What passed through a host's slow link.
struct QueueLog {
  int host = 0;
  bool outward = false;
  Time longest_wait = 0;
  std::vector<Crossing> crossings{};  // in order
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(QueueLog, host, outward, longest_wait, crossings)

struct Fault {
  FaultKind kind = FaultKind::kMigration;
  Interval during;                  // it took effect wholly within this
  std::vector<uint32_t> addresses;  // of the VMs that it hit
  Time at = 0;                      // of a crash, if known more exactly than `during.begin`
  uint32_t port = 0;                // of a killed program's listener
  std::string note{};
  std::vector<uint32_t> others{};
  std::optional<QueueLog> queue{};

  [[nodiscard]] bool hits(uint32_t address) const;
  [[nodiscard]] bool parts(uint32_t one, uint32_t other) const;
  [[nodiscard]] bool is_crash() const { return kind == FaultKind::kVmCrash || kind == FaultKind::kHostCrash; }
  [[nodiscard]] bool is_move() const {
    return kind == FaultKind::kMigration || kind == FaultKind::kBrokenMigration || kind == FaultKind::kPause;
  }
};

// What the kernel said of one end of a connection whose caller was waiting long.
struct SocketState {
  Time at = 0;
  uint32_t unread = 0;
  uint32_t unacked = 0;
  Time retry = 0;  // when it will send again the packets that are in flight, if any are
};

// What one Larkspur process still had in hand, long after the faults and its load had ended.
struct Unanswered {
  std::string address;
  int64_t requests = 0;
  int64_t oldest_ms = 0;                 // known only in a gateway
  std::vector<std::string> waiting_for;  // addresses
};

using Figures = std::map<std::string, int64_t>;

struct Timeline {
  std::vector<Fault> faults;                                                  // in order of their beginnings
  std::map<std::pair<Endpoint, Endpoint>, std::vector<SocketState>> sockets;  // by local and remote
  std::map<uint32_t, std::map<Time, int>> places;  // for each address, its host from each moment
  std::map<int, std::map<Time, double>> granted;   // for each host, the share of its budget at each moment
  std::vector<Unanswered> unanswered;
  Figures at_start;
  Figures at_end;
  Figures larkspur;
  Figures observed;
  std::vector<std::pair<int64_t, int64_t>> memory;  // peak and budget
  std::vector<std::string> troubles;
  Time finish = 0;

  // Adds a file's lines. Figures of several files are summed; of those observed, the highest is kept.
  void read(const std::filesystem::path& path);
};

// For any thread.
class TimelineWriter {
 public:
  explicit TimelineWriter(const std::filesystem::path& path);

  void add(const Fault& fault);
  void add(const nlohmann::json& line);
  void place(uint32_t address, int host);
  void trouble(const std::string& what);

 private:
  base::Descriptor file_;
};

}  // namespace nearwire::chaos
