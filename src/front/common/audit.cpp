#include "front/common/audit.hpp"

#include <link.h>
#include <sys/single_threaded.h>

#include <algorithm>
#include <atomic>
#include <string_view>

#include "front/common/elf_file.hpp"
#include "front/common/route.hpp"
#include "front/common/sites.hpp"
#include "front/common/system.hpp"
#include "guest/guest.hpp"

namespace nearwire::raw {
namespace {

// Nearwire's own calls and libc's are accounted for. The rest are runtimes whose inline calls are futexes or
// concern only their own files, with numbers that are set too far away to be followed.
constexpr std::string_view kKnownLibraries[] = {
    "libnearwire.so", "libc.so.",    "ld-linux-x86-64.so.", "linux-vdso.so.", "libgomp.so.",
    "libitm.so.",     "libasan.so.", "liblsan.so.",         "libtsan.so.",    "libubsan.so.",
};

// The dynamic linker's counts of objects loaded and unloaded. dl_iterate_phdr's lock guards `audited`.
struct Progress {
  uint64_t loads = 0;
  uint64_t unloads = 0;
  size_t objects = 0;
  std::atomic<bool> under_way = false;
  std::atomic<bool> raw_calls = false;
};
Progress audited;

// fork does not release that lock, so a child must not ask for it if its parent's audit held it.
std::atomic<int> auditors;
std::atomic<long> auditors_process;

bool is_known(std::string_view path) {
  path.remove_prefix(path.rfind('/') + 1);
  return std::ranges::any_of(kKnownLibraries,
                             [path](std::string_view name) { return path.starts_with(name); });
}

bool matters(const Site& site) {
  return site.number == Site::kAnyNumber || guest::intercepts(site.number) || creates_child(site.number);
}

bool makes_raw_calls(const dl_phdr_info& object) {
  if (is_known(object.dlpi_name)) return false;
  const std::span segments(object.dlpi_phdr, object.dlpi_phnum);
  const OpenFile opened(object.dlpi_name[0] != 0 ? object.dlpi_name : "/proc/self/exe");
  const ElfFile file(opened.descriptor());
  // The file only says where the code is, and may have been replaced since it was loaded.
  const bool same_file = std::ranges::equal(std::as_bytes(segments), std::as_bytes(file.segments()));
  return std::ranges::any_of(segments, [&](const Elf64_Phdr& segment) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) return false;
    if ((segment.p_flags & PF_R) == 0) return true;
    const FileRange mapped = {segment.p_offset, segment.p_filesz};
    const FileRange code = same_file ? file.code_in(mapped) : mapped;
    const uintptr_t address = object.dlpi_addr + segment.p_vaddr + (code.offset - mapped.offset);
    const Sites sites(Code(guest::pointer<const uint8_t>(static_cast<long>(address)), code.size));
    return !sites.complete() || std::ranges::any_of(sites.all(), matters);
  });
}

// New objects come last in the list, so those before them need no second look until one is unloaded.
int visit(dl_phdr_info* object, size_t /*size*/, void* context) {
  size_t& position = *static_cast<size_t*>(context);
  if (position == 0) {
    if (object->dlpi_adds == audited.loads) return 1;
    if (object->dlpi_subs != audited.unloads) audited.objects = 0;
    audited.loads = object->dlpi_adds;
    audited.under_way = true;
    audited.unloads = object->dlpi_subs;
  }
  if (position++ < audited.objects) return 0;
  audited.objects = position;
  if (makes_raw_calls(*object)) audited.raw_calls = true;
  return audited.raw_calls ? 1 : 0;
}

}  // namespace

void audit_program() {
  // A lone thread cannot fork during its own audit, so any id will do for it.
  const bool is_alone = __libc_single_threaded != 0 && auditors == 0 && auditors_process != 0;
  const long process = is_alone ? auditors_process.load() : sys(SYS_getpid);
  if (auditors > 0 && auditors_process != process) {
    if (audited.under_way || audited.raw_calls) guest::keep_process_on_tcp(wire::Reason::kRawSystemCalls);
    return;
  }
  auditors_process = process;
  ++auditors;
  size_t position = 0;
  dl_iterate_phdr(visit, &position);
  if (position > 0) audited.under_way = false;
  --auditors;
  if (audited.raw_calls) guest::keep_process_on_tcp(wire::Reason::kRawSystemCalls);
}

void audit_new_code() {
  if (auditors_process != 0 && !sandboxed()) audit_program();
}

}  // namespace nearwire::raw
