#include "front/rewriter/generated_code.hpp"

#include <sys/shm.h>

#include <algorithm>
#include <string_view>
#include <utility>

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
    {"gHotSpotVMStructs", kIsRuntime},   // the JVM
    {"_ZN2v87Isolate3New", kIsRuntime},  // V8
    {"enif_make_atom", kIsRuntime},      // Erlang
    {"zend_execute_ex", kIsRuntime},     // PHP
    {"pcre2_jit_compile", kIsGenerator}, {"pcre_jit_exec", kIsGenerator}, {"ffi_closure_alloc", kIsGenerator},
};

// Some compilers make all their code executable again after each change, and would wait for each search.
constexpr size_t kMostSearched = 4UL << 20;

volatile bool is_settled;
Code generators[8];
guest::Atomic<size_t> generator_count;

// A file's mapping may reach past its end, where it has no bytes yet.
Coverage search(Code code) {
  if (code.size() > kMostSearched) return Coverage::kPart;
  for (size_t at = 0; at < code.size(); at += kPage) {
    if (uint8_t byte = 0; !guest::copy_from_outside(&byte, &code[at], 1)) return Coverage::kPart;
  }
  return coverage_if_unchanged(code);
}

// Only its contents show who asked for memory before the calls were redirected. The allocators of PCRE and
// libffi both begin theirs with a header of two sizes, and neither leaves it blank.
bool may_be_generators(Code code) {
  uint64_t words[5];
  __builtin_memcpy(words, code.data(), sizeof words);
  return words[0] <= code.size() && words[1] <= code.size() &&
         std::ranges::count(words, 0) != std::ssize(words);
}

void settle(Coverage coverage) {
  if (coverage == Coverage::kAll || is_settled) return;
  settle_for(coverage);
  if (!this_thread().in_vfork) is_settled = true;
}

bool asks_for_writable_code(const guest::Call& call) {
  const long protection = call.arg[2];
  if (call.number == SYS_shmat) return (call.arg[2] & SHM_EXEC) != 0;
  if (call.number != SYS_mmap && call.number != SYS_mprotect && call.number != SYS_pkey_mprotect)
    return false;
  if ((protection & PROT_EXEC) == 0) return false;
  return (protection & PROT_WRITE) != 0 ||
         (call.number == SYS_mmap && (call.arg[3] & MAP_TYPE) != MAP_PRIVATE);
}

// A stack's only code is the trampolines of nested functions. glibc maps a thread's stack, and at once
// protects it.
bool is_for_stack(const guest::Call& call) {
  const bool maps_stack = call.number == SYS_mmap && (call.arg[3] & MAP_STACK) != 0;
  const bool follows_mapping = std::exchange(this_thread().has_mapped_stack, maps_stack);
  return maps_stack ||
         (call.number == SYS_mprotect && (follows_mapping || (call.arg[2] & PROT_GROWSDOWN) != 0));
}

// The return address of libc's wrapper lies above the few registers that it has saved. libffi also calls any
// function for a program, but through a register.
bool is_called_by_generator(const void* stack) {
  constexpr size_t kLongestCall = 6;
  const uint8_t* words[12];
  if (!guest::copy_from_outside(static_cast<void*>(words), stack, sizeof words)) return false;
  for (const uint8_t* address : words) {
    const auto holds_call = [address](Code code) {
      return static_cast<size_t>(address - code.data()) < code.size();
    };
    if (std::ranges::none_of(generators, holds_call)) continue;
    uint8_t call[kLongestCall];
    return guest::copy_from_outside(call, address - kLongestCall, sizeof call) &&
           (call[1] == 0xe8 || (call[0] == 0xff && call[1] == 0x15));
  }
  return false;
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
  for (size_t at = 0; at + sizeof(Elf64_Sym) <= std::min(symbols.size(), table.sh_size);
       at += sizeof(Elf64_Sym)) {
    Elf64_Sym symbol;
    __builtin_memcpy(&symbol, &symbols[at], sizeof symbol);
    if (symbol.st_shndx == SHN_UNDEF || symbol.st_name >= names.size()) continue;
    const std::string_view name(reinterpret_cast<const char*>(&names[symbol.st_name]),
                                names.size() - symbol.st_name);
    for (const KnownSymbol& known : kKnownSymbols) {
      if (name.front() == known.start.front() && name.starts_with(known.start)) traits |= known.trait;
    }
  }
  return traits;
}

void note_generator(uint32_t traits, Code code) {
  if ((traits & kIsRuntime) != 0) is_settled = true;
  if ((traits & kIsGenerator) != 0) generators[generator_count.fetch_add(1) % std::size(generators)] = code;
}

bool minds_generated_code() {
  return !is_settled;
}

void before_writable_code(const guest::Call& call, const void* stack) {
  if (!is_settled && !is_for_stack(call) && asks_for_writable_code(call) && !is_called_by_generator(stack))
    settle(Coverage::kPart);
}

void meet_unsearchable_code() {
  settle(Coverage::kPart);
}

void meet_generated_code(Code code) {
  if (!is_settled) settle(search(code));
}

void EarlierCode::add(Code code, int protection, bool is_shared) {
  is_writable_ |= (protection & PROT_WRITE) != 0;
  found_ = std::max(found_, is_shared || (protection & PROT_READ) == 0 ? Coverage::kPart : search(code));
  if (found_ == Coverage::kAll && (protection & PROT_WRITE) != 0 && !may_be_generators(code))
    found_ = Coverage::kPart;
}

Coverage EarlierCode::coverage() const {
  if (is_settled) return Coverage::kAll;
  return is_writable_ && generator_count.load() == 0 ? std::max(found_, Coverage::kPart) : found_;
}

}  // namespace nearwire::front
