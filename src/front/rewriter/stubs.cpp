#include "front/rewriter/stubs.hpp"

#include <algorithm>
#include <cstddef>
#include <initializer_list>

#include "front/common/elf_file.hpp"
#include "front/common/instruction.hpp"
#include "front/common/system.hpp"
#include "front/rewriter/code_writer.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::front {
namespace {

using Flow = Instruction::Flow;

constexpr int kResumeLength = 5;
constexpr int kKeyCheckLength = 9;
constexpr int kLongBranchLength = 6;
constexpr uint8_t kTrap = 0xcc;

// The stubs for one stretch of code follow this, in the order of their sites. The memory is never unmapped,
// since a signal handler on any thread may be looking at it.
struct alignas(64) Arena {
  EntryAddresses entries;
  const Arena* older;
  size_t capacity;
  size_t count;     // 0 once the code is gone
  Code pages;       // from the first site to the last
  bool is_runtime;  // the guest follows threads and signals by its calls

  [[nodiscard]] std::span<const Stub> stubs() const {
    return {reinterpret_cast<const Stub*>(this + 1), count};
  }
};

guest::Atomic<const Arena*> newest_arena;
guest::Atomic<bool> handler_needs_jumps;  // see Stub::keep_for_handler

size_t size_of_arena(size_t stubs) {
  return page_up(sizeof(Arena) + stubs * sizeof(Stub));
}

// Assembles machine code in a buffer, for another address.
class Assembler {
 public:
  Assembler(uint8_t* buffer, const uint8_t* address) : at_(buffer), shift_(address - buffer) {}

  void bytes(std::initializer_list<uint8_t> bytes) { at_ = std::ranges::copy(bytes, at_).out; }

  // An instruction that ends in the distance to `target`.
  void relative(std::initializer_list<uint8_t> opcode, const void* target) {
    bytes(opcode);
    at_ += sizeof(int32_t);
    store(at_ - sizeof(int32_t), static_cast<const uint8_t*>(target) - (at_ + shift_));
  }

  void move(const uint8_t* from, const uint8_t* until, bool branches_are_short = false) {
    for (Instruction next; from < until; from += next.length) {
      next = decode(from, until);
      if (next.flow == Flow::kConditional && branches_are_short) {
        const long distance = from + next.length + next.immediate - (at_ + shift_ + kShortJumpLength);
        bytes({static_cast<uint8_t>(0x70 | next.condition), static_cast<uint8_t>(distance)});
        continue;
      }
      if (next.flow == Flow::kConditional) {
        relative({0x0f, static_cast<uint8_t>(0x80 | next.condition)}, from + next.length + next.immediate);
        continue;
      }
      std::copy_n(from, next.length, at_);
      if (next.relative != 0) {
        int32_t distance = 0;
        __builtin_memcpy(&distance, from + next.relative, sizeof(distance));
        store(at_ + next.relative, distance + (from - (at_ + shift_)));
      }
      at_ += next.length;
    }
  }

  // Whether every instruction reaches its operand.
  [[nodiscard]] bool reaches() const { return reaches_; }

 private:
  void store(uint8_t* at, long distance) {
    const auto narrow = static_cast<int32_t>(distance);
    reaches_ &= narrow == distance;
    __builtin_memcpy(at, &narrow, sizeof(narrow));
  }

  uint8_t* at_;
  long shift_;
  bool reaches_ = true;
};

// A branch becomes a long one when it moves.
int length_when_moved(const uint8_t* from, const uint8_t* until) {
  int length = 0;
  for (Instruction next; from < until; from += next.length) {
    next = decode(from, until);
    length += next.flow == Flow::kConditional ? kLongBranchLength : next.length;
  }
  return length;
}

const Arena* allocate_at(uintptr_t address, size_t size, int flags = MAP_FIXED_NOREPLACE) {
  const long result =
      sys(SYS_mmap, address, size, PROT_READ | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
  return result < 0 ? nullptr : guest::pointer<const Arena>(result);
}

bool is_near(const void* address, Code code) {
  constexpr long kNear = 1L << 30;
  const long distance = static_cast<const uint8_t*>(address) - code.data();
  return distance > -kNear && distance < kNear;
}

// The first choice is well below the code, since the kernel's own may be a hole that the program has made and
// will unmap. That is usually beside the libraries. Otherwise the stubs go below the code if possible, since
// the heap or the stack grows into the space above.
const Arena* allocate_near(Code code, size_t size, bool prefers_above) {
  constexpr uintptr_t kReach = 512UL << 20;
  constexpr uintptr_t kLowest = 64UL << 10;
  const uintptr_t start = page_down(reinterpret_cast<uintptr_t>(code.data()));
  for (uintptr_t gap = kReach; gap > kReach / 2 && gap < start && !prefers_above; gap -= kReach / 16) {
    if (const Arena* arena = allocate_at(start - gap, size)) return arena;
  }
  if (const Arena* arena = allocate_at(0, size, 0)) {
    if (is_near(arena, code)) return arena;
    sys(SYS_munmap, arena, size);
  }
  const uintptr_t above = page_up(start + code.size()) + kReach;
  if (const Arena* arena = prefers_above ? allocate_at(above, size) : nullptr) return arena;
  for (uintptr_t gap = size; gap < kReach && gap + kLowest <= start;
       gap += std::max(page_down(gap / 4), kPage)) {
    if (const Arena* arena = allocate_at(start - gap, size)) return arena;
  }
  return allocate_at(above, size);
}

// Guards the making and forgetting of arenas. A forked child does not wait for a thread that it lacks, since
// the lock names its holder's process.
class ArenasLocked {
 public:
  ArenasLocked() {
    const long process = sys(SYS_getpid);
    while (holder.exchange(process) == process) sys(SYS_sched_yield);
  }
  ~ArenasLocked() { holder.store(0); }
  ArenasLocked(const ArenasLocked&) = delete;
  ArenasLocked& operator=(const ArenasLocked&) = delete;

 private:
  static inline guest::Atomic<long> holder;
};

Code pages_of(std::span<const Stub> stubs) {
  const Stub& last = stubs.back();
  const uintptr_t begin = page_down(reinterpret_cast<uintptr_t>(stubs.front().site));
  const uintptr_t end = page_up(
      reinterpret_cast<uintptr_t>(std::max(last.return_address + last.after, last.jump + kJumpLength)));
  return {guest::pointer<const uint8_t>(guest::word(begin)), end - begin};
}

// A debugger's breakpoint may have replaced the jump's first byte, so only its distance is compared. Code
// that the program has made unreadable for a while can still be read as a debugger would.
bool has_jump(const Stub& stub) {
  int32_t distance = 0;
  if (!guest::copy_from_outside(&distance, stub.jump + 1, sizeof distance)) {
    const Code pages = pages_of({&stub, 1});
    if (sys(SYS_msync, pages.data(), pages.size(), MS_ASYNC) == -ENOMEM) return false;  // not mapped
    const OpenFile memory("/proc/self/mem");
    if (memory.descriptor() < 0) return true;
    sys(SYS_pread64, memory.descriptor(), &distance, sizeof distance, stub.jump + 1);
  }
  return stub.jump + kJumpLength + distance == stub.code + stub.start;
}

// A library that has been unloaded leaves its addresses to other memory.
bool is_in_use(const Arena& arena) {
  return arena.count != 0 && (has_jump(arena.stubs().front()) || has_jump(arena.stubs().back()));
}

// A program that loads and unloads a library again and again gets the same one each time.
const Arena* find_spare_arena(Code code, size_t stubs) {
  const Arena* arena = newest_arena.load();
  while (arena != nullptr && (arena->capacity < stubs || !is_near(arena, code) || is_in_use(*arena)))
    arena = arena->older;
  return arena;
}

template <typename Test>
bool all_instructions(const uint8_t* from, const uint8_t* until, Test test) {
  for (Instruction next; from < until; from += next.length) {
    next = decode(from, until);
    if (!test(next)) return false;
  }
  return true;
}

// So it can be made again.
bool changes_only_flags(const Instruction& instruction) {
  return instruction.compares || instruction.flow == Flow::kConditional;
}

bool spares_rcx_and_r11(const Instruction& instruction) {
  return instruction.effect == Instruction::Effect::kConstant ||
         (instruction.effect == Instruction::Effect::kCopy && instruction.source != kRcx &&
          instruction.source != kR11);
}

// So it can be made again, in any order with its kind.
bool sets_constant(const Instruction& instruction) {
  return instruction.effect == Instruction::Effect::kConstant;
}

// Builds in `stub` what is to lie at `place`. False if it cannot work there.
bool assemble(Stub& stub, const Stub* place, const Arena& arena, Code code, const Site& site) {
  const uint8_t* call = &code[site.offset];
  const uint8_t* after = call + kSystemCallLength;
  const uint8_t* own_call = place->code + Stub::kCall;
  const int moved = length_when_moved(call - site.before, call);
  const bool has_key = !site.keeps_call() || !all_instructions(call - site.before, call, sets_constant);
  const int start = Stub::kEnter - moved - (has_key ? kKeyCheckLength : 0);
  if (start < kResumeLength || Stub::kCall + kSystemCallLength + site.after + kJumpLength > Stub::kWatch)
    return false;
  stub = {.code = {0x45, 0x31, 0xdb, 0xff, 0xe1},
          .start = static_cast<uint8_t>(start),
          .moved = static_cast<uint8_t>(moved),
          .after = site.after,
          .call = site.keeps_call() ? call : own_call,
          .return_address = after,
          .site = call - site.before,
          .jump = site.padding != 0 ? &code[site.padding] : call - site.before,
          .key = has_key ? ~reinterpret_cast<uint64_t>(place) : 0};
  const auto go_to = [&](Assembler& assembler, Entry entry) {
    assembler.relative({0x48, 0x8d, 0x0d}, stub.call);
    const auto& address = arena.entries[static_cast<size_t>(entry)];
    if (const auto* target = reinterpret_cast<const void*>(address); is_near(target, place->code)) {
      assembler.relative({0xe9}, target);
      assembler.bytes({kTrap});
    } else {
      assembler.relative({0xff, 0x25}, &address);
    }
  };
  Assembler body(stub.code + start, place->code + start);
  if (has_key) {
    body.relative({0x4c, 0x3b, 0x1d}, &place->key);
    body.bytes({0x74, static_cast<uint8_t>(-start - kKeyCheckLength)});
  }
  body.move(stub.site, call);
  go_to(body, entry_for(code, site));
  body.bytes({0x0f, 0x05});
  body.move(after, after + site.after);
  body.relative({0xe9}, after + site.after);
  Assembler watch(stub.code + Stub::kWatch, place->code + Stub::kWatch);
  watch.bytes({0x0f, 0x05});
  go_to(watch, Entry::kAfterChild);
  return body.reaches();
}

bool keeps_call(const Stub& stub) {
  return stub.call + kSystemCallLength == stub.return_address;
}

// Returns its size. The rest of the room traps, in case a jump that could not be seen lands there.
size_t assemble_room(const Stub& stub, uint8_t* into) {
  const size_t size = stub.return_address - stub.site + (keeps_call(stub) ? -kSystemCallLength : stub.after);
  std::fill_n(into, size, kTrap);
  if (Assembler room(into, stub.site); stub.jump == stub.site) {
    room.relative({0xe9}, stub.code + stub.start);
  } else {
    room.bytes({0xeb, static_cast<uint8_t>(stub.jump - stub.site - kShortJumpLength)});
  }
  return size;
}

bool write_jump(CodeWriter& writer, const Stub& stub) {
  uint8_t bytes[Stub::kWatch];
  Assembler(bytes, stub.jump).relative({0xe9}, stub.code + stub.start);
  if (stub.jump != stub.site && !writer.write(stub.jump, bytes, kJumpLength)) return false;
  return writer.write(stub.site, bytes, assemble_room(stub, bytes));
}

// Undoes `assemble`. Returns the size of the room and the `syscall`.
size_t assemble_original(const Stub& stub, uint8_t* into) {
  const size_t size = stub.return_address - stub.site;
  const uint8_t* enter = stub.code + Stub::kEnter;
  const uint8_t* after = stub.code + Stub::kCall + kSystemCallLength;
  Assembler original(into, stub.site);
  original.move(enter - stub.moved, enter, stub.moved != size - kSystemCallLength);
  original.bytes({0x0f, 0x05});
  original.move(after, after + stub.after);
  return size + stub.after;
}

// Another thread may have restored the copy already.
bool restore_copy(const Stub& stub, long shift) {
  uint8_t original[Stub::kWatch];
  uint8_t jump[kJumpLength];
  uint8_t found[Stub::kWatch];
  const auto has = [&](const uint8_t* address, const uint8_t* bytes, long size) {
    return guest::copy_from_outside(found, address + shift, size) && std::equal(found, found + size, bytes);
  };
  const long size = guest::word(assemble_original(stub, original));
  Assembler(jump, stub.jump).relative({0xe9}, stub.code + stub.start);
  if (!has(stub.jump, jump, kJumpLength)) return has(stub.site, original, size);
  // The copy may end at a `ret` in the room, and other bytes may follow it.
  uint8_t room[Stub::kWatch];
  long copied = static_cast<long>(assemble_room(stub, room));
  while (copied > 0 && !has(stub.site, room, copied)) --copied;
  auto* const copy = const_cast<uint8_t*>(stub.site + shift);
  if (copied == 0 || guest::copy_from_outside(copy, original, copied)) return copied != 0;
  const uintptr_t first = page_down(reinterpret_cast<uintptr_t>(copy));
  const Code pages{guest::pointer<const uint8_t>(guest::word(first)),
                   page_up(guest::word(copy + copied)) - first};
  return CodeWriter(pages, PROT_READ | PROT_EXEC).write(copy, original, copied);
}

bool overlap(Code first, Code second) {
  return first.data() < second.data() + second.size() && second.data() < first.data() + first.size();
}

bool can_restore_around(const Arena& arena, Code pages) {
  const size_t reach = size_of_arena(arena.capacity);
  return !arena.is_runtime && arena.count != 0 &&
         overlap({arena.pages.data() - reach, arena.pages.size() + 2 * reach}, pages) && is_in_use(arena);
}

// False also if it holds another's patch by now.
bool can_rewrite_room(const Stub& stub, int memory) {
  uint8_t room[Stub::kWatch];
  uint8_t found[Stub::kWatch] = {};
  const long size = guest::word(assemble_room(stub, room));
  return sys(SYS_pread64, memory, found, size, stub.site) == size && std::equal(room, room + size, found) &&
         sys(SYS_pwrite64, memory, room, size, stub.site) == size;
}

void retire(const Arena& arena) {
  const size_t none = 0;
  CodeWriter({reinterpret_cast<const uint8_t*>(&arena), kPage}, PROT_READ | PROT_EXEC)
      .write(&arena.count, &none, sizeof none);
}

}  // namespace

const Stub* Stub::for_address(const uint8_t* address) {
  for (const Arena* arena = newest_arena.load(); arena != nullptr; arena = arena->older) {
    const std::span stubs = arena->stubs();
    const size_t index =
        (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(stubs.data())) / sizeof(Stub);
    if (index < stubs.size()) return &stubs[index];
    if (!overlap(arena->pages, {address, 1})) continue;
    const auto next = std::ranges::upper_bound(stubs, address, {}, &Stub::return_address);
    if (next != stubs.end() && next->call == address) return &*next;
    if (next != stubs.begin() && next[-1].jump == address) return &next[-1];
  }
  return nullptr;
}

void Stub::keep_for_handler() const {
  for (const Arena* arena = newest_arena.load(); arena != nullptr; arena = arena->older) {
    if (!arena->is_runtime && overlap(arena->pages, {site, 1})) handler_needs_jumps.store(true);
  }
}

// A call that has yet to be made goes through the guest again, since the handler may change what it names.
Stub::View Stub::view_from(const uint8_t* address, const uint8_t* rcx) const {
  const uint8_t* enter = code + kEnter;
  const uint8_t* first_moved = enter - moved;
  const uint8_t* after_call = code + kCall + kSystemCallLength;
  if (address == call || (address >= enter && address < code + kCall))
    return {site, key != 0 ? enter : nullptr};
  if (address == jump || (key == 0 && address < enter)) return {site, nullptr};
  if (address < code + kResumeLength) return {site, rcx};
  if (address < enter) {
    if (all_instructions(first_moved, address, changes_only_flags)) return {site, nullptr};
    if (all_instructions(address, enter, spares_rcx_and_r11)) return {site, address};
  }
  if (address == after_call + after) return {return_address + after, nullptr};
  if (address == after_call) return {site, address};
  return {address, nullptr};
}

bool redirect_sites(Code code, std::span<const Site> sites, int protection, bool stubs_above) {
  const auto matters = [code](const Site& site) { return entry_for(code, site) != Entry::kPass; };
  const auto wanted = static_cast<size_t>(std::ranges::count_if(sites, matters));
  if (wanted == 0) return true;

  const ArenasLocked locked;
  const Arena* spare = find_spare_arena(code, wanted);
  const Arena* arena = spare != nullptr ? spare : allocate_near(code, size_of_arena(wanted), stubs_above);
  if (arena == nullptr) return false;
  bool all = true;
  Arena header =
      spare != nullptr ? *spare : Arena{kEntryAddresses, newest_arena.load(), wanted, 0, {}, false};
  header.count = 0;
  header.is_runtime = std::ranges::any_of(sites, [](const Site& site) {
    return site.number == SYS_arch_prctl || site.number == SYS_rt_sigaction || creates_child(site.number);
  });
  {
    CodeWriter writer({reinterpret_cast<const uint8_t*>(arena), size_of_arena(wanted)},
                      PROT_READ | PROT_EXEC);
    if (!writer.write(arena, &header, sizeof header)) return false;
    const Stub* places = arena->stubs().data();
    for (const Site& site : sites) {
      const Stub* place = places + header.count;
      if (Stub stub; matters(site) && site.redirectable() && assemble(stub, place, *arena, code, site) &&
                     writer.write(place, &stub, sizeof stub)) {
        ++header.count;
      } else if (entry_for(code, site) > Entry::kMayBlock) {
        all = false;
      }
    }
    if (header.count != 0) header.pages = pages_of({places, header.count});
    if (!writer.write(arena, &header, sizeof header)) return false;
  }
  if (spare == nullptr) newest_arena.store(arena);
  if (header.count == 0) return all;
  CodeWriter writer(arena->pages, protection);
  return std::ranges::all_of(arena->stubs(), [&](const Stub& stub) { return write_jump(writer, stub); }) &&
         all;
}

const uint8_t* new_place_of(const uint8_t* address) {
  for (const Arena* arena = newest_arena.load(); arena != nullptr; arena = arena->older) {
    const auto next = std::ranges::lower_bound(arena->stubs(), address, {}, &Stub::site);
    if (next == arena->stubs().begin()) continue;
    const Stub& stub = next[-1];
    const long from_call = address - (stub.return_address - kSystemCallLength);
    if (from_call >= (keeps_call(stub) ? 0 : kSystemCallLength + stub.after)) continue;
    if (from_call > 0) return stub.code + Stub::kCall + from_call;
    // Only a branch changes its length, and nothing but a comparison comes before that.
    const uint8_t* first = stub.code + Stub::kEnter - stub.moved;
    const uint8_t* second = first + decode(first, stub.code + Stub::kEnter).length;
    return address - stub.site == second - first ? second : stub.code + Stub::kEnter + from_call;
  }
  return nullptr;
}

const uint8_t* restore_copy_that_led_to(const uint8_t* address) {
  for (const Arena* arena = newest_arena.load(); arena != nullptr; arena = arena->older) {
    for (const Stub& stub : arena->stubs()) {
      const long shift = address - (stub.code + stub.start);
      if (restore_copy(stub, shift)) return stub.site + shift;
    }
  }
  return nullptr;
}

bool can_restore_code_around(Code pages) {
  if (handler_needs_jumps.load()) return false;
  const Arena* arena = newest_arena.load();
  while (arena != nullptr && !can_restore_around(*arena, pages)) arena = arena->older;
  return arena != nullptr;
}

// It writes as a debugger does, since the program may have given the pages any protection. A jump in padding
// may stay, since nothing leads to it.
void restore_code_around(Code pages) {
  const OpenFile memory(sys(SYS_openat, AT_FDCWD, "/proc/self/mem", O_RDWR | O_CLOEXEC));
  const auto can_restore = [&](const Stub& stub) { return can_rewrite_room(stub, memory.descriptor()); };
  for (const Arena* arena = newest_arena.load(); arena != nullptr; arena = arena->older) {
    if (!can_restore_around(*arena, pages) || !std::ranges::all_of(arena->stubs(), can_restore)) continue;
    for (const Stub& stub : arena->stubs()) {
      uint8_t original[Stub::kWatch];
      sys(SYS_pwrite64, memory.descriptor(), original, assemble_original(stub, original), stub.site);
    }
    retire(*arena);
  }
}

Code redirected_pages_in(Code pages) {
  Code lowest;
  for (const Arena* arena = newest_arena.load(); arena != nullptr; arena = arena->older) {
    if (overlap(arena->pages, pages) && (lowest.empty() || arena->pages.data() < lowest.data()) &&
        is_in_use(*arena))
      lowest = arena->pages;
  }
  return lowest;
}

void forget_redirections_in(Code pages) {
  for (const Arena* arena = newest_arena.load(); arena != nullptr; arena = arena->older) {
    if (arena->count == 0 || !overlap(arena->pages, pages)) continue;
    const ArenasLocked locked;  // another thread may be taking the arena for new code
    if (!is_in_use(*arena)) retire(*arena);
  }
}

}  // namespace nearwire::front
