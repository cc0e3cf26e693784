#pragma once

#include <optional>

#include "guest/socket/held_options.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::guest {

// The bytes that were unread when a socket left its slot. They come before the kernel's queue. The memory is
// this VM's alone, and is shared over fork, so that every holder of the socket reads from one position.
//
// While any is unread the socket has the options kWhileUnread.
class Residue {
 public:
  // Null if there is no memory.
  static Residue* create(size_t capacity);
  void unmap() { sys(SYS_munmap, this, sizeof(Residue) + capacity_); }

  // Keeps the other holders away from the residue and from the kernel's socket, which one of them may be
  // rebuilding (hand_back.hpp). Survives the death of the process that has it.
  class Turn {
   public:
    // Does nothing with null. A hand-back, which may be in the child of a vfork, gives its own descriptor.
    explicit Turn(Residue* residue, int descriptor = -1);
    ~Turn();
    Turn(const Turn&) = delete;
    Turn& operator=(const Turn&) = delete;

   private:
    Residue* residue_;
  };

  [[nodiscard]] unsigned char* front() { return reinterpret_cast<unsigned char*>(this + 1) + read_; }
  [[nodiscard]] unsigned char* back() { return front() + unread(); }
  [[nodiscard]] size_t unread() const { return size_ - read_; }
  void grow(size_t count) { size_ += count; }

  // Puts the program's options back with the last byte.
  void consume(size_t count, int descriptor);

  void hold_options(int descriptor, const HeldOptions& programs);
  [[nodiscard]] const HeldOptions& programs_options() const { return programs_options_; }

  // The socket's wire::hand_back_stamp, while the process that has the turn waits for a hand-back.
  std::optional<long> stamp_before_hand_back;

 private:
  Atomic<uint32_t> turn_;  // the id of the process that has it, or 0
  HeldOptions programs_options_;
  size_t capacity_;
  size_t size_;
  size_t read_;
};

}  // namespace nearwire::guest
