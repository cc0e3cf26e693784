// Small files, read and written whole. Each function throws an error that names the file.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace nearwire::base {

// Adds O_CLOEXEC to `flags`.
Descriptor open_file(const std::filesystem::path& path, int flags, mode_t mode = 0644);

std::string read_file(const std::filesystem::path& path);

// Writes to a file that exists, such as one in /proc or a cgroup.
void write_file(const std::filesystem::path& path, std::string_view text);

// Makes the folder if need be, and keeps other users from listing it, since whoever can open a folder can
// lock it. They still reach its files by name. A shared folder such as /tmp is left as it is.
void make_lockable_folder(const std::filesystem::path& path);

// Readers see the old content or the new, even if the writer is killed.
void replace_file(const std::filesystem::path& path, std::initializer_list<std::string_view> pieces,
                  mode_t mode = 0644);
inline void replace_file(const std::filesystem::path& path, std::string_view text) {
  replace_file(path, {text});
}

}  // namespace nearwire::base
