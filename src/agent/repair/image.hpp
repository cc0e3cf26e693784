// All that a disconnect destroys in a TCP socket, and the program or its peer could miss.
#pragma once

#include <linux/tcp.h>
#include <sys/socket.h>

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

// The part of fixed size.
struct Outline {
  struct Urgent {
    size_t offset;  // in `received`, or past its end if the byte provoked a reset and was never queued
    bool unread;    // by MSG_OOB
  };

  int family = 0;
  Flow flow;
  uint8_t state = 0;
  uint8_t options = 0;  // as tcpi_options
  uint8_t send_scale = 0;
  uint8_t receive_scale = 0;
  tcp_repair_window window{};
  uint32_t largest_segment = 0;

  bool has_received_end = false;  // not before the first look
  uint32_t received_end = 0;      // the sequence number after `received`
  std::optional<Urgent> urgent;
  bool fin_received = false;
  bool reading_shut = false;

  uint32_t outgoing_start = 0;  // the sequence number of `outgoing`
  size_t unsent = 0;            // the end of it that has never been sent
  bool fin_queued = false;
  bool fin_sent = false;

  bool closed = false;  // by a reset, or by both FINs
  int given_error = 0;  // if not 0, the image is that of a socket that has failed with it
  int error = 0;        // pending
};

struct Image : Outline {
  std::string received;  // unread by the program
  std::string outgoing;  // unacknowledged by the peer
};

Endpoint local_end_of(int socket);
bool is_wildcard(const Address& address);

// The socket's flow, even if it has closed since. One that has been disconnected gets a made-up peer.
Flow flow_of(int socket);

// A closed socket's own flow may be in use again, or in TIME_WAIT, so it is rebuilt on this one.
Flow stand_in(Flow flow);

// Completes an image that has its flow, its given error and the bytes that come before the receive queue. The
// caller holds a Guard on the flow, and keeps the socket's other holders away.
//
// Urgent data forces it to take bytes out of the socket. It calls `keep` first, and can be made again from
// the image as it was then. A pending error is only guessed.
void take_image(int socket, Image& image, const std::function<void()>& keep);

// Takes the pending error out of the socket. False if the guess was right.
bool take_error(int socket, Image& image);

}  // namespace nearwire::sockets
