// How many bytes a socket has given to TCP and taken from it, by the kernel's counters, so that both ends
// agree whoever held the socket before. Erring high on `sent` or low on `taken` only keeps a ring closed.
//
// A restore from a checkpoint restarts the kernel's counters. The agent then records the differences where
// every holder of the socket finds them: in its inode's times (futimens), which nothing else uses.
#pragma once

#include <linux/tcp.h>
#include <sys/stat.h>

#include <cstdint>

namespace nearwire::wire {

// In st_mtim.tv_nsec: st_mtim.tv_sec is to be added to the bytes sent, and st_atim.tv_sec to those received.
// The kernel recycles socket inodes without clearing their times, so the mark depends on the inode's number.
// A socket is stamped when it is first offered.
inline long restored_tag(const struct stat& inode) {
  return static_cast<long>(1 + (inode.st_ino + 500'000'000) % 999'999'999);
}
inline bool is_restored(const struct stat& inode) {
  return inode.st_mtim.tv_nsec == restored_tag(inode);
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
  if (is_restored(inode)) return sequence + inode.st_mtim.tv_sec;
  return surely_dialled || counts_own_syn(info, queued) ? sequence - 1 : sequence;
}

// `unread` is FIONREAD, read while `info.tcpi_bytes_received` stood still, on an established socket.
inline uint64_t bytes_taken(const tcp_info& info, uint32_t unread, const struct stat& inode) {
  return info.tcpi_bytes_received - unread + (is_restored(inode) ? inode.st_atim.tv_sec : 0);
}

}  // namespace nearwire::wire
