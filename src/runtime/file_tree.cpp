#include "runtime/file_tree.hpp"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <climits>
#include <deque>

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;

constexpr int kMostLinks = 40;  // as in the kernel

std::shared_ptr<base::Descriptor> point_at(int folder, const fs::path& name, int flags = 0) {
  base::Descriptor file(openat(folder, name.c_str(), O_PATH | O_CLOEXEC | flags));
  return file ? std::make_shared<base::Descriptor>(std::move(file)) : nullptr;
}

struct stat status_of(const std::shared_ptr<base::Descriptor>& file) {
  struct stat status = {};
  if (file) fstat(file->get(), &status);
  return status;
}

fs::path target_of(const base::Descriptor& link) {
  std::string target(PATH_MAX, 0);
  target.resize(std::max<ssize_t>(readlinkat(link.get(), "", target.data(), target.size()), 0));
  return target;
}

}  // namespace

FileTree::FileTree(const fs::path& root) : mounts_{{"/", {point_at(AT_FDCWD, root)}}} {}

void FileTree::mount(const fs::path& destination, const fs::path& source, bool is_noexec) {
  const fs::path place = find(destination).path;
  if (place.empty()) return;
  std::erase_if(
      mounts_, [&](const auto& each) { return std::ranges::mismatch(place, each.first).in1 == place.end(); });
  mounts_[place] = {point_at(AT_FDCWD, source), is_noexec};
}

// A missing folder is passed through, since the runtime makes those that lead to a mount.
FileTree::Found FileTree::find(const fs::path& path) const {
  Found found;
  found.path = "/";
  std::vector<Node> way{mounts_.at("/")};
  std::deque<fs::path> names(path.begin(), path.end());
  for (int links = 0; !names.empty();) {
    const fs::path name = std::move(names.front());
    names.pop_front();
    if (name == "/") {
      found.path = name;
      way.resize(1);
      continue;
    }
    const Node folder = way.back();
    if (folder.file) found.folders.push_back(status_of(folder.file));
    if (name.empty() || name == "." || (name == ".." && way.size() == 1)) continue;
    if (name == "..") {
      found.path = found.path.parent_path();
      way.pop_back();
      continue;
    }
    const auto mount = mounts_.find(found.path / name);
    const Node next = mount != mounts_.end() ? mount->second
                      : folder.file ? Node{point_at(folder.file->get(), name, O_NOFOLLOW), folder.is_noexec}
                                    : Node{};
    if (S_ISLNK(status_of(next.file).st_mode)) {
      if (++links > kMostLinks) return {};
      const fs::path target = target_of(*next.file);
      names.insert(names.begin(), target.begin(), target.end());
    } else {
      found.path /= name;
      way.push_back(next);
    }
  }
  found.file = way.back().file;
  found.status = status_of(found.file);
  struct statvfs system = {};
  found.is_noexec = way.back().is_noexec || (found.file && fstatvfs(found.file->get(), &system) == 0 &&
                                             (system.f_flag & ST_NOEXEC) != 0);
  return found;
}

}  // namespace nearwire::runtime
