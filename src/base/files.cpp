#include "base/files.hpp"

#include <fcntl.h>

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
