// Ring bytes move no sequence number. So CRIU's image of a socket would go on fitting its peer, however much
// the original had moved by ring since, and to restore it would skip or repeat those bytes.
//
// A socket that has been dumped or restored therefore leaves its images behind on TCP before it uses a ring.
// One more byte does that for a reader, which can never fill the gap. A writer ignores acknowledgements of
// bytes that it has not sent, so it must be behind by more than it can send before its first timeout.
#pragma once

#include <linux/tcp.h>
#include <netinet/in.h>

#include <algorithm>

#include "guest/sys/clock.hpp"
#include "guest/sys/kernel.hpp"

namespace nearwire::guest {

// The bytes that one direction must move on TCP before it uses its ring. Under that direction's turn.
class TcpLead {
 public:
  // Each as the count is learnt.
  void begin_reading(int descriptor, uint32_t taken, uint32_t queued) {
    begin(descriptor, taken, queued + 1);
  }
  void begin_writing(int descriptor, uint32_t sent, const tcp_info& info) {
    constexpr uint32_t kSegments = 16;  // the kernel's first window has 10
    begin(descriptor, sent, kSegments * std::max(info.tcpi_snd_mss, info.tcpi_advmss));
  }

  bool is_reached(uint32_t count) {
    if (count - from_ >= bytes_) bytes_ = 0;
    return bytes_ == 0;
  }

  // For a write that goes by TCP for want of the lead. A slow writer's image would be as slow.
  void note_write(uint32_t sent) {
    constexpr uint32_t kSeconds = 8;  // a restored socket's first timeout is 3 s
    const auto now = static_cast<uint32_t>(1 + rough_now() / kSecond);
    if (first_write_in_ == 0) first_write_in_ = now;
    if (now - first_write_in_ >= kSeconds) bytes_ = sent - from_ + 1;
  }

 private:
  // CRIU leaves a queue selected when it ends repair mode, and the kernel answers only if one is.
  void begin(int descriptor, uint32_t count, uint32_t bytes) {
    uint32_t sequence = 0;
    from_ = count;
    bytes_ = get_option(descriptor, IPPROTO_TCP, TCP_QUEUE_SEQ, sequence) ? bytes : 0;
    first_write_in_ = 0;
  }

  uint32_t from_;
  uint32_t bytes_;
  uint32_t first_write_in_;
};

}  // namespace nearwire::guest
