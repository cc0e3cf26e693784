#include "guest/socket/saved_bytes.hpp"

#include <sys/uio.h>

#include <algorithm>
#include <span>

#include "guest/socket/rebuilding.hpp"
#include "guest/sys/marks.hpp"
#include "guest/sys/proc.hpp"

namespace nearwire::guest {
namespace {

constexpr size_t kPage = 4096;
constexpr size_t kAlignment = wire::kCopyUnit;
constexpr int64_t kNap = 100 * kMicrosecond;

// Starts a page of packed objects. No place in it is used twice. A new page is valid as it is, since the
// child of a vfork may be killed as it first touches one.
struct PackedPage {
  size_t used;  // beyond the first kAlignment bytes
  size_t objects;
};

PackedPage* newest_page;
constinit std::span<char> reserved;

void* take_reserved(size_t size) {
  const size_t whole = (size + kPage - 1) / kPage * kPage;
  return whole <= reserved.size() ? std::exchange(reserved, reserved.subspan(whole)).data() : nullptr;
}

void* map_undumped(size_t size) {
  void* memory = map_private(size);
  if (memory == nullptr) memory = take_reserved(size);
  // A core file has nothing of a kernel's queue either.
  if (memory != nullptr) sys(SYS_madvise, memory, size, MADV_DONTDUMP);
  return memory;
}

}  // namespace

SavedBytes* SavedBytes::create(size_t count) {
  auto* saved = static_cast<SavedBytes*>(map_undumped(sizeof(SavedBytes) + count));
  if (saved != nullptr) saved->size_ = saved->unread_ = count;
  return saved;
}

SavedBytes* SavedBytes::create_packed(size_t count) {
  const size_t size = (sizeof(SavedBytes) + count + kAlignment - 1) / kAlignment * kAlignment;
  if (size >= kPage / 2) return create(count);
  if (newest_page == nullptr || kAlignment + newest_page->used + size > kPage) {
    newest_page = static_cast<PackedPage*>(map_undumped(kPage));
    if (newest_page == nullptr) return nullptr;
  }
  auto* saved = pointer<SavedBytes>(word(newest_page) + word(kAlignment + newest_page->used));
  newest_page->used += size;
  ++newest_page->objects;
  saved->size_ = saved->unread_ = count;
  saved->is_packed_ = true;
  return saved;
}

// A later child must not find a closed connection's bytes. The size goes first, for `copy_from_holder`.
void SavedBytes::unmap() {
  const size_t size = sizeof(SavedBytes) + size_;
  if (!is_packed_) return static_cast<void>(sys(SYS_munmap, this, size));
  auto* page = pointer<PackedPage>(word(this) & -word(kPage));
  size_ = 0;
  __atomic_thread_fence(__ATOMIC_SEQ_CST);
  __builtin_memset(static_cast<void*>(this), 0, size);
  if (--page->objects > 0) return;
  if (page == newest_page) newest_page = nullptr;
  sys(SYS_munmap, page, kPage);
}

bool SavedBytes::reserve(size_t objects, size_t bytes) {
  const size_t size = bytes + objects * (sizeof(SavedBytes) + kPage);
  auto* memory = static_cast<char*>(map_undumped(size));
  if (memory != nullptr) reserved = {memory, size};
  return memory != nullptr;
}

void SavedBytes::drop_reserve() {
  if (!reserved.empty()) sys(SYS_munmap, reserved.data(), reserved.size());
  reserved = {};
}

SavedBytes::Turn::Turn(SavedBytes* saved, int descriptor) {
  if (saved == nullptr) return;
  if (saved->can_be_shared()) take_turn(descriptor);
  while (!try_to_take(*saved, descriptor)) nap(kNap);
}

// Once every byte has been read, only a hand-back of an error still needs the turn.
SavedBytes::Turn::Turn(SavedBytes& saved, int descriptor) {
  constexpr int kMostNaps = 1000;
  for (int naps = saved.was_kept_waiting_ ? kMostNaps - 1 : 0; !try_to_take(saved, descriptor); ++naps) {
    if (saved.unread_now(descriptor) == 0 && !find_mark(descriptor, wire::kAskedMark)) {
      saved.unread_ = 0;
      return;
    }
    if (naps == kMostNaps) {
      has_failed_ = saved.was_kept_waiting_ = true;
      return;
    }
    nap(kNap);
  }
  saved.was_kept_waiting_ = false;
}

bool SavedBytes::Turn::try_to_take(SavedBytes& saved, int descriptor) {
  if (saved.is_shared_by_memory_) {
    uint32_t holder = saved.turns_holder_.load();
    if ((holder != 0 && is_alive(holder)) || !saved.turns_holder_.compare_exchange(holder, sys(SYS_getpid)))
      return false;
    in_memory_ = &saved;
    if (saved.unread_ > 0 && saved.is_splicing_) saved.give_up(descriptor);
  } else if (saved.can_be_shared()) {
    if (!try_to_take_turn(descriptor)) return false;
    descriptor_ = descriptor;
    catch_up(saved);
  }
  return true;
}

void SavedBytes::Turn::catch_up(SavedBytes& saved) const {
  saved.unread_ = saved.unread_now(descriptor_);
  if (saved.unread_ > 0 && surely_has_lasting_mark(descriptor_, wire::kSplicingMark))
    saved.give_up(descriptor_);
  // The holder that asked for a hand-back has died, or it would have removed the mark within its turn.
  if (const auto asked = find_mark(descriptor_, wire::kAskedMark)) {
    if (Rebuilding(descriptor_, asked->number).await_outcome() != Rebuilding::kUntouched)
      saved.consume(saved.unread_, descriptor_);
    remove_lasting_marks(descriptor_, wire::kAskedMark);
  }
}

SavedBytes::Turn::~Turn() {
  if (descriptor_ >= 0) end_turn(descriptor_);
  if (in_memory_ != nullptr) in_memory_->turns_holder_.store(0);
}

// Other threads may be looking at the object, so its address stays.
bool SavedBytes::share_by_memory() {
  if (is_shared_by_memory_ || is_packed_) return is_shared_by_memory_;
  const size_t size = sizeof(SavedBytes) + size_;
  void* shared = map_memory(size, MAP_SHARED | MAP_ANONYMOUS);
  if (shared == nullptr) return false;
  __builtin_memcpy(shared, static_cast<void*>(this), size);
  sys(SYS_madvise, shared, size, MADV_DONTDUMP);
  is_shared_by_memory_ =
      sys(SYS_mremap, shared, size, size, MREMAP_MAYMOVE | MREMAP_FIXED, this) == word(this);
  if (!is_shared_by_memory_) sys(SYS_munmap, shared, size);
  return is_shared_by_memory_;
}

std::optional<size_t> SavedBytes::published_unread(int descriptor) {
  const auto mark = find_mark(descriptor, wire::kUnreadMark);
  return mark ? std::optional<size_t>(mark->length - 1) : std::nullopt;
}

size_t SavedBytes::unread_now(int descriptor) const {
  return is_private_ ? unread_ : std::min(published_unread(descriptor).value_or(size_), size_);
}

void SavedBytes::show_to_takers(int descriptor) const {
  remove_process_marks(descriptor, wire::kCopyMark);
  set_process_mark(descriptor, wire::kCopyMark, word(this) / wire::kCopyUnit);
}

// A holder unmaps its copy only when it closes the socket, which takes the mark, or when no byte is unread.
SavedBytes* SavedBytes::copy_from_holder(int descriptor) {
  const auto mark = find_mark(descriptor, wire::kCopyMark);
  const auto fetch = [&](void* to, size_t offset, size_t count) {
    const iovec ours{to, count};
    const iovec theirs{pointer<void>(mark->number * wire::kCopyUnit + word(offset)), count};
    return sys(SYS_process_vm_readv, mark->process, &ours, 1, &theirs, 1, 0) == word(count);
  };
  SavedBytes header{};
  if (!mark || !fetch(&header, 0, sizeof header)) return nullptr;
  SavedBytes* saved = create(header.unread_now(descriptor));
  if (saved == nullptr) return nullptr;
  const bool is_fetched = fetch(saved->front(), sizeof header + header.size_ - saved->size_, saved->size_) &&
                          fetch(&header, 0, sizeof header) && header.size_ != 0;
  const auto mark_afterwards = find_mark(descriptor, wire::kCopyMark);
  if (is_fetched && mark_afterwards && mark_afterwards->process == mark->process) return saved;
  saved->unmap();
  return nullptr;
}

void SavedBytes::publish(int descriptor, const HeldOptions& programs) {
  programs_ = programs;
  // Another holder may keep the turn for long, but only once it has published.
  if (find_mark(descriptor, wire::kUnreadMark)) return;
  take_turn(descriptor);
  if (!find_mark(descriptor, wire::kUnreadMark)) {
    if (unread_ > 0) hold_options(descriptor, programs);
    is_private_ = !set_lasting_mark(descriptor, wire::kUnreadMark, 0, static_cast<int64_t>(unread_) + 1);
  }
  end_turn(descriptor);
}

void SavedBytes::consume(size_t count, int descriptor) {
  if (count == 0) return;
  // Before the mark: if this holder is killed after that, no other will take reset-on-close off.
  if (count == unread_) {
    programs_options(descriptor).apply(descriptor);
    // Only a holder that died while it lent room (progress.hpp) can have left this raised.
    if (int mark = 0; get_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, mark) && mark > 1)
      set_option(descriptor, SOL_SOCKET, SO_RCVLOWAT, 1);
  }
  unread_ -= count;
  const auto kept = static_cast<int64_t>(unread_) + 1;
  remove_lasting_marks(descriptor,
                       wire::mark_fields({wire::kUnreadMark.start + kept, 1}, wire::kSplicingMark));
  is_splicing_ = false;
}

void SavedBytes::begin_splice(int descriptor) {
  is_splicing_ = true;
  set_lasting_mark(descriptor, wire::kSplicingMark);
}

void SavedBytes::call_off_splice(int descriptor) {
  remove_lasting_marks(descriptor, wire::kSplicingMark);
  is_splicing_ = false;
}

// Nobody can tell how many bytes the dead holder's pipe got.
void SavedBytes::give_up(int descriptor) {
  fail_visibly(descriptor);
  consume(unread_, descriptor);
}

void SavedBytes::hold_options(int descriptor, const HeldOptions& programs) {
  programs_ = programs;
  programs.publish(descriptor);
  kWhileUnread.apply(descriptor);
}

HeldOptions SavedBytes::programs_options(int descriptor) const {
  return HeldOptions::published(descriptor).value_or(programs_);
}

}  // namespace nearwire::guest
