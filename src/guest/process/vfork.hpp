// The child of a vfork has its parent's memory, and a descriptor table of its own. So the guest's table does
// not describe it, and the child must never change that table. It costs the parent's rings nothing unless it
// uses a socket, copies it, or takes it through exec.
#pragma once

#include <optional>

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

// Raises the soft limit on descriptors for as long as it exists. A program may lower that below its open
// numbers just before an exec, as Go does.
class RaisedLimit {
 public:
  RaisedLimit();
  ~RaisedLimit();
  RaisedLimit(const RaisedLimit&) = delete;
  RaisedLimit& operator=(const RaisedLimit&) = delete;

 private:
  rlimit programs_{};
};

// Finds the socket behind one of the calling process's descriptors, and keeps it open. The guest's
// calls on a socket use the number that it has in the parent. So in the child of a vfork, that number is made
// to name it for as long as this object exists. With no lock held.
class SocketInUse {
 public:
  explicit SocketInUse(int descriptor);
  ~SocketInUse();
  SocketInUse(const SocketInUse&) = delete;
  SocketInUse& operator=(const SocketInUse&) = delete;

  // Null if it is no socket that the guest follows.
  [[nodiscard]] Socket* get() const { return socket_; }

 private:
  Socket* socket_ = nullptr;
  std::optional<RaisedLimit> room_;
  int borrowed_number_ = -1;
  long displaced_ = -1;  // a copy of what the child had there
  long displaced_flags_ = 0;
};

template <typename Visit>
void for_each_connection_of_child(Visit visit) {
  for (int descriptor = 0; descriptor < descriptor_limit(); ++descriptor) {
    const SocketInUse used(descriptor);
    if (used.get() != nullptr && !used.get()->is(State::kListening)) visit(*used.get());
  }
}

// Before the child sets that limit on its descriptors.
void before_childs_hard_limit(rlim_t limit);

// False if the child's descriptor is not an epoll set that the parent has under that number.
bool lend_if_set(int descriptor);

// Every call of the child's that reaches the guest, apart from exec.
long dispatch_in_vfork_child(const Call& call);

// Before the program closes or replaces a descriptor. If it is a socket's last, another holder may read the
// unread bytes, or write behind the ring's. It begins and ends as
// `await_end_of_loans` does.
void recall_before_close(int descriptor);

// Before the program closes or replaces a descriptor. A child that is at work on its socket has no other
// number for it. With process_lock, which it lets go of while it waits.
void await_end_of_loans(int descriptor);

// In the parent, with process_lock.
void begin_vfork_loan(Thread& thread);
// In the parent, which then has process_lock. If the child was killed, this finishes what it was doing.
void lock_and_end_vfork_loan(Thread& thread);

}  // namespace nearwire::guest
