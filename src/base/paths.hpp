// Where things are. An installation, a build folder and an unpacked package all have the same shape.
#pragma once

#include <filesystem>

namespace nearwire::base {

// The running program. If an upgrade has replaced it, the path names the new one.
std::filesystem::path own_program();

// The nearest folder above the running program that holds bin/nearwire.
std::filesystem::path install_prefix();

// PREFIX/bin/nearwire.
std::filesystem::path nearwire_command();

// PREFIX/lib/nearwire/NAME. Throws if it is missing.
std::filesystem::path installed_part(const std::filesystem::path& name);

}  // namespace nearwire::base
