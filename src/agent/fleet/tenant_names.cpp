#include "agent/fleet/tenant_names.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include "agent/fleet/message.hpp"

namespace nearwire::fleet {
namespace {

constexpr std::string_view kUnknown = "unknown-";
constexpr size_t kDigits = 16;

}  // namespace

std::string unknown_tenant(uint64_t key) {
  uint64_t own = 0;
  randombytes_buf(&own, sizeof own);
  return fmt::format("{}{:016x}-{:016x}", kUnknown, key, own);
}

bool is_unknown_tenant(const std::string& name) {
  return name.starts_with(kUnknown) && name.size() == kUnknown.size() + kDigits + 1 + kDigits &&
         name.find_first_not_of("0123456789abcdef", kUnknown.size()) == kUnknown.size() + kDigits;
}

uint64_t key_of_tenant(const std::string& name) {
  return is_unknown_tenant(name) ? std::stoull(name.substr(kUnknown.size(), kDigits), nullptr, 16)
                                 : hash_of(name);
}

}  // namespace nearwire::fleet
