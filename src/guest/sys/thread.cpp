#include "guest/sys/thread.hpp"

#include <linux/membarrier.h>

#include <new>

#include "guest/sys/lock.hpp"

namespace nearwire::guest {

bool nearwire_wakes_may_be_owed;
Thread* nearwire_main_thread;
extern "C" {
Atomic<int> nearwire_taken_records;  // which nearwire_enter_exit counts down too
}

namespace {

constexpr size_t kRecordsInBlock = 32;

// Most processes need only this one, and so map nothing. It lies on the page of small variables
// (front/layout.ld).
constinit Thread first_record{};
Atomic<Thread*> newest;
Atomic<uint32_t> record_count;

bool try_to_take(Thread& thread) {
  return !thread.is_taken && !__atomic_exchange_n(&thread.is_taken, true, __ATOMIC_ACQUIRE);
}

// Others may be walking the list meanwhile, so the record is built aside and its link never changes.
Thread* renew(Thread& thread) {
  Thread fresh{};
  fresh.note.descriptor = Note::kNone;
  fresh.is_taken = true;
  fresh.number = thread.number;
  fresh.spare_stack = thread.spare_stack;
  fresh.waits.events = thread.waits.events;
  fresh.older = thread.older;
  fresh.signals.queue = thread.signals.queue;
  fresh.signals.queue.clear();
  nearwire_taken_records.fetch_add(1);
  return new (&thread) Thread(fresh);
}

// Returns the first of the block, taken.
Thread* add_to_list(Thread* block, size_t count) {
  for (size_t index = 0; index < count; ++index) {
    block[index].note.descriptor = Note::kNone;
    block[index].older = &block[index + 1];
  }
  block->is_taken = true;
  nearwire_taken_records.fetch_add(1);
  record_count.fetch_add(count);
  Thread*& link = block[count - 1].older;
  link = newest.load();
  while (!newest.compare_exchange(link, block)) {
  }
  return block;
}

}  // namespace

Thread* take_thread() {
  if (newest.load() == nullptr) return nearwire_main_thread = add_to_list(&first_record, 1);
  for (Thread* thread = newest.load(); thread != nullptr; thread = thread->older) {
    if (try_to_take(*thread)) return renew(*thread);
  }
  auto* block = static_cast<Thread*>(map_private(kRecordsInBlock * sizeof(Thread)));
  return block != nullptr ? add_to_list(block, kRecordsInBlock) : nullptr;
}

void release_thread(Thread& thread) {
  nearwire_taken_records.fetch_sub(1);
  thread.is_taken = false;
}

void release_other_threads(Thread& survivor) {
  if (nearwire_taken_records.load() != 1) nearwire_taken_records.store(1);
  if (nearwire_main_thread != &survivor) nearwire_main_thread = nullptr;
  for (Thread* thread = newest.load(); thread != nullptr; thread = thread->older) {
    if (thread == &survivor || !thread->is_taken) continue;
    thread->note.descriptor = Note::kNone;
    thread->is_taken = false;
  }
}

Thread* newest_thread() {
  return newest.load();
}

uint32_t count_of_records() {
  return record_count.load();
}

int count_of_taken_records() {
  return nearwire_taken_records.load();
}

bool prepare_to_sync_notes() {
  return sys(SYS_membarrier, MEMBARRIER_CMD_REGISTER_PRIVATE_EXPEDITED, 0, 0) == 0;
}

bool sync_notes() {
  const auto sync = [] { return sys(SYS_membarrier, MEMBARRIER_CMD_PRIVATE_EXPEDITED, 0, 0) == 0; };
  return *channel::single_threaded != 0 || sync() || (prepare_to_sync_notes() && sync());
}

bool is_noted(int descriptor, Use use) {
  const Thread* caller = &front::this_thread();
  for (const Thread* thread = newest.load(); thread != nullptr; thread = thread->older) {
    if (thread != caller && thread->note.descriptor == descriptor &&
        (static_cast<uint8_t>(thread->note.use) & static_cast<uint8_t>(use)) != 0) {
      return true;
    }
  }
  return false;
}

}  // namespace nearwire::guest
