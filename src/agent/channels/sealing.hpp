// The end of a channel, from the moment that its rings are sealed:
//
//   1. Each side's errands make its sockets with unread bytes reset on close.
//   2. The header is sealed, the sleepers are woken, and both processes are paged.
//   3. Meanwhile another errand marks the memfd as sealed, for the hypervisor.
//
// A VM's departure is confirmed only after all three, since its guest can learn nothing through the channel
// afterwards. But a VM may not hold up its peer. If step 1 is slow, the seal goes on after
// kLongest. The writers then have no proof that their bytes are safe, and take a FIN for a reset.
#pragma once

#include <asio/steady_timer.hpp>
#include <memory>

#include "agent/channels/channel_file.hpp"
#include "agent/channels/tenant.hpp"
#include "agent/pairing/session.hpp"

namespace nearwire::agent {

// Wakes the futex sleepers of a sealed ring, even if `sleeping` is clear: whoever cleared it may have been
// frozen or killed before it could wake anyone. It leaves every request standing. A sleeper may be waiting
// for a bell that the agent does not have, and then the peer's next call must wake it.
void wake_sleepers(channel::Atomic<uint32_t>& sleeping);

// Wraps an errand that refers to slots of the channel, so that they are not given out again before it ends.
template <typename Job>
auto with_slots_kept(const std::shared_ptr<ChannelFile>& file, Job job) {
  ++file->slot_errands;
  return [file, job = std::move(job)] {
    job();
    --file->slot_errands;
  };
}

class Sealing : public std::enable_shared_from_this<Sealing> {
 public:
  static constexpr std::chrono::milliseconds kLongest{1000};

  // `slots` are those that have sleepers to wake.
  Sealing(asio::io_context& loop, std::shared_ptr<ChannelFile> file, std::vector<uint32_t> slots)
      : file_(std::move(file)), slots_(std::move(slots)), timer_(loop) {}

  // Once for each side, before `start`. The session may end at once afterwards.
  void add_side(int side, Session& session, const std::shared_ptr<ResetOnClose>& unread);
  void start(Errands& file_errands);

 private:
  struct Side {
    std::shared_ptr<Pager> pager;
    bool is_at_first_step = false;
    std::shared_ptr<Barrier> departure;  // null once its VM need not wait
  };

  void review();
  void announce();

  std::shared_ptr<ChannelFile> file_;
  std::vector<uint32_t> slots_;
  std::array<Side, 2> sides_;
  bool is_announced_ = false;
  bool is_marked_ = false;
  bool is_overdue_ = false;
  asio::steady_timer timer_;
};

}  // namespace nearwire::agent
