// Reads the headers of an x86-64 program or library, without libc and without mapping it.
#pragma once

#include <elf.h>
#include <sys/mman.h>

#include <cstdint>
#include <initializer_list>
#include <span>
#include <string_view>

namespace nearwire::front {

struct FileRange {
  uint64_t offset;
  uint64_t size;
};

inline int protection_of(const Elf64_Phdr& segment) {
  return ((segment.p_flags & PF_R) != 0 ? PROT_READ : 0) | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

class ElfFile {
 public:
  // Borrows the descriptor.
  explicit ElfFile(int descriptor);

  // Whether it is an x86-64 ELF file at all. It is valid only if its segments could be read too.
  [[nodiscard]] bool has_our_format() const { return has_our_format_; }
  // Whether it is an ELF file for another architecture.
  [[nodiscard]] bool is_foreign() const { return is_elf_ && !has_our_format_; }
  [[nodiscard]] bool valid() const { return valid_; }
  [[nodiscard]] int descriptor() const { return descriptor_; }
  [[nodiscard]] const Elf64_Ehdr& header() const { return header_; }
  [[nodiscard]] std::span<const Elf64_Phdr> segments() const { return {segments_, header_.e_phnum}; }
  // The first segment of that type, or null.
  [[nodiscard]] const Elf64_Phdr* segment(uint32_t type) const;

  bool read(void* into, uint64_t size, uint64_t offset) const;
  // False past the last one.
  bool read_section(size_t index, Elf64_Shdr& section) const;

  // False if it has none of that name.
  bool find_section(std::string_view name, Elf64_Shdr& section) const;

  // Copies the path of its dynamic linker. False if it has none, or the path does not fit.
  bool read_interpreter(std::span<char> path) const;
  // And no library, even one that can be run.
  [[nodiscard]] bool is_program() const;
  [[nodiscard]] bool is_go() const;
  // The 19 of "go1.19.8", from a Go program's build information. 0 if that has none, as before Go 1.18.
  [[nodiscard]] int go_release() const;
  // Whether it is libnearwire.so, whose own calls are never redirected.
  [[nodiscard]] bool is_nearwire() const;
  // Whether it is a libnearwire.so that knows what preloads.hpp describes.
  [[nodiscard]] bool can_come_by_descriptor() const;
  // Of libnearwire.so or the loader. 0 for a release that does not say.
  [[nodiscard]] uint32_t wire_version() const;
  // The part of `mapped` that holds instructions. Some linkers put constants in the executable segment too.
  // All of it, if the file has no section headers to tell them apart.
  [[nodiscard]] FileRange code_in(FileRange mapped) const;

 private:
  static constexpr int kMostSegments = 24;

  [[nodiscard]] bool has_section(std::initializer_list<std::string_view> choices) const;

  int descriptor_;
  bool is_elf_;
  bool has_our_format_;
  bool valid_;
  Elf64_Ehdr header_ = {};
  Elf64_Phdr segments_[kMostSegments];
};

// An open descriptor, or a negative number.
class OpenFile {
 public:
  explicit OpenFile(const char* path);
  // Takes over the result of a system call.
  explicit OpenFile(long opened) : descriptor_(static_cast<int>(opened)) {}
  ~OpenFile();
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;

  [[nodiscard]] int descriptor() const { return descriptor_; }

 private:
  int descriptor_;
};

}  // namespace nearwire::front
