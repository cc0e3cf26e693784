#include "sockets/socket_maps.hpp"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/sockios.h>
#include <map_keys.skel.h>
#include <poll.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

#include "base/descriptor.hpp"
#include "base/files.hpp"
#include "base/mounts.hpp"
#include "base/skeleton.hpp"
#include "protocol/wire/socket_map.hpp"
#include "sockets/diag.hpp"
#include "sockets/options.hpp"

namespace nearwire::sockets {
namespace {

struct Map {
  base::Descriptor descriptor;
  bpf_map_info info;
};

bool holds_sockets(const bpf_map_info& info) {
  return info.type == BPF_MAP_TYPE_SOCKMAP || info.type == BPF_MAP_TYPE_SOCKHASH;
}

// None, if BPF is refused.
std::vector<Map> socket_maps() {
  std::vector<Map> maps;
  for (uint32_t id = 0; bpf_map_get_next_id(id, &id) == 0;) {
    const int descriptor = bpf_map_get_fd_by_id(id);
    if (descriptor < 0) continue;  // it has just gone
    Map map{base::Descriptor(descriptor), {}};
    uint32_t size = sizeof map.info;
    base::check(bpf_obj_get_info_by_fd(descriptor, &map.info, &size), "cannot examine a BPF map");
    if (holds_sockets(map.info)) maps.push_back(std::move(map));
  }
  return maps;
}

// Such a program may redirect a packet to any socket in any map. The packet then waits for a thread of the
// kernel's where nothing shows it, and is dropped if its socket leaves. Before Linux 5.18 nobody can ask.
bool may_judge_packets(const Map& map) {
  return std::ranges::any_of(std::array{BPF_SK_SKB_STREAM_VERDICT, BPF_SK_SKB_VERDICT}, [&](auto kind) {
    uint32_t count = 0;
    return bpf_prog_query(map.descriptor.get(), kind, 0, nullptr, nullptr, &count) != 0 || count != 0;
  });
}

// Only its owner knows how a map's keys are made, so the key is looked for among the entries.
class KeyFinder {
 public:
  // Loaded when it is first needed, which on most hosts is never. Threads may use it while the process exits.
  static KeyFinder& get() {
    static auto* const finder = new KeyFinder;
    return *finder;
  }

  // A kernel may lack its own type information, or refuse all programs that read its structures.
  [[nodiscard]] bool is_refused() const { return !programs_; }

  // Empty if the map does not have the socket.
  std::vector<uint8_t> find(const Map& map, uint64_t cookie) {
    if (is_refused()) base::fail("the kernel refuses the program that searches socket maps");
    const std::lock_guard lock(mutex_);
    auto& shared = *programs_->bss;
    shared.cookie = cookie;
    shared.key_size = map.info.key_size;
    shared.is_found = 0;
    walk(map);
    return {shared.key, shared.key + (shared.is_found != 0 ? map.info.key_size : 0)};
  }

 private:
  KeyFinder() : programs_(map_keys_bpf::open_and_load()) {}

  void walk(const Map& map) const {
    bpf_iter_link_info target{};
    target.map.map_fd = map.descriptor.get();
    bpf_link_create_opts options{};
    options.sz = sizeof options;
    options.iter_info = &target;
    options.iter_info_len = sizeof target;
    const base::Descriptor link(
        base::check(bpf_link_create(bpf_program__fd(programs_->progs.find_key), 0, BPF_TRACE_ITER, &options),
                    "cannot search a socket map"));
    const base::Descriptor walker(base::check(bpf_iter_create(link.get()), "cannot search a socket map"));
    // The program writes nothing, and the kernel pauses after each million entries.
    for (char none = 0; read(walker.get(), &none, 1) < 0;) {
      if (errno != EAGAIN) base::fail_errno("cannot search a socket map");
    }
  }

  std::mutex mutex_;
  base::Skeleton<map_keys_bpf> programs_;
};

template <typename Look>
void delete_entries(const Map& map, uint64_t cookie, const Look& before_each) {
  for (std::vector<uint8_t> key; !(key = KeyFinder::get().find(map, cookie)).empty();) {
    before_each();
    base::check(bpf_map_delete_elem(map.descriptor.get(), key.data()),
                "cannot take the socket out of the map {}", map.info.name);
  }
}

base::Descriptor open_cgroup(uint64_t id) {
  constexpr int kKernfsHandle = 0xfe;
  const auto mount = base::find_cgroup2_mount();
  if (!mount) return {};
  const base::Descriptor tree = base::open_file(*mount, O_RDONLY | O_DIRECTORY);
  struct {
    uint32_t size;
    int type;
    uint64_t id;
  } handle{sizeof id, kKernfsHandle, id};
  return base::Descriptor(
      open_by_handle_at(tree.get(), reinterpret_cast<file_handle*>(&handle), O_RDONLY | O_CLOEXEC));
}

// The kernel's limit on a cgroup's programs of one kind, and on a program's maps.
using Ids = std::array<uint32_t, 64>;

// The ids of the maps that the cgroup's sockops programs use, inherited ones included.
std::vector<uint32_t> maps_of_hooks(uint64_t cgroup) {
  Ids hooks{};
  uint32_t count = hooks.size();
  const base::Descriptor folder = open_cgroup(cgroup);
  if (!folder) return {};  // it has been removed, or is out of sight
  bpf_prog_query(folder.get(), BPF_CGROUP_SOCK_OPS, BPF_F_QUERY_EFFECTIVE, nullptr, hooks.data(), &count);
  std::vector<uint32_t> maps;
  for (const uint32_t hook : hooks) {
    if (hook == 0) break;
    Ids used{};
    bpf_prog_info info{};
    info.nr_map_ids = used.size();
    info.map_ids = reinterpret_cast<uintptr_t>(used.data());
    uint32_t size = sizeof info;
    const base::Descriptor program(bpf_prog_get_fd_by_id(hook));
    if (program && bpf_obj_get_info_by_fd(program.get(), &info, &size) == 0)
      maps.insert(maps.end(), used.begin(), used.end());
  }
  return maps;
}

// Remembers that bytes came for a socket, even if they have gone again. An AIO poll completes within the
// wake-up itself, whereas poll and epoll look at the socket afterwards.
class ArrivalWatch {
 public:
  explicit ArrivalWatch(int socket) {
    base::check(syscall(SYS_io_setup, 1, &context_), "cannot watch the socket");
    iocb request{};
    request.aio_lio_opcode = IOCB_CMD_POLL;
    request.aio_fildes = socket;
    request.aio_buf = POLLIN;
    iocb* requests = &request;
    is_watching_ = syscall(SYS_io_submit, context_, 1L, &requests) == 1;
  }
  ~ArrivalWatch() { syscall(SYS_io_destroy, context_); }
  ArrivalWatch(const ArrivalWatch&) = delete;
  ArrivalWatch& operator=(const ArrivalWatch&) = delete;

  [[nodiscard]] bool is_sure_of_none() const {
    io_event event{};
    timespec no_wait{};
    return is_watching_ && syscall(SYS_io_getevents, context_, 0L, 1L, &event, &no_wait) == 0;
  }

 private:
  aio_context_t context_ = 0;
  bool is_watching_ = false;
};

}  // namespace

// The option rules out an urgent byte. It is seldom needed, and a caller that is killed would leave it set.
bool is_in_socket_map(int socket) {
  const auto receive = [&](msghdr* message, int flags) {
    const long result = recvmsg(socket, message, flags);
    return result < 0 ? -errno : result;
  };
  if (!wire::is_in_socket_map(receive)) return false;
  const int in_line = get_option(socket, SOL_SOCKET, SO_OOBINLINE);
  set_option(socket, SOL_SOCKET, SO_OOBINLINE, 1);
  const bool is_in = wire::is_in_socket_map(receive);
  set_option(socket, SOL_SOCKET, SO_OOBINLINE, in_line);
  return is_in;
}

// A hook that this misses costs the connection, with an error. It costs no wrong byte.
void require_way_out_of_maps(int socket, const Flow& flow) {
  const std::vector<Map> maps = socket_maps();
  if (maps.empty() || (!KeyFinder::get().is_refused() && std::ranges::none_of(maps, may_judge_packets)))
    return;
  const auto found = Diag().find(flow, get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE),
                                 get_option(socket, SOL_SOCKET, SO_BINDTOIFINDEX));
  if (!found) return;
  const std::vector<uint32_t> used = maps_of_hooks(found->cgroup);
  for (const Map& map : maps) {
    if (std::ranges::find(used, map.info.id) != used.end())
      base::fail("a hook may put the socket in the map {}, which it could not leave", map.info.name);
  }
}

void leave_socket_maps(int socket) {
  const auto cookie = get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE);
  const ArrivalWatch arrivals(socket);
  for (const Map& map : socket_maps()) {
    delete_entries(map, cookie, [&] {
      pollfd waiting{socket, POLLIN, 0};
      if (poll(&waiting, 1, 0) != 0) base::fail("the socket map {} has bytes for the socket", map.info.name);
    });
    // A redirected send that is under way keeps the socket so. A later one fails, or goes by TCP.
    if (is_in_socket_map(socket)) continue;
    if (!arrivals.is_sure_of_none() || std::ranges::any_of(socket_maps(), may_judge_packets))
      base::fail("the socket map {} may have dropped bytes", map.info.name);
    if (query(socket, SIOCOUTQ) != 0)
      base::fail("the socket map {} has sent bytes by the socket", map.info.name);
    return;
  }
  base::fail("the socket is in a map that cannot be found");
}

void try_to_leave_socket_maps(int socket) try {
  const auto cookie = get_option<uint64_t>(socket, SOL_SOCKET, SO_COOKIE);
  for (const Map& map : socket_maps()) delete_entries(map, cookie, [] {});
} catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): the socket stays where it is
}

bool SocketMapSearch::finds_none() {
  const std::vector<uint32_t> known = std::exchange(others_, {});
  for (uint32_t id = 0; bpf_map_get_next_id(id, &id) == 0; others_.push_back(id)) {
    if (std::ranges::binary_search(known, id)) continue;
    const int descriptor = bpf_map_get_fd_by_id(id);
    if (descriptor < 0) return false;
    Map map{base::Descriptor(descriptor), {}};
    uint32_t size = sizeof map.info;
    if (bpf_obj_get_info_by_fd(descriptor, &map.info, &size) != 0 || holds_sockets(map.info)) return false;
  }
  return errno == ENOENT;
}

std::vector<std::string> socket_map_names() {
  std::vector<std::string> names;
  for (const Map& map : socket_maps()) names.push_back(fmt::format("{} (id {})", map.info.name, map.info.id));
  return names;
}

}  // namespace nearwire::sockets
