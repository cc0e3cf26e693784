#include "sockets/netlink.hpp"

#include <array>
#include <cerrno>
#include <system_error>

namespace nearwire::sockets {
namespace {

constexpr size_t kLargestAnswer = 32768;

int show(const nlmsghdr* message, void* visitor) {
  const auto& visit = *static_cast<Netlink::Visitor*>(visitor);
  if (visit) visit(*message);
  return MNL_CB_OK;
}

}  // namespace

Netlink::Netlink(int protocol) : socket_(mnl_socket_open2(protocol, SOCK_CLOEXEC), mnl_socket_close) {
  // Connected to the kernel, it takes no message from the namespace's own programs.
  const sockaddr_nl kernel{.nl_family = AF_NETLINK, .nl_pad = 0, .nl_pid = 0, .nl_groups = 0};
  if (!socket_ || connect(mnl_socket_get_fd(socket_.get()), reinterpret_cast<const sockaddr*>(&kernel),
                          sizeof kernel) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot open a netlink socket");
  }
}

int Netlink::ask(const void* requests, size_t size, const Visitor& visit) {
  if (mnl_socket_sendto(socket_.get(), requests, size) < 0) return errno;
  alignas(nlmsghdr) std::array<char, kLargestAnswer> answer;
  Visitor visitor = visit;
  int outcome = MNL_CB_OK;
  while (outcome == MNL_CB_OK) {
    const ssize_t length = mnl_socket_recvfrom(socket_.get(), answer.data(), answer.size());
    if (length < 0) return errno;
    outcome = mnl_cb_run(answer.data(), length, 0, 0, show, &visitor);
  }
  if (outcome == MNL_CB_STOP) return 0;
  const int error = errno;
  // Each request that failed has an answer, which the next caller would take for its own.
  while (recv(mnl_socket_get_fd(socket_.get()), nullptr, 0, MSG_DONTWAIT | MSG_TRUNC) > 0) {
  }
  return error;
}

// The kernel carries the requests out within the sending, so every complaint is waiting by then.
std::vector<int> Netlink::tell(const void* requests, size_t size) {
  if (mnl_socket_sendto(socket_.get(), requests, size) < 0) return {errno};
  std::vector<int> errors;
  struct {
    nlmsghdr header;
    nlmsgerr complaint;
  } answer{};
  while (recv(mnl_socket_get_fd(socket_.get()), &answer, sizeof answer, MSG_DONTWAIT) == sizeof answer)
    errors.push_back(-answer.complaint.error);
  return errors;
}

}  // namespace nearwire::sockets
