#include "guest/socket/residue.hpp"

#include "guest/process/hand_back.hpp"
#include "guest/sys/proc.hpp"

namespace nearwire::guest {

Residue* Residue::create(size_t capacity) {
  auto* residue = static_cast<Residue*>(map_memory(sizeof(Residue) + capacity, MAP_SHARED | MAP_ANONYMOUS));
  if (residue != nullptr) residue->capacity_ = capacity;
  return residue;
}

Residue::Turn::Turn(Residue* residue, int descriptor) : residue_(residue) {
  if (residue_ == nullptr) return;
  const auto self = static_cast<uint32_t>(sys(SYS_getpid));
  uint32_t holder = 0;
  for (int tries = 1; !residue_->turn_.compare_exchange(holder, self); ++tries) {
    nap(20 * kMicrosecond);
    if (tries % 100 != 0 || is_alive(holder)) holder = 0;
  }
  if (residue_->stamp_before_hand_back) settle_hand_back(*residue_, descriptor);
}

Residue::Turn::~Turn() {
  if (residue_ != nullptr) residue_->turn_.store(0);
}

void Residue::consume(size_t count, int descriptor) {
  read_ += count;
  if (count > 0 && unread() == 0) programs_options_.apply(descriptor);
}

void Residue::hold_options(int descriptor, const HeldOptions& programs) {
  programs_options_ = programs;
  if (unread() > 0) kWhileUnread.apply(descriptor);
}

}  // namespace nearwire::guest
