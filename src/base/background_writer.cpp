#include "base/background_writer.hpp"

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::base {

struct BackgroundWriter::Queue {
  struct Content {
    std::string text;
    mode_t mode;
  };
  using Files = std::map<std::filesystem::path, Content>;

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
      lock.unlock();
      std::erase_if(batch, [this](const auto& file) { return write(file.first, file.second); });
      failed = std::move(batch);
      lock.lock();
      is_writing = false;
      changed.notify_all();
    }
  }

  bool write(const std::filesystem::path& path, const Content& content) try {
    base::replace_file(path, {content.text}, content.mode);
    reported.erase(path);
    return true;
  } catch (const std::system_error& error) {
    if (reported.insert(path).second) log::warning("state_not_saved", {{"error", error.what()}});
    return false;
  }

  std::mutex mutex;
  std::condition_variable changed;
  Files waiting;
  bool is_writing = false;
  bool is_closed = false;
  std::set<std::filesystem::path> reported;  // the thread's own: files whose last write failed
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
  const std::lock_guard lock(queue_->mutex);
  queue_->waiting.insert_or_assign(path, Queue::Content{std::move(text), mode});
  queue_->changed.notify_all();
}

bool BackgroundWriter::await_idle(std::chrono::milliseconds limit) {
  std::unique_lock lock(queue_->mutex);
  return queue_->changed.wait_for(lock, limit,
                                  [this] { return queue_->waiting.empty() && !queue_->is_writing; });
}

}  // namespace nearwire::base
