// What `status` and `ss` show. The loop only notes what a report needs, and a job makes it.
#pragma once

#include <nlohmann/json.hpp>

#include "agent/reports/meter.hpp"

namespace nearwire::agent {

// Returns a job for any thread, which keeps no channel mapped while it waits.
std::function<nlohmann::json()> report_figures(const Broker& broker, const RunningTotals& totals);

// The text of a JSON array.
std::string report_connections(const std::string& vm, const std::vector<ListedConnection>& connections);

}  // namespace nearwire::agent
