#include "bench/sockmap.hpp"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <fcntl.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"

namespace nearwire::bench {

Sockmap::Sockmap(const std::filesystem::path& cgroup)
    : object_(bpf_object__open(base::installed_part("sockmap.bpf.o").c_str()), bpf_object__close),
      link_(nullptr, bpf_link__destroy) {
  if (!object_) base::fail_errno("open the sockmap programs");
  base::check(bpf_object__load(object_.get()), "load the sockmap programs (--paths can leave sockmap out)");
  const int redirect = bpf_program__fd(bpf_object__find_program_by_name(object_.get(), "redirect"));
  const int sockets = bpf_object__find_map_fd_by_name(object_.get(), "sockets");
  base::check(bpf_prog_attach(redirect, sockets, BPF_SK_MSG_VERDICT, 0), "attach to the socket map");
  const base::Descriptor folder = base::open_file(cgroup, O_RDONLY | O_DIRECTORY);
  link_.reset(
      bpf_program__attach_cgroup(bpf_object__find_program_by_name(object_.get(), "enrol"), folder.get()));
  if (!link_) base::fail_errno("attach sockmap to {}", cgroup.string());
}

void Sockmap::add_vm(const std::string& address, uint32_t host) {
  const in_addr_t key = inet_addr(address.c_str());
  const int hosts = bpf_object__find_map_fd_by_name(object_.get(), "hosts");
  base::check(bpf_map_update_elem(hosts, &key, &host, BPF_ANY), "tell sockmap about {}", address);
}

}  // namespace nearwire::bench
