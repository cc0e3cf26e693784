#pragma once

namespace nearwire::guest {

// The agent looks for a socket's other holders in its VM alone. So a socket that is passed over `carrier`, a
// Unix socket, stays on TCP unless the process at the other end is known to be in this network namespace.
// Inside the guest, with no lock held, after `adopt` or `prepare_to_pass`.
void bar_if_passed_beyond_vm(int descriptor, int carrier);

}  // namespace nearwire::guest
