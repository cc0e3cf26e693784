// A folder in memory, for the notes that the store has no room for. The supervisor holds it, so it
// outlives a worker. It is a tmpfs that is mounted nowhere, and so ends with the supervisor.
#pragma once

#include <filesystem>

#include "base/descriptor.hpp"

namespace nearwire::sockets {

// For the supervisor, before it has threads. Its later children can use the folder for as long as it keeps
// the result. There is none if the system refuses.
[[nodiscard]] base::Descriptor make_spare_folder();

// For a worker. Empty if there is none.
std::filesystem::path spare_folder();

}  // namespace nearwire::sockets
