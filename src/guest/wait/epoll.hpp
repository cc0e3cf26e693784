// epoll over rings.
//
// The kernel's set always holds the program's own registrations, with the program's own data, so any process
// may use it. The guest keeps a Watch beside each. A watch is in one of two states:
//
//   The kernel's.  The kernel alone reports it. It keeps its socket's incoming ring shut, so that no byte can
//                  arrive unheard. Every watch starts so, and stays so if anything stands in the way.
//   The guest's.   The guest alone reports it, from the set's ready list. What the kernel says of it is
//                  only a reason to put it on that list.
//
// A set with none of the guest's is on the direct path, unless it must hear of a channel's end: epoll_wait
// goes straight to the kernel. Any other set is mixed. A wait on a mixed set takes the marks in its channels'
// doorbells, puts the marked sockets' watches on the ready list in the order in which their bytes arrived,
// and reports that list before the kernel's events. A peer's end of file takes its place on that list by its
// own time. So a wait's cost follows the ready connections, and not the open ones.
//
//   epoll_ctl.cpp   the program's changes to a set
//   watches.cpp     how a watch changes state
//   scanning.cpp    which doorbells a wait reads
//   ready_list.cpp  from doorbells to events
//   epoll_wait.cpp  the wait itself
//   set_sleep.cpp   what a thread does to a set around a sleep
//   set_bells.cpp   what wakes a thread that sleeps on a set
//   lanes.cpp       which desks a set leaves to other sets
//   sharing.cpp     sets that other processes hold
#pragma once

#include "guest/socket/socket.hpp"

namespace nearwire::guest {

struct EpollSet;

// A set begins with its File. The other folders see nothing else of it.
inline File& as_file(EpollSet& set) {
  return reinterpret_cast<File&>(set);
}
inline EpollSet& as_set(File& file) {
  return reinterpret_cast<EpollSet&>(file);
}

// With no lock held.

// epoll_wait, epoll_pwait and epoll_pwait2. The caller need not have acquired the set.
long ring_epoll_wait(EpollSet& set, const Call& call, Thread& thread);
// Ends a wait that took the direct path, and gave `result` after the set had become mixed.
long finish_direct_wait(const Call& call, long result, Thread& thread);

struct Controlled {
  long result;
  bool is_unheard;  // the target is in the set, and the guest cannot report its rings there
};
// epoll_ctl. `target` is null for a descriptor that the guest does not follow.
Controlled control_epoll(EpollSet& set, File* target, const Call& call);

// The socket's unread bytes are to be reported again, as if they had just arrived.
void repeat_edge(Socket& socket);
// The program is about to have the kernel raise an edge, which must not pass for a reset that was shown
// early.
void expect_new_edge(Socket& socket);

// With process_lock alone.

// Null if there is no memory. The caller enters it in the table of descriptors, and calls `choose_path`.
EpollSet* new_epoll_set();
void choose_path(EpollSet& set);
// For the set's calls to the kernel. The old descriptor is still open.
void change_descriptor(EpollSet& set, int descriptor);
// Once nothing names or uses it.
void free_epoll_set(EpollSet& set);

// Before the program closes the descriptor. A one-shot that only a ring has fired is still armed in the
// kernel, and would fire again once its watch has gone.
void remove_fired_one_shots(int descriptor);
// Before any one of the file's descriptors is closed.
void align_watches(File& file);
// The socket is closing for good. The kernel would keep its registrations while the agent has a descriptor.
void remove_registrations(Socket& socket);
// The file is closing. If another process may hold it, the kernel's registrations can outlive it.
void drop_watches(File& file, bool may_live_on);

// After the process has mapped a channel, left its last, or begun to use a shared set. No socket may ever
// take a slot in that channel.
void listen_for_seals();
// Before the channel's bells are closed.
void forget_channel(Mapping& mapping);
// Closes every private descriptor that waiting has made. The process must have left its channels.
void close_wait_descriptors();
// After that, if the process's bell is still open. Threads that count on a closed bell wake, and do without.
void evict_misplaced_sleepers();
// Whether any socket may have some that the kernel lacks.
bool may_have_unread_bytes();

}  // namespace nearwire::guest
