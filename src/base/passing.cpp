#include "base/passing.hpp"

#include <poll.h>

#include <array>
#include <cstring>

#include "base/error.hpp"

namespace nearwire::base {
namespace {

struct alignas(cmsghdr) ControlBuffer : std::array<char, CMSG_SPACE(kMostDescriptors * sizeof(int))> {};

bool has_hung_up(int socket) {
  pollfd state{socket, POLLRDHUP, 0};
  return poll(&state, 1, 0) == 1;
}

// `is_cut` is set if some descriptors did not come.
ssize_t receive(int socket, std::span<std::byte> message, std::vector<Descriptor>& descriptors, int flags,
                size_t most, bool& is_cut) {
  iovec data{message.data(), message.size()};
  ControlBuffer control;
  msghdr header{};
  header.msg_iov = &data;
  header.msg_iovlen = 1;
  header.msg_control = control.data();
  const auto ask = [&] {
    header.msg_controllen = CMSG_LEN(most * sizeof(int));
    return recvmsg(socket, &header, flags | MSG_CMSG_CLOEXEC);
  };
  ssize_t size = ask();
  // Linux looks at a SOCK_SEQPACKET's queue and only then for its end, so it misses a last message that comes
  // in between. Once the end is there, nothing more can come.
  if (size == 0 && header.msg_controllen == 0 && has_hung_up(socket)) size = ask();
  if (size < 0) return size;
  is_cut = (header.msg_flags & MSG_CTRUNC) != 0;
  for (cmsghdr* part = CMSG_FIRSTHDR(&header); part != nullptr; part = CMSG_NXTHDR(&header, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    for (size_t offset = 0; offset < part->cmsg_len - CMSG_LEN(0); offset += sizeof(int)) {
      int number = -1;
      std::memcpy(&number, CMSG_DATA(part) + offset, sizeof number);
      descriptors.emplace_back(number);
    }
  }
  return size;
}

}  // namespace

UnixAddress::UnixAddress(std::string_view name) : size_(offsetof(sockaddr_un, sun_path) + name.size()) {
  if (name.size() >= sizeof address_.sun_path) {
    fail("{} is too long for a socket: the limit is {} bytes", name, sizeof address_.sun_path - 1);
  }
  address_.sun_family = AF_UNIX;
  name.copy(address_.sun_path, name.size());
}

ssize_t send_message(int socket, std::span<const std::byte> message, std::span<const int> descriptors,
                     int flags) {
  if (descriptors.size() > kMostDescriptors) {
    errno = ETOOMANYREFS;
    return -1;
  }
  iovec data{const_cast<std::byte*>(message.data()), message.size()};
  ControlBuffer control{};
  msghdr header{};
  header.msg_iov = &data;
  header.msg_iovlen = 1;
  if (!descriptors.empty()) {
    header.msg_control = control.data();
    header.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* rights = CMSG_FIRSTHDR(&header);
    rights->cmsg_level = SOL_SOCKET;
    rights->cmsg_type = SCM_RIGHTS;
    rights->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    std::memcpy(CMSG_DATA(rights), descriptors.data(), descriptors.size_bytes());
  }
  return sendmsg(socket, &header, flags | MSG_NOSIGNAL);
}

ssize_t receive_message(int socket, std::span<std::byte> message, std::vector<Descriptor>& descriptors,
                        int flags) {
  bool is_cut = false;
  return receive(socket, message, descriptors, flags, kMostDescriptors, is_cut);
}

// A peek gives copies of the descriptors. So when the message is taken, the kernel drops no last reference.
ssize_t receive_untrusted(int socket, std::span<std::byte> message, std::vector<Descriptor>& descriptors,
                          size_t most) {
  bool is_cut = false;
  const ssize_t size = receive(socket, message, descriptors, MSG_PEEK | MSG_DONTWAIT, most, is_cut);
  if (size < 0) return size;
  if (is_cut) {
    errno = ETOOMANYREFS;
    return -1;
  }
  // If the sender has just closed with mail unread, that is reported first.
  while (recv(socket, nullptr, 0, MSG_DONTWAIT) < 0 && errno == ECONNRESET) {
  }
  return size;
}

}  // namespace nearwire::base
