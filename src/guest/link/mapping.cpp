#include "guest/link/mapping.hpp"

#include "guest/sys/descriptors.hpp"

namespace nearwire::guest {

constinit Mapping mappings[kMaxMappings]{};
MappingSet live_mappings;
MappingSet ended_mappings;

namespace {

Mapping* unused_mapping() {
  for (Mapping& mapping : mappings) {
    if (!mapping.in_use) return &mapping;
  }
  return nullptr;
}

void end_life(Mapping& mapping) {
  live_mappings.remove(index_of(mapping));
  close_private(mapping.bell);
  close_private(mapping.their_bell);
}

void clear(Mapping& mapping) {
  end_life(mapping);
  if (mapping.shared != nullptr) map_private(sizeof *mapping.shared, mapping.shared);
  ended_mappings.remove(index_of(mapping));
  mapping.in_use = false;
}

bool map_shared(Mapping& mapping, int memory) {
  void* shared = map_memory(sizeof *mapping.shared, MAP_SHARED, memory, mapping.shared);
  if (shared == nullptr) return false;
  mapping.shared = static_cast<channel::Channel*>(shared);
  mapping.view = {mapping.shared, {}, {}};
  mapping.view.mapped_blocks.store(channel::kBlocks);
  // A child, which may become another user, must not see the connections that its parent makes later. A core
  // dump would fault in the whole pool.
  sys(SYS_madvise, shared, sizeof *mapping.shared, MADV_DONTFORK);
  sys(SYS_madvise, shared, sizeof *mapping.shared, MADV_DONTDUMP);
  return mapping.shared->header.layout_version == channel::kLayoutVersion && !mapping.sealed();
}

}  // namespace

Mapping* map_channel(uint64_t id, uint32_t side, const int (&descriptors)[3]) {
  Mapping* mapping = unused_mapping();
  if (mapping != nullptr) {
    mapping->id = id;
    mapping->side = side;
    mapping->naps_since = 0;
    mapping->onlookers = 0;
    mapping->is_retired = mapping->was_inherited = false;
    mapping->prompt_read_at.store(0);
    mapping->next_long_probe.store(0);
    mapping->bell = private_copy(descriptors[1]);
    mapping->their_bell = private_copy(descriptors[2]);
    mapping->in_use = mapping->bell >= 0 && mapping->their_bell >= 0 && map_shared(*mapping, descriptors[0]);
    if (mapping->in_use) {
      live_mappings.add(index_of(*mapping));
    } else {
      clear(*mapping);
    }
  }
  for (const int descriptor : descriptors) sys(SYS_close, descriptor);
  return mapping != nullptr && mapping->in_use ? mapping : nullptr;
}

Mapping* find_mapping(uint64_t id, uint32_t side) {
  Mapping* found = nullptr;
  live_mappings.for_each([&](Mapping& mapping) {
    if (mapping.id == id && mapping.side == side && !mapping.is_retired) found = &mapping;
  });
  return found;
}

void retire(Mapping& mapping) {
  mapping.is_retired = true;
  sys(SYS_madvise, mapping.shared, sizeof *mapping.shared, MADV_DOFORK);
}

void end_mapping(Mapping& mapping) {
  if (mapping.onlookers == 0) return clear(mapping);
  retire(mapping);
  end_life(mapping);
  ended_mappings.add(index_of(mapping));
}

void forget_mappings() {
  live_mappings.for_each(end_mapping);
}

void let_go(Mapping& mapping) {
  if (--mapping.onlookers == 0 && ended_mappings.has(index_of(mapping))) clear(mapping);
}

}  // namespace nearwire::guest
