// When a thread that moves bulk takes a seat, and when it gives that up (link/home.hpp).
//
// A stream's two ends copy several times as fast on one core as on two that share no cache, and neither spins
// while the other copies. But they can no longer work at the same time. So both ends time the stream apart,
// and then on one core, and stay there while it is about as fast and takes neither more CPU time. They read
// one clock, so they try together without a word. Times are in nanoseconds. The measurements are in
// journal/streams-on-one-core.md.
#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

namespace nearwire::guest {

class StreamAccount {
 public:
  static constexpr int kEpochShift = 23;
  // A thread streams if it moves so much in an epoch, all on one channel. That is half a GB a second.
  static constexpr int64_t kLeastBytes = 4 << 20;
  // For the core that it frees, a seat may make the stream take half as long again. But it may add only a
  // nanosecond for this many bytes, so ends that both compute keep their two cores.
  static constexpr int64_t kBytesForNanosecond = 16;
  // These are in epochs. A recess is time for the kernel to part the two ends, and then to time them.
  static constexpr int64_t kRecess = 2;
  static constexpr int64_t kBetweenRecesses = 128;
  static constexpr int64_t kBetweenTries = 4;
  static constexpr int kMostFailures = 7;  // each doubles that

  // Bulk has moved on this slot of this channel.
  void count(uint64_t channel, uint32_t slot, int64_t bytes) {
    if (bytes_ == 0) first_slot_ = slot;
    is_mixed_ |= std::exchange(channel_, channel) != channel;
    first_slot_ = std::min(first_slot_, slot);
    bytes_ += bytes;
  }

  [[nodiscard]] bool is_due(int64_t now) const { return now >> kEpochShift != began_at_ >> kEpochShift; }

  // Once that is due. Returns whether the thread should be seated for its stream from now on. `cpu_time()`
  // gives the thread's, and is called only while it streams.
  bool review(int64_t now, auto cpu_time, bool is_seated) {
    const int64_t before = std::exchange(began_at_, now);
    const int64_t bytes = std::exchange(bytes_, 0);
    const bool had_seat = std::exchange(wants_seat_, false) && is_seated;
    const bool was_streaming = is_streaming_;
    is_streaming_ =
        !std::exchange(is_mixed_, false) && bytes >= kLeastBytes && now - before < 2 << kEpochShift;
    const int64_t cpu_before = std::exchange(cpu_time_, is_streaming_ ? cpu_time() : 0);
    const int64_t epoch = now >> kEpochShift;
    if (!was_streaming || !is_streaming_) return wants_seat_ = had_seat && keeps_seat(false, epoch);
    const Cost cost{(now - before) * kLeastBytes / bytes, (cpu_time_ - cpu_before) * kLeastBytes / bytes};
    if (had_seat)
      return wants_seat_ = keeps_seat(cost.time <= most_.time && cost.cpu_time <= most_.cpu_time, epoch);
    if (is_seated || epoch % (kBetweenTries << failures_) != kRecess) return false;
    most_ = {cost.time + std::min(cost.time / 2, kLeastBytes / kBytesForNanosecond), cost.cpu_time};
    doubt_ = kMostDoubt / 2;
    return wants_seat_ = true;
  }

  // As of the last review.
  [[nodiscard]] bool wants_seat() const { return wants_seat_; }
  [[nodiscard]] bool is_streaming(int64_t now) const { return is_streaming_ && is_fresh(now); }
  [[nodiscard]] bool holds_seat(int64_t now) const { return wants_seat_ && is_fresh(now); }
  // Two threads that share several connections still give the same.
  [[nodiscard]] uint64_t seat_number() const { return channel_ + first_slot_; }

 private:
  // Of kLeastBytes.
  struct Cost {
    int64_t time;
    int64_t cpu_time;
  };

  // A costly epoch adds 2, and any other takes 1 away. So one stall of the machine ends no seat.
  static constexpr int kMostDoubt = 6;

  [[nodiscard]] bool is_fresh(int64_t now) const { return now - began_at_ < 2 << kEpochShift; }

  bool keeps_seat(bool has_paid, int64_t epoch) {
    doubt_ = std::max(doubt_ + (has_paid ? -1 : 2), 0);
    if (doubt_ >= kMostDoubt) return failures_ = std::min(failures_ + 1, kMostFailures), false;
    if (epoch % kBetweenRecesses != 0) return true;
    if (doubt_ == 0) failures_ = 0;
    return false;
  }

  uint64_t channel_ = 0;
  int64_t bytes_ = 0;     // since `began_at_`
  int64_t began_at_ = 0;  // the last review
  int64_t cpu_time_ = 0;  // then, if it was streaming
  Cost most_{};           // that is allowed in the seat
  uint32_t first_slot_ = 0;
  int doubt_ = 0;
  int failures_ = 0;       // tries since it last sat until a recess
  bool is_mixed_ = false;  // it has moved bulk on another channel too
  bool is_streaming_ = false;
  bool wants_seat_ = false;
};

}  // namespace nearwire::guest
