// How a Declaration names its subject. tenants.hpp has the four kinds.
#pragma once

#include <string>

namespace nearwire::agent::subject {

inline constexpr char kHost[] = "host";
inline constexpr char kId[] = "id/";
inline constexpr char kContainer[] = "container/";
inline constexpr char kVm[] = "vm/";

// Whether no other VM can ever be that subject.
inline bool is_unique(const std::string& subject) {
  constexpr size_t kRandomIdSize = 64;
  constexpr size_t kStart = sizeof kId - 1;
  return subject == kHost || (subject.starts_with(kId) && subject.size() == kStart + kRandomIdSize &&
                              subject.find_first_not_of("0123456789abcdef", kStart) == std::string::npos);
}

// A runtime's holder is ROOT:ID, and the plugin's is ID/INTERFACE. An id that is not random means something
// only under its root.
inline std::string of_holder(const std::string& holder) {
  const size_t colon = holder.rfind(':');
  if (colon == std::string::npos) return kId + holder.substr(0, holder.rfind('/'));
  const std::string bare = kId + holder.substr(colon + 1);
  return is_unique(bare) ? bare : kId + holder;
}

}  // namespace nearwire::agent::subject
