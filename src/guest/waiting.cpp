#include "guest/waiting.hpp"

#include <algorithm>

namespace nearwire::guest {
namespace {

constexpr int64_t kSpin = 50 * kMicrosecond;
constexpr uint32_t kMostDoublings = 8;

}  // namespace

Spinner::~Spinner() {
  if (state_ == State::kSpinning) front::this_thread().waits.misses = 0;
}

bool Spinner::again() {
  if (state_ == State::kOver) return false;
  WaitHistory& history = front::this_thread().waits;
  if (state_ == State::kUnused) {
    if (history.skips > 0) {
      --history.skips;
      state_ = State::kOver;
      return false;
    }
    state_ = State::kSpinning;
    until_ = rough_now() + kSpin;
  }
  if (rough_now() < until_ && !signal_is_held()) {
    __builtin_ia32_pause();
    return true;
  }
  state_ = State::kOver;
  history.skips = (1U << std::min(history.misses++, kMostDoublings)) - 1;
  return false;
}

}  // namespace nearwire::guest
