// Whether a container's security profiles leave room for Nearwire.
#pragma once

#include <nlohmann/json.hpp>
#include <string_view>

namespace nearwire::runtime {

// Whether a seccomp profile allows all that Nearwire calls before it has tried the filter in a child. That
// trial judges the other calls.
bool allows_trial(const nlohmann::json& seccomp);

// Whether this names no AppArmor profile, or an engine's default. Any other may deny Nearwire's files.
bool is_usual_apparmor(std::string_view profile);

}  // namespace nearwire::runtime
