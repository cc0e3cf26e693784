// Copies a socket's unread ring bytes for a process that has taken the socket with pidfd_getfd, and so has no
// channel. Their holder need make no call, and may be stopped.
#pragma once

#include "base/descriptor.hpp"

namespace nearwire::agent {

// Answers a wire::Taken on `connection`. `holder` is a pidfd. It looks into that process, so it can block.
void answer_taker(int connection, int socket, int holder);

}  // namespace nearwire::agent
