#include "guest/process/kernel_users.hpp"

#include <linux/bpf.h>
#include <linux/kcm.h>
#include <linux/nbd.h>
#include <linux/netlink.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "guest/guest.hpp"
#include "guest/socket/socket.hpp"
#include "guest/sys/fault_signals.hpp"

namespace nearwire::guest {
namespace {

void pin(int descriptor) {
  const Socket* socket = socket_at(descriptor);
  if (socket != nullptr && !socket->is(State::kListening))
    keep_on_tcp(descriptor, wire::Reason::kRawSystemCalls);
}

// -1 for a bad address.
int number_at(long address) {
  int number = -1;
  return copy_from_outside(&number, pointer<void>(address), sizeof number) ? number : -1;
}

bool is_map_of_sockets(uint32_t map) {
  uint32_t type = 0;  // the first field of bpf_map_info
  bpf_attr request{};
  request.info = {map, sizeof type, static_cast<uint64_t>(word(&type))};
  return sys(SYS_bpf, BPF_OBJ_GET_INFO_BY_FD, &request, sizeof request.info) != 0 ||
         type == BPF_MAP_TYPE_SOCKMAP || type == BPF_MAP_TYPE_SOCKHASH;
}

}  // namespace

void pin_for_ioctl(const Call& call) {
  const auto request = static_cast<uint32_t>(call.arg[1]);
  if (request == NBD_SET_SOCK) pin(static_cast<int>(call.arg[2]));
  if (request == SIOCKCMATTACH) pin(number_at(call.arg[2]));
}

// Each driver has a format of its own, so any word after the header may be a descriptor. A sendmsg to a Unix
// or UDP socket must cost no system call, and these programs all name the kernel's address.
void pin_for_netlink(const Call& call) {
  constexpr size_t kMostBytes = 4096;  // of each segment
  constexpr size_t kMostSegments = 16;
  msghdr message{};
  int protocol = 0;
  if (!copy(&message, pointer<void>(call.arg[1]), sizeof message) ||
      message.msg_namelen != sizeof(sockaddr_nl) ||
      static_cast<sa_family_t>(number_at(word(message.msg_name))) != AF_NETLINK ||
      !get_option(static_cast<int>(call.arg[0]), SOL_SOCKET, SO_PROTOCOL, protocol) ||
      (protocol != NETLINK_GENERIC && protocol != NETLINK_ISCSI)) {
    return;
  }
  iovec segment{};
  for (size_t index = 0; index < std::min(message.msg_iovlen, kMostSegments) &&
                         copy(&segment, message.msg_iov + index, sizeof segment);
       ++index) {
    for (size_t at = index == 0 ? sizeof(nlmsghdr) : 0;
         at + sizeof(int) <= std::min(segment.iov_len, kMostBytes); at += sizeof(int)) {
      pin(number_at(word(segment.iov_base) + static_cast<long>(at)));
    }
  }
}

void pin_for_bpf(const Call& call) {
  bpf_attr request{};
  if (static_cast<int>(call.arg[0]) != BPF_MAP_UPDATE_ELEM ||
      !copy_from_outside(&request, pointer<void>(call.arg[1]), offsetof(bpf_attr, flags))) {
    return;
  }
  const int descriptor = number_at(static_cast<long>(request.value));
  if (socket_at(descriptor) != nullptr && is_map_of_sockets(request.map_fd)) pin(descriptor);
}

}  // namespace nearwire::guest
