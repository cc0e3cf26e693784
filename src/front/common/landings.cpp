// Finds the addresses near each site that a thread can reach other than from the instruction before.
//
// Any bytes that look like a branch or an address are taken for one, since a mistake only costs a site some
// room. An address that code computes is suspected only where the sum is plain to see.
#include "front/common/byte_search.hpp"
#include "front/common/instruction.hpp"
#include "front/common/sites.hpp"

namespace nearwire::front {
namespace {

// The bytes just before the 32-bit distance of a `call`, a `jmp`, a conditional jump and a `lea`.
constexpr auto kRelativeAddresses = [](const uint8_t* at) {
  return has_byte(at, 0, 0xe8, 0xfe) | (has_byte(at, 0, 0x0f) & has_byte(at, 1, 0x80, 0xf0)) |
         (has_byte(at, 0, 0x8d) & has_byte(at, 1, 0x05, 0xc7));
};

// To each side of a site that the unwind table lacks.
constexpr uint32_t kGuessedFunction = 512;

// Nothing shows where a table of jumps ends, so this bounds the time that is spent on those that follow it.
constexpr size_t kMostCases = 16384;

template <typename T>
T value_at(Code bytes, size_t offset) {
  T value;
  __builtin_memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

// Whether it has an address within itself, and an indirect jump. `address` is its own, or 0 if that can vary.
bool may_compute_jumps(Code function, uint64_t address) {
  const auto is_label = [function](uint64_t offset) { return offset > 0 && offset < function.size(); };
  bool has_label = false;
  bool has_jump = false;
  for (size_t at = 2; at <= function.size(); ++at) {
    has_jump |= function[at - 2] == 0xff && (function[at - 1] & 0x38) == 0x20;
    if (at + sizeof(int32_t) > function.size()) continue;
    const auto value = value_at<int32_t>(function, at);
    const bool is_lea = function[at - 2] == 0x8d && (function[at - 1] & 0xc7) == 0x05;
    has_label |= is_lea ? is_label(at + sizeof value + value) : address != 0 && is_label(value - address);
  }
  return has_label && has_jump;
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
  while (site != sites.begin() && landings_of(site - 1).end > offset) --site;
  for (; site != sites.end() && landings_of(site).begin <= offset; ++site)
    landings_of(site).are_computed |= jumps_to_sum(code_.subspan(next), begins_with_sum);
}

// Code that is loaded at a fixed address may name its labels by constants.
void Sites::mark_addresses_in_code(const FileImage& file) {
  if (file.headers->header().e_type != ET_EXEC) return;
  const uint64_t base = file.address_of(code_.data());
  uint64_t at = 3;  // the bytes before it show the instruction
  for (const Landings& landings : std::span(landings_, count_)) {
    for (at = std::max<uint64_t>(at, landings.begin); at < landings.end && at + 4 <= code_.size(); ++at) {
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
  for (size_t index = 0; index < std::min(table.size() / sizeof(int32_t), kMostCases); ++index) {
    if (!mark_landing(offset + value_at<int32_t>(table, index * sizeof(int32_t)), false)) return;
  }
}

void Sites::mark_landings(const FileImage& file) {
  const uint64_t base = file.address_of(code_.data());
  for (size_t index = 0; index < count_; ++index) {
    const uint32_t offset = all()[index].offset;
    landings_[index].begin = offset - std::min(offset, kGuessedFunction);
    landings_[index].end = offset + kGuessedFunction;
  }
  if (file.headers != nullptr) mark_computed_jumps(file);
  for_each_match(code_, kRelativeAddresses, [&](uint32_t offset) {
    const uint8_t opcode = code_[offset];
    const uint64_t end = offset + ((opcode & 0xfe) == 0xe8 ? 1 : 2) + sizeof(int32_t);
    if (end > code_.size()) return;
    const uint64_t target = end + value_at<int32_t>(code_, end - sizeof(int32_t));
    mark_landing(target, opcode == 0xe8 || opcode == 0x8d);
    if (opcode == 0x8d || (opcode == 0xe8 && target == end)) mark_sum(target, end, false);
    if (opcode == 0x8d && (base + target) % sizeof(int32_t) == 0)
      mark_cases(file.loaded_from(base + target), target);
  });
  if (file.headers == nullptr) return;
  mark_stored_addresses(file);
  mark_addresses_in_code(file);
}

// A function that takes the address of one of its labels may add anything to it, and jump there. The unwind
// table gives each function's bounds: a record has its length, a zero if it is no function's, a distance and
// a size.
void Sites::mark_computed_jumps(const FileImage& file) {
  Elf64_Shdr section = {};
  if (!file.headers->find_section(".eh_frame", section)) return;
  const Code table = file.loaded_from(section.sh_addr);
  const uint64_t base = file.address_of(code_.data());
  const bool is_fixed = file.headers->header().e_type == ET_EXEC;
  const std::span sites = all();
  for (uint64_t at = 0; at + 16 <= std::min(table.size(), section.sh_size);
       at += 4UL + value_at<uint32_t>(table, at)) {
    const uint64_t begin = section.sh_addr + at + 8 + value_at<int32_t>(table, at + 8) - base;
    const uint64_t end = begin + value_at<uint32_t>(table, at + 12);
    if (value_at<uint32_t>(table, at + 4) == 0 || begin >= end || end > code_.size()) continue;
    auto site = std::ranges::lower_bound(sites, begin, {}, &Site::offset);
    if (site == sites.end() || site->offset >= end) continue;
    const bool computes = may_compute_jumps(code_.subspan(begin, end - begin), is_fixed ? base + begin : 0);
    for (; site != sites.end() && site->offset < end; ++site) {
      Landings& landings = landings_[site - sites.begin()];
      landings.begin = static_cast<uint32_t>(begin);
      landings.end = static_cast<uint32_t>(end);
      landings.are_computed |= computes;
    }
  }
}

// Symbols, pointers and the other tables of jumps. A file that can be loaded anywhere has a relocation for
// each pointer, and addresses so small that its constants would often pass for them.
void Sites::mark_stored_addresses(const FileImage& file) {
  const uint64_t base = file.address_of(code_.data());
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
      mark_landing(value_at<uint64_t>(words, at) - base, true);
  }
}

}  // namespace nearwire::front
