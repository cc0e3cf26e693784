#include "chaos/conversation.hpp"

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <vector>

namespace nearwire::chaos {

Conversation::Conversation(End& end, double pace)
    : end_(&end), pace_(pace), dice_(end.key + end.remote.port) {
  if (end.role == Role::kCaller) script_.emplace(end.key);
}

uint64_t Conversation::writable_limit() const {
  if (!script_) return 0;
  const uint64_t complete = end_->received.bytes / incoming_message_bytes();
  if (end_->role == Role::kAnswerer) return complete * script_->reply_bytes;
  const uint64_t end_of_burst = (complete / script_->burst + 1) * script_->burst;
  return std::min({complete + script_->window, end_of_burst, script_->rounds}) * script_->request_bytes;
}

uint64_t Conversation::incoming_message_bytes() const {
  if (!script_) return sizeof partial_key_;
  return end_->role == Role::kCaller ? script_->reply_bytes : script_->request_bytes;
}

bool Conversation::wants_write() const {
  return end_->failed == 0 && end_->wrote < writable_limit();
}

bool Conversation::wants_read() const {
  return end_->failed == 0 && end_->eof == 0;
}

bool Conversation::wants_shutdown() const {
  if (!script_ || end_->role != Role::kCaller || end_->shut_down != 0 || finished()) return false;
  if (end_->wrote < script_->rounds * script_->request_bytes) return false;
  return script_->shuts_down_early || end_->received.bytes >= script_->rounds * script_->reply_bytes;
}

bool Conversation::finished() const {
  return end_->failed != 0 || (end_->eof != 0 && (end_->role == Role::kCaller || !wants_write()));
}

size_t Conversation::draw_size(uint64_t most) {
  return dice_.chance(70) ? most : dice_.scaled(1, most);
}

std::span<std::byte> Conversation::begin_write(std::span<std::byte> buffer) {
  buffer = buffer.first(draw_size(std::min<uint64_t>(buffer.size(), writable_limit() - end_->wrote)));
  fill(end_->key, end_->role, end_->wrote, buffer);
  end_->offered = end_->wrote + buffer.size();
  write_began_ = now();
  return buffer;
}

void Conversation::end_write(long result) {
  if (result > 0) {
    end_->wrote += result;
    end_->last_write = write_began_;
    note_progress();
  }
  end_->offered = end_->wrote;
  note_failure(result);
}

std::span<std::byte> Conversation::begin_read(std::span<std::byte> buffer) {
  return buffer.first(draw_size(buffer.size()));
}

void Conversation::end_read(long result, std::span<const std::byte> buffer) {
  note_failure(result);
  if (result < 0) return;
  note_progress();
  if (result == 0) {
    end_->eof = now();
    return;
  }
  const std::span<const std::byte> bytes = buffer.first(result);
  if (!script_) learn_key(bytes);
  if (script_ && end_->odd_count == 0) keep_first_difference(bytes);
  const Received before = end_->received;
  const Received after{before.bytes + static_cast<uint32_t>(result), extend_digest(before.digest, bytes)};
  std::atomic_ref(end_->received).store(after, std::memory_order_relaxed);
  note_slices(before.bytes, after.bytes);
  rest_after_reading(before.bytes, after.bytes);
}

void Conversation::learn_key(std::span<const std::byte> bytes) {
  const auto missing = std::as_writable_bytes(std::span(&partial_key_, 1)).subspan(end_->received.bytes);
  std::memcpy(missing.data(), bytes.data(), std::min(missing.size(), bytes.size()));
  if (bytes.size() < missing.size()) return;
  end_->key = partial_key_;
  script_.emplace(partial_key_);
}

void Conversation::keep_first_difference(std::span<const std::byte> bytes) {
  thread_local std::vector<std::byte> expected;
  if (expected.size() < bytes.size()) expected.resize(bytes.size());
  fill(end_->key, other(end_->role), end_->received.bytes, std::span(expected).first(bytes.size()));
  if (std::memcmp(bytes.data(), expected.data(), bytes.size()) == 0) return;
  const size_t same = std::mismatch(bytes.begin(), bytes.end(), expected.begin()).first - bytes.begin();
  end_->odd_offset = end_->received.bytes + same;
  end_->odd_count = std::min(bytes.size() - same, end_->odd_bytes.size());
  std::memcpy(end_->odd_bytes.data(), &bytes[same], end_->odd_count);
}

void Conversation::rest_after_reading(uint64_t before, uint64_t after) {
  if (!script_) return;
  const auto crossed = [&](uint64_t step) { return before / step != after / step; };
  const uint64_t message = incoming_message_bytes();
  const bool more_to_ask = end_->role == Role::kCaller && after < script_->rounds * message;
  if (more_to_ask && crossed(script_->burst * message)) {
    end_->awake =
        now() + static_cast<Time>(pace_ * static_cast<double>(dice_.between(0, script_->longest_rest)));
  } else if (script_->longest_delay != 0 && crossed(message / 4 + 1)) {
    end_->awake = now() + dice_.between(0, script_->longest_delay);
  }
}

void Conversation::note_slices(uint64_t before, uint64_t after) {
  if (!script_) return;
  if (end_->slice_bytes == 0) {
    end_->slice_bytes = script_->rounds * incoming_message_bytes() / End::kSlices + 1;
    before = 0;
  }
  const uint64_t whole = std::min(after / end_->slice_bytes, End::kSlices);
  for (uint64_t slice = before / end_->slice_bytes; slice < whole; ++slice)
    end_->slice_read[slice] = end_->progress;
}

void Conversation::note_progress() {
  const Interval wait{end_->waiting_since(), now()};
  end_->progress = wait.end;
  if (end_->role != Role::kCaller || wait.length() < End::kShortestStall) return;
  Interval& shortest = *std::ranges::min_element(end_->stalls, {}, &Interval::length);
  if (wait.length() > shortest.length()) shortest = wait;
}

void Conversation::note_failure(long result) {
  if (result >= 0 || result == -EAGAIN || result == -EINTR) return;
  if (end_->established != 0) note_progress();
  end_->error = static_cast<int32_t>(-result);
  end_->failed = now();
}

void Conversation::connected(int error) {
  if (error == 0) end_->established = now();
  note_failure(-error);
}

void Conversation::note_hand_over(bool on_unread_ring_bytes) {
  ++end_->hand_overs;
  if (on_unread_ring_bytes) ++end_->hand_overs_on_rings;
}

void Conversation::begin_shutdown() {
  end_->shut_down = now();
}

void Conversation::begin_close(uint64_t kernel_received) {
  end_->kernel_received = kernel_received;
  end_->closed = now();
  if (end_->shut_down == 0) end_->shut_down = end_->closed;
}

void Conversation::wind_up() {
  if (!script_ || end_->role != Role::kCaller) return;
  const uint64_t begun = (end_->wrote + script_->request_bytes - 1) / script_->request_bytes;
  script_->rounds = std::min(script_->rounds, begun);
  end_->awake = std::min(end_->awake, now());
}

}  // namespace nearwire::chaos
