// The stream program with blocking calls, and a thread for each connection.
#include <thread>

#include "chaos/hand_overs.hpp"
#include "chaos/stream.hpp"

namespace nearwire::chaos {
namespace {

void converse(Connection& connection, bool changes_hands) {
  constexpr Time kLongestNap = 200 * kMillisecond;
  Conversation& conversation = connection.conversation();
  std::vector<std::byte> buffer(kLargestCall);
  HandOvers hand_overs(connection);
  while (!conversation.finished()) {
    if (Switchboard::winding_up()) conversation.wind_up();
    if (conversation.resting_until() > now()) {
      sleep_until(std::min(conversation.resting_until(), now() + kLongestNap));
    } else if (conversation.wants_shutdown()) {
      connection.shut_down();
    } else if (changes_hands && hand_overs.is_due()) {
      hand_overs.make_one(buffer);
    } else {
      connection.transfer_some(buffer);
    }
  }
}

void keep_calling(Switchboard& switchboard, bool changes_hands) {
  while (!Switchboard::winding_up()) {
    converse(*switchboard.dial(), changes_hands);
    sleep_until(now() + kRedialDelay);
  }
}

}  // namespace

void serve_with_threads(const StreamSettings& settings, bool changes_hands) {
  Switchboard switchboard(settings, 0);
  for (unsigned call = 0; call < switchboard.calls(); ++call) {
    std::thread(keep_calling, std::ref(switchboard), changes_hands).detach();
  }
  for (;;) {
    std::unique_ptr<Connection> connection = switchboard.answer();
    if (connection) std::thread([=, own = std::move(connection)] { converse(*own, changes_hands); }).detach();
  }
}

}  // namespace nearwire::chaos
