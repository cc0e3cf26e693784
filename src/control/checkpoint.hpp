// What Nearwire keeps beside CRIU's images, so that a restored VM is the same VM to the fleet, and its
// connections can take rings again. Only root can write the images, so no program has a hand in any of it.
//
// A pair is proved by the numbers at which its two streams began (sockets/sequences.hpp). A restore restarts
// the kernel's counters, so those numbers are read before the dump, and travel with the images.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>

#include "base/descriptor.hpp"
#include "control/client.hpp"
#include "control/enrolments.hpp"

namespace nearwire::control {

// For how long the partners of a checkpointed VM keep their connections, unless it is given another time.
// TCP's own retransmissions give up after about as long.
inline constexpr std::chrono::seconds kUsualMove{900};
inline constexpr std::chrono::seconds kLongestMove = std::chrono::days(365);

// A sequence number for each direction of a socket.
struct Starts {
  uint32_t sent = 0;
  uint32_t received = 0;

  bool operator==(const Starts&) const = default;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Starts, sent, received)

struct SavedConnection {
  std::string local;
  std::string remote;
  uint32_t inode = 0;  // by which CRIU names the socket's image
  Starts first_bytes;
  Starts counters{};  // where the restored socket's begin. CRIU's image says
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(SavedConnection, local, remote, inode, first_bytes, counters)

// The answer to the command `checkpoint`.
struct Checkpoint {
  uint64_t incarnation = 0;
  std::vector<std::string> addresses;
  std::vector<SavedConnection> connections;
  bool has_own_locks = false;   // its programs hold file locks, besides Nearwire's on their sockets
  std::vector<int> still_tied;  // processes that could not be made to let go of their channels
  bool has_tenant = false;      // that an operator has given it
  std::string tenant;
  int64_t order_stamp = 0;  // see agent::Declaration::serial

  // Nothing if the images were made without Nearwire. Throws if the file is damaged.
  static std::optional<Checkpoint> read(const std::filesystem::path& images);
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Checkpoint, incarnation, addresses, connections,
                                                has_own_locks, still_tied, has_tenant, tenant, order_stamp)

// Throws unless the list is empty.
void expect_detached(const std::vector<int>& still_tied);

// Departs the VM that the request `vm` names, before CRIU dumps it into `images`.
Checkpoint prepare_checkpoint(const Client& agent, const nlohmann::json& vm,
                              const std::filesystem::path& images, std::chrono::seconds limit);

// If that has failed. The images get only the operator's tenant, from the agent's exported records.
void prepare_unheard_checkpoint(const std::filesystem::path& state_folder, const Enrolment& container,
                                const std::filesystem::path& images);

// For a VM that runs on after its dump, before it returns to rings. Their bytes move no sequence number, so
// the dumped sockets would go on fitting their peers, however much they had missed. This moves all numbers in
// the images alike, so that only the connections with both ends in them still fit.
void outdate_connections(const std::filesystem::path& images);

// After CRIU has restored the images in `netns`. It needs no running agent.
void note_restore(const Checkpoint& checkpoint, const std::filesystem::path& images,
                  const std::filesystem::path& netns);

// A runtime holds the result while it dumps or restores a container in that namespace, and the programs that
// it starts inherit it. So the agent can tell when all have ended, even if they were killed or it was away.
base::Descriptor mark_runtime_at_work(uint64_t netns_cookie);
bool is_runtime_at_work(uint64_t netns_cookie);

// So that the VM's end is not taken for a crash, though no agent has heard of the dump, or the VM has gone on
// for other containers. `holder` is the container's.
void note_dump(uint64_t netns_cookie, const std::string& holder, std::chrono::seconds limit);
// When the container runs in that namespace again. A restore may have given it a new id.
void forget_dump(uint64_t netns_cookie, const std::string& holder, bool is_restored);
// 0 if there was none, or its time is up.
std::chrono::milliseconds time_left_after_dump(uint64_t netns_cookie);

// Where `note_restore` leaves the agent a list of SavedConnections.
std::filesystem::path restored_file(uint64_t netns_cookie);

}  // namespace nearwire::control
