#include "front/library/objects.hpp"

#include <algorithm>
#include <cerrno>
#include <string_view>

#include "guest/sys/kernel.hpp"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" [[gnu::visibility("hidden")]] nearwire::front::Hidden __start_nearwire_hidden[],
    __stop_nearwire_hidden[];

namespace nearwire::front {
namespace {

class Symbols {
 public:
  explicit Symbols(const dl_phdr_info& object) : base_(object.dlpi_addr) {
    const auto dynamic = std::ranges::find(segments_of(object), PT_DYNAMIC, &Elf64_Phdr::p_type);
    if (dynamic != segments_of(object).end()) find_tables(at<Elf64_Dyn>(dynamic->p_vaddr));
  }
  explicit Symbols(const link_map& object) : base_(object.l_addr) {
    if (object.l_ld != nullptr) find_tables(object.l_ld);
  }

  // The default version of a function that the object defines, or null.
  [[nodiscard]] void* find(const Hidden& function) const {
    if (symbols_ == nullptr || names_ == nullptr) return nullptr;
    const auto [first, last] = candidates(function.hash);
    for (uint32_t index = first; index < last; ++index) {
      constexpr uint16_t kNotDefault = 0x8000;
      const Elf64_Sym& symbol = symbols_[index];
      if (symbol.st_shndx != SHN_UNDEF && ELF64_ST_TYPE(symbol.st_info) == STT_FUNC &&
          (versions_ == nullptr || (versions_[index] & kNotDefault) == 0) &&
          function.name == names_ + symbol.st_name) {
        return guest::pointer<void>(guest::word(base_ + symbol.st_value));
      }
    }
    return nullptr;
  }

  [[nodiscard]] bool mentions(std::string_view name) const {
    const char* const end = names_ + size_of_names_;
    return names_ != nullptr && std::search(names_, end, name.begin(), name.end()) != end;
  }

 private:
  void find_tables(const Elf64_Dyn* entry) {
    for (; entry->d_tag != DT_NULL; ++entry) {
      if (entry->d_tag == DT_SYMTAB) symbols_ = at<Elf64_Sym>(entry->d_un.d_ptr);
      if (entry->d_tag == DT_STRTAB) names_ = at<char>(entry->d_un.d_ptr);
      if (entry->d_tag == DT_STRSZ) size_of_names_ = entry->d_un.d_val;
      if (entry->d_tag == DT_VERSYM) versions_ = at<uint16_t>(entry->d_un.d_ptr);
      if (entry->d_tag == DT_GNU_HASH) gnu_table_ = at<uint32_t>(entry->d_un.d_ptr);
      if (entry->d_tag == DT_HASH) old_table_ = at<uint32_t>(entry->d_un.d_ptr);
    }
  }

  // glibc adds the base to the addresses in a dynamic section, and musl does not.
  template <typename T>
  [[nodiscard]] const T* at(uintptr_t address) const {
    return guest::pointer<const T>(guest::word(address < base_ ? base_ + address : address));
  }

  // The range of symbols with the name's hash. An object with only the older kind of table is searched whole.
  [[nodiscard]] std::pair<uint32_t, uint32_t> candidates(uint32_t hash) const {
    if (gnu_table_ == nullptr || gnu_table_[0] == 0) return {0, old_table_ != nullptr ? old_table_[1] : 0};
    // A filter of two bits for each name spares most objects' other pages.
    const uint64_t filter = reinterpret_cast<const uint64_t*>(gnu_table_ + 4)[hash / 64 % gnu_table_[2]];
    if ((filter >> hash % 64 & filter >> (hash >> gnu_table_[3]) % 64 & 1) == 0) return {0, 0};
    const uint32_t bucket_count = gnu_table_[0];
    const uint32_t first_hashed = gnu_table_[1];
    const uint32_t* buckets = gnu_table_ + 4 + size_t{2} * gnu_table_[2];
    const uint32_t first = buckets[hash % bucket_count];
    if (first < first_hashed) return {0, 0};
    uint32_t last = first;
    while ((buckets[bucket_count + last - first_hashed] & 1) == 0) ++last;
    return {first, last + 1};
  }

  uintptr_t base_;
  const Elf64_Sym* symbols_ = nullptr;
  const char* names_ = nullptr;
  size_t size_of_names_ = 0;
  const uint16_t* versions_ = nullptr;
  const uint32_t* gnu_table_ = nullptr;
  const uint32_t* old_table_ = nullptr;
};

void look_up(std::span<Hidden> functions) {
  bool is_behind = false;
  for_each_object([&](const dl_phdr_info& object) {
    if (!is_behind) {
      is_behind = is_this_library(object);
      return true;
    }
    const Symbols symbols(object);
    for (Hidden& function : functions) {
      if (function.address == nullptr) function.address = symbols.find(function);
    }
    return std::ranges::count(functions, nullptr, &Hidden::address) != 0;
  });
}

long missing_function() {
  errno = ENOSYS;
  return -1;
}

}  // namespace

constinit Libc libc{};

// A sanitizer replaces `dl_iterate_phdr`, and a shim may replace glibc's version. Only glibc has both.
bool find_libc() {
  libc = {dl_iterate_phdr, getauxval};
  for (const link_map* object = is_glibc() ? _r_debug.r_map : nullptr; object != nullptr;
       object = object->l_next) {
    const Symbols symbols(*object);
    void* const iterate = symbols.find(Hidden("dl_iterate_phdr"));
    if (iterate == nullptr || symbols.find(Hidden("gnu_get_libc_version")) == nullptr) continue;
    libc = {reinterpret_cast<decltype(&dl_iterate_phdr)>(iterate),
            reinterpret_cast<decltype(&getauxval)>(symbols.find(Hidden("getauxval")))};
    break;
  }
  return libc.dl_iterate_phdr != nullptr;
}

bool holds(const dl_phdr_info& object, uintptr_t address) {
  return std::ranges::any_of(segments_of(object), [&](const Elf64_Phdr& segment) {
    return segment.p_type == PT_LOAD && address - object.dlpi_addr - segment.p_vaddr < segment.p_memsz;
  });
}

bool is_this_library(const dl_phdr_info& object) {
  return holds(object, reinterpret_cast<uintptr_t>(&is_this_library));
}

bool is_imported(const Hidden& function) {
  bool is_found = false;
  for_each_object([&](const dl_phdr_info& object) {
    const Symbols symbols(object);
    is_found = symbols.find(function) == nullptr && symbols.mentions(function.name);
    return !is_found;
  });
  return is_found;
}

void* Hidden::get() {
  if (address == nullptr && (libc.dl_iterate_phdr != nullptr || find_libc())) look_up({this, 1});
  return address != nullptr ? address : reinterpret_cast<void*>(missing_function);
}

void find_hidden_functions() {
  look_up({__start_nearwire_hidden, __stop_nearwire_hidden});
}

}  // namespace nearwire::front
