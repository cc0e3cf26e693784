#include "agent/vms/diag_lock.hpp"

#include <sys/utsname.h>

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <cstring>
#include <future>

namespace nearwire::agent {
namespace {

constexpr std::chrono::milliseconds kPatience{100};

}  // namespace

bool diag_has_one_lock() {
  utsname system{};
  uname(&system);
  return strverscmp(system.release, "6.9") < 0;
}

bool try_diag_lookup(std::function<void()> lookup) {
  // Never destroyed, since that would wait for its thread.
  static auto* const helper = diag_has_one_lock() ? new asio::thread_pool(1) : nullptr;
  static std::future<void> latest;
  if (helper == nullptr) return lookup(), true;
  if (latest.valid() && latest.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return false;
  std::packaged_task<void()> task(std::move(lookup));
  latest = task.get_future();
  asio::post(*helper, std::move(task));
  if (latest.wait_for(kPatience) != std::future_status::ready) return false;
  latest.get();
  return true;
}

}  // namespace nearwire::agent
