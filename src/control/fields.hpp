// The JSON library says that a value has the wrong type, but not which.
#pragma once

#include <initializer_list>
#include <nlohmann/json.hpp>
#include <string_view>

namespace nearwire::control {

// Throws unless `object` is one, and each of the keys that it has is of the type: "string", "boolean",
// "number", "array" or "object".
void check_fields(const nlohmann::json& object, std::string_view type,
                  std::initializer_list<const char*> keys);

}  // namespace nearwire::control
