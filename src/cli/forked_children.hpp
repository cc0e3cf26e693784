// A forked child calls the agent only once a connection is worth rings, since a session would cost a short
// one too much. Until then the agent takes it for a program outside Nearwire, as it does one whose limit on
// open files leaves no room for a session. The command can afford a search of /proc, as the agent's loop
// cannot.
#pragma once

#include <nlohmann/json.hpp>

namespace nearwire::cli {

// The function below needs no other connections, and changes none.
bool may_be_of_forked_child(const nlohmann::json& connection);

// Corrects the reasons in a list from control::combined_connections.
void explain_forked_children(nlohmann::json& connections);

}  // namespace nearwire::cli
