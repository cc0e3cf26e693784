#include "sockets/tickets.hpp"

#include <bpf/bpf.h>
#include <fcntl.h>
#include <sys/file.h>
#include <tickets.skel.h>

#include <algorithm>
#include <array>
#include <span>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/skeleton.hpp"

namespace nearwire::sockets {
namespace {

// The one of that name among the cgroup's own, if there is any.
base::Descriptor find_attached(int cgroup, const bpf_program* wanted) {
  std::array<uint32_t, 64> ids{};  // the kernel's limit
  uint32_t count = ids.size();
  base::check(
      bpf_prog_query(cgroup, bpf_program__expected_attach_type(wanted), 0, nullptr, ids.data(), &count),
      "cannot list the cgroup's programs");
  for (const uint32_t id : std::span(ids).first(count)) {
    base::Descriptor program(std::max(bpf_prog_get_fd_by_id(id), -1));
    bpf_prog_info info{};
    uint32_t size = sizeof info;
    if (bpf_obj_get_info_by_fd(program.get(), &info, &size) == 0 &&
        std::string_view(info.name) == bpf_program__name(wanted))
      return program;
  }
  return {};
}

}  // namespace

// The two share their maps, so one that a killed agent has attached alone is replaced.
void attach_tickets(const std::filesystem::path& cgroup) {
  const base::Descriptor folder = base::open_file(cgroup, O_RDONLY | O_DIRECTORY);
  base::check(flock(folder.get(), LOCK_EX), "cannot lock {}", cgroup.native());
  libbpf_set_print(nullptr);
  const base::Skeleton<tickets_bpf> programs(tickets_bpf::open());
  if (!programs) base::fail_errno("cannot open the programs for tickets");
  const std::array both{programs->progs.nearwire_greet1, programs->progs.nearwire_reply1};
  if (find_attached(folder.get(), both.back())) return;
  base::check(tickets_bpf::load(programs.get()), "cannot load the programs for tickets");
  for (const bpf_program* program : both) {
    const bpf_attach_type type = bpf_program__expected_attach_type(program);
    if (const auto stray = find_attached(folder.get(), program))
      bpf_prog_detach2(stray.get(), folder.get(), type);
    base::check(bpf_prog_attach(bpf_program__fd(program), folder.get(), type, BPF_F_ALLOW_MULTI),
                "cannot attach to {}", cgroup.native());
  }
}

wire::Ticket look_at_ticket(int socket) {
  return wire::ask_for_ticket(wire::Question::kLook, [socket](void* value, socklen_t* size) {
    getsockopt(socket, SOL_SOCKET, SO_COOKIE, value, size);
  });
}

}  // namespace nearwire::sockets
