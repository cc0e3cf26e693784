#include "front/rewriter/redirect.hpp"

#include "front/common/sites.hpp"
#include "front/entry/children.hpp"
#include "front/rewriter/stubs.hpp"

namespace nearwire::front {
namespace {

// The entry saves no vector register, and the search for sites uses them.
class KeptVectors {
 public:
  KeptVectors() { asm volatile("fxsave64 %0" : "=m"(state_)); }
  ~KeptVectors() { asm volatile("fxrstor64 %0" : : "m"(state_)); }
  KeptVectors(const KeptVectors&) = delete;
  KeptVectors& operator=(const KeptVectors&) = delete;

 private:
  alignas(16) uint8_t state_[512];
};

}  // namespace

bool redirect(const ElfFile& file, const MappedCode& mapped) {
  if ((mapped.protection & PROT_READ) == 0) return false;
  const KeptVectors kept;
  const FileRange in_file = file.code_in(mapped.range);
  const Code code(mapped.address + (in_file.offset - mapped.range.offset), in_file.size);
  const Sites sites(code);
  if (sites.all().empty()) return sites.complete();
  const bool is_go = file.is_go();
  if (is_go && !use_spare_stacks()) return false;
  // Go's profiler takes the first code in /proc/PID/maps for the program.
  return redirect_sites(code, sites.all(), mapped.protection, is_go) && sites.complete();
}

}  // namespace nearwire::front
