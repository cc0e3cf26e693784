#include "control/fields.hpp"

#include "base/error.hpp"

namespace nearwire::control {

void check_fields(const nlohmann::json& object, std::string_view type,
                  std::initializer_list<const char*> keys) {
  if (!object.is_object())
    base::fail("expected a JSON object, not a value of the type {}", object.type_name());
  for (const char* key : keys) {
    if (const auto field = object.find(key); field != object.end() && field->type_name() != type)
      base::fail("\"{}\" must be of the type {}, not {}", key, type, field->type_name());
  }
}

}  // namespace nearwire::control
