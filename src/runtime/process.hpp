// A process that is to start in a container, as the OCI runtime specification describes it.
#pragma once

#include <nlohmann/json.hpp>
#include <optional>

#include "runtime/file_tree.hpp"

namespace nearwire::runtime {

// The last value that the process's list has for a variable. `name` ends with its "=".
std::optional<std::string> variable_of(const nlohmann::json& process, std::string_view name);
void set_variable(nlohmann::json& process, std::string_view name, const std::string& value);

enum class WayIn : uint8_t {
  kNone,      // the program is for another processor, or is static and cannot get the loader
  kLibrary,   // the runtime executes the program itself, with the library in LD_PRELOAD
  kLauncher,  // the program needs the loader, and would start just the same if `nearwire run` executed it
};

// The runtime executes with rights that a launcher no longer has, and reports a failure in its own way. So
// any doubt rules kLauncher out. `system` is the "linux" part of the container's configuration.
WayIn way_in(const nlohmann::json& process, const FileTree& files, const nlohmann::json& system);

}  // namespace nearwire::runtime
