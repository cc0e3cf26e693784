#include "front/loader/image.hpp"

#include <sys/stat.h>

#include <algorithm>
#include <bit>

#include "front/common/system.hpp"
#include "front/rewriter/redirect.hpp"

namespace nearwire::front {
namespace {

// Takes the whole range of addresses, and sets the bias.
bool reserve(const ElfFile& file, Image& image) {
  uintptr_t low = UINTPTR_MAX;
  uintptr_t high = 0;
  uintptr_t alignment = kPage;
  for (const Elf64_Phdr& segment : file.segments()) {
    if (segment.p_type != PT_LOAD) continue;
    low = std::min(low, page_down(segment.p_vaddr));
    high = std::max(high, page_up(segment.p_vaddr + segment.p_memsz));
    if (std::has_single_bit(segment.p_align)) alignment = std::max(alignment, segment.p_align);
  }
  if (low >= high) return false;
  constexpr int kFlags = MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE;
  if (file.header().e_type == ET_EXEC) {
    return sys(SYS_mmap, low, high - low, PROT_NONE, kFlags | MAP_FIXED_NOREPLACE, -1, 0) >= 0;
  }
  const long start = sys(SYS_mmap, 0, high - low + alignment - kPage, PROT_NONE, kFlags, -1, 0);
  image.bias = (start - low + alignment - 1) & ~(alignment - 1);
  return start >= 0;
}

bool map_segment(const ElfFile& file, const Elf64_Phdr& segment, uintptr_t bias) {
  const int protection = protection_of(segment);
  const uintptr_t start = page_down(bias + segment.p_vaddr);
  const uintptr_t file_end = bias + segment.p_vaddr + segment.p_filesz;
  const uintptr_t zeros = segment.p_filesz > 0 ? page_up(file_end) : start;
  const uintptr_t end = page_up(bias + segment.p_vaddr + segment.p_memsz);
  const int flags = MAP_PRIVATE | MAP_FIXED | ((protection & PROT_EXEC) != 0 ? kKeepWhole : 0);
  if (zeros > start && sys(SYS_mmap, start, zeros - start, protection, flags, file.descriptor(),
                           page_down(segment.p_offset)) < 0) {
    return false;
  }
  if (segment.p_memsz > segment.p_filesz && zeros > file_end) {
    if ((protection & PROT_WRITE) == 0) return false;
    std::fill_n(reinterpret_cast<uint8_t*>(file_end), zeros - file_end, 0);
  }
  return end <= zeros ||
         sys(SYS_mmap, zeros, end - zeros, protection, MAP_PRIVATE | MAP_FIXED | MAP_ANONYMOUS, -1, 0) >= 0;
}

}  // namespace

bool load_image(const ElfFile& file, Image& image) {
  struct stat status = {};
  if (!file.valid() || sys(SYS_fstat, file.descriptor(), &status) != 0 || !reserve(file, image)) return false;
  image.entry = image.bias + file.header().e_entry;
  for (const Elf64_Phdr& segment : file.segments()) {
    if (segment.p_type != PT_LOAD) continue;
    const bool in_file =
        segment.p_filesz == 0 || segment.p_offset + segment.p_filesz <= static_cast<uint64_t>(status.st_size);
    if (!in_file || segment.p_filesz > segment.p_memsz || !map_segment(file, segment, image.bias))
      return false;
    const uintptr_t address = image.bias + segment.p_vaddr;
    const uint64_t headers = file.header().e_phoff - segment.p_offset;
    if (headers < segment.p_filesz) image.headers = address + headers;
    if ((segment.p_flags & PF_X) == 0) continue;
    const MappedCode code{
        reinterpret_cast<uint8_t*>(address), {segment.p_offset, segment.p_filesz}, protection_of(segment)};
    image.coverage = std::max(image.coverage, redirect(file, code));
    if ((segment.p_flags & PF_W) != 0) image.coverage = std::max(image.coverage, Coverage::kPart);
  }
  return image.coverage != Coverage::kNone;
}

}  // namespace nearwire::front
