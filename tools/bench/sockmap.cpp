#include "bench/sockmap.hpp"

#include <arpa/inet.h>
#include <bpf/bpf.h>
#include <fcntl.h>

#include "base/error.hpp"
#include "base/files.hpp"

namespace nearwire::bench {

Sockmap::Sockmap(const std::filesystem::path& cgroup) : programs_(sockmap_bpf::open_and_load()) {
  if (!programs_) base::fail_errno("load the sockmap programs (--paths can leave sockmap out)");
  const int redirect = bpf_program__fd(programs_->progs.redirect);
  const int sockets = bpf_map__fd(programs_->maps.sockets);
  base::check(bpf_prog_attach(redirect, sockets, BPF_SK_MSG_VERDICT, 0), "attach to the socket map");
  const base::Descriptor folder = base::open_file(cgroup, O_RDONLY | O_DIRECTORY);
  programs_->links.enrol = bpf_program__attach_cgroup(programs_->progs.enrol, folder.get());
  if (programs_->links.enrol == nullptr) base::fail_errno("attach sockmap to {}", cgroup.string());
}

void Sockmap::add_vm(const std::string& address, uint32_t host) {
  const in_addr_t key = inet_addr(address.c_str());
  const int hosts = bpf_map__fd(programs_->maps.hosts);
  base::check(bpf_map_update_elem(hosts, &key, &host, BPF_ANY), "tell sockmap about {}", address);
}

}  // namespace nearwire::bench
