// Writes state files on a thread of its own, so that a slow, full or frozen disk holds up nothing else.
//
// Only the newest text of each file waits, so the queue is no longer than the list of files. A write that
// fails is logged once, and tried again every second until it succeeds or a newer text takes its place.
#pragma once

#include <chrono>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

namespace nearwire::base {

class BackgroundWriter {
 public:
  BackgroundWriter();
  // Does not wait: the thread tries what is queued once more, and then ends.
  ~BackgroundWriter();
  BackgroundWriter(const BackgroundWriter&) = delete;
  BackgroundWriter& operator=(const BackgroundWriter&) = delete;

  // Like base::replace_file, but returns at once. Any thread may call it.
  void replace_file(const std::filesystem::path& path, std::string text, mode_t mode = 0644);
  // The same for a text that blanks may follow. They keep room on the disk, so that the file can be
  // overwritten in place once the disk is full.
  void replace_padded_file(const std::filesystem::path& path, std::string text, mode_t mode);
  // Returns a function for any thread. It waits until the file's newest text has been tried, and throws if
  // that failed. It returns false once the disk has been stalled for `limit`.
  [[nodiscard]] std::function<bool()> outcome(const std::filesystem::path& path,
                                              std::chrono::milliseconds limit) const;
  // Waits until every write so far has been tried. False if that takes longer than `limit`.
  bool await_idle(std::chrono::milliseconds limit);

 private:
  struct Queue;

  std::shared_ptr<Queue> queue_;
};

}  // namespace nearwire::base
