#include "base/background_writer.hpp"

#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::base {
namespace {

using Clock = std::chrono::steady_clock;

void write_padded(const std::filesystem::path& path, std::string text, mode_t mode) try {
  constexpr size_t kLeastPadding = 32768;
  replace_file(path, {text, std::string(kLeastPadding + text.size() / 4, ' ')}, mode);
} catch (const std::system_error&) {
  std::error_code missing;
  const uintmax_t room = file_size(path, missing);
  if (missing || room < text.size()) throw;
  text.resize(room, ' ');
  write_file(path, text);
}

}  // namespace

struct BackgroundWriter::Queue {
  struct Content {
    std::string text;
    mode_t mode;
    bool is_padded = false;
  };
  using Files = std::map<std::filesystem::path, Content>;
  using Errors = std::map<std::filesystem::path, std::string>;

  void run() {
    Files failed;
    std::unique_lock lock(mutex);
    for (bool is_last = false; !is_last;) {
      const auto has_news = [this] { return !waiting.empty() || is_closed; };
      failed.empty() ? changed.wait(lock, has_news)
                     : void(changed.wait_for(lock, std::chrono::seconds(1), has_news));
      is_last = is_closed;
      Files batch = std::exchange(waiting, {});
      batch.merge(failed);  // which leaves out those that have a newer text
      is_writing = true;
      writing_since = Clock::now();
      const uint64_t taken = given;
      Errors now_failing;
      lock.unlock();
      std::erase_if(batch, [&](const auto& file) { return write(file.first, file.second, now_failing); });
      failed = std::move(batch);
      lock.lock();
      errors = std::move(now_failing);
      tried = taken;
      is_writing = false;
      changed.notify_all();
    }
  }

  bool write(const std::filesystem::path& path, const Content& content, Errors& failing) const try {
    content.is_padded ? write_padded(path, content.text, content.mode)
                      : base::replace_file(path, {content.text}, content.mode);
    return true;
  } catch (const std::system_error& error) {
    if (!errors.contains(path)) log::warning("state_not_saved", {{"error", error.what()}});
    failing[path] = error.what();
    return false;
  }

  void add(const std::filesystem::path& path, Content content) {
    const std::lock_guard lock(mutex);
    waiting.insert_or_assign(path, std::move(content));
    ++given;
    changed.notify_all();
  }

  std::mutex mutex;
  std::condition_variable changed;
  Files waiting;
  bool is_writing = false;
  bool is_closed = false;
  Clock::time_point writing_since;
  uint64_t given = 0;  // texts
  uint64_t tried = 0;  // of those
  Errors errors;       // of the files whose last write failed. Only the thread changes it
};

BackgroundWriter::BackgroundWriter() : queue_(std::make_shared<Queue>()) {
  std::thread(&Queue::run, queue_).detach();
}

BackgroundWriter::~BackgroundWriter() {
  const std::lock_guard lock(queue_->mutex);
  queue_->is_closed = true;
  queue_->changed.notify_all();
}

void BackgroundWriter::replace_file(const std::filesystem::path& path, std::string text, mode_t mode) {
  queue_->add(path, {std::move(text), mode});
}

void BackgroundWriter::replace_padded_file(const std::filesystem::path& path, std::string text, mode_t mode) {
  queue_->add(path, {std::move(text), mode, true});
}

std::function<bool()> BackgroundWriter::outcome(const std::filesystem::path& path,
                                                std::chrono::milliseconds limit) const {
  const std::lock_guard lock(queue_->mutex);
  const auto deadline = (queue_->is_writing ? queue_->writing_since : Clock::now()) + limit;
  return [queue = queue_, given = queue_->given, path, deadline] {
    std::unique_lock waiting(queue->mutex);
    const bool is_tried = queue->changed.wait_until(waiting, deadline, [&] { return queue->tried >= given; });
    if (queue->errors.contains(path)) fail("{}", queue->errors.at(path));
    return is_tried;
  };
}

bool BackgroundWriter::await_idle(std::chrono::milliseconds limit) {
  std::unique_lock lock(queue_->mutex);
  return queue_->changed.wait_for(lock, limit,
                                  [this] { return queue_->waiting.empty() && !queue_->is_writing; });
}

}  // namespace nearwire::base
