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
  if (file.headers != nullptr) mark_stored_addresses(file);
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
