#include "sockets/socket_maps.hpp"

#include <bpf/bpf.h>

#include <algorithm>
#include <utility>

#include "base/descriptor.hpp"
#include "base/error.hpp"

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

}  // namespace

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
