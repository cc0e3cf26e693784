#include "front/rewriter/generators.hpp"

#include <algorithm>
#include <string_view>

#include "front/common/system.hpp"
#include "guest/sys/fault_signals.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::front {
namespace {

struct KnownSymbol {
  std::string_view start;
  Trait trait;
};

constexpr KnownSymbol kKnownSymbols[] = {
    {"gHotSpotVMStructs", kIsGenerator},   // the JVM
    {"_ZN2v87Isolate3New", kIsGenerator},  // V8
    {"enif_make_atom", kIsGenerator},      // Erlang
    {"zend_jit_status", kIsGenerator},     // PHP's compiler
    {"zend_execute_ex", kIsGenerator},     // PHP, which may have a PCRE of its own
    {"ruby_run_node", kIsGenerator},       // YJIT
    {"luaJIT_setmode", kIsGenerator},
    {"pcre2_jit_compile", kIsGenerator},
    {"pcre_jit_exec", kIsGenerator},
    {"ffi_closure_alloc", kIsGenerator},
    {"Java_com_sun_jna_Native_registerMethod", kIsGenerator},  // JNA, which may have a libffi of its own
    {"ruby_run_node", kHasHiddenGenerator},  // YJIT may map its memory before the first trigger
    {"mmap64", kWrapsMapping},               // libc, a sanitizer or an allocator
};

struct KnownCode {
  Code code;
  uint32_t traits;

  [[nodiscard]] bool holds(const uint8_t* address) const {
    return static_cast<size_t>(address - code.data()) < code.size();
  }
};

// A generator that finds no place here counts as unknown.
constinit KnownCode known_code[32] = {};
guest::Atomic<size_t> known_count;

uint32_t traits_at(const uint8_t* address) {
  const auto* known =
      std::ranges::find_if(known_code, [=](const KnownCode& each) { return each.holds(address); });
  return known != std::end(known_code) ? known->traits : 0;
}

bool has_code_with(Trait trait) {
  return std::ranges::any_of(known_code, [=](const KnownCode& known) { return (known.traits & trait) != 0; });
}

// libffi calls any function for a program, but through a register.
bool follows_direct_call(const uint8_t* address) {
  uint8_t call[6];
  return guest::copy_from_outside(call, address - sizeof call, sizeof call) &&
         (call[1] == 0xe8 || (call[0] == 0xff && call[1] == 0x15));
}

// 0 past the end.
uint64_t word_at(Code bytes, size_t offset) {
  uint64_t word = 0;
  if (offset < bytes.size() && sizeof word <= bytes.size() - offset)
    __builtin_memcpy(&word, &bytes[offset], sizeof word);
  return word;
}

// Each of these gives the size of the allocator's own mapping with which `pages` begins, or 0.

// A block begins with its size and that of the block before. A free one has 0 there, and its size in its
// fifth word. The last has the size 1.
size_t size_of_pcres_chunk(Code pages) {
  for (size_t at = 0, before = 0; at < pages.size() && word_at(pages, at + 8) == before; at += before) {
    const uint64_t size = word_at(pages, at);
    if (size == 1) return at != 0 && (at + 16) % kPage == 0 ? at + 16 : 0;
    before = size != 0 ? size : word_at(pages, at + 32);
    if (before == 0 || before > pages.size()) break;
  }
  return 0;
}

// libffi uses dlmalloc. A block's second word has its size, and flags in the lowest bits. The last is a
// fence, or the room for one.
size_t size_of_libffis_segment(Code pages) {
  constexpr uint64_t kFlags = 7;
  constexpr uint64_t kFence = 11;
  constexpr uint64_t kLongestFoot = 96;
  for (size_t at = 0; at < pages.size();) {
    const uint64_t head = word_at(pages, at + 8);
    const size_t end = page_up(at + 1);
    if (end - at <= kLongestFoot && (head == kFence || head == end - at)) return end;
    if (head <= kFlags || head > pages.size()) break;
    at += head & ~kFlags;
  }
  return 0;
}

}  // namespace

uint32_t generator_traits_of(const FileImage& file) {
  Elf64_Shdr table = {};
  for (size_t index = 0; table.sh_type != SHT_DYNSYM; ++index) {
    if (!file.headers->read_section(index, table)) return 0;
  }
  Elf64_Shdr strings = {};
  file.headers->read_section(table.sh_link, strings);
  const Code symbols = file.loaded_from(table.sh_addr);
  const Code names = file.loaded_from(strings.sh_addr);
  uint32_t traits = 0;
  bool takes_memory = false;
  bool makes_closures = false;
  for (size_t at = 0; at + sizeof(Elf64_Sym) <= std::min(symbols.size(), table.sh_size);
       at += sizeof(Elf64_Sym)) {
    Elf64_Sym symbol;
    __builtin_memcpy(&symbol, &symbols[at], sizeof symbol);
    if (symbol.st_name >= names.size()) continue;
    const std::string_view name(reinterpret_cast<const char*>(&names[symbol.st_name]),
                                names.size() - symbol.st_name);
    if (symbol.st_shndx == SHN_UNDEF) {
      takes_memory |= name.starts_with("ffi_closure_alloc");
      makes_closures |= name.starts_with("ffi_prep_closure");
      continue;
    }
    for (const KnownSymbol& known : kKnownSymbols) {
      if (name.front() == known.start.front() && name.starts_with(known.start)) traits |= known.trait;
    }
  }
  return traits | (takes_memory && !makes_closures ? kBorrowsCodeMemory : 0U);
}

void note_generator(uint32_t traits, Code code) {
  traits &= kIsGenerator | kHasHiddenGenerator | kBorrowsCodeMemory | kWrapsMapping;
  // What was there has been unloaded.
  for (KnownCode& known : known_code) {
    if (!known.holds(code.data()) && !KnownCode{code, 0}.holds(known.code.data())) continue;
    known = {code, std::exchange(traits, 0)};
  }
  // V8 maps a part of its own file again for each isolate.
  if (traits == 0 || this_thread().maps_for_generator) return;
  if (const size_t index = known_count.fetch_add(1); index < std::size(known_code))
    known_code[index] = {code, traits};
}

bool has_generator() {
  return has_code_with(kIsGenerator);
}

bool has_hidden_generator() {
  return has_code_with(kHasHiddenGenerator);
}

bool borrows_code_memory() {
  return has_code_with(kBorrowsCodeMemory);
}

bool is_called_by_generator(Activation wrapper) {
  constexpr int kMostWrappers = 6;
  for (int depth = 0; depth < kMostWrappers && step_out(wrapper); ++depth) {
    const uint32_t traits = traits_at(wrapper.next);
    if ((traits & kIsGenerator) != 0) return follows_direct_call(wrapper.next);
    if ((traits & kWrapsMapping) == 0) break;
  }
  return false;
}

// The kernel merges neighbours, so a mapping may have parts of several owners.
bool is_generators_heap(Code pages) {
  while (!pages.empty()) {
    const size_t size = std::max(size_of_pcres_chunk(pages), size_of_libffis_segment(pages));
    if (size == 0) return false;
    pages = pages.subspan(size);
  }
  return true;
}

}  // namespace nearwire::front
