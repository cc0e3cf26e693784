#include "backstop/backstop.hpp"

#include <backstop.skel.h>
#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <netinet/in.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/vfs.h>

#include <filesystem>
#include <span>

#include "backstop/maps.h"
#include "base/error.hpp"
#include "base/files.hpp"
#include "base/skeleton.hpp"
#include "protocol/wire/backstop.h"

namespace nearwire::backstop {
namespace {

namespace fs = std::filesystem;

constexpr char kFileSystem[] = "/sys/fs/bpf";
constexpr char kFolder[] = "/sys/fs/bpf/nearwire";
constexpr uint32_t kOnlyKey = 0;

base::Descriptor pinned(const char* name) {
  return base::Descriptor(bpf_obj_get((fs::path(kFolder) / name).c_str()));
}

// Returns the error.
int ask(int option) {
  const base::Descriptor any(
      base::check(socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0), "cannot make a socket"));
  socklen_t size = 0;
  return getsockopt(any.get(), IPPROTO_TCP, option, nullptr, &size) == 0 ? 0 : errno;
}

Totals read_totals() {
  Totals totals{};
  const base::Descriptor map = pinned("totals");
  base::check(map ? bpf_map_lookup_elem(map.get(), &kOnlyKey, &totals) : -1, "cannot read {}/totals",
              kFolder);
  return totals;
}

template <typename Info>
Info info_of(const base::Descriptor& object) {
  Info info{};
  uint32_t size = sizeof info;
  base::check(bpf_obj_get_info_by_fd(object.get(), &info, &size), "cannot look at the programs in {}",
              kFolder);
  return info;
}

// How often the kernel has skipped a program, because a thread was preempted within it on the same core.
uint64_t count_misses() {
  uint64_t misses = 0;
  for (const char* name : {"on_read", "on_write", "on_take", "on_option"}) {
    const auto link = info_of<bpf_link_info>(pinned(name));
    misses += info_of<bpf_prog_info>(base::Descriptor(bpf_prog_get_fd_by_id(link.prog_id))).recursion_misses;
  }
  return misses;
}

uint64_t own_digest() {
  size_t size = 0;
  const auto* bytes = static_cast<const char*>(backstop_bpf::elf_bytes(&size));
  return std::hash<std::string_view>()({bytes, size});
}

// Only this field is written, since the programs are counting in the others.
void record_digest(const bpf_map* totals) {
  void* mapped = mmap(nullptr, sizeof(Totals), PROT_READ | PROT_WRITE, MAP_SHARED, bpf_map__fd(totals), 0);
  if (mapped == MAP_FAILED) base::fail_errno("cannot map {}/totals", kFolder);
  static_cast<Totals*>(mapped)->digest = own_digest();
  munmap(mapped, sizeof(Totals));
}

// Whoever holds the result is alone in changing the hook.
base::Descriptor lock_machine() {
  constexpr ino_t kFirstPidNamespace = 0xeffffffc;  // PROC_PID_INIT_INO
  if (geteuid() != 0) base::fail("only root can change the backstop");
  struct stat space {};
  base::check(stat("/proc/self/ns/pid", &space), "cannot look at /proc/self/ns/pid");
  if (space.st_ino != kFirstPidNamespace)
    base::fail("the backstop acts on the whole machine, so it is left alone in a container");
  struct statfs mounted {};
  if (statfs(kFileSystem, &mounted) != 0 || mounted.f_type != BPF_FS_MAGIC)
    base::fail("the BPF file system is not mounted: run mount -t bpf bpf {}", kFileSystem);
  // Any user may be able to open the BPF file system, and so to lock it.
  constexpr char kLock[] = "/run/nearwire/backstop";
  base::make_lockable_folder(kLock);
  base::Descriptor lock = base::open_file(kLock, O_RDONLY | O_DIRECTORY);
  base::check(flock(lock.get(), LOCK_EX), "cannot lock {}", kLock);
  return lock;
}

// Loads and attaches the programs whose names begin with `kind`, beside any that are pinned, whose maps they
// share. A link takes the pinned one's place only once all are known to work.
void attach_kind(std::string_view kind) {
  bpf_object_open_opts options{};
  options.sz = sizeof options;
  options.pin_root_path = kFolder;
  const base::Skeleton<backstop_bpf> hook(backstop_bpf::open(&options));
  if (!hook) base::fail_errno("cannot open the backstop's programs");
  const std::span programs(hook->skeleton->progs, hook->skeleton->prog_cnt);
  for (const bpf_prog_skeleton& each : programs)
    bpf_program__set_autoload(*each.prog, std::string_view(each.name).starts_with(kind));
  base::check(backstop_bpf::load(hook.get()), "the kernel does not load the backstop");
  base::check(backstop_bpf::attach(hook.get()), "the kernel does not attach the backstop");
  ask(kTrialOption);
  if (hook->bss->has_heard_trial == 0) base::fail("the kernel does not run the backstop");

  const fs::path next = fs::path(kFolder) / "next";
  for (const bpf_prog_skeleton& each : programs) {
    if (*each.link == nullptr) continue;
    fs::remove(next);
    base::check(bpf_link__pin(*each.link, next.c_str()), "cannot pin {}", next.native());
    fs::rename(next, fs::path(kFolder) / fmt::format("on_{}", each.name + kind.size()));
  }
  record_digest(hook->maps.totals);
}

}  // namespace

bool is_attached() {
  return ask(BACKSTOP_ASK) == EALREADY;
}

void attach() {
  const base::Descriptor lock = lock_machine();
  const bool is_upgrade = pinned("on_option") && is_attached();
  if (is_upgrade && read_totals().digest == own_digest()) return;
  fs::create_directory(kFolder);
  const libbpf_print_fn_t print = libbpf_set_print(nullptr);
  try {
    return attach_kind("lsm_");
  } catch (const std::runtime_error&) {
    libbpf_set_print(print);
  }
  try {
    attach_kind("traced_");
  } catch (const std::runtime_error&) {
    if (!is_upgrade) fs::remove_all(kFolder);
    throw;
  }
}

void detach() {
  if (!fs::exists(kFolder)) return;
  const base::Descriptor lock = lock_machine();
  fs::remove(fs::path(kFolder) / "on_option");  // first, so that no guest is promised a guard meanwhile
  fs::remove_all(kFolder);
}

nlohmann::json status() {
  if (!is_attached()) return {{"attached", false}};
  const Totals totals = read_totals();
  return {{"attached", true},
          {"sockets", totals.entries},
          {"calls_turned_back", totals.calls_turned_back},
          {"calls_missed", count_misses()},
          {"calls_refused", totals.calls_refused},
          {"takers_refused", totals.takers_refused}};
}

void open_account(uint64_t netns_cookie) {
  const Account empty{};
  if (const base::Descriptor accounts = pinned("accounts"))
    bpf_map_update_elem(accounts.get(), &netns_cookie, &empty, BPF_NOEXIST);
}

}  // namespace nearwire::backstop
