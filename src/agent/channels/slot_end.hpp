// One end of a slot, as the broker names it to a local part. The work on its socket is in local/loans.hpp and
// local/recalls.hpp.
#pragma once

#include <memory>

#include "agent/channels/channel_file.hpp"

namespace nearwire::agent {

class Barrier;

// The name of a desk of which the agent knows nothing. No ticket has it.
inline constexpr uint64_t kNoName = ~uint64_t{1};

struct SlotEnd {
  [[nodiscard]] channel::End& shared() const { return memory->end(slot, side); }
  [[nodiscard]] channel::End& peer() const { return memory->end(slot, 1 - side); }
  [[nodiscard]] channel::Ring& incoming() const { return memory->slots[slot].ring[side]; }
  [[nodiscard]] channel::Ring& outgoing() const { return memory->slots[slot].ring[1 - side]; }
  [[nodiscard]] bool has_peer_died() const { return memory->desk(1 - side, peers_desk).has_died(); }

  channel::Channel* memory;
  uint32_t slot;
  uint32_t side;
  uint64_t cookie;  // of the socket that the agent knows it to stand for
  // If guests take the slots, the cookie is only their word. The socket's ticket must then have these: its
  // own process's and the other side's.
  std::array<uint64_t, 2> names{};
  uint32_t desk = 0;
  uint32_t peers_desk = 0;
};

// The VM of a channel's other side. It is all zero if that has a kernel of its own.
struct PeersVm {
  ino_t netns = 0;
  pid_t pid = 0;  // whose end is the VM's, if it has one
};

// While it lives, the channel stays mapped and none of its slots is given out again. The local part lets go
// of it when the work that came with it is over, so `waiters` learn of that.
class KeptSlots {
 public:
  explicit KeptSlots(std::shared_ptr<ChannelFile> file, std::shared_ptr<Barrier> waiters = nullptr)
      : waiters_(std::move(waiters)), file_(std::move(file)) {
    ++file_->slot_errands;
  }
  KeptSlots(KeptSlots&&) = default;
  KeptSlots& operator=(KeptSlots&&) = delete;
  ~KeptSlots() {
    if (file_) --file_->slot_errands;
  }

  [[nodiscard]] channel::Channel& memory() const { return file_->memory(); }
  [[nodiscard]] const std::shared_ptr<ChannelFile>& file() const { return file_; }

 private:
  std::shared_ptr<Barrier> waiters_;  // the last to go
  std::shared_ptr<ChannelFile> file_;
};

}  // namespace nearwire::agent
