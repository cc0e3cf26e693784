#include "agent/daemon/requests.hpp"

#include <nlohmann/json.hpp>

#include "agent/fleet/monitor.hpp"
#include "base/error.hpp"
#include "control/fields.hpp"

namespace nearwire::agent {

using nlohmann::json;

// The JSON library would cast a number to its field's type, with no error.
void check_range(const json& request, const char* key, uint64_t most) {
  const json value = request.value(key, json());
  if (!value.is_null() && (!value.is_number_unsigned() || value.get<uint64_t>() > most))
    base::fail("bad request: {} must be a whole number from 0 to {}", key, most);
}

std::string text_of(const json& document) {
  return document.dump(-1, ' ', false, json::error_handler_t::replace) + '\n';
}

json parse_command(const std::string& line) {
  constexpr int kDeepest = 8;  // copying and printing JSON recurse
  json request = json::parse(line, [](int depth, json::parse_event_t, json& value) {
    if (depth > kDeepest) base::fail("bad request: nested too deeply");
    // The JSON library would cast a fraction or an oversized number to an integer, with no error.
    if (value.is_number_float()) base::fail("bad request: a number is not a 64-bit integer");
    return true;
  });
  control::check_fields(request, "number", {"version"});
  control::check_fields(request, "string", {"command", "name", "netns", "subject", "tenant", "to"});
  control::check_fields(request, "boolean", {"crashed", "fresh", "on"});
  control::check_fields(request, "array", {"addresses", "ports", "vms"});
  return request;
}

std::string answer_with(const std::function<json()>& result) try {
  return text_of({{"result", result()}});
} catch (const json::exception& error) {
  return text_of({{"error", fmt::format("bad request: {}", error.what())}});
} catch (const fleet::StillAsking& error) {
  return text_of({{"error", error.what()}, {"busy", true}});
} catch (const std::exception& error) {
  return text_of({{"error", error.what()}});
}

std::string with_unsaved_declaration(const std::string& answer, const std::string& failure, bool is_error) {
  json whole = json::parse(answer);
  if (!whole.value("result", json()).is_object()) return answer;
  const std::string complaint = "the change of tenants holds now, but a reboot may undo it: " + failure;
  whole["result"]["warning"] = complaint;
  return text_of(is_error ? json{{"error", complaint}} : whole);
}

Respond adding(const json& more, Respond respond) {
  return [more = more.get<json::object_t>(), respond = std::move(respond)](const auto& result) {
    respond([&] {
      json whole = result();
      whole.update(more);
      return whole;
    });
  };
}

}  // namespace nearwire::agent
