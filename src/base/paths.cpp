#include "base/paths.hpp"

#include <string_view>

#include "base/error.hpp"

namespace nearwire::base {

std::filesystem::path own_program() {
  constexpr std::string_view kReplaced = " (deleted)";
  std::string path = std::filesystem::read_symlink("/proc/self/exe");
  if (path.ends_with(kReplaced)) path.resize(path.size() - kReplaced.size());
  return path;
}

std::filesystem::path install_prefix() {
  for (auto folder = own_program(); folder.has_relative_path();) {
    folder = folder.parent_path();
    if (std::filesystem::exists(folder / "bin/nearwire")) return folder;
  }
  fail("no folder above {} holds bin/nearwire", own_program().native());
}

std::filesystem::path nearwire_command() {
  return install_prefix() / "bin/nearwire";
}

std::filesystem::path installed_part(const std::filesystem::path& name) {
  auto path = install_prefix() / "lib/nearwire" / name;
  if (!std::filesystem::exists(path)) fail("{} is missing: build or install Nearwire again", path.native());
  return path;
}

}  // namespace nearwire::base
