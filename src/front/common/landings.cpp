// Finds the addresses near each site that a thread can reach other than from the instruction before.
//
// Any bytes that look like a branch or an address are taken for one, since a mistake only costs a site some
// room. jumps.hpp judges the addresses that a site's own function computes. Those that other code
// computes are suspected only where the sum is plain to see.
#include <bit>
#include <utility>

#include "front/common/byte_search.hpp"
#include "front/common/instruction.hpp"
#include "front/common/jumps.hpp"
#include "front/common/sites.hpp"
#include "front/common/system.hpp"

namespace nearwire::front {
namespace {

using Flow = Instruction::Flow;

// The bytes just before the 32-bit distance of a `call`, a `jmp`, a conditional jump and a `lea`.
constexpr auto kRelativeAddresses = [](const uint8_t* at) {
  return has_byte(at, 0, 0xe8, 0xfe) | (has_byte(at, 0, 0x0f) & has_byte(at, 1, 0x80, 0xf0)) |
         (has_byte(at, 0, 0x8d) & has_byte(at, 1, 0x05, 0xc7));
};

// The byte before the constant of a move to a register.
constexpr auto kMovedConstants = [](const uint8_t* at) {
  return has_byte(at, 1, 0xb8, 0xf8) | (has_byte(at, 0, 0xc7) & has_byte(at, 1, 0xc0, 0xf8));
};

// How near a site with no unwind table an address must be, for a sum in other code to count.
constexpr uint32_t kNear = 512;

// The file bytes that one word of a bitmap stands for, at a bit for each entry of a table.
constexpr size_t kBytesInWord = 64 * sizeof(int32_t);

constexpr uint32_t kNoCall = UINT32_MAX;

// Calls `visit(opcode, offset, end, target)`.
template <typename Visit>
[[gnu::always_inline]] inline void for_each_relative_address(Code code, Visit visit) {
  for_each_match(code, kRelativeAddresses, [&](uint32_t offset) {
    const uint8_t opcode = code[offset];
    const uint64_t end = offset + ((opcode & 0xfe) == 0xe8 ? 1 : 2) + sizeof(int32_t);
    if (end <= code.size()) visit(opcode, offset, end, end + value_at<int32_t>(code, end - sizeof(int32_t)));
  });
}

// Symbols, pointers and the other tables of jumps. A file that can be loaded anywhere has a relocation for
// each pointer, and addresses so small that its constants would often pass for them.
template <typename Visit>
[[gnu::always_inline]] inline void for_each_stored_address(const FileImage& file, Visit visit) {
  const bool is_fixed = file.headers->header().e_type == ET_EXEC;
  bool has_bare_relocations = false;  // which leave each address in its pointer
  Elf64_Shdr section = {};
  for (size_t index = 0; file.headers->read_section(index, section); ++index)
    has_bare_relocations |= section.sh_type == SHT_RELR || section.sh_type == SHT_REL;
  for (size_t index = 0; file.headers->read_section(index, section); ++index) {
    const bool holds_addresses = is_fixed || section.sh_type == SHT_RELA || section.sh_type == SHT_DYNSYM ||
                                 (has_bare_relocations && (section.sh_flags & SHF_WRITE) != 0);
    if (!holds_addresses || (section.sh_flags & SHF_ALLOC) == 0 || section.sh_type == SHT_NOBITS) continue;
    const Code rest = file.loaded_from(section.sh_addr);
    const Code words = rest.first(std::min(rest.size(), section.sh_size));
    for (size_t at = -section.sh_addr % sizeof(uint64_t); at + sizeof(uint64_t) <= words.size();
         at += sizeof(uint64_t))
      visit(value_at<uint64_t>(words, at));
  }
}

// Calls `visit(address, is_branch)` for each that the code names, or that the file stores.
template <typename Visit>
[[gnu::always_inline]] inline void for_each_named_address(Code code, const FileImage& file, Visit visit) {
  const uint64_t base = file.address_of(code.data());
  for_each_relative_address(code, [&](uint8_t opcode, uint32_t, uint64_t, uint64_t target) {
    visit(base + target, opcode != 0x8d);
  });
  for_each_stored_address(file, [&](uint64_t address) { visit(address, false); });
  if (file.headers->header().e_type != ET_EXEC) return;
  for_each_match(code, kMovedConstants, [&](uint32_t offset) {
    if (offset + 2 + sizeof(uint32_t) <= code.size()) visit(value_at<uint32_t>(code, offset + 2), false);
  });
}

// Whether plain instructions lead from `at` to one of the offsets. A branch forwards may go over a return.
bool leads_to_any(std::span<const uint32_t> offsets, Code bytes, uint64_t at) {
  constexpr uint64_t kLongestRoutine = 4096;
  const auto first = std::ranges::lower_bound(offsets, at);
  if (first == offsets.end() || *first - at > kLongestRoutine) return false;
  uint64_t ahead = 0;
  while (at < *first) {
    const Instruction next = decode(&bytes[at], bytes.data() + bytes.size());
    const bool exchanges =
        (bytes[at + std::max(next.length, uint8_t{1}) - 1] & 0xf8) == 0x90 && next.length <= 2;  // with rax
    if (next.length == 0 || (next.odd && !exchanges)) return false;
    at += next.length;
    const bool branches = next.flow == Flow::kJump || next.flow == Flow::kConditional;
    if (branches && next.immediate >= 0 && at + next.immediate <= *first)
      ahead = std::max(ahead, at + next.immediate);
    if (next.flow != Flow::kJump && next.flow != Flow::kReturn) continue;
    if (ahead < at) return false;
    at = ahead;
  }
  return at == *first;
}

// Whether these instructions soon jump through a register that they have just added to. `begins_with_sum` if
// the one before them may have done that. A compiler's switch first loads its distance from a table.
bool jumps_to_sum(Code code, bool begins_with_sum) {
  constexpr int kMostSteps = 8;
  uint32_t sums = begins_with_sum ? ~0U : 0;  // a bit for each register
  for (int step = 0; step < kMostSteps && code.size() >= kLongestInstruction; ++step) {
    const Instruction next = decode(code.data(), code.data() + code.size());
    const Code rest = code.subspan(code[0] == 0x3e ? 1 : 0);  // notrack
    const uint8_t rex = (rest[0] & 0xf0) == 0x40 ? rest[0] : 0;
    const uint8_t opcode = rest[rex != 0 ? 1 : 0];
    const uint8_t operands = rest[rex != 0 ? 2 : 1];
    if (opcode == 0xff && ((operands & 0xf8) == 0xe0 || (operands & 0xf8) == 0xd0))
      return (sums >> ((operands & 7) | (rex & 1) << 3) & 1) != 0;
    const bool loads_distance = opcode == 0x63 && operands < 0xc0;
    if (next.length == 0 || loads_distance || opcode == 0xe8 || next.flow > Instruction::Flow::kConditional)
      break;
    const bool adds_constant =
        opcode == 0x05 || ((opcode & 0xfd) == 0x81 && ((operands & 0x38) == 0 || (operands & 0x38) == 0x28));
    const bool adds = adds_constant || (opcode & 0xfd) == 0x01 || (opcode & 0xfd) == 0x29 ||
                      (opcode == 0x8d && next.relative == 0);
    const bool is_copy_of_sum = next.effect == Instruction::Effect::kCopy && (sums >> next.source & 1) != 0;
    if (next.effect > Instruction::Effect::kNone || opcode == 0x05)
      sums = adds || is_copy_of_sum ? sums | 1U << next.destination : sums & ~(1U << next.destination);
    code = code.subspan(next.length);
  }
  return false;
}

}  // namespace

uint64_t FileImage::address_of(const uint8_t* byte) const {
  const uint64_t offset = byte - bytes.data();
  for (const Elf64_Phdr& segment : segments()) {
    if (segment.p_type == PT_LOAD && offset - segment.p_offset < segment.p_filesz)
      return segment.p_vaddr + offset - segment.p_offset;
  }
  return 0;
}

Code FileImage::loaded_from(uint64_t address) const {
  for (const Elf64_Phdr& segment : segments()) {
    const uint64_t skipped = address - segment.p_vaddr;
    if (segment.p_type != PT_LOAD || skipped >= segment.p_filesz ||
        segment.p_offset + skipped >= bytes.size())
      continue;
    const Code rest = bytes.subspan(segment.p_offset + skipped);
    return rest.first(std::min(rest.size(), segment.p_filesz - skipped));
  }
  return {};
}

bool Sites::is_any_led_to(std::span<const uint32_t> offsets, Code constants, Code code,
                          const FileImage& file) {
  const uint64_t first = file.address_of(constants.data());
  bool is_found = false;
  for_each_named_address(code, file, [&](uint64_t address, bool /*is_branch*/) {
    is_found =
        is_found || (address - first < constants.size() && leads_to_any(offsets, constants, address - first));
  });
  return is_found;
}

void Sites::expose_named_functions(const FileImage& file) {
  const uint64_t base = file.address_of(code_.data());
  for_each_named_address(code_, file, [&](uint64_t address, bool is_branch) {
    const uint64_t offset = address - base;
    if (is_branch || offset >= code_.size()) return;
    const auto is_in = [&](size_t index) {
      return index < count_ && landings_[index].function.parts[0].holds(offset);
    };
    const size_t above = std::ranges::lower_bound(all(), offset, {}, &Site::offset) - all().begin();
    for (size_t index = above; is_in(index); ++index) landings_[index].is_exposed = true;
    for (size_t index = above - 1; is_in(index); --index) landings_[index].is_exposed = true;
  });
}

bool Sites::mark_landing(uint64_t offset, bool may_begin_function) {
  if (offset >= code_.size()) return false;
  const std::span sites = all();
  const auto is_past = [offset](const Site& site) {
    return site.offset + uint64_t{Landings::kAhead} <= offset;
  };
  for (auto site = std::ranges::partition_point(sites, is_past);
       site != sites.end() && site->offset <= offset + Landings::kBehind; ++site) {
    Landings& landings = landings_[site - sites.begin()];
    const long distance = static_cast<long>(offset) - site->offset;
    landings.all.add(distance);
    if (may_begin_function) landings.functions.add(distance);
  }
  return true;
}

// The instruction that ends at `next` names the address `offset`.
void Sites::mark_sum(uint64_t offset, uint64_t next, bool begins_with_sum) {
  if (offset >= code_.size()) return;
  const std::span sites = all();
  auto site = std::ranges::lower_bound(sites, offset, {}, &Site::offset);
  const auto landings_of = [&](auto each) -> Landings& { return landings_[each - sites.begin()]; };
  const auto is_near = [&](auto each) {
    const Function& function = landings_of(each).function;
    return function.is_exact ? function.parts[0].holds(offset) : offset + kNear - each->offset < 2UL * kNear;
  };
  while (site != sites.begin() && is_near(site - 1)) --site;
  for (; site != sites.end() && is_near(site); ++site)
    landings_of(site).are_computed |= jumps_to_sum(code_.subspan(next), begins_with_sum);
}

// Code that is loaded at a fixed address may name its labels by constants.
void Sites::mark_addresses_in_code(const FileImage& file) {
  if (file.headers->header().e_type != ET_EXEC) return;
  const uint64_t base = file.address_of(code_.data());
  uint64_t at = 3;  // the bytes before it show the instruction
  for (size_t index = 0; index < count_; ++index) {
    const Function& function = landings_[index].function;
    const uint32_t offset = all()[index].offset;
    const uint32_t near = function.is_exact ? 0 : kNear;
    const uint32_t begin = std::min(function.parts[0].begin, offset - std::min(offset, near));
    const uint32_t end = std::max(function.parts[0].end, offset + near);
    for (at = std::max<uint64_t>(at, begin); at < end && at + 4 <= code_.size(); ++at) {
      const uint64_t target = value_at<uint32_t>(code_, at) - base;
      if (target >= code_.size()) continue;
      const uint8_t* before = &code_[at - 3];
      const bool moves = (before[2] & 0xf8) == 0xb8 || (before[1] == 0xc7 && (before[2] & 0xf8) == 0xc0);
      const bool adds = before[2] == 0x05 || (before[1] == 0x81 && (before[2] & 0xf8) == 0xc0) ||
                        before[0] == 0x8d || before[1] == 0x8d;
      if (!moves && !adds) continue;
      mark_landing(target, false);
      mark_sum(target, at + 4, adds);
    }
  }
}

// Position-independent code keeps the cases of a switch as distances from their table.
void Sites::mark_cases(Code table, uint64_t offset) {
  for (size_t index = 0; index < table.size() / sizeof(int32_t); ++index) {
    if (!mark_landing(offset + value_at<int32_t>(table, index * sizeof(int32_t)), false)) return;
  }
}

// A table ends where the next thing that the code names begins. Read further, the next table's distances
// would lead all over other functions. `named` has a bit for each aligned place in the file.
void Sites::mark_tables(std::span<const uint64_t> named, const FileImage& file) {
  const uint64_t base = file.address_of(code_.data());
  size_t end = file.bytes.size();
  for (size_t word = named.size(); word-- > 0;) {
    for (uint64_t bits = named[word]; bits != 0; bits ^= std::bit_floor(bits)) {
      const size_t begin = word * kBytesInWord + (std::bit_width(bits) - 1) * sizeof(int32_t);
      mark_cases(file.bytes.first(end).subspan(begin), file.address_of(&file.bytes[begin]) - base);
      end = begin;
    }
  }
}

// A function begins or ends at `offset`, provided that there is an instruction at `call`.
void Sites::mark_boundary(uint64_t offset, uint32_t call) {
  if (offset >= code_.size()) return;
  const size_t above = std::ranges::lower_bound(all(), offset, {}, &Site::offset) - all().begin();
  const auto is_cut = [&](size_t index) {
    if (index >= count_ || landings_[index].function.is_exact) return false;
    const Stretch& guess = landings_[index].function.parts[0];
    return guess.begin < offset && offset < guess.end;
  };
  if ((!is_cut(above) && !is_cut(above - 1)) || (call != kNoCall && !is_instruction_at(call))) return;
  for (size_t index = above; is_cut(index); ++index) landings_[index].function.parts[0].begin = offset;
  for (size_t index = above - 1; is_cut(index); --index) landings_[index].function.parts[0].end = offset;
}

void Sites::mark_landings(const FileImage& file) {
  constexpr uint64_t kInnerCall = 16;  // a retpoline's, or one that only takes its own address
  const uint64_t base = file.address_of(code_.data());
  for (Landings& landings : std::span(landings_, count_))
    landings.function.parts[0].end = static_cast<uint32_t>(code_.size());
  if (file.headers != nullptr) read_unwind_table(file);
  const bool has_guesses = !std::all_of(landings_, landings_ + count_,
                                        [](const Landings& each) { return each.function.is_exact; });
  if (has_guesses && file.headers != nullptr) read_symbols(file);
  const size_t words = file.bytes.size() / kBytesInWord + 1;
  auto* named = static_cast<uint64_t*>(guest::map_private(words * sizeof(uint64_t)));
  complete_ &= named != nullptr;
  if (named == nullptr) return;
  for_each_relative_address(code_, [&](uint8_t opcode, uint32_t offset, uint64_t end, uint64_t target) {
    mark_landing(target, opcode == 0xe8 || opcode == 0x8d);
    if (has_guesses && opcode == 0xe8 && target - end > kInnerCall) mark_boundary(target, offset);
    if (opcode == 0x8d || (opcode == 0xe8 && target == end)) mark_sum(target, end, false);
    if (opcode != 0x8d || (base + target) % sizeof(int32_t) != 0) return;
    if (const Code table = file.loaded_from(base + target); !table.empty()) {
      const size_t place = table.data() - file.bytes.data();
      named[place / kBytesInWord] |= uint64_t{1} << place % kBytesInWord / sizeof(int32_t);
    }
  });
  mark_tables({named, words}, file);
  sys(SYS_munmap, named, words * sizeof(uint64_t));
  if (file.headers == nullptr) return;
  for_each_stored_address(file, [&](uint64_t address) { mark_landing(address - base, true); });
  mark_addresses_in_code(file);
  judge_functions(file);
}

// A record has its length, a zero if it is no function's, a distance and a size. The parts of a function
// that has been split follow each other in the table, and lie apart in the code.
void Sites::read_unwind_table(const FileImage& file) {
  constexpr uint32_t kMostPadding = 64;
  Elf64_Shdr section = {};
  if (!file.headers->find_section(".eh_frame", section)) return;
  const Code table = file.loaded_from(section.sh_addr);
  const uint64_t base = file.address_of(code_.data());
  const auto first_from = [this](uint64_t offset) {
    return landings_ + (std::ranges::lower_bound(all(), offset, {}, &Site::offset) - all().begin());
  };
  Stretch last;
  std::span<Landings> in_last;
  for (uint64_t at = 0; at + 16 <= std::min(table.size(), section.sh_size);
       at += 4UL + value_at<uint32_t>(table, at)) {
    const uint64_t begin = section.sh_addr + at + 8 + value_at<int32_t>(table, at + 8) - base;
    const uint64_t end = begin + value_at<uint32_t>(table, at + 12);
    if (value_at<uint32_t>(table, at + 4) == 0 || begin >= end || end > code_.size()) continue;
    const Stretch part{static_cast<uint32_t>(begin), static_cast<uint32_t>(end)};
    const bool lies_apart = part.begin - last.end >= kMostPadding;
    for (Landings& landings : in_last) landings.function.parts[2] = lies_apart ? part : Stretch();
    in_last = {first_from(begin), first_from(end)};
    for (Landings& landings : in_last)
      landings.function = {.parts = {part, lies_apart ? last : Stretch(), {}}, .is_exact = true};
    mark_boundary(begin, kNoCall);
    mark_boundary(end, kNoCall);
    last = part;
  }
}

void Sites::read_symbols(const FileImage& file) {
  Elf64_Shdr section = {};
  if (!file.headers->find_section(".dynsym", section)) return;
  const Code table = file.loaded_from(section.sh_addr);
  const uint64_t base = file.address_of(code_.data());
  for (size_t at = 0; at + sizeof(Elf64_Sym) <= std::min(table.size(), section.sh_size);
       at += sizeof(Elf64_Sym)) {
    if (const auto symbol = value_at<Elf64_Sym>(table, at); ELF64_ST_TYPE(symbol.st_info) == STT_FUNC)
      mark_boundary(symbol.st_value - base, kNoCall);
  }
}

// The tables of a site's own function are read for as long as they lead into the code, whatever is named.
void Sites::judge_functions(const FileImage& file) {
  const uint64_t base = file.address_of(code_.data());
  Stretch last;
  bool strays = false;
  for (Landings& landings : std::span(landings_, count_)) {
    const Function& function = landings.function;
    if (std::exchange(last, function.parts[0]) != function.parts[0]) {
      strays = may_jump_anywhere(code_, file, function);
      for_each_instruction(code_, function, [&](uint32_t at, const Instruction& next) {
        if (next.relative == 0 || code_[at + next.relative - 2] != 0x8d) return;
        const uint64_t table = uint64_t{at} + next.length + value_at<int32_t>(code_, at + next.relative);
        if ((base + table) % sizeof(int32_t) == 0) mark_cases(file.loaded_from(base + table), table);
      });
    }
    landings.are_computed |= strays;
  }
}

}  // namespace nearwire::front
