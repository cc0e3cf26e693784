// A plugin for QEMU: -plugin libvms_counter.so,into=PATH. It keeps the numbers of `Counts` in that file,
// which must exist. They are exact for a VM with one processor.
#include <fcntl.h>
#include <sys/mman.h>

#include <cstddef>
#include <cstdint>
#include <cstring>

// Version 1 of the plugins' interface, for which Debian has no header.
extern "C" {
void qemu_plugin_register_vcpu_tb_trans_cb(uint64_t plugin, void (*hear)(uint64_t, void* block));
void qemu_plugin_register_vcpu_tb_exec_inline(void* block, int operation, void* sum, uint64_t amount);
size_t qemu_plugin_tb_n_insns(void* block);
uint64_t qemu_plugin_tb_vaddr(void* block);
void* qemu_plugin_tb_get_insn(void* block, size_t index);
const uint8_t* qemu_plugin_insn_data(void* instruction);
}

namespace {

struct Counts {
  uint64_t user;
  uint64_t kernel;
  uint64_t halts;
};
Counts* counts;

// The emulator runs each round of a `rep movs` or `rep stos` as a block of its own.
bool is_repeated_string_step(const uint8_t* code) {
  return code[0] == 0xf3 && code[code[1] >> 4 == 4 ? 2 : 1] >> 4 == 0xa;
}

void count_block(uint64_t /*plugin*/, void* block) {
  constexpr int kAdd = 0;
  constexpr uint8_t kHalt = 0xf4;
  const size_t size = qemu_plugin_tb_n_insns(block);
  const uint8_t* const last = qemu_plugin_insn_data(qemu_plugin_tb_get_insn(block, size - 1));
  if (size == 1 && is_repeated_string_step(last)) return;
  const bool is_kernels = qemu_plugin_tb_vaddr(block) >> 63 != 0;
  qemu_plugin_register_vcpu_tb_exec_inline(block, kAdd, is_kernels ? &counts->kernel : &counts->user, size);
  if (*last == kHalt) qemu_plugin_register_vcpu_tb_exec_inline(block, kAdd, &counts->halts, 1);
}

}  // namespace

extern "C" {
[[gnu::visibility("default")]] int qemu_plugin_version = 1;

[[gnu::visibility("default")]] int qemu_plugin_install(uint64_t plugin, const void* /*about*/, int count,
                                                       char** options) {
  const int file = count == 1 ? open(std::strchr(options[0], '=') + 1, O_RDWR) : -1;
  void* const memory = mmap(nullptr, sizeof(Counts), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (memory == MAP_FAILED) return 1;
  counts = static_cast<Counts*>(memory);
  qemu_plugin_register_vcpu_tb_trans_cb(plugin, count_block);
  return 0;
}
}
