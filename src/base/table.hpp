// Texts by key, in a file that a change only appends to. A process that is killed loses no change that has
// returned. The file belongs in memory, since each call waits for it and none syncs it.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <string_view>

#include "base/descriptor.hpp"

namespace nearwire::base {

// The file has room set aside, and a twin into which it is compacted. So changes are stored even on a full
// file system, until the rows outgrow that room. They are then only remembered, until `repair` finds more.
class Table {
 public:
  using Rows = std::map<std::string, std::string, std::less<>>;

  // Reads the file, if there is one, as far as its records are whole.
  explicit Table(std::filesystem::path path);
  // The same rows, for somebody who leaves the file alone.
  static Rows rows_in(const std::filesystem::path& path);

  [[nodiscard]] const Rows& rows() const { return rows_; }
  // An empty text takes the row out.
  void put(const std::string& key, std::string text);
  // All in one step.
  void replace(Rows rows);

  // Writes the file anew if it lacks a change, or has been deleted.
  void repair();
  // Why the file lacks a change. Empty if it has them all.
  [[nodiscard]] const std::string& failure() const { return failure_; }
  // It grows with each change.
  [[nodiscard]] uint64_t version() const { return version_; }

  // The file, which keeps the rows even if it is deleted. Each rewriting puts another in its place.
  [[nodiscard]] int descriptor() const { return file_.get(); }
  void after_rewriting(std::function<void()> call) { rewritten_ = std::move(call); }

 private:
  void rewrite();

  std::filesystem::path path_;
  Descriptor file_;
  Rows rows_;
  size_t size_ = 0;  // of the file's records, which zeros follow
  size_t room_ = 0;  // the file's whole size
  uint64_t version_ = 0;
  std::string failure_;
  std::function<void()> rewritten_;
};

}  // namespace nearwire::base
