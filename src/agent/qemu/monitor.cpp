#include "agent/qemu/monitor.hpp"

#include <poll.h>

#include <array>
#include <random>

#include "base/error.hpp"
#include "base/passing.hpp"

namespace nearwire::agent::qemu {
namespace {

using nlohmann::json;

constexpr int kLongestSeconds = 30;

bool is_readable(int socket, int seconds) {
  pollfd wanted{socket, POLLIN, 0};
  return TEMP_FAILURE_RETRY(poll(&wanted, 1, seconds * 1000)) > 0;
}

}  // namespace

void limit_waits(int socket) {
  constexpr timeval kLongest{kLongestSeconds, 0};
  for (const int option : {SO_RCVTIMEO, SO_SNDTIMEO})
    setsockopt(socket, SOL_SOCKET, option, &kLongest, sizeof kLongest);
}

base::Descriptor connect_to(const std::string& path) {
  const base::UnixAddress address(path);
  base::Descriptor stream(
      base::check(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  limit_waits(stream.get());
  base::check(connect(stream.get(), address.get(), address.size()), "cannot reach QEMU at {}", path);
  return stream;
}

Monitor::Monitor(const std::string& path, Listener listener)
    : socket_(connect_to(path)), listener_(std::move(listener)), commands_(std::random_device()()) {
  constexpr int kOn = 1;
  base::check(setsockopt(socket_.get(), SOL_SOCKET, SO_PASSCRED, &kOn, sizeof kOn),
              "cannot ask for QEMU's id");
  execute("qmp_capabilities");
  if (pid_ == 0) base::fail("the QEMU at {} is outside the agent's PID namespace", path);
}

json Monitor::receive() {
  size_t end = 0;
  while ((end = received_.find('\n')) == std::string::npos) {
    if (!is_readable(socket_.get(), kLongestSeconds))
      base::fail("QEMU's monitor is silent: it serves one client at a time");
    std::array<char, 16384> buffer;
    iovec body{buffer.data(), buffer.size()};
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(ucred))> control{};
    msghdr header{nullptr, 0, &body, 1, control.data(), control.size(), 0};
    const ssize_t size = recvmsg(socket_.get(), &header, MSG_DONTWAIT);
    is_closed_ = size <= 0;
    if (is_closed_) base::fail("QEMU has closed its monitor");
    if (const cmsghdr* sender = CMSG_FIRSTHDR(&header); sender != nullptr && pid_ == 0)
      pid_ = reinterpret_cast<const ucred*>(CMSG_DATA(sender))->pid;
    received_.append(buffer.data(), size);
  }
  // The first line may be the rest of one that an earlier client had begun to get.
  json message =
      json::parse(std::exchange(received_, received_.substr(end + 1)).substr(0, end), nullptr, false);
  if (message.contains("event")) listener_(message);
  return message.is_object() ? message : json::object();
}

bool Monitor::hear_events() try {
  while (!received_.empty() || is_readable(socket_.get(), 0)) receive();
  return true;
} catch (const std::runtime_error&) {
  return !is_closed_;
}

json Monitor::execute(const std::string& command, const json& arguments, int enclosed) {
  const std::string request =
      json{{"execute", command}, {"arguments", arguments}, {"id", ++commands_}}.dump();
  base::check(base::send_message(socket_.get(), std::as_bytes(std::span(request)),
                                 std::span(&enclosed, enclosed >= 0 ? 1 : 0)),
              "cannot send {} to QEMU", command);
  json answer = receive();
  while (answer.value("id", json()) != commands_) answer = receive();
  hear_events();  // those that came with the answer would not make the socket readable
  if (answer.contains("error")) base::fail("QEMU refuses {}: {}", command, answer["error"].value("desc", ""));
  return answer.at("return");
}

}  // namespace nearwire::agent::qemu
