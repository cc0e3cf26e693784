#pragma once

#include <bpf/libbpf.h>

#include <filesystem>
#include <memory>
#include <string>

namespace nearwire::bench {

// While this lives, new IPv4 connections between VMs of one host, made by processes under the cgroup, are
// short-circuited by eBPF. It knows nothing of migration.
class Sockmap {
 public:
  explicit Sockmap(const std::filesystem::path& cgroup);

  void add_vm(const std::string& address, uint32_t host);

 private:
  std::unique_ptr<bpf_object, decltype(&bpf_object__close)> object_;
  std::unique_ptr<bpf_link, decltype(&bpf_link__destroy)> link_;
};

}  // namespace nearwire::bench
