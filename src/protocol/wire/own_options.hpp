// Socket options that the guest adds to the kernel's. Without the guest, getsockopt gives ENOPROTOOPT for
// them.
#pragma once

namespace nearwire::wire {

// At the level IPPROTO_TCP. It reads TCP_INFO as the kernel gives it, with no ring bytes added.
inline constexpr int kKernelsTcpInfo = 0x4e57;

}  // namespace nearwire::wire
