// A container's files as its programs will see them, looked at from outside and before its mounts are made.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <memory>
#include <vector>

#include "base/descriptor.hpp"

namespace nearwire::runtime {

// The container chooses its links, so each is followed here, one name at a time, and none leads outside.
class FileTree {
 public:
  // What a path leads to.
  struct Found {
    std::filesystem::path path;              // with no link in it
    std::shared_ptr<base::Descriptor> file;  // opened with O_PATH, or null if it is missing or unknown
    struct stat status = {};
    bool is_noexec = false;
    std::vector<struct stat> folders;  // those that were searched on the way
  };

  explicit FileTree(const std::filesystem::path& root);

  // `source` is empty for anything but a bind mount, and its files are then unknown.
  void mount(const std::filesystem::path& destination, const std::filesystem::path& source, bool is_noexec);

  [[nodiscard]] Found find(const std::filesystem::path& path) const;

 private:
  struct Node {
    std::shared_ptr<base::Descriptor> file;
    bool is_noexec = false;
  };

  std::map<std::filesystem::path, Node> mounts_;  // those that no later one hides
};

}  // namespace nearwire::runtime
