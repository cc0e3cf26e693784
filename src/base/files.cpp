#include "base/files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/error.hpp"

namespace nearwire::base {
namespace {

void write_all(const Descriptor& file, const std::filesystem::path& path, std::string_view text) {
  while (!text.empty()) {
    text.remove_prefix(check(write(file.get(), text.data(), text.size()), "cannot write {}", path.native()));
  }
}

}  // namespace

Descriptor open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  return Descriptor(check(open(path.c_str(), flags | O_CLOEXEC, mode), "cannot open {}", path.native()));
}

std::string read_file(const std::filesystem::path& path) {
  const Descriptor file = open_file(path, O_RDONLY);
  std::string text;
  std::array<char, 16384> buffer;
  while (const ssize_t size =
             check(read(file.get(), buffer.data(), buffer.size()), "cannot read {}", path.native())) {
    text.append(buffer.data(), size);
  }
  return text;
}

void write_file(const std::filesystem::path& path, std::string_view text) {
  write_all(open_file(path, O_WRONLY), path, text);
}

void make_lockable_folder(const std::filesystem::path& path) {
  constexpr mode_t kListing = S_IRGRP | S_IROTH;
  const std::filesystem::path folder = (absolute(path) / "").parent_path();
  create_directories(folder.parent_path());
  if (mkdir(folder.c_str(), S_IRWXU | S_IXGRP | S_IXOTH) == 0) return;
  if (errno != EEXIST) fail_errno("cannot make {}", folder.native());
  if (!is_directory(folder)) fail("{} is not a folder", folder.native());
  // A read-only disk refuses the change, which is no reason to stop.
  if (struct stat old{};
      stat(folder.c_str(), &old) == 0 && (old.st_mode & kListing) != 0 && (old.st_mode & S_ISVTX) == 0)
    chmod(folder.c_str(), old.st_mode & ALLPERMS & ~kListing);
}

void replace_file(const std::filesystem::path& path, std::initializer_list<std::string_view> pieces,
                  mode_t mode) {
  const std::filesystem::path draft = path.native() + ".new";
  const Descriptor file = open_file(draft, O_WRONLY | O_CREAT | O_TRUNC, mode);
  try {
    for (const std::string_view piece : pieces) write_all(file, draft, piece);
    std::filesystem::rename(draft, path);
  } catch (const std::system_error&) {
    unlink(draft.c_str());
    throw;
  }
}

}  // namespace nearwire::base
