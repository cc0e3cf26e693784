// Maps a program or a dynamic linker as the kernel's exec would.
#pragma once

#include <cstdint>

#include "front/common/elf_file.hpp"
#include "front/rewriter/redirect.hpp"

namespace nearwire::front {

struct Image {
  uintptr_t bias = 0;  // added to the file's addresses
  uintptr_t entry = 0;
  uintptr_t headers = 0;  // the program headers, in memory
  Coverage coverage = Coverage::kAll;
};

// False if it cannot be mapped or run here, which leaves the process fit only for another exec.
bool load_image(const ElfFile& file, Image& image);

}  // namespace nearwire::front
