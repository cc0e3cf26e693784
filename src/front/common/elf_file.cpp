#include "front/common/elf_file.hpp"

#include <fcntl.h>

#include <algorithm>
#include <charconv>
#include <string_view>

#include "front/common/system.hpp"

namespace nearwire::front {

ElfFile::ElfFile(int descriptor) : descriptor_(descriptor) {
  is_elf_ = read(&header_, sizeof(header_), 0) && __builtin_memcmp(header_.e_ident, ELFMAG, SELFMAG) == 0;
  has_our_format_ = is_elf_ && header_.e_ident[EI_CLASS] == ELFCLASS64 && header_.e_machine == EM_X86_64;
  valid_ = has_our_format_ && (header_.e_type == ET_EXEC || header_.e_type == ET_DYN) &&
           header_.e_phentsize == sizeof(Elf64_Phdr) && header_.e_phnum <= kMostSegments &&
           read(segments_, header_.e_phnum * sizeof(Elf64_Phdr), header_.e_phoff);
  if (!valid_) header_ = {};
}

bool ElfFile::read(void* into, uint64_t size, uint64_t offset) const {
  return sys(SYS_pread64, descriptor_, into, size, offset) == static_cast<long>(size);
}

bool ElfFile::read_section(size_t index, Elf64_Shdr& section) const {
  return index < header_.e_shnum &&
         read(&section, sizeof(section), header_.e_shoff + index * sizeof(section));
}

bool ElfFile::find_section(std::string_view name, Elf64_Shdr& section) const {
  Elf64_Shdr names = {};
  char found[32];
  if (name.size() >= sizeof found || !read_section(header_.e_shstrndx, names)) return false;
  for (size_t index = 0; read_section(index, section); ++index) {
    if (read(found, name.size() + 1, names.sh_offset + section.sh_name) && found[name.size()] == 0 &&
        name == found)
      return true;
  }
  return false;
}

const Elf64_Phdr* ElfFile::segment(uint32_t type) const {
  const auto found = std::ranges::find(segments(), type, &Elf64_Phdr::p_type);
  return found == segments().end() ? nullptr : &*found;
}

bool ElfFile::read_interpreter(std::span<char> path) const {
  const Elf64_Phdr* named = segment(PT_INTERP);
  return named != nullptr && named->p_filesz > 0 && named->p_filesz <= path.size() &&
         read(path.data(), named->p_filesz, named->p_offset) && path[named->p_filesz - 1] == 0;
}

// Stripping leaves the names of the sections that are loaded.
bool ElfFile::has_section(std::initializer_list<std::string_view> choices) const {
  Elf64_Shdr table = {};
  if (!read_section(header_.e_shstrndx, table)) return false;
  char buffer[1024];
  const std::string_view names(buffer, std::min(table.sh_size, sizeof(buffer)));
  return read(buffer, names.size(), table.sh_offset) &&
         std::ranges::any_of(
             choices, [names](std::string_view name) { return names.find(name) != std::string_view::npos; });
}

bool ElfFile::is_program() const {
  const Elf64_Phdr* dynamic = segment(PT_DYNAMIC);
  if (header_.e_type == ET_EXEC || dynamic == nullptr) return true;
  Elf64_Dyn entries[64] = {};
  read(entries, std::min(sizeof entries, dynamic->p_filesz), dynamic->p_offset);
  return std::ranges::any_of(entries, [](const Elf64_Dyn& entry) { return entry.d_tag == DT_DEBUG; });
}

bool ElfFile::is_go() const {
  return has_section({".go.buildinfo", ".gopclntab"});
}

int ElfFile::go_release() const {
  constexpr std::string_view kMagic = "\xff Go buildinf:";
  constexpr std::string_view kPrefix = "go1.";
  constexpr size_t kVersionAt = 33;
  Elf64_Shdr section = {};
  for (size_t index = 0; read_section(index, section); ++index) {
    char start[64];
    if ((section.sh_flags & SHF_WRITE) == 0 || !read(start, sizeof(start), section.sh_offset) ||
        !std::string_view(start, sizeof(start)).starts_with(kMagic))
      continue;
    const std::string_view version(start + kVersionAt, std::end(start));
    int release = 0;
    if (const size_t at = version.find(kPrefix); at != std::string_view::npos)
      std::from_chars(version.data() + at + kPrefix.size(), std::end(start), release);
    return release;
  }
  return 0;
}

bool ElfFile::is_nearwire() const {
  return has_section({"nearwire_refusals"});
}

bool ElfFile::can_come_by_descriptor() const {
  return has_section({"nearwire_by_descriptor"});
}

uint32_t ElfFile::wire_version() const {
  uint32_t version = 0;
  if (Elf64_Shdr section = {}; find_section("nearwire_wire_version", section))
    read(&version, sizeof version, section.sh_offset);
  return version;
}

FileRange ElfFile::code_in(FileRange mapped) const {
  if (header_.e_shnum == 0) return mapped;
  const uint64_t limit = mapped.offset + mapped.size;
  uint64_t first = limit;
  uint64_t last = mapped.offset;
  Elf64_Shdr batch[16];
  for (size_t done = 0; done < header_.e_shnum; done += std::size(batch)) {
    const std::span sections(batch, std::min(std::size(batch), header_.e_shnum - done));
    if (!read(batch, sections.size_bytes(), header_.e_shoff + done * sizeof(Elf64_Shdr))) return mapped;
    for (const Elf64_Shdr& section : sections) {
      const uint64_t begin = std::max(section.sh_offset, mapped.offset);
      const uint64_t end = std::min(section.sh_offset + section.sh_size, limit);
      if ((section.sh_flags & SHF_EXECINSTR) == 0 || section.sh_type != SHT_PROGBITS || begin >= end)
        continue;
      first = std::min(first, begin);
      last = std::max(last, end);
    }
  }
  return first < last ? FileRange{first, last - first} : FileRange{mapped.offset, 0};
}

OpenFile::OpenFile(const char* path)
    : descriptor_(
          static_cast<int>(sys(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK | O_NOCTTY))) {}

OpenFile::~OpenFile() {
  if (descriptor_ >= 0) sys(SYS_close, descriptor_);
}

}  // namespace nearwire::front
