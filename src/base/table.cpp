#include "base/table.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstdio>
#include <utility>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::base {
namespace {

constexpr size_t kRoom = 256 << 10;

// The sizes of the key and the text on one line, and then the two with a space between them on the next.
std::string record_of(std::string_view key, std::string_view text) {
  return fmt::format("{} {}\n{} {}\n", key.size(), text.size(), key, text);
}

bool take_size(std::string_view& rest, size_t& size) {
  const auto [end, error] = std::from_chars(rest.begin(), rest.end(), size);
  if (error != std::errc() || end == rest.end()) return false;
  rest = {end + 1, rest.end()};
  return size < rest.size();
}

// Stops at a record that was cut short, which ends in a zero.
void parse(std::string_view content, Table::Rows& rows) {
  for (std::string_view rest = content;;) {
    size_t key = 0;
    size_t text = 0;
    if (!take_size(rest, key) || !take_size(rest, text) || rest.size() < key + text + 2 ||
        rest[key + text + 1] != '\n')
      return;
    const std::string name(rest.substr(0, key));
    text == 0 ? void(rows.erase(name)) : void(rows[name] = rest.substr(key + 1, text));
    rest.remove_prefix(key + text + 2);
  }
}

size_t size_of(const Descriptor& file) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 ? status.st_size : 0;
}

void write_at(const Descriptor& file, std::string_view bytes, size_t offset,
              const std::filesystem::path& path) {
  errno = ENOSPC;  // for a short write
  if (pwrite(file.get(), bytes.data(), bytes.size(), offset) != std::ssize(bytes))
    fail_errno("cannot write {}", path.native());
}

// It gets the room if the file system has that.
Descriptor open_with_room(const std::filesystem::path& path, size_t room) {
  Descriptor file = open_file(path, O_WRONLY | O_CREAT, S_IRUSR | S_IWUSR);
  if (const size_t size = size_of(file); size < room && fallocate(file.get(), 0, size, room - size) != 0)
    std::ignore = ftruncate(file.get(), size);
  return file;
}

}  // namespace

Table::Table(std::filesystem::path path) : path_(std::move(path)), rows_(rows_in(path_)) {
  rewrite();
}

Table::Rows Table::rows_in(const std::filesystem::path& path) {
  Rows rows;
  if (exists(path)) parse(read_file(path), rows);
  return rows;
}

void Table::put(const std::string& key, std::string text) {
  const auto known = rows_.find(key);
  if (known == rows_.end() ? text.empty() : known->second == text) return;
  const std::string record = record_of(key, text);
  text.empty() ? void(rows_.erase(known)) : void(rows_[key] = std::move(text));
  ++version_;
  // After a gap, a later change would be read without the earlier one.
  if (failure_.empty() && size_ + record.size() <= room_ &&
      pwrite(file_.get(), record.data(), record.size(), size_) == std::ssize(record)) {
    size_ += record.size();
  } else {
    rewrite();
  }
}

void Table::replace(Rows rows) {
  rows_ = std::move(rows);
  ++version_;
  rewrite();
}

void Table::repair() {
  struct stat file {};
  if (!failure_.empty() || (fstat(file_.get(), &file) == 0 && file.st_nlink == 0)) rewrite();
}

void Table::rewrite() try {
  std::string content;
  for (const auto& [key, text] : rows_) content += record_of(key, text);
  const size_t size = content.size();
  const size_t wanted = 2 * size + kRoom;
  const std::filesystem::path twin_path = path_.native() + ".twin";
  create_directories(path_.parent_path());
  Descriptor twin = open_with_room(twin_path, wanted);
  content.resize(std::max(size, size_of(twin)));
  write_at(twin, content, 0, twin_path);
  open_file(path_, O_WRONLY | O_CREAT, S_IRUSR | S_IWUSR);
  check(renameat2(AT_FDCWD, twin_path.c_str(), AT_FDCWD, path_.c_str(), RENAME_EXCHANGE), "cannot replace {}",
        path_.native());
  file_ = std::move(twin);
  size_ = size;
  room_ = content.size();
  if (rewritten_) rewritten_();
  open_with_room(twin_path, wanted);
  failure_.clear();
} catch (const std::system_error& error) {
  if (std::exchange(failure_, error.what()).empty()) log::warning("state_not_saved", {{"error", failure_}});
}

}  // namespace nearwire::base
