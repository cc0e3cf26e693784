#include "agent/fleet/check/returning_links.hpp"

#include <libmnl/libmnl.h>
#include <linux/rtnetlink.h>

#include <array>
#include <asio/post.hpp>

#include "base/error.hpp"
#include "base/netns.hpp"

namespace nearwire::fleet {
namespace {

base::Descriptor subscribe_to_links() {
  base::Descriptor events(
      base::check(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC | SOCK_NONBLOCK, NETLINK_ROUTE),
                  "cannot open a netlink socket"));
  const sockaddr_nl groups{AF_NETLINK, 0, 0, RTMGRP_LINK};
  base::check(bind(events.get(), reinterpret_cast<const sockaddr*>(&groups), sizeof groups),
              "cannot subscribe to link changes");
  return events;
}

// A link that has its carrier for the first time has lost nothing, and a host makes many of those.
int stop_at_return(const nlmsghdr* message, void* /*nothing*/) {
  struct Link {
    bool has_carrier = false;
    uint32_t carriers = 0;
  } link;
  const auto note = [](const nlattr* attribute, void* data) -> int {
    Link& seen = *static_cast<Link*>(data);
    if (mnl_attr_get_type(attribute) == IFLA_CARRIER) seen.has_carrier = mnl_attr_get_u8(attribute) != 0;
    if (mnl_attr_get_type(attribute) == IFLA_CARRIER_UP_COUNT) seen.carriers = mnl_attr_get_u32(attribute);
    return MNL_CB_OK;
  };
  if (message->nlmsg_type == RTM_NEWLINK) mnl_attr_parse(message, sizeof(ifinfomsg), note, &link);
  return link.has_carrier && link.carriers > 1 ? MNL_CB_STOP : MNL_CB_OK;
}

// Reads one datagram. One that was lost or cut short may have told of a return.
bool tells_of_return(int events) {
  alignas(nlmsghdr) std::array<char, 16384> buffer{};
  const ssize_t size = recv(events, buffer.data(), buffer.size(), MSG_TRUNC);
  if (size < 0) return errno == ENOBUFS;
  return size > std::ssize(buffer) ||
         mnl_cb_run(buffer.data(), size, 0, 0, stop_at_return, nullptr) == MNL_CB_STOP;
}

}  // namespace

ReturningLinks::ReturningLinks(Returned returned)
    : returned_(std::move(returned)), thread_([this] {
        pthread_setname_np(pthread_self(), "nearwire-links");
        loop_.run();
      }) {}

ReturningLinks::~ReturningLinks() {
  loop_.stop();
}

void ReturningLinks::add(const std::string& vm, int netns) {
  asio::posix::stream_descriptor events(loop_, base::in_netns(netns, subscribe_to_links).release());
  asio::post(loop_, [this, vm, events = std::move(events)]() mutable {
    subscriptions_.insert_or_assign(vm, std::move(events));
    await_messages(vm);
  });
}

void ReturningLinks::remove(const std::string& vm) {
  asio::post(loop_, [this, vm] { subscriptions_.erase(vm); });
}

void ReturningLinks::await_messages(const std::string& vm) {
  subscriptions_.at(vm).async_wait(asio::posix::descriptor_base::wait_read,
                                   [this, vm](std::error_code closed) {
                                     if (closed || !subscriptions_.contains(vm)) return;
                                     if (tells_of_return(subscriptions_.at(vm).native_handle()))
                                       returned_(vm);
                                     await_messages(vm);
                                   });
}

}  // namespace nearwire::fleet
