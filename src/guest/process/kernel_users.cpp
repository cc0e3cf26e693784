#include "guest/process/kernel_users.hpp"

#include <linux/bpf.h>
#include <linux/kcm.h>
#include <linux/nbd.h>
#include <linux/netlink.h>
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "guest/link/session.hpp"
#include "guest/process/following.hpp"
#include "guest/process/pinning.hpp"
#include "guest/process/vfork.hpp"
#include "guest/socket/offers.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/proc.hpp"

namespace nearwire::guest {
namespace {

// A driver is a holder that no relative can see. False for a listener.
bool expect_driver(Socket& socket) {
  const Locked locked(process_lock);
  if (socket.is(State::kListening)) return false;
  if (socket.holders.may_be_shared()) bar_every_holder(socket.descriptor);
  socket.holders.disown(socket.descriptor);
  bar_from_rings(socket, wire::Reason::kDriver);
  return true;
}

void pin(int descriptor) {
  const SocketInUse used(descriptor);
  if (used.get() == nullptr || !expect_driver(*used.get())) return;
  pin_to_kernel(*used.get(), wire::Reason::kDriver);
}

void pin_all() {
  {
    const Locked locked(process_lock);
    if (process_barrier() == wire::Reason::kNone) set_process_barrier(wire::Reason::kDriver);
  }
  Patience patience;
  for_each_open_socket([&](Socket& socket) {
    if (expect_driver(socket)) hand_over(socket, patience);
  });
}

bool takes_sockets(int netlink_family) {
  return netlink_family == NETLINK_GENERIC || netlink_family == NETLINK_ISCSI;
}

// Of the files in sysfs by which usbip takes a socket.
bool has_drivers_name(const char* path) {
  const std::string_view name = last_name_in(path);
  return is_same(name, "attach") || is_same(name, "usbip_sockfd");
}

bool is_in_sysfs(int descriptor) {
  struct statfs system {};
  return sys(SYS_fstatfs, descriptor, &system) == 0 && system.f_type == SYSFS_MAGIC;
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

void pin_all_for_socket(int domain, int protocol) {
  if (domain == AF_NETLINK && takes_sockets(protocol)) pin_all();
}

// The kernel has just read the path, so its memory is good.
void pin_all_for_open(const Call& call, int descriptor) {
  const char* path = pointer<char>(call.arg[call.number == SYS_open || call.number == SYS_creat ? 0 : 1]);
  if (has_drivers_name(path) && is_in_sysfs(descriptor)) pin_all();
}

void pin_all_for_mount(const Call& call) {
  char type[3] = {};
  const long address = call.arg[call.number == SYS_mount ? 2 : 0];
  if (address != 0 && copy_from_outside(type, pointer<void>(address), sizeof type) &&
      is_same({type, sizeof type}, {"9p", sizeof type}))
    pin_all();
}

void pin_all_for_file(int descriptor) {
  int domain = 0;
  int protocol = 0;
  if (get_option(descriptor, SOL_SOCKET, SO_DOMAIN, domain)) {
    if (get_option(descriptor, SOL_SOCKET, SO_PROTOCOL, protocol)) pin_all_for_socket(domain, protocol);
    return;
  }
  char path[256] = {};
  sys(SYS_readlinkat, AT_FDCWD, NumberedPath("/proc/thread-self/fd/", descriptor, "").text(), path,
      sizeof path - 1);
  if (has_drivers_name(path) && is_in_sysfs(descriptor)) pin_all();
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
