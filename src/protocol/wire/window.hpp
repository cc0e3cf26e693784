// The window that a socket last announced, which its receive buffer must go on having room for. Linux answers
// packets that find no room by taking the window back, and then disregards their sender's own window until it
// has taken them after all. If that one was shut too, both ends wait for good.
#pragma once

#include <cstdint>

namespace nearwire::wire {

// What TCP_INFO gives. The headers of Linux 6.1 lack its last field. That kernel leaves the field 0, and
// takes no window back.
struct AnnouncedWindow {
  // Whether more than one packet may come. A window that has been used up often keeps a part of one.
  [[nodiscard]] bool is_open() const { return bytes > packet_bytes; }

  uint32_t earlier_fields[5];
  uint32_t packet_bytes;  // tcpi_rcv_mss
  uint32_t later_fields[52];
  uint32_t bytes;  // tcpi_rcv_wnd
};

}  // namespace nearwire::wire
