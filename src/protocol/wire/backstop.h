// What the guest and the agent have agreed with the kernel's hook (src/backstop), in a form that C, C++ and
// assembly all read. Running programs keep the release that they started with, so none of it may change.
#pragma once

// NOLINTBEGIN(modernize-macro-to-enum)

// An 8-byte nop. It follows each `syscall` with which the guest itself reads or writes.
#define BACKSTOP_MARK 0x4e574e5700841f0f
#define BACKSTOP_TEXT(macro) BACKSTOP_QUOTED(macro)
#define BACKSTOP_QUOTED(text) #text

// SA_NOCLDSTOP | SA_NOCLDWAIT, which mean nothing for the hook's two signals. They show that the handler is
// the guest's.
#define BACKSTOP_HANDLER_FLAGS 3
// The hook sends this one where it can, since debuggers pass it on silently, and otherwise SIGBUS.
#define BACKSTOP_QUIET_SIGNAL 33

// Options of getsockopt at the level IPPROTO_TCP. A kernel without the hook knows none of them.
#define BACKSTOP_ASK 0x4e58      // on any socket. The hook answers EALREADY
#define BACKSTOP_GUARD 0x4e59    // the value is a word that is not 0, and stays so while it is to be guarded
#define BACKSTOP_RELEASE 0x4e5a  // with that word, before it is cleared
// On any socket, with a descriptor in place of the value's address. The hook answers EALREADY if nothing else
// refers to that descriptor's file: no other descriptor of any process, none in flight, and no call.
#define BACKSTOP_IS_ALONE 0x4e5b

// The errors by which BACKSTOP_GUARD says that the socket is now guarded.
#define BACKSTOP_GUARDED 114      // EALREADY
#define BACKSTOP_HAS_STRANGER 16  // EBUSY: it has had an unseen call or an outside taker, who may be asleep
#define BACKSTOP_MAY_HAVE_STRANGER 75  // EOVERFLOW: some such call in its VM could not be noted

// A fourth argument of pidfd_getfd, by which the agent takes a guarded socket.
#define BACKSTOP_AGENTS_TAKE 0x4e574147454e5421
// One of close_range, by which the lab's hypervisor empties a copy of a program's table of descriptors.
#define BACKSTOP_HYPERVISORS_CLOSE 0x4e57485950455221

// NOLINTEND(modernize-macro-to-enum)
