#pragma once

#include <chrono>
#include <filesystem>
#include <string>

#include "control/protocol.hpp"

namespace nearwire::control {

// A busy host may spread out the seals that a command calls for over so long, and answers afterwards.
inline constexpr std::chrono::seconds kLongestPacedSeals{8};
bool waits_for_seals(const nlohmann::json& request);

// Talks to the agent that owns a state folder. Each call returns when the work is done, and throws the
// agent's error. While the agent is starting or restarting, a call tries again until `patience` is spent.
class Client {
 public:
  explicit Client(std::filesystem::path state_folder,
                  std::chrono::milliseconds patience = std::chrono::seconds(10))
      : state_folder_(std::move(state_folder)), patience_(patience) {}

  // Throws at once unless an agent is running there, and waits only as long as its restart could take.
  static Client if_running(const std::filesystem::path& state_folder);

  // A VM has started on this host. Returns its incarnation.
  uint64_t add(const VmSpec& vm) const;  // NOLINT(modernize-use-nodiscard)
  // The VM is about to leave. On return all its channels are sealed, and the agent maps none of its memory.
  void depart(const std::string& name, const std::string& to_host = {}) const;
  // A VM has migrated to this host. With the name alone, it rolls back a departure.
  void arrive(const VmSpec& vm) const;
  // The VM has stopped or crashed, or, after `depart`, now runs elsewhere.
  void remove(const std::string& name, bool crashed = false) const;
  // The VM has ended in an ordinary way, and its link is gone. Its partners' connections are reset as after a
  // crash. It spares a VM that was named after a CNI attachment, and lives on without it.
  void end(const std::string& name) const;

  // {"host", "pid" (the supervisor), "worker_pid", "totals": {...}, "vms": [{"name", "state", ...}], ...}
  [[nodiscard]] nlohmann::json status() const;

  nlohmann::json call(const std::string& command,  // NOLINT(modernize-use-nodiscard)
                      nlohmann::json arguments = nlohmann::json::object()) const;

 private:
  std::filesystem::path state_folder_;
  std::chrono::milliseconds patience_;
};

}  // namespace nearwire::control
