// What the commands that talk to agents have in common.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>
#include <memory>
#include <vector>

#include "base/error.hpp"
#include "control/places.hpp"

namespace nearwire::cli {

// The agents that a command covers: the one named by --state-dir, else the lab's, else the machine's own.
class AgentChoice {
 public:
  explicit AgentChoice(CLI::App& command) {
    command
        .add_option("--state-dir", *folder_,
                    "One agent's state folder (default: the lab's agents, or the machine's)")
        ->envname("NEARWIRE_STATE_DIR");
  }

  [[nodiscard]] std::vector<std::filesystem::path> folders() const {
    return folder_->empty() ? control::state_folders() : std::vector<std::filesystem::path>{*folder_};
  }

  // For a command that changes something, and so must not guess.
  [[nodiscard]] std::vector<std::filesystem::path> certain_folders() const {
    const std::filesystem::path own = control::kMachineStateFolder;
    auto chosen = folders();
    if (chosen.empty()) base::fail("no agent is running in the lab");
    if (folder_->empty() && !control::names_lab() && chosen.front() != own &&
        control::has_running_agent(own)) {
      base::fail(
          "both this machine and a lab have agents: choose with --state-dir {}, or NEARWIRE_LAB=default",
          own.native());
    }
    return chosen;
  }

 private:
  std::shared_ptr<std::string> folder_ = std::make_shared<std::string>();
};

}  // namespace nearwire::cli
