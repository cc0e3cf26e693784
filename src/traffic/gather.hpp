// Asks agents for their samples, all at once.
#pragma once

#include <chrono>
#include <functional>

#include "sockets/flow.hpp"
#include "traffic/view.hpp"

namespace nearwire::traffic {

struct Source {
  std::string name;  // for the case that it does not answer
  std::function<nlohmann::json(std::chrono::milliseconds length)> ask;
};

Source agent_in(const std::filesystem::path& state_folder);
// By the port of its metrics.
Source agent_at(const sockets::Endpoint& endpoint);

// A source that fails is among the view's silent hosts. Throws if all do.
View gather(const std::vector<Source>& sources, std::chrono::milliseconds length);

}  // namespace nearwire::traffic
