#include "sockets/tickets.hpp"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/vfs.h>
#include <tickets.skel.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>
#include <thread>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/skeleton.hpp"

namespace nearwire::sockets {
namespace {

bool is_cgroup2(const std::filesystem::path& folder) {
  struct statfs system {};
  return statfs(folder.c_str(), &system) == 0 && system.f_type == CGROUP2_SUPER_MAGIC;
}

// The cgroup's own programs of that kind, of any release, by name.
std::multimap<std::string, base::Descriptor> find_attached(int cgroup, bpf_attach_type type) {
  std::array<uint32_t, 64> ids{};  // the kernel's limit
  uint32_t count = ids.size();
  base::check(bpf_prog_query(cgroup, type, 0, nullptr, ids.data(), &count),
              "cannot list the cgroup's programs");
  std::multimap<std::string, base::Descriptor> found;
  for (const uint32_t id : std::span(ids).first(count)) {
    base::Descriptor program(std::max(bpf_prog_get_fd_by_id(id), -1));
    bpf_prog_info info{};
    uint32_t size = sizeof info;
    if (bpf_obj_get_info_by_fd(program.get(), &info, &size) == 0 &&
        std::string_view(info.name).starts_with("nearwire_"))
      found.emplace(info.name, std::move(program));
  }
  return found;
}

void detach_from(int cgroup) {
  for (const bpf_attach_type type : {BPF_CGROUP_GETSOCKOPT, BPF_CGROUP_SOCK_OPS}) {
    for (const auto& [name, program] : find_attached(cgroup, type))
      base::check(bpf_prog_detach2(program.get(), cgroup, type), "cannot detach {}", name);
  }
}

// Agents that start together take turns. But any user can lock a cgroup's folder, so none waits for long.
void await_turn(int cgroup) {
  constexpr int kTries = 1000;
  for (int tries = 0; tries < kTries && flock(cgroup, LOCK_EX | LOCK_NB) != 0; ++tries)
    std::this_thread::sleep_for(std::chrono::milliseconds(2));
}

}  // namespace

// The two share their maps, so one that a killed agent has attached alone is replaced.
void attach_tickets(const std::filesystem::path& cgroup) {
  if (!is_cgroup2(cgroup)) base::fail("{} is no folder of a cgroup2 file system", cgroup.native());
  const base::Descriptor folder = base::open_file(cgroup, O_RDONLY | O_DIRECTORY);
  libbpf_set_print(nullptr);
  const base::Skeleton<tickets_bpf> programs(tickets_bpf::open());
  if (!programs) base::fail_errno("cannot open the programs for tickets");
  const std::array both{programs->progs.nearwire_greet2, programs->progs.nearwire_reply2};
  const auto is_attached = [&] {
    return find_attached(folder.get(), BPF_CGROUP_GETSOCKOPT).contains(bpf_program__name(both.back()));
  };
  if (is_attached()) return;
  base::check(tickets_bpf::load(programs.get()), "cannot load the programs for tickets");
  await_turn(folder.get());
  if (is_attached()) return;
  detach_from(folder.get());
  for (const bpf_program* program : both) {
    base::check(bpf_prog_attach(bpf_program__fd(program), folder.get(),
                                bpf_program__expected_attach_type(program), BPF_F_ALLOW_MULTI),
                "cannot attach to {}", cgroup.native());
  }
}

void detach_tickets(const std::filesystem::path& cgroup) {
  detach_from(base::open_file(cgroup, O_RDONLY | O_DIRECTORY).get());
}

bool has_ticket_programs(const std::filesystem::path& cgroup) {
  return is_cgroup2(cgroup) &&
         !find_attached(base::open_file(cgroup, O_RDONLY | O_DIRECTORY).get(), BPF_CGROUP_SOCK_OPS).empty();
}

wire::Ticket look_at_ticket(int socket) {
  return wire::ask_for_ticket(wire::Question::kLook, [socket](void* value, socklen_t* size) {
    getsockopt(socket, SOL_SOCKET, SO_COOKIE, value, size);
  });
}

}  // namespace nearwire::sockets
