#include "agent/local/door.hpp"

#include <cstring>

#include "agent/local/rousing.hpp"
#include "base/passing.hpp"

namespace nearwire::agent {
namespace {

constexpr std::chrono::milliseconds kPauseWhenFull{10};
// So many callers at a time are heard even if their VM has no descriptors to spare. A recall is for a
// connection that exists, and its bytes would otherwise wait.
constexpr long kReservedCallers = 8;
// That wait for a VM's errands. A guest asks again.
constexpr long kMostRousings = 64;
constexpr auto kReadable = asio::posix::descriptor_base::wait_read;

ucred credentials_of_peer(int socket) {
  ucred peer{0, static_cast<uid_t>(-1), static_cast<gid_t>(-1)};
  socklen_t size = sizeof peer;
  getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer;
}

void prove_identity(int socket) {
  wire::Challenge echo;
  iovec body{&echo, sizeof echo};
  const ucred callers{credentials_of_peer(socket).pid, 0, 0};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof callers)> control{};
  const msghdr header{nullptr, 0, &body, 1, control.data(), control.size(), 0};
  cmsghdr& part = *reinterpret_cast<cmsghdr*>(control.data());
  part.cmsg_len = CMSG_LEN(sizeof callers);
  part.cmsg_level = SOL_SOCKET;
  part.cmsg_type = SCM_CREDENTIALS;
  std::memcpy(CMSG_DATA(&part), &callers, sizeof callers);
  // A caller that can see that the agent is root wants only a sign of life.
  if (sendmsg(socket, &header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0)
    send(socket, &echo, sizeof echo, MSG_DONTWAIT | MSG_NOSIGNAL);
}

// The kernel names the process that connected, which may have ended since and left its id to another.
bool holds_bell(const Process& process, const wire::Mailbox& mailbox, int bell) {
  struct stat sent {};
  const auto held = process.socket_at(mailbox.bell_descriptor.load());
  return held && fstat(bell, &sent) == 0 && sent.st_ino == held->inode;
}

}  // namespace

Door::Door(asio::io_context& loop, Site& site, Handlers handlers, base::Descriptor listener)
    : site_(site), handlers_(std::move(handlers)), listener_(loop, listener.release()), pause_(loop) {}

auto Door::in_turn(std::function<void()> task) {
  return [self = shared_from_this(), task = std::move(task)](std::error_code) {
    if (!self->listener_.is_open()) return;
    self->site_.turns->add([self, task] {
      if (self->listener_.is_open()) task();
    });
  };
}

void Door::await_caller() {
  listener_.async_wait(kReadable, in_turn([this] { admit(); }));
}

void Door::admit() {
  const bool has_room = site_.descriptors->room() > 0;
  if (has_room || reserve_.use_count() <= kReservedCallers) {
    if (accept_one()) {
      if (!has_room) callers_.back().reserve = reserve_;
      hear(std::prev(callers_.end()));
      return await_caller();
    }
    if (errno == EAGAIN) return await_caller();
  }
  pause_.expires_after(kPauseWhenFull);
  pause_.async_wait(in_turn([this] { admit(); }));
}

bool Door::accept_one() {
  const int socket = accept4(listener_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK);
  if (socket < 0) return false;
  callers_.push_back({{listener_.get_executor(), socket}, Claim(site_.descriptors, 1), nullptr});
  return true;
}

void Door::hear(Callers::iterator caller) {
  std::vector<base::Descriptor> descriptors;
  const Request request = receive_request(caller->socket.native_handle(), descriptors);
  const bool is_challenge = std::holds_alternative<wire::Challenge>(request);
  if (is_challenge) prove_identity(caller->socket.native_handle());
  if (is_challenge && !listener_.is_open()) return;  // `close` comes back for what follows
  if ((is_challenge || std::holds_alternative<Nothing>(request)) && listener_.is_open()) {
    return caller->socket.async_wait(kReadable, in_turn([this, caller] { hear(caller); }));
  }
  base::Descriptor socket(caller->socket.release());
  const std::shared_ptr<void> reserve = std::move(caller->reserve);
  callers_.erase(caller);
  serve(request, std::move(socket), std::move(descriptors));
  // Behind whatever of the caller's is waiting to be closed.
  if (reserve) site_.closings.add([reserve] {});
}

void Door::serve(const Request& request, base::Descriptor socket, std::vector<base::Descriptor> descriptors) {
  if (const auto* recall = std::get_if<wire::Recall>(&request)) handlers_.recall({site_.id, *recall});
  if (const auto* recall = std::get_if<wire::RecallSocket>(&request)) {
    handlers_.recall({site_.id, *recall});
    if (recall->descriptor >= 0 && rousings_.use_count() <= kMostRousings) {
      site_.errands.add([count = rousings_, asker = credentials_of_peer(socket.get()).pid,
                         descriptor = recall->descriptor] { rouse_relative(asker, descriptor); });
    }
  }
  if (const auto* hello = std::get_if<wire::Hello>(&request)) greet(*hello, socket, descriptors);
  descriptors.push_back(std::move(socket));
  std::erase_if(descriptors, [](const base::Descriptor& descriptor) { return !descriptor; });
  site_.discard(std::move(descriptors));
}

void Door::greet(const wire::Hello& hello, base::Descriptor& socket,
                 std::vector<base::Descriptor>& descriptors) {
  base::Descriptor& file = descriptors[0];
  base::Descriptor& bell = descriptors[1];
  auto mailbox = map_foreign_memfd<wire::Mailbox>(file.get());
  if (!mailbox || !is_bell(bell.get())) return;
  Process process(credentials_of_peer(socket.get()).pid);
  // A short-lived process still has bytes to count. Its session has no process, so nothing it offers pairs.
  if (!holds_bell(process, *mailbox, bell.get())) process = Process(0);
  handlers_.greet({std::move(socket), std::make_shared<Process>(std::move(process)), std::move(file),
                   std::make_shared<Pager>(std::move(mailbox), std::move(bell), site_.closings),
                   hello.keeps_channels != 0});
}

void Door::close() {
  shutdown(listener_.native_handle(), SHUT_RDWR);
  while (accept_one()) {
  }
  listener_.close();
  pause_.cancel();
  while (!callers_.empty()) {
    shutdown(callers_.front().socket.native_handle(), SHUT_RD);
    hear(callers_.begin());
  }
}

}  // namespace nearwire::agent
