// How one worker follows another. Nothing that works is ended until the program on disk has accepted the
// configuration, and the supervisor, which may be of any release, has no say in it.
#pragma once

#include <optional>

#include "agent/daemon/configuration.hpp"
#include "agent/daemon/tether.hpp"

namespace nearwire::agent {

// What `nearwire agent --check` prints. Throws if the configuration is wrong.
nlohmann::json check_configuration(const Invocation& invocation);

// The program on disk, by its own account.
struct Successor {
  nlohmann::json configuration;  // which may have fields that this release lacks
  bool adopts_channels = false;
};

// Runs it, for a few seconds at most. Throws if it cannot run, or refuses the configuration.
// `fleet_address` is the one in use. Another must be the host's.
Successor examine_successor(const Invocation& invocation, const std::string& fleet_address);

// The part of what the supervisor keeps that tells each worker its configuration.
class Succession {
 public:
  // Throws if no earlier worker left a configuration, and the supervisor's settings fail.
  explicit Succession(const Briefing& briefing);

  [[nodiscard]] const Configuration& configuration() const { return configuration_; }
  // Whether an earlier worker has run with it, or at least with its address for metrics.
  [[nodiscard]] bool is_proven() const { return is_proven_; }

  // Only the very next worker tries this one. If that fails to start, the others go back to the present one.
  void propose(nlohmann::json configuration) { proposed_ = std::move(configuration); }
  [[nodiscard]] std::string added_to(nlohmann::json records) const;

 private:
  uint64_t restarts_;
  Configuration configuration_;
  bool is_proven_ = false;
  nlohmann::json proposed_;
};

}  // namespace nearwire::agent
