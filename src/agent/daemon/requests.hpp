// The lines of the control protocol (control/protocol.hpp), as the agent reads and answers them.
#pragma once

#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <string>

namespace nearwire::agent {

// Answers with what the function returns, or with the error that it throws.
using Respond = std::function<void(const std::function<nlohmann::json()>&)>;

// Throws if a well-known field has the wrong type.
nlohmann::json parse_command(const std::string& line);
// Throws if the field is there, and is no whole number up to `most`.
void check_range(const nlohmann::json& request, const char* key, uint64_t most);

std::string text_of(const nlohmann::json& document);
std::string answer_with(const std::function<nlohmann::json()>& result);
// The same answer as an error, or with a warning if the command has done more than to declare.
std::string with_unsaved_declaration(const std::string& answer, const std::string& failure, bool is_error);
// Adds the fields of `more` to the result.
Respond adding(const nlohmann::json& more, Respond respond);

}  // namespace nearwire::agent
