// How many bytes a socket has given to TCP and taken from it, by the kernel's counters, so that both ends
// agree whoever held the socket before. Erring high on `sent` or low on `taken` only keeps a ring closed.
//
// A hand-back or a restore restarts the kernel's counters. The agent then records the differences where every
// holder of the socket finds them: in its inode's times (futimens), which nothing else uses.
#pragma once

#include <linux/tcp.h>
#include <sys/stat.h>

#include <cstdint>

namespace nearwire::wire {

// In st_mtim.tv_nsec: st_mtim.tv_sec is to be added to the bytes sent, and st_atim.tv_sec to those received.
// The kernel recycles socket inodes without clearing their times, so the mark depends on the inode's number.
inline long rebased_tag(const struct stat& inode) {
  return static_cast<long>(1 + inode.st_ino % 999'999'999);
}

// The same for a socket that CRIU has restored. It is stamped when it is first offered.
inline long restored_tag(const struct stat& inode) {
  return static_cast<long>(1 + (inode.st_ino + 500'000'000) % 999'999'999);
}
inline bool is_restored(const struct stat& inode) {
  return inode.st_mtim.tv_nsec == restored_tag(inode);
}
inline bool has_differences(const struct stat& inode) {
  return inode.st_mtim.tv_nsec == rebased_tag(inode) || is_restored(inode);
}

// In st_atim.tv_nsec: the latest attempt at a hand-back and how far it is, for a holder that has no answer
// because the agent died, or the guest that asked. The agent stamps kBusy, and only then checks that the
// guest is still there. So a stamp that has not changed once either is dead means that the socket stays
// untouched.
enum class Phase { kDropped, kBusy, kDone, kFailed };
inline constexpr uint32_t kLastAttempt = 1'000'000'000 / 4 - 1;
// For how long a guest waits while there is no agent, or the stamp stays kBusy.
inline constexpr int kHandBackPatienceSeconds = 5;

inline long hand_back_stamp(const struct stat& inode) {
  return inode.st_atim.tv_nsec;
}
inline long stamp_of(uint32_t attempt, Phase phase) {
  return attempt * 4L + static_cast<long>(phase);
}
inline Phase phase_of(long stamp) {
  return static_cast<Phase>(stamp % 4);
}

// `queued` is SIOCOUTQ, read while `info.tcpi_bytes_acked` stood still, on an established socket.
//
// The end that connected counts its SYN as acknowledged. The counters of data alone give that away, unless a
// segment that the VM's own queue dropped has been counted twice.
inline bool counts_own_syn(const tcp_info& info, uint32_t queued) {
  const uint64_t data = info.tcpi_bytes_sent - info.tcpi_bytes_retrans + info.tcpi_notsent_bytes;
  return data + 1 == info.tcpi_bytes_acked + queued;
}

inline uint64_t bytes_sent(const tcp_info& info, uint32_t queued, const struct stat& inode,
                           bool surely_dialled = false) {
  const uint64_t sequence = info.tcpi_bytes_acked + queued;
  if (has_differences(inode)) return sequence + inode.st_mtim.tv_sec;
  return surely_dialled || counts_own_syn(info, queued) ? sequence - 1 : sequence;
}

// `unread` is FIONREAD, read while `info.tcpi_bytes_received` stood still, on an established socket.
inline uint64_t bytes_taken(const tcp_info& info, uint32_t unread, const struct stat& inode) {
  return info.tcpi_bytes_received - unread + (has_differences(inode) ? inode.st_atim.tv_sec : 0);
}

}  // namespace nearwire::wire
