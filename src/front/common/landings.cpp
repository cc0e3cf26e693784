// Finds the addresses near each site that a thread can reach other than from the instruction before.
//
// Any bytes that look like a branch or an address are taken for one, since a mistake only costs a site some
// room. An address that hand-written code computes in a way of its own is not found.
#include "front/common/byte_search.hpp"
#include "front/common/sites.hpp"

namespace nearwire::front {
namespace {

// The bytes just before the 32-bit distance of a `call`, a `jmp`, a conditional jump and a `lea`.
constexpr auto kRelativeAddresses = [](const uint8_t* at) {
  return has_byte(at, 0, 0xe8, 0xfe) | (has_byte(at, 0, 0x0f) & has_byte(at, 1, 0x80, 0xf0)) |
         (has_byte(at, 0, 0x8d) & has_byte(at, 1, 0x05, 0xc7));
};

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

// Position-independent code keeps the cases of a switch as distances from their table.
void Sites::mark_cases(Code table, uint64_t offset) {
  for (size_t index = 0; index < std::min(table.size() / sizeof(int32_t), kMostCases); ++index) {
    if (!mark_landing(offset + value_at<int32_t>(table, index * sizeof(int32_t)), false)) return;
  }
}

void Sites::mark_landings(const FileImage& file) {
  const uint64_t base = file.address_of(code_.data());
  for_each_match(code_, kRelativeAddresses, [&](uint32_t offset) {
    const uint8_t opcode = code_[offset];
    const uint64_t end = offset + ((opcode & 0xfe) == 0xe8 ? 1 : 2) + sizeof(int32_t);
    if (end > code_.size()) return;
    const uint64_t target = end + value_at<int32_t>(code_, end - sizeof(int32_t));
    mark_landing(target, opcode == 0xe8 || opcode == 0x8d);
    if (opcode == 0x8d && (base + target) % sizeof(int32_t) == 0)
      mark_cases(file.loaded_from(base + target), target);
  });
  if (file.headers == nullptr) return;
  mark_stored_addresses(file);
  mark_computed_jumps(file);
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
    if (site == sites.end() || site->offset >= end ||
        !may_compute_jumps(code_.subspan(begin, end - begin), is_fixed ? base + begin : 0))
      continue;
    for (; site != sites.end() && site->offset < end; ++site)
      landings_[site - sites.begin()].are_computed = true;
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
