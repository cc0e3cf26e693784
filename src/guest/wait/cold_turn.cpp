#include "guest/wait/cold_turn.hpp"

#include <bit>

#include "guest/link/growable.hpp"
#include "guest/link/mailbox.hpp"
#include "guest/socket/warming.hpp"
#include "guest/wait/masked_sleep.hpp"

// From front/layout.ld.
extern "C" [[gnu::visibility("hidden")]] const char nearwire_turn_code[], nearwire_turn_code_end[],
    nearwire_turn_data[], nearwire_turn_data_end[];

namespace nearwire::guest {
namespace {

class Addresses {
 public:
  void add(const volatile void* address) {
    if (count_ < std::size(addresses_)) addresses_[count_++] = address;
  }
  void add(const void* start, size_t bytes, size_t step) {
    for (size_t offset = 0; offset < bytes; offset += step) add(static_cast<const char*>(start) + offset);
  }

  void warm_all() const {
    for (const volatile void* address : std::span(addresses_, count_)) warm_line(address);
  }

 private:
  size_t count_ = 0;
  const volatile void* addresses_[63];
};

// Two small numbers side by side are no address, and a prefetch would walk the page tables for nothing.
bool may_be_address(uintptr_t word) {
  constexpr uintptr_t kLowest = 1 << 22;
  constexpr int kBitsOfGosHeap = 40;
  constexpr int kMostBits = 47;
  const int bits = std::bit_width(word);
  return word >= kLowest && (bits < 32 || (bits >= kBitsOfGosHeap && bits <= kMostBits));
}

// The top of the program's stack has its registers and the addresses to which it returns.
void add_programs_pointers(Addresses& addresses, const Thread& thread) {
  constexpr size_t kMostBytes = 512;
  const long top = is_on_spare_stack(thread) ? pointer<long>(word(thread.spare_stack))[-1] : 0;
  if (top == 0) return;
  const size_t bytes = std::min(kMostBytes, kPageBytes - top % kPageBytes);  // the next page may not be there
  for (const uintptr_t each : std::span(pointer<uintptr_t>(top & -8), bytes / sizeof(uintptr_t))) {
    if (may_be_address(each)) addresses.add(pointer<void>(word(each)));
  }
}

// Its pages are the farthest, so the walk to them begins before the others.
void warm_first_channel(const epoll_event* events) {
  epoll_event first;
  if (!copy(&first, events, sizeof first)) return;
  if (const Tag tag{first.data.u64}; tag.is_ours() && tag.index() < mappings_reach.load())
    warm_channel(*mappings[tag.index()].shared);
}

}  // namespace

[[gnu::hot, gnu::flatten]] long block_for_long(const EpollSet& set, const Call& call, Thread& thread) {
  constexpr size_t kMostOfAnArray = 3 * kPageBytes;
  constexpr size_t kCallersFrames = 1024;
  Addresses addresses;
  addresses.add(mappings, std::min(mappings_reach.load() * sizeof(Mapping), kMostOfAnArray), kPageBytes);
  addresses.add(nearwire_descriptor_table.words.load());
  addresses.add(socket_records.first,
                std::min(socket_records.count.load() * sizeof(wire::SocketRecord), kMostOfAnArray),
                kPageBytes);
  addresses.add(thread.tcp_bytes_at);
  add_programs_pointers(addresses, thread);

  const long result = block_under_mask(call, thread);

  if (result > 0) warm_first_channel(pointer<epoll_event>(call.arg[1]));
  warm(addresses);
  warm_bytes<kCallersFrames>(__builtin_frame_address(0));
  warm_bytes<2 * kLineBytes>(&set);
  warm_line(&set.unscanned);
  for (const char* data = nearwire_turn_data; data < nearwire_turn_data_end; data += kLineBytes)
    warm_line(data);
  asm volatile("prefetcht0 %fs:-128; prefetcht0 %fs:-64; prefetcht0 %fs:0");  // the thread's own variables
  warm(thread.waits);
  warm(thread.faults);
  warm_line(&mailbox->notices);
  for (const char* code = nearwire_turn_code; code < nearwire_turn_code_end; code += kPageBytes)
    warm_line(code);
  addresses.warm_all();
  warm_line(&set.guests_watches);
  warm_line(&mailbox->home);
  return result;
}

}  // namespace nearwire::guest
