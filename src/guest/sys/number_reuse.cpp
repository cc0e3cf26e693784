#include "guest/sys/number_reuse.hpp"

#include <algorithm>
#include <span>

#include "guest/sys/thread.hpp"

namespace nearwire::guest {
namespace {

// A close, a new socket or a slow call each pays for a look at so many records.
constexpr uint32_t kRecordsPaidFor = 8;
// Up to this many, each close has its own sweep.
constexpr uint32_t kFewRecords = 80;

// Not 0 while a sweep is due.
Atomic<uint32_t> payments;
int held_back[512];
uint32_t held_back_count;

bool may_have_direct_calls(int descriptor) {
  const File* file = file_at(descriptor);
  return file != nullptr && file != &closing_file && !file->is_held_back &&
         file->kind != File::Kind::kPrivate;
}

// The whole note changes at once, or the mark could fall on the thread's next call.
void take_number_if_closed(Note& note) {
  constexpr int kShift = 8 * offsetof(Note, has_lost_number);
  auto* whole = reinterpret_cast<uint64_t*>(&note);
  uint64_t seen = __atomic_load_n(whole, __ATOMIC_SEQ_CST);
  const auto descriptor = static_cast<int32_t>(seen);
  const uint64_t marked = (seen & ~(uint64_t{0xff} << kShift)) | uint64_t{1} << kShift;
  if (descriptor >= 0 && seen != marked && !may_have_direct_calls(descriptor))
    __atomic_compare_exchange_n(whole, &seen, marked, false, __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST);
}

void sweep() {
  const Thread* caller = &front::this_thread();
  for (Thread* thread = newest_thread(); thread != nullptr; thread = thread->older) {
    if (thread != caller) take_number_if_closed(thread->note);
  }
  for (const int descriptor : std::span(held_back, std::exchange(held_back_count, 0))) {
    File* file = file_at(descriptor);
    if (file != nullptr && file->is_held_back) file->is_held_back = false, set_path(*file, file->path);
  }
  payments.store(0);
}

bool pay() {
  const uint32_t records = count_of_records();
  return (payments.fetch_add(1) + 1) * kRecordsPaidFor >= records || records <= kFewRecords;
}

}  // namespace

void note_closed_number() {
  if (pay()) sweep();
}

void before_new_number(File& file, int descriptor) {
  file.is_held_back = false;
  if (payments.load() == 0) return;
  if (file.kind != File::Kind::kSocket || held_back_count == std::size(held_back) || pay()) return sweep();
  file.is_held_back = true;
  held_back[held_back_count++] = descriptor;
}

void before_duplicate_number() {
  if (payments.load() != 0) sweep();
}

void note_held_back_call() {
  if (in_vfork_child(front::this_thread()) || !pay()) return;
  const Locked locked(process_lock);
  sweep();
}

// In this order, since a sweep marks the notes before it lets the sockets go.
bool has_lost_number(int descriptor) {
  const File* file = file_at(descriptor);
  return file == nullptr || __atomic_load_n(&file->is_held_back, __ATOMIC_SEQ_CST) ||
         front::this_thread().note.has_lost_number == 1;
}

}  // namespace nearwire::guest
