// One end of a slot, and the bits there by which the agent says that it is working on that end's socket.
// Nothing here waits. The work itself is in local/loans.hpp.
#pragma once

#include <memory>
#include <vector>

#include "agent/channels/channel_file.hpp"

namespace nearwire::agent {

// Two words of its Tenancy, and the socket that the agent knows it to stand for.
struct SlotEnd {
  channel::Atomic<uint32_t>* state;
  channel::Atomic<int32_t>* descriptor;
  uint64_t cookie;
};

// Enters an end among those whose sockets are to reset on close, unless it has left or has been seen to.
void add_reader(std::vector<SlotEnd>& readers, const SlotEnd& reader);

// Takes off the bit that a probe or a widening sets while it has the socket.
void end_loan(const SlotEnd& sender);

// While it lives, the channel stays mapped and none of its slots is given out again.
class KeptSlots {
 public:
  explicit KeptSlots(std::shared_ptr<ChannelFile> file) : file_(std::move(file)) { ++file_->slot_errands; }
  KeptSlots(KeptSlots&&) = default;
  KeptSlots& operator=(KeptSlots&&) = delete;
  ~KeptSlots() {
    if (file_) --file_->slot_errands;
  }

  [[nodiscard]] channel::Channel& memory() const { return file_->memory(); }

 private:
  std::shared_ptr<ChannelFile> file_;
};

}  // namespace nearwire::agent
