#include "front/loader/stubs.hpp"

#include <algorithm>
#include <cstddef>
#include <initializer_list>

#include "front/common/instruction.hpp"
#include "front/common/sites.hpp"
#include "front/common/system.hpp"
#include "front/loader/front.hpp"
#include "front/loader/go_scheduler.hpp"
#include "front/loader/state.hpp"

namespace nearwire::raw {

extern "C" void nearwire_enter();

namespace {

// The stubs for one mapping follow this.
struct Arena {
  void (*enter)();
  const Arena* older;
  size_t count;

  [[nodiscard]] Stub* stubs() const { return reinterpret_cast<Stub*>(const_cast<Arena*>(this) + 1); }
};

const Arena* newest_arena;

// Writes machine code.
class Writer {
 public:
  explicit Writer(uint8_t* at) : at_(at) {}

  void bytes(std::initializer_list<uint8_t> bytes) { at_ = std::ranges::copy(bytes, at_).out; }

  // An instruction that ends in the distance to `target`.
  void relative(std::initializer_list<uint8_t> opcode, const void* target) {
    bytes(opcode);
    at_ += sizeof(int32_t);
    const auto distance = static_cast<int32_t>(static_cast<const uint8_t*>(target) - at_);
    __builtin_memcpy(at_ - sizeof(distance), &distance, sizeof(distance));
  }

  // False if an instruction can no longer reach its operand.
  bool move(const uint8_t* from, const uint8_t* until) {
    while (from < until) {
      const Instruction instruction = decode(from, until);
      std::copy_n(from, instruction.length, at_);
      if (instruction.relative != 0) {
        int32_t distance = 0;
        __builtin_memcpy(&distance, from + instruction.relative, sizeof(distance));
        if (__builtin_add_overflow(distance, from - at_, &distance)) return false;
        __builtin_memcpy(at_ + instruction.relative, &distance, sizeof(distance));
      }
      from += instruction.length;
      at_ += instruction.length;
    }
    return true;
  }

 private:
  uint8_t* at_;
};

Arena* allocate_at(uintptr_t address, size_t size) {
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE;
  const long result = sys(SYS_mmap, address, size, PROT_READ | PROT_WRITE, kFlags, -1, 0);
  return result < 0 ? nullptr : guest::pointer<Arena>(result);
}

// Profilers take the first code in /proc/PID/maps for the program, so one at a fixed address gets its stubs
// above it. Other code gets them below if possible, since the stack grows into the space above.
Arena* allocate_near(const ElfFile& file, Code code, size_t size) {
  constexpr uintptr_t kReach = 512UL << 20;
  constexpr uintptr_t kLowest = 64UL << 10;
  const uintptr_t start = page_down(reinterpret_cast<uintptr_t>(code.data()));
  const uintptr_t above = page_up(start + code.size()) + kReach;
  if (Arena* arena = file.header().e_type == ET_EXEC ? allocate_at(above, size) : nullptr) return arena;
  for (uintptr_t gap = size; gap < kReach; gap += std::max(gap / 4 & ~(kPage - 1), kPage)) {
    if (start < gap + kLowest) break;
    if (Arena* arena = allocate_at(start - gap, size)) return arena;
  }
  return allocate_at(above, size);
}

bool schedules(Code code, const Site& site) {
  return uses_spare_stacks() && site.before == kJumpLength && site.after == 0 &&
         leads_to_scheduler_call(code.first(site.offset));
}

bool write_stub(Stub& stub, const Arena& arena, Code code, const Site& site) {
  constexpr int kAfterJne = Stub::kJne + 2;
  const uint8_t* call = &code[site.offset];
  const uint8_t* after = call + kSystemCallLength;
  stub.site = call - site.before;
  stub.before = site.before;
  stub.after = site.after;
  stub.schedules = schedules(code, site);
  stub.key = ~reinterpret_cast<uint64_t>(&stub);
  Writer head(stub.code);
  head.relative({0x4c, 0x3b, 0x1d}, &stub.key);
  head.bytes(
      {0x75, static_cast<uint8_t>(Stub::kEnter - site.before - kAfterJne), 0x45, 0x31, 0xdb, 0xff, 0xe1});
  Writer body(stub.code + Stub::kEnter - site.before);
  if (!body.move(stub.site, call)) return false;
  body.relative({0x48, 0x8d, 0x0d}, stub.code + Stub::kCall);
  body.relative({0xff, 0x25}, &arena.enter);
  if (stub.schedules) {
    body.bytes({0xeb, kJumpLength});
    body.relative({0xe9}, after);
    body.relative({0xe9}, call);
    return true;
  }
  body.bytes({0x0f, 0x05});
  if (!body.move(after, after + site.after)) return false;
  body.relative({0xe9}, after + site.after);
  return true;
}

// The rest of the room traps, in case a jump that could not be seen lands there.
void write_jump(const Stub& stub, const Site& site) {
  constexpr uint8_t kTrap = 0xcc;
  auto* room = const_cast<uint8_t*>(stub.site);
  if (!stub.schedules) std::fill_n(room, site.before + kSystemCallLength + site.after, kTrap);
  Writer(room).relative({0xe9}, stub.code);
}

bool protect(const void* address, size_t size, int protection) {
  const auto start = reinterpret_cast<uintptr_t>(address);
  return sys(SYS_mprotect, page_down(start), page_up(start + size) - page_down(start), protection) == 0;
}

void publish(Arena& arena) {
  arena.older = __atomic_load_n(&newest_arena, __ATOMIC_RELAXED);
  while (!__atomic_compare_exchange_n(&newest_arena, &arena.older, &arena, true, __ATOMIC_RELEASE,
                                      __ATOMIC_RELAXED)) {
  }
}

}  // namespace

const Stub* Stub::holding(const uint8_t* address) {
  for (const Arena* arena = __atomic_load_n(&newest_arena, __ATOMIC_ACQUIRE); arena != nullptr;
       arena = arena->older) {
    const size_t index =
        (reinterpret_cast<uintptr_t>(address) - reinterpret_cast<uintptr_t>(arena->stubs())) / sizeof(Stub);
    if (index < arena->count) return &arena->stubs()[index];
  }
  return nullptr;
}

bool redirect(const ElfFile& file, FileRange range, uint8_t* mapping, int protection) {
  const FileRange in_file = file.code_in(range);
  const Code code(mapping + (in_file.offset - range.offset), in_file.size);
  const Sites sites(code);
  const auto matters = [code](const Site& site) {
    return site.number == Site::kAnyNumber || wanted(site.number) || schedules(code, site);
  };
  const auto count = static_cast<size_t>(std::ranges::count_if(sites.all(), matters));
  if (count == 0) return sites.complete();

  const size_t size = page_up(sizeof(Arena) + count * sizeof(Stub));
  Arena* arena = allocate_near(file, code, size);
  if (arena == nullptr) return false;
  *arena = {.enter = nearwire_enter, .older = nullptr, .count = count};
  publish(*arena);
  bool all = sites.complete();
  Stub* stub = arena->stubs();
  for (const Site& site : sites.all()) {
    if (!matters(site)) continue;
    if (!site.redirectable() || !write_stub(*stub, *arena, code, site)) {
      stub->site = nullptr;
      all = false;
    }
    ++stub;
  }
  const uint8_t* first = code.data() + sites.all().front().offset - sites.all().front().before;
  const size_t span = &code[sites.all().back().offset] + kSystemCallLength + sites.all().back().after - first;
  // Where a policy forbids making written memory executable, this fails while the program is still whole.
  if (!protect(arena, size, PROT_READ | PROT_EXEC) || !protect(first, span, protection | PROT_WRITE))
    return false;
  stub = arena->stubs();
  for (const Site& site : sites.all()) {
    if (!matters(site)) continue;
    if (stub->site != nullptr) write_jump(*stub, site);
    ++stub;
  }
  protect(first, span, protection);
  return all;
}

}  // namespace nearwire::raw
