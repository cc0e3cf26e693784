// Ring bytes move no sequence number. So CRIU's image of a socket would go on fitting its peer, however much
// the original had moved by ring since, and to restore it would skip or repeat those bytes.
//
// A socket that has been dumped or restored therefore leaves its images behind on TCP before it uses a ring.
// One more byte does that for a reader, which can never fill the gap. A writer ignores acknowledgements of
// bytes that it has not sent, so it sends nothing past the window that it had at the dump, however fast it
// is. It must be behind by more than that.
//
// The same goes for a VM that has been saved to a file. Its agent says which sockets were in that.
#pragma once

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

// The bytes that one direction must move on TCP before it uses its ring. Under that direction's turn.
class TcpLead {
 public:
  // As in wire::Attach, before the socket takes that slot. One lead is enough for each restore.
  void note_restore(uint32_t number) {
    if (number == 0 || number == restore_) return;
    restore_ = number;
    is_in_saved_vm_ = true;
  }

  // Each as the count is learnt.
  void begin_reading(int descriptor, uint32_t taken, uint32_t queued) {
    begin(descriptor, taken, queued + 1);
  }
  void begin_writing(int descriptor, uint32_t sent, const tcp_info& info) {
    // A window's end moves back only while the peer is short of memory.
    constexpr uint32_t kUsualWindow = 64 << 10;
    constexpr uint32_t kFin = 1;
    begin(descriptor, sent, std::max(info.tcpi_snd_wnd, kUsualWindow) + kFin + 1);
  }

  bool is_reached(uint32_t count) {
    if (bytes_ != 0 && count - from_ >= bytes_) bytes_ = 0, is_in_saved_vm_ = false;
    return bytes_ == 0;
  }

 private:
  // CRIU leaves a queue selected when it ends repair mode, and the kernel answers only if one is.
  void begin(int descriptor, uint32_t count, uint32_t bytes) {
    uint32_t sequence = 0;
    from_ = count;
    bytes_ = is_in_saved_vm_ || get_option(descriptor, IPPROTO_TCP, TCP_QUEUE_SEQ, sequence) ? bytes : 0;
  }

  uint32_t from_;
  uint32_t bytes_;
  uint32_t restore_;
  bool is_in_saved_vm_;
};

}  // namespace nearwire::guest
