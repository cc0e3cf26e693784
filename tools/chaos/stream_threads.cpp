// The stream program with blocking calls, and a thread for each connection.
#include <thread>

#include "chaos/stream.hpp"

namespace nearwire::chaos {
namespace {

void converse(Connection& connection) {
  constexpr Time kLongestNap = 200 * kMillisecond;
  Conversation& conversation = connection.conversation();
  std::vector<std::byte> buffer(kLargestCall);
  bool drained = false;
  while (!conversation.finished()) {
    if (Switchboard::winding_up()) conversation.wind_up();
    if (conversation.resting_until() > now()) {
      sleep_until(std::min(conversation.resting_until(), now() + kLongestNap));
    } else if (conversation.wants_shutdown()) {
      connection.shut_down();
    } else if (conversation.wants_write()) {
      connection.write_some(buffer);
    } else {
      connection.read_some(buffer, drained);
    }
  }
}

void keep_calling(Switchboard& switchboard) {
  while (!Switchboard::winding_up()) {
    converse(*switchboard.dial());
    sleep_until(now() + kRedialDelay);
  }
}

}  // namespace

void serve_with_threads(const StreamSettings& settings) {
  Switchboard switchboard(settings, 0);
  for (unsigned call = 0; call < switchboard.calls(); ++call) {
    std::thread(keep_calling, std::ref(switchboard)).detach();
  }
  for (;;) {
    std::unique_ptr<Connection> connection = switchboard.answer();
    if (connection) std::thread([own = std::move(connection)] { converse(*own); }).detach();
  }
}

}  // namespace nearwire::chaos
