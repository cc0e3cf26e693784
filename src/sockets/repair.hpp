// Takes a TCP socket apart and puts it together again in place, with TCP_REPAIR. The caller is in the
// socket's network namespace, holds a Guard on its flow, and keeps the socket's other holders away.
#pragma once

#include <linux/tcp.h>
#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>

#include "sockets/flow.hpp"

namespace nearwire::sockets {

// All that a disconnect destroys and the program or its peer could miss.
struct Image {
  struct Urgent {
    size_t offset;  // in `received`, or past its end if the byte provoked a reset and was never queued
    bool unread;    // by MSG_OOB
  };

  int family = 0;
  Flow flow;
  tcp_info info{};
  tcp_repair_window window{};
  uint32_t largest_segment = 0;

  std::string received;       // unread by the program
  uint32_t received_end = 0;  // the sequence number after it
  std::optional<Urgent> urgent;
  bool fin_received = false;
  bool reading_shut = false;

  std::string outgoing;         // unacknowledged by the peer
  uint32_t outgoing_start = 0;  // its sequence number
  size_t unsent = 0;            // the end of it that has never been sent
  bool fin_queued = false;
  bool fin_sent = false;

  bool closed = false;  // by a reset, or by both FINs
  int error = 0;        // pending
};

// The socket's flow, even if it has closed since. One that has been disconnected gets a made-up peer.
Flow flow_of(int socket);

// A closed socket's own flow may be in use again, or in TIME_WAIT, so it is rebuilt on this one.
Flow stand_in(Flow flow);

// Leaves the socket disconnected, with nothing sent to the peer. An `error` makes the image that of a closed
// socket.
Image dismantle(int socket, int error = 0);

void rebuild(int socket, const Image& image);

// Once the Guard is lifted, asks the peer for an acknowledgement, which sets the send queue moving.
void resume(int socket);

// Ends a connection in whatever state the functions above left it.
void abandon(int socket);

}  // namespace nearwire::sockets
