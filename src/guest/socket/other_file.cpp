#include "guest/socket/other_file.hpp"

#include <fcntl.h>
#include <sys/stat.h>

namespace nearwire::guest {
namespace {

// Copies that have outlived their calls. Under process_lock.
int kept_copies[32];
size_t kept_count;
Atomic<bool> has_made_copy;

}  // namespace

OtherFile* OtherFile::newest_;
Atomic<uint32_t> OtherFile::locks_;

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
    is_last &= (*link)->descriptor_ != descriptor_ && (*link)->old_number_ != descriptor_;
    link = &(*link)->older_;
  }
  if (is_copy_ && !may_hold_new_lock()) close_private(descriptor_);
  if (is_copy_ && descriptor_ >= 0 && kept_count < std::size(kept_copies))
    kept_copies[kept_count++] = descriptor_;
  if (!is_copy_ && is_last && word_at(descriptor_).path() == Path::kBorrowed)
    set_file_at(descriptor_, nullptr);
}

// The program may have opened the file again. Closing the copy would drop its lock, so that then stays open.
bool OtherFile::may_hold_new_lock() const {
  struct flock any {
    F_WRLCK, SEEK_SET, 0, 0, 0
  };
  return locks_.load() != locks_before_ && sys(SYS_fcntl, descriptor_, F_OFD_GETLK, &any) == 0 &&
         any.l_type != F_UNLCK;
}

void OtherFile::note_lock(int descriptor) {
  locks_.fetch_add(1);
  if (!has_made_copy.load()) return;
  const Locked locked(process_lock);
  bool has_copy = kept_count > 0;
  for (const OtherFile* each = newest_; each != nullptr; each = each->older_) has_copy |= each->is_copy_;
  has_made_copy.store(has_copy);
  if (!has_copy || file_at(descriptor) != nullptr || sys(SYS_fcntl, descriptor, F_GETFD) < 0 ||
      !make_room_in_table(descriptor))
    return;
  raise_descriptor_limit(descriptor);
  set_borrowed(descriptor);
}

void OtherFile::close_copies_of(int descriptor) {
  struct stat closing {};
  if (kept_count == 0 || sys(SYS_fstat, descriptor, &closing) != 0 ||
      (sys(SYS_fcntl, descriptor, F_GETFL) & O_PATH) != 0)
    return;
  for (size_t index = kept_count; index-- > 0;) {
    struct stat kept {};
    if (sys(SYS_fstat, kept_copies[index], &kept) != 0 || kept.st_dev != closing.st_dev ||
        kept.st_ino != closing.st_ino)
      continue;
    close_private(kept_copies[index]);
    kept_copies[index] = kept_copies[--kept_count];
  }
}

void OtherFile::give_back_number(int descriptor) {
  for (; word_at(descriptor).path() == Path::kBorrowed; nap(100 * kMicrosecond)) {
    const Locked locked(process_lock);
    if (try_to_give_back_number(descriptor, 0)) return;
  }
}

bool OtherFile::try_to_give_back_number(int descriptor, int64_t patience) {
  if (word_at(descriptor).path() != Path::kBorrowed) return true;
  for (OtherFile* each = newest_; each != nullptr; each = each->older_) {
    if (each->descriptor_ == descriptor) {
      has_made_copy.store(true);
      each->locks_before_ = locks_.load();
      __atomic_store_n(&each->descriptor_, private_copy(descriptor), __ATOMIC_SEQ_CST);
      each->is_copy_ = true;
      each->old_number_ = descriptor;
    }
    if (each->old_number_ != descriptor) continue;
    if (!each->turn_.await_fresh_descriptors(patience)) return false;
    each->old_number_ = -1;
  }
  set_file_at(descriptor, nullptr);
  return true;
}

// A word that stays borrowed only sends calls the slow way.
void OtherFile::forget_all() {
  for (; newest_ != nullptr; newest_ = newest_->older_) {
    if (newest_->is_copy_) close_private(newest_->descriptor_);
  }
}

}  // namespace nearwire::guest
