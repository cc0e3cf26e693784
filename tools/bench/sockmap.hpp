#pragma once

#include <sockmap.skel.h>

#include <filesystem>
#include <string>

#include "base/skeleton.hpp"

namespace nearwire::bench {

// While this lives, new IPv4 connections between VMs of one host, made by processes under the cgroup, are
// short-circuited by eBPF. It knows nothing of migration.
class Sockmap {
 public:
  explicit Sockmap(const std::filesystem::path& cgroup);

  void add_vm(const std::string& address, uint32_t host);

 private:
  base::Skeleton<sockmap_bpf> programs_;
};

}  // namespace nearwire::bench
