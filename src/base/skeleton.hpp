#pragma once

#include <memory>

namespace nearwire::base {

template <typename Programs>
struct DestroySkeleton {
  void operator()(Programs* programs) const { Programs::destroy(programs); }
};

// Owns the programs, maps and links of a BPF object that `add_bpf` has built.
template <typename Programs>
using Skeleton = std::unique_ptr<Programs, DestroySkeleton<Programs>>;

}  // namespace nearwire::base
