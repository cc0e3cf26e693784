#include "agent/local/restored.hpp"

#include <fcntl.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "control/checkpoint.hpp"
#include "protocol/wire/positions.hpp"

namespace nearwire::agent {

using sockets::Endpoint;

RestoredSockets::RestoredSockets(uint64_t netns_cookie) : file_(control::restored_file(netns_cookie)) {}

std::optional<RestoredSockets::Lost> RestoredSockets::lost_by(const sockets::Flow& flow, uint32_t sent_from,
                                                              uint32_t received_from) {
  struct stat file {};
  if (stat(file_.c_str(), &file) != 0) return std::nullopt;
  const std::lock_guard lock(mutex_);
  if (const std::pair version(file.st_ino, file.st_mtim.tv_nsec); version_ != version) {
    known_.clear();
    for (const control::SavedConnection each : nlohmann::json::parse(base::read_file(file_))) {
      const auto [sent, received] = each.counters;
      known_[{{Endpoint::parse(each.local), Endpoint::parse(each.remote)}, sent, received}] = {
          sent - each.first_bytes.sent, received - each.first_bytes.received};
    }
    version_ = version;
  }
  const auto found = known_.find({flow, sent_from, received_from});
  return found == known_.end() ? std::nullopt : std::optional(found->second);
}

void RestoredSockets::correct(sockets::Sequences& numbers, const sockets::Flow& flow, const Process& holder,
                              int descriptor, uint64_t inode) {
  const std::optional<Lost> lost =
      lost_by(flow, numbers.unacknowledged - numbers.acknowledged, numbers.expected - numbers.received);
  if (!lost) return;
  // The holder can put any file under that number at any moment.
  const base::Descriptor socket(
      open(fmt::format("/proc/{}/fd/{}", holder.pid(), descriptor).c_str(), O_PATH | O_CLOEXEC));
  struct stat status {};
  if (fstat(socket.get(), &status) != 0 || !S_ISSOCK(status.st_mode) || status.st_ino != inode) return;
  const std::array<timespec, 2> times{timespec{lost->received, 0},
                                      timespec{lost->sent, wire::restored_tag(status)}};
  const std::string path = fmt::format("/proc/self/fd/{}", socket.get());
  if (!wire::is_restored(status) && utimensat(AT_FDCWD, path.c_str(), times.data(), 0) != 0) return;
  numbers.acknowledged += lost->sent;
  numbers.received += lost->received;
}

}  // namespace nearwire::agent
