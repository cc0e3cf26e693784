// A restored process needs the very library and loader that it had mapped. So its images carry them.
#pragma once

#include <filesystem>

namespace nearwire::runtime {

// `parts` is the folder in which the container has them.
void save_parts(const std::filesystem::path& parts, const std::filesystem::path& images);
// The folder to give the restored container: this installation's if its files are the same, and otherwise one
// that is named after their content, and kept. Images from release 0.4.0 carry none, and get those that the
// upgrade has kept.
std::filesystem::path parts_for(const std::filesystem::path& images);

}  // namespace nearwire::runtime
