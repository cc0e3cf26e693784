// Walking /proc.
#pragma once

#include <sys/stat.h>

#include <algorithm>
#include <filesystem>
#include <string>
#include <vector>

namespace nearwire::assess {

namespace fs = std::filesystem;

// Processes come and go meanwhile, so an error only ends the list.
inline std::vector<fs::path> entries_of(const fs::path& folder) {
  std::vector<fs::path> entries;
  std::error_code gone;
  for (fs::directory_iterator entry(folder, gone); !gone && entry != fs::directory_iterator();
       entry.increment(gone))
    entries.push_back(entry->path());
  return entries;
}

inline std::vector<fs::path> processes() {
  std::vector<fs::path> folders = entries_of("/proc");
  std::erase_if(folders,
                [](const fs::path& folder) { return std::isdigit(folder.filename().native()[0]) == 0; });
  return folders;
}

inline ino_t inode_of(const fs::path& path) {
  struct stat file {};
  return stat(path.c_str(), &file) == 0 ? file.st_ino : 0;
}

// Programs choose their own names, which must not be able to steer the operator's terminal.
inline std::string printable(std::string name) {
  std::ranges::replace_if(
      name, [](unsigned char letter) { return std::isprint(letter) == 0; }, '?');
  return name;
}

}  // namespace nearwire::assess
