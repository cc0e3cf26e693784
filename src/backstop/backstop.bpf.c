// SPDX-License-Identifier: GPL-2.0-only
//
// Keeps reads and writes that the guest does not see from reaching a socket whose bytes are in a ring. Such a
// call is turned back before it has done anything, with a signal, and the guest's handler then makes it.
// So is an unseen `execve`. An unseen `dup` or `close` of such a socket is followed by that signal.
// journal/backstop.md has the reasons.
#include <linux/bpf.h>
#include <linux/errno.h>
#include <linux/fcntl.h>
// The helpers need the types above.
#include <asm/unistd.h>
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#include "backstop/maps.h"
#include "protocol/wire/backstop.h"

// The fields that are read. libbpf finds their places in the running kernel.
#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
struct pt_regs {
  unsigned long r10, di, orig_ax, ip;
};
struct sigaction {
  void (*sa_handler)(int);
  unsigned long sa_flags;
};
struct k_sigaction {
  struct sigaction sa;
};
struct sighand_struct {
  struct k_sigaction action[64];
};
typedef struct {
  unsigned long sig[1];
} sigset_t;
struct thread_info {
  __u32 status;
};
typedef struct {
  __s64 counter;
} atomic64_t;
typedef struct {
  atomic64_t refcnt;  // one less than the count
} file_ref_t;
struct inode {
  unsigned short i_mode;
};
struct file {
  atomic64_t f_count;  // until Linux 6.12
  file_ref_t f_ref;
  struct inode* f_inode;
};
struct fdtable {
  unsigned int max_fds;
  struct file** fd;
  unsigned long* close_on_exec;
};
struct files_struct {
  struct fdtable* fdt;
};
struct task_struct {
  struct thread_info thread_info;
  struct files_struct* files;
  struct sighand_struct* sighand;
  sigset_t blocked;
  struct completion* vfork_done;
};
struct net {
  __u64 net_cookie;
};
typedef struct {
  struct net* net;
} possible_net_t;
struct sock_common {
  possible_net_t skc_net;
  atomic64_t skc_cookie;
  unsigned long skc_flags;
};
struct sock {
  struct sock_common __sk_common;
  __u16 sk_protocol, sk_type;
};
struct socket {
  struct sock* sk;
};
struct socket_alloc {
  struct socket socket;
  struct inode vfs_inode;
};
#pragma clang attribute pop

enum {
  kRestart = 513,  // ERESTARTNOINTR
  kBusSignal = 7,
  kTcp = 6,
  kStream = 1,
  kFileType = 0170000,  // S_IFMT
  kSocketType = 0140000,
  kIn32BitCall = 2,      // TS_COMPAT
  kGuestsSize = 1 << 21  // more than its code has
};

struct Entry {
  __u64 word;   // its address in the holder, or 0 while the kernel's socket has all the bytes
  __u64 token;  // what that word holds
  __u64 has_stranger;
  __u64 account;  // the key of the one that pays for it, or 0 for the common one
};

// By the socket's cookie.
struct {
  __uint(type, BPF_MAP_TYPE_HASH);
  __uint(map_flags, BPF_F_NO_PREALLOC);
  __uint(max_entries, kMostGuardedSockets);
  __type(key, __u64);
  __type(value, struct Entry);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
} entries SEC(".maps");

// Agents add to it, and nobody needs to delete.
struct {
  __uint(type, BPF_MAP_TYPE_LRU_HASH);
  __uint(max_entries, kMostAccounts);
  __type(key, __u64);
  __type(value, struct Account);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
} accounts SEC(".maps");

struct {
  __uint(type, BPF_MAP_TYPE_ARRAY);
  __uint(map_flags, BPF_F_MMAPABLE);
  __uint(max_entries, 1);
  __type(key, __u32);
  __type(value, struct Totals);
  __uint(pinning, LIBBPF_PIN_BY_NAME);
} totals SEC(".maps");

int has_heard_trial;

static __always_inline struct Totals* the_totals(void) {
  const __u32 key = 0;
  return bpf_map_lookup_elem(&totals, &key);
}

#define COUNT(field)                               \
  do {                                             \
    struct Totals* all = the_totals();             \
    if (all) __sync_fetch_and_add(&all->field, 1); \
  } while (0)

static __always_inline struct Account* account_at(__u64* key, struct Totals* all) {
  struct Account* own = bpf_map_lookup_elem(&accounts, key);
  if (own) return own;
  *key = 0;
  return &all->common;
}

static __always_inline __u64 namespace_of(struct sock* sk) {
  return sk->__sk_common.skc_net.net->net_cookie;
}

// A VM may have as many entries as are still free, so it can take half of what the others leave.
static __always_inline struct Entry* entry_at(__u64 cookie, __u64 netns) {
  struct Entry* entry = bpf_map_lookup_elem(&entries, &cookie);
  struct Totals* all = entry ? 0 : the_totals();
  if (!all) return entry;
  struct Entry fresh = {.account = netns};
  struct Account* account = account_at(&fresh.account, all);
  if (account->entries < kMostGuardedSockets - all->entries &&
      bpf_map_update_elem(&entries, &cookie, &fresh, BPF_NOEXIST) == 0) {
    __sync_fetch_and_add(&account->entries, 1);
    __sync_fetch_and_add(&all->entries, 1);
  }
  entry = bpf_map_lookup_elem(&entries, &cookie);
  if (!entry) account->has_lost_note = 1;
  return entry;
}

static __always_inline struct Entry* entry_for(struct sock* sk) {
  return entry_at(bpf_get_socket_cookie(sk), namespace_of(sk));
}

static __always_inline int forget(struct sock* sk) {
  const __u64 cookie = sk->__sk_common.skc_cookie.counter;
  struct Entry* entry = cookie ? bpf_map_lookup_elem(&entries, &cookie) : 0;
  struct Totals* all = entry ? the_totals() : 0;
  if (!all) return 0;
  __u64 payer = entry->account;
  if (bpf_map_delete_elem(&entries, &cookie) != 0) return 0;
  struct Account* account = payer ? bpf_map_lookup_elem(&accounts, &payer) : &all->common;
  if (account) __sync_fetch_and_add(&account->entries, -1);
  __sync_fetch_and_add(&all->entries, -1);
  return 0;
}

static __always_inline int is_tcp(struct sock* sk) {
  return sk && sk->sk_protocol == kTcp && sk->sk_type == kStream;
}

static __always_inline struct pt_regs* registers_of(struct task_struct* task) {
  return (struct pt_regs*)bpf_task_pt_regs(task);
}

// Macros, because libbpf needs the index to be a constant.
#define HAS_GUESTS_HANDLER(task, signal) \
  (((task)->sighand->action[(signal)-1].sa.sa_flags & BACKSTOP_HANDLER_FLAGS) == BACKSTOP_HANDLER_FLAGS)
#define CAN_SEND(task, signal) \
  (HAS_GUESTS_HANDLER(task, signal) && ((task)->blocked.sig[0] >> ((signal)-1) & 1) == 0)

// For a task under the guest. A mark may lie on a page that is not in memory.
static __always_inline int is_guests_own_call(struct task_struct* task) {
  const __u64 next = registers_of(task)->ip;
  const __u64 handler = (__u64)task->sighand->action[kBusSignal - 1].sa.sa_handler;
  __u64 found = 0;
  return next - handler + kGuestsSize < 2 * kGuestsSize &&
         (bpf_probe_read_user(&found, sizeof found, (void*)next) != 0 || found == BACKSTOP_MARK);
}

static __always_inline int can_be_made_again(struct task_struct* task) {
  if ((task->thread_info.status & kIn32BitCall) != 0) return 0;
  switch ((__u32)registers_of(task)->orig_ax) {
    case __NR_read:
    case __NR_readv:
    case __NR_preadv2:
    case __NR_recvfrom:
    case __NR_recvmsg:
    case __NR_recvmmsg:
    case __NR_write:
    case __NR_writev:
    case __NR_pwritev2:
    case __NR_sendto:
    case __NR_sendmsg:
    case __NR_sendmmsg:
    case __NR_sendfile:
    case __NR_splice:
      return 1;
    default:
      return 0;
  }
}

// Returns the address of the socket's word, or 0. `guard` stores that and then looks for a stranger, and this
// goes the other way round, so one of the two sees the other.
static __always_inline __u64 note_stranger(struct Entry* entry) {
  if (!entry) return 0;
  if (!entry->has_stranger) (void)__sync_lock_test_and_set(&entry->has_stranger, 1);
  return *(volatile __u64*)&entry->word;
}

static __always_inline int signal_guest(struct task_struct* task) {
  const int signal = CAN_SEND(task, BACKSTOP_QUIET_SIGNAL) ? BACKSTOP_QUIET_SIGNAL
                     : CAN_SEND(task, kBusSignal)          ? kBusSignal
                                                           : 0;
  return signal && bpf_send_signal_thread(signal) == 0;
}

static __always_inline int is_unseen_call(struct task_struct* task) {
  return HAS_GUESTS_HANDLER(task, kBusSignal) && !is_guests_own_call(task);
}

// The flags alone could be some other program's garbage. But a guest that may have rings has given both
// signals one handler, and libc lets no program do that.
static __always_inline int is_surely_guest(struct task_struct* task) {
  struct sighand_struct* its = task->sighand;
  return HAS_GUESTS_HANDLER(task, BACKSTOP_QUIET_SIGNAL) &&
         its->action[BACKSTOP_QUIET_SIGNAL - 1].sa.sa_handler == its->action[kBusSignal - 1].sa.sa_handler;
}

// The entry may be left from a program that has been killed, or has executed this one.
static __always_inline int has_token(struct Entry* entry, __u64 word) {
  __u64 found = 0;
  return bpf_probe_read_user(&found, sizeof found, (void*)word) == 0 && found == entry->token;
}

static __always_inline int judge_transfer(struct socket* socket) {
  struct sock* sk = socket->sk;
  if (!is_tcp(sk)) return 0;
  struct task_struct* task = bpf_get_current_task_btf();
  if (!is_unseen_call(task)) return 0;
  struct Entry* entry = entry_for(sk);
  const __u64 word = note_stranger(entry);
  if (!word) return 0;
  if (can_be_made_again(task) && signal_guest(task)) {
    COUNT(calls_turned_back);
    return -kRestart;
  }
  if (!entry || !has_token(entry, word)) return 0;
  COUNT(calls_refused);
  return -ECONNRESET;
}

// Every read and write of any file gets here, but no other hook can turn a splice back. A socket's other
// calls go on to its own hooks. The threads in which io_uring splices have no place in the program.
static __always_inline int judge_splice(struct file* file) {
  if ((file->f_inode->i_mode & kFileType) != kSocketType) return 0;
  struct pt_regs* registers = registers_of(bpf_get_current_task_btf());
  const __u32 call = registers->orig_ax;
  if (call != __NR_splice && call != __NR_sendfile && registers->ip != 0) return 0;
  struct socket* socket = bpf_sock_from_file(file);
  return socket ? judge_transfer(socket) : 0;
}

static __always_inline int guard(struct sock* sk, __u64 word, __u64 token) {
  struct Entry* entry = entry_for(sk);
  struct Totals* all = the_totals();
  if (!entry || !all) return -ENOSPC;
  entry->token = token;
  (void)__sync_lock_test_and_set(&entry->word, word);
  if (*(volatile __u64*)&entry->has_stranger) return -BACKSTOP_HAS_STRANGER;
  __u64 key = namespace_of(sk);
  return account_at(&key, all)->has_lost_note ? -BACKSTOP_MAY_HAVE_STRANGER : -BACKSTOP_GUARDED;
}

static __always_inline int release(struct sock* sk, __u64 token) {
  const __u64 cookie = sk->__sk_common.skc_cookie.counter;
  struct Entry* entry = bpf_map_lookup_elem(&entries, &cookie);
  if (entry && entry->token == token) entry->word = 0;
  return -EALREADY;
}

static __always_inline struct file* file_at(struct task_struct* task, __u64 descriptor) {
  struct fdtable* table = BPF_CORE_READ(task, files, fdt);
  struct file* file = 0;
  if (descriptor < BPF_CORE_READ(table, max_fds))
    bpf_probe_read_kernel(&file, sizeof(void*), BPF_CORE_READ(table, fd) + descriptor);
  return file;
}

static __always_inline int is_alone(struct task_struct* task, __u64 descriptor) {
  struct file* file = file_at(task, descriptor);
  if (!file) return 0;
  __s64 count = -1;
  if (bpf_core_field_exists(file->f_count))
    return bpf_core_read(&count, sizeof count, &file->f_count) == 0 && count == 1;
  return bpf_core_read(&count, sizeof count, &file->f_ref) == 0 && count == 0;
}

static __always_inline int answer(struct socket* socket, int level, int option) {
  if (level != kTcp || option < BACKSTOP_ASK || option > kTrialOption) return 0;
  if (option == BACKSTOP_ASK) return -EALREADY;
  if (option == kTrialOption) has_heard_trial = 1;
  struct sock* sk = socket->sk;
  struct task_struct* task = bpf_get_current_task_btf();
  const __u64 word = registers_of(task)->r10;
  if (option == BACKSTOP_IS_ALONE) return is_alone(task, word) ? -EALREADY : 0;
  __u64 token = 0;
  if (option > BACKSTOP_RELEASE || !is_tcp(sk) || bpf_probe_read_user(&token, sizeof token, (void*)word) != 0)
    return 0;
  return option == BACKSTOP_GUARD ? guard(sk, word, token) : release(sk, token);
}

// The guest fetches a taken socket's unread bytes by itself.
static __always_inline int judge_taker(void* file) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct pt_regs* registers = registers_of(task);
  if ((__u32)registers->orig_ax != __NR_pidfd_getfd || registers->r10 == BACKSTOP_AGENTS_TAKE) return 0;
  struct socket* socket = bpf_sock_from_file(file);
  struct sock* sk = socket ? socket->sk : 0;
  if (!is_tcp(sk) || (HAS_GUESTS_HANDLER(task, kBusSignal) && is_guests_own_call(task))) return 0;
  struct Entry* entry = entry_for(sk);
  if (!entry || (!entry->word && !note_stranger(entry))) return 0;
  COUNT(takers_refused);
  return -EBUSY;
}

static __always_inline struct sock* socket_of(struct inode* inode) {
  if ((BPF_CORE_READ(inode, i_mode) & kFileType) != kSocketType) return 0;
  struct socket_alloc* whole = (void*)inode - bpf_core_field_offset(struct socket_alloc, vfs_inode);
  return BPF_CORE_READ(whole, socket.sk);
}

// For bpf_loop: whether the next program would inherit this descriptor of a guarded socket.
static long find_guarded(__u32 descriptor, int* is_found) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct file* file = file_at(task, descriptor);
  struct sock* sk = file ? socket_of(BPF_CORE_READ(file, f_inode)) : 0;
  if (!sk) return 0;
  const __u64 cookie = BPF_CORE_READ(sk, __sk_common.skc_cookie.counter);
  struct Entry* entry = bpf_map_lookup_elem(&entries, &cookie);
  __u64 closed = 0;
  bpf_probe_read_kernel(&closed, sizeof closed,
                        BPF_CORE_READ(task, files, fdt, close_on_exec) + descriptor / 64);
  if (!entry || (closed >> descriptor % 64 & 1) != 0 || !has_token(entry, entry->word)) return 0;
  *is_found = 1;
  return 1;
}

// An `execve` names no socket.
static __always_inline int judge_exec(void) {
  struct task_struct* task = bpf_get_current_task_btf();
  if (!is_surely_guest(task) || !is_unseen_call(task)) return 0;
  if ((task->thread_info.status & kIn32BitCall) == 0 && signal_guest(task)) {
    COUNT(calls_turned_back);
    return -kRestart;
  }
  int is_found = 0;
  if (bpf_core_enum_value_exists(enum bpf_func_id, BPF_FUNC_loop))  // since Linux 5.17
    bpf_loop(BPF_CORE_READ(task, files, fdt, max_fds), find_guarded, &is_found, 0);
  if (!is_found) return 0;
  COUNT(calls_refused);
  return -ECONNRESET;
}

// An unseen call copies or closes a descriptor of this file, which no hook can turn back. The guest keeps no
// table for the child of a vfork. It has read the cookie of each socket that it follows.
static __always_inline int report_change(struct task_struct* task, struct inode* inode) {
  struct sock* sk = task->vfork_done ? 0 : socket_of(inode);
  if (!sk) return 0;
  const __u64 cookie = BPF_CORE_READ(sk, __sk_common.skc_cookie.counter);
  if (!cookie || BPF_CORE_READ(sk, sk_protocol) != kTcp) return 0;
  struct Entry* entry = entry_at(cookie, BPF_CORE_READ(sk, __sk_common.skc_net.net, net_cookie));
  if (entry && has_token(entry, note_stranger(entry))) signal_guest(task);
  return 0;
}

static __always_inline int report_copy(void) {
  struct task_struct* task = bpf_get_current_task_btf();
  if (!is_unseen_call(task)) return 0;
  struct file* file = file_at(task, (__u32)registers_of(task)->di);
  return report_change(task, BPF_CORE_READ(file, f_inode));
}

static __always_inline int report_close(struct inode* inode) {
  struct task_struct* task = bpf_get_current_task_btf();
  struct pt_regs* registers = registers_of(task);
  const __u32 call = registers->orig_ax;
  if (call == __NR_close_range && registers->r10 == BACKSTOP_HYPERVISORS_CLOSE) return 0;
  const int returns =
      call == __NR_close || call == __NR_dup2 || call == __NR_dup3 || call == __NR_close_range;
  return returns && is_unseen_call(task) ? report_change(task, inode) : 0;
}

// Each program comes in two kinds, of which one is loaded. The first needs `bpf` among the kernel's security
// modules. The second works without, but is skipped while a thread is preempted within it on the same core.
#define HOOK(name, section, other_section, verdict)                               \
  SEC(section) int lsm_##name(__attribute__((unused)) __u64* argument) {          \
    return verdict;                                                               \
  }                                                                               \
  SEC(other_section) int traced_##name(__attribute__((unused)) __u64* argument) { \
    return verdict;                                                               \
  }
#define TRACE(name, section, action) HOOK(name, section, section, action)

// They are attached in this order, so the guest gets no answer until all are in place.
HOOK(free, "lsm/sk_free_security", "fentry/security_sk_free", forget((void*)argument[0]))
HOOK(read, "lsm/socket_recvmsg", "fmod_ret/security_socket_recvmsg", judge_transfer((void*)argument[0]))
HOOK(write, "lsm/socket_sendmsg", "fmod_ret/security_socket_sendmsg", judge_transfer((void*)argument[0]))
HOOK(splice, "lsm/file_permission", "fmod_ret/security_file_permission", judge_splice((void*)argument[0]))
HOOK(take, "lsm/file_receive", "fmod_ret/security_file_receive", judge_taker((void*)argument[0]))
HOOK(exec, "lsm/bprm_check_security", "fmod_ret/security_bprm_check", judge_exec())
HOOK(fcntl, "lsm/file_fcntl", "fentry/security_file_fcntl",
     (__u32)argument[1] == F_DUPFD || (__u32)argument[1] == F_DUPFD_CLOEXEC ? report_copy() : 0)
TRACE(dup, "fentry/__x64_sys_dup", report_copy())
TRACE(dup2, "fentry/__x64_sys_dup2", report_copy())
TRACE(dup3, "fentry/__x64_sys_dup3", report_copy())
// Only a file with a lock gets here, and a socket on rings has one. So other closes cost nothing.
TRACE(close, "tp_btf/locks_remove_posix", report_close((void*)argument[0]))
HOOK(option, "lsm/socket_getsockopt", "fmod_ret/security_socket_getsockopt",
     answer((void*)argument[0], argument[1], argument[2]))

char licence[] SEC("license") = "GPL";
