#pragma once

#include "agent/common/errands.hpp"
#include "agent/local/mailbox.hpp"
#include "base/descriptor.hpp"

namespace nearwire::agent {

// The agent's way to a process's attention: its mailbox and its bell. A seal that is under way may keep it
// for a moment after the session has ended.
class Pager {
 public:
  // The VM has had a hand in the bell, so `closings` closes it.
  Pager(MappedFile<wire::Mailbox> mailbox, base::Descriptor bell, const Errands& closings)
      : mailbox_(std::move(mailbox)), bell_(std::move(bell)), closings_(closings) {}
  Pager(const Pager&) = delete;
  Pager& operator=(const Pager&) = delete;
  ~Pager() {
    closings_.add([bell = std::move(bell_)] {});
  }

  [[nodiscard]] wire::Mailbox& mailbox() const { return *mailbox_; }

  // The guest finds the notices at its next call.
  void post(uint32_t notices) const { mailbox_->notices.fetch_or(notices); }
  // The same, and wakes it if it sleeps in poll or epoll.
  void page(uint32_t notices) const {
    post(notices);
    ring_bell(bell_.get());
  }
  [[nodiscard]] int bell() const { return bell_.get(); }
  // For two pagers of one process.
  void swap_bells(Pager& other) { std::swap(bell_, other.bell_); }

 private:
  MappedFile<wire::Mailbox> mailbox_;
  base::Descriptor bell_;
  Errands closings_;
};

}  // namespace nearwire::agent
