#include "agent/fleet/anchors.hpp"

#include <sys/syscall.h>

#include <asio/post.hpp>
#include <sstream>

#include "agent/fleet/transport.hpp"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/readiness.hpp"

namespace nearwire::fleet {
namespace {

constexpr int kFieldsBeforeStart = 19;  // in /proc/PID/stat, after the name

bool means_gone(int error) {
  return error == ESRCH || error == ENOENT;
}

// A pidfd, or none if the process is gone. Any other failure throws: it is no evidence of a crash.
base::Descriptor open_process(const Anchor& anchor) {
  base::Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, anchor.pid, 0)));
  // EINVAL: the number now belongs to a thread.
  if (!process && !means_gone(errno) && errno != EINVAL)
    base::fail_errno("cannot watch process {}", anchor.pid);
  return anchor_of(anchor.pid) == anchor ? std::move(process) : base::Descriptor();
}

}  // namespace

Anchor anchor_of(pid_t pid) {
  Anchor anchor{pid, 0};
  if (pid == 0) return anchor;
  try {
    const std::string line = base::read_file(fmt::format("/proc/{}/stat", pid));
    std::istringstream fields(line.substr(line.rfind(')') + 1));
    std::string skipped;
    for (int count = 0; count < kFieldsBeforeStart; ++count) fields >> skipped;
    fields >> anchor.started;
  } catch (const std::system_error& error) {
    if (!means_gone(error.code().value())) throw;
  }
  return anchor;
}

bool has_ended(const Anchor& anchor) {
  if (anchor.pid == 0) return false;
  const base::Descriptor process = open_process(anchor);
  return !process || base::is_readable(process.get());
}

void Anchors::watch(const std::set<Anchor>& anchors) {
  std::erase_if(watched_, [&](const auto& entry) { return !anchors.contains(entry.first); });
  for (const Anchor& anchor : anchors) {
    if (anchor.pid == 0 || watched_.contains(anchor)) continue;
    base::Descriptor process = open_process(anchor);
    auto& stream = watched_.emplace(anchor, loop_).first->second;
    if (process) {
      stream.assign(process.release());
      await_end(anchor);
    } else {
      asio::post(loop_, [this, anchor] { ended_(anchor, kNever); });
    }
  }
  if (last_pulse_ == kNever) keep_watch();
}

void Anchors::await_end(const Anchor& anchor) {
  watched_.at(anchor).async_wait(asio::posix::stream_descriptor::wait_read,
                                 [this, anchor](std::error_code cancelled) {
                                   if (cancelled || !watched_.contains(anchor)) return;
                                   if (!base::is_readable(watched_.at(anchor).native_handle()))
                                     return await_end(anchor);
                                   const Time now = steady_now();
                                   if (now - last_pulse_ >= kStandstill) return ended_(anchor, last_pulse_);
                                   ended_(anchor, now - resumed_ > kAfterStandstill ? kForever : halted_);
                                 });
}

void Anchors::keep_watch() {
  const Time now = steady_now();
  if (last_pulse_ != kNever && now - last_pulse_ >= kStandstill)
    std::tie(halted_, resumed_) = std::pair(last_pulse_, now);
  last_pulse_ = watched_.empty() ? kNever : now;
  if (watched_.empty()) return;
  pulsed_(now);
  pulse_.expires_after(kPulse);
  pulse_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) keep_watch();
  });
}

}  // namespace nearwire::fleet
