// A new holder's wait for the agent (changing_hands.hpp). It asks again and again, and tells the time in
// which the agent could have acted from the time in which it was held up or away.
#pragma once

#include <utility>

#include "guest/link/dialing.hpp"
#include "guest/socket/patience.hpp"

namespace nearwire::guest {

class Asking {
 public:
  // True at first, and then ever less often.
  [[nodiscard]] bool is_due() const {
    return asked_at_ < 0 || spent() >= asked_at_ + std::clamp(spent() / 8, kShortestGap, kLongestGap);
  }

  // Unless the caller depends on the agent, this does not wait to see the request read.
  template <typename Message>
  void ask(const Message& request, bool depends_on_agent) {
    const int64_t longest = depends_on_agent ? std::min(spent() / 4, kLongestGap) : 0;
    const int64_t began = exact_now();
    asked_at_ = spent();
    hearing_ = ask_agent(&request, sizeof request, static_cast<int>(longest / kMillisecond));
    asking_ += std::clamp<int64_t>(exact_now() - began, 0, longest);
  }

  void nap() {
    const int64_t before = naps_.spent();
    naps_.nap();
    const int64_t last = std::exchange(napped_at_, exact_now());
    if (hearing_ == Hearing::kNobody) away_ += std::clamp<int64_t>(napped_at_ - last, 0, kLongestGap);
    if (hearing_ == Hearing::kRead || hearing_ == Hearing::kOutOfReach) heard_ += naps_.spent() - before;
  }

  // An agent that is at work on the socket has not refused.
  void note_progress() { heard_ = 0; }

  [[nodiscard]] int64_t spent() const { return naps_.spent() + asking_; }
  [[nodiscard]] bool has_agent() const { return hearing_ == Hearing::kRead || hearing_ == Hearing::kUnread; }
  // Time in which an agent is paused counts for neither limit.
  [[nodiscard]] bool is_in_vain(int64_t most_heard, int64_t most_away) const {
    return heard_ > most_heard || away_ > most_away;
  }

 private:
  static constexpr int64_t kShortestGap = 20 * kMillisecond;
  static constexpr int64_t kLongestGap = 200 * kMillisecond;

  Patience naps_{INT64_MAX};
  int64_t asking_ = 0;
  int64_t asked_at_ = -1;
  int64_t heard_ = 0;
  int64_t away_ = 0;
  int64_t napped_at_ = exact_now();
  Hearing hearing_ = Hearing::kUnread;
};

}  // namespace nearwire::guest
