#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>
#include <set>

namespace nearwire::sockets {

// One piece of work on a socket at a time, in the whole process.
class Exclusive {
 public:
  explicit Exclusive(uint64_t cookie) : cookie_(cookie) {
    std::unique_lock lock(busy_.mutex);
    busy_.has_shrunk.wait(lock, [this] { return busy_.cookies.insert(cookie_).second; });
  }
  ~Exclusive() {
    const std::lock_guard lock(busy_.mutex);
    busy_.cookies.erase(cookie_);
    busy_.has_shrunk.notify_all();
  }
  Exclusive(const Exclusive&) = delete;
  Exclusive& operator=(const Exclusive&) = delete;

 private:
  struct Busy {
    std::mutex mutex;
    std::condition_variable has_shrunk;
    std::set<uint64_t> cookies;
  };

  // Never destroyed, since threads may still use it while the process exits.
  static Busy& busy() {
    static auto* const busy = new Busy;
    return *busy;
  }

  Busy& busy_ = busy();
  uint64_t cookie_;
};

}  // namespace nearwire::sockets
