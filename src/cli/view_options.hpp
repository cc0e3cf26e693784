// What `traffic` and `advise` have in common: where the view of the fleet comes from.
#pragma once

#include "cli/agent_options.hpp"
#include "traffic/view.hpp"

namespace nearwire::cli {

class ViewChoice {
 public:
  explicit ViewChoice(CLI::App& command);
  ViewChoice(const ViewChoice&) = delete;
  ViewChoice& operator=(const ViewChoice&) = delete;

  // Names the hosts that did not answer on standard error.
  [[nodiscard]] traffic::View take() const;

  std::string rules_file;

 private:
  [[nodiscard]] traffic::View ask_agents() const;

  AgentChoice agents_;
  double seconds_ = 5;
  bool whole_fleet_ = false;
  std::vector<std::string> hosts_;
  std::string file_;
};

}  // namespace nearwire::cli
