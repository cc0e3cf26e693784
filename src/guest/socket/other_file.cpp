#include "guest/socket/other_file.hpp"

namespace nearwire::guest {

OtherFile* OtherFile::newest_;

// A pinned socket's call is made in one step.
OtherFile::OtherFile(const Socket& socket, TurnLock& turn, long descriptor)
    : turn_(turn), descriptor_(static_cast<int>(descriptor)) {
  if (*channel::single_threaded != 0 || socket.is(State::kPinned)) return;
  const Locked locked(process_lock);
  if (file_at(descriptor_) != nullptr || !make_room_in_table(descriptor_)) return;
  raise_descriptor_limit(descriptor_);
  set_borrowed(descriptor_);
  older_ = std::exchange(newest_, this);
  is_listed_ = true;
}

OtherFile::~OtherFile() {
  if (!is_listed_) return;
  const Locked locked(process_lock);
  end_borrowing();
}

void OtherFile::end_borrowing() {
  bool is_last = true;
  for (OtherFile** link = &newest_; *link != nullptr;) {
    if (*link == this) {
      *link = older_;
      continue;
    }
    is_last &= (*link)->descriptor_ != descriptor_;
    link = &(*link)->older_;
  }
  if (is_copy_) return close_private(descriptor_);
  if (is_last && word_at(descriptor_).path() == Path::kBorrowed) set_file_at(descriptor_, nullptr);
}

void OtherFile::give_back_number(int descriptor) {
  if (word_at(descriptor).path() != Path::kBorrowed) return;
  set_file_at(descriptor, nullptr);
  for (OtherFile* each = newest_; each != nullptr; each = each->older_) {
    if (each->descriptor_ != descriptor) continue;
    __atomic_store_n(&each->descriptor_, private_copy(descriptor), __ATOMIC_SEQ_CST);
    each->is_copy_ = true;
    each->turn_.await_fresh_descriptors(Deadline::kNever);
  }
}

void OtherFile::forget_all() {
  while (newest_ != nullptr) newest_->end_borrowing();
}

}  // namespace nearwire::guest
