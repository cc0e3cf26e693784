// A resource that VMs share: memory, descriptors or offers. A VM may hold no more than it leaves free, so one
// hoarder gets half, n of them leave 1/(n+1), and nothing is set aside for VMs that want none.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <memory>
#include <utility>

namespace nearwire::agent {

struct Quota {
  explicit Quota(int64_t initial_capacity) : capacity(initial_capacity) {}

  [[nodiscard]] int64_t free() const { return std::max<int64_t>(capacity - used, 0); }

  int64_t capacity;
  std::atomic<int64_t> used = 0;
};

// One VM's part of a Quota.
struct Share {
  explicit Share(std::shared_ptr<Quota> whole) : quota(std::move(whole)) {}

  // How much more it may claim.
  [[nodiscard]] int64_t room() const { return std::max<int64_t>((quota->free() - held) / 2, 0); }

  std::shared_ptr<Quota> quota;
  std::atomic<int64_t> held = 0;
};

// Counts an amount against a Share while it lives, room or no room. It may end on any thread.
class Claim {
 public:
  explicit Claim(std::shared_ptr<Share> share, int64_t amount = 0) : share_(std::move(share)) { add(amount); }
  Claim(Claim&& other) noexcept : share_(std::move(other.share_)), amount_(std::exchange(other.amount_, 0)) {}
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;
  Claim& operator=(Claim&&) = delete;
  ~Claim() { add(-amount_); }

  void add(int64_t amount) {
    if (amount == 0 || !share_) return;
    amount_ += amount;
    share_->held += amount;
    share_->quota->used += amount;
  }
  [[nodiscard]] int64_t amount() const { return amount_; }
  [[nodiscard]] const Share& share() const { return *share_; }

 private:
  std::shared_ptr<Share> share_;
  int64_t amount_ = 0;
};

}  // namespace nearwire::agent
