#pragma once

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>

#include "harness/suite.hpp"

namespace nearwire::differential {

// As `ss -K` does. Neither end's guest is told.
inline void destroy(int socket) {
  sockaddr_in6 ends[2]{};
  socklen_t size = sizeof ends[0];
  must(getsockname(socket, reinterpret_cast<sockaddr*>(&ends[0]), &size), "getsockname");
  must(getpeername(socket, reinterpret_cast<sockaddr*>(&ends[1]), &size), "getpeername");
  struct {
    nlmsghdr header{sizeof(nlmsghdr) + sizeof(inet_diag_req_v2), SOCK_DESTROY, NLM_F_REQUEST, 0, 0};
    inet_diag_req_v2 body{};
  } request;
  request.body.sdiag_family = ends[0].sin6_family;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  id = {ends[0].sin6_port, ends[1].sin6_port, {}, {}, 0, {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}};
  if (ends[0].sin6_family == AF_INET) {
    id.idiag_src[0] = id.idiag_dst[0] = htonl(INADDR_LOOPBACK);
  } else {
    id.idiag_src[3] = id.idiag_dst[3] = htonl(1);
  }
  const int diag = must(::socket(AF_NETLINK, SOCK_DGRAM, NETLINK_SOCK_DIAG), "socket");
  must(send(diag, &request, sizeof request, 0), "send");
  close(diag);
}

}  // namespace nearwire::differential
