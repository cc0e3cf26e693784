#include "guest/link/companions.hpp"

#include <sys/stat.h>

#include <span>

#include "guest/sys/lock.hpp"

namespace nearwire::guest {
namespace {

// A clash only forgets a file.
bool was_polled_before(uint64_t inode) {
  static constinit Atomic<uint64_t> inodes[13];
  return inodes[inode % std::size(inodes)].exchange(inode) == inode;
}

}  // namespace

bool Companions::are_common() const {
  WaitState& state = front::this_thread().waits;
  const int number = each_[0].descriptor + 1;
  if (std::exchange(state.last_companion, number) != number) {
    Companions files = *this;
    state.has_common_companion = files.identify() && was_polled_before(files.each_[0].inode);
  }
  return state.has_common_companion;
}

bool Companions::identify() {
  for (Companion& each : std::span(each_, count_)) {
    struct stat file {};
    if (sys(SYS_fstat, each.descriptor, &file) != 0 || !(S_ISFIFO(file.st_mode) || S_ISSOCK(file.st_mode)))
      return false;
    each.device = file.st_dev;
    each.inode = file.st_ino;
  }
  return true;
}

// After a stop, the kernel resumes a poll with its old end, but a ppoll with all the time that it had left.
Companions::Ready Companions::poll_beside(int other, int64_t timeout) const {
  pollfd asked[kMost + 1] = {{other, POLLIN, 0}};
  for (size_t index = 0; index < count_; ++index)
    asked[index + 1] = {each_[index].descriptor, static_cast<short>(each_[index].events), 0};
  TimeLimit limit(timeout);
  const long count = front::block(
      timeout < kMillisecond
          ? call_of(SYS_ppoll, asked, count_ + 1, limit.argument(), nullptr, 0)
          : call_of(SYS_poll, asked, count_ + 1, to_milliseconds(in_whole_milliseconds(timeout))));
  if (count == -EINTR) note_unseen_handler(front::this_thread());
  if (count < 0) return {count != -EINTR && count != kRestart, false};
  const bool other_is_ready = asked[0].revents != 0;
  return {count > (other_is_ready ? 1 : 0), other_is_ready};
}

}  // namespace nearwire::guest
