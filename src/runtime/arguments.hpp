// The command line that runc and crun share: [OPTION...] VERB [OPTION...] CONTAINER [WORD...].
#pragma once

#include <map>
#include <string>
#include <vector>

namespace nearwire::runtime {

// It only finds its way through the words, and leaves judging them to the real runtime.
struct Arguments {
  explicit Arguments(std::vector<std::string> given);

  // The value of an option that has these two spellings, or `otherwise`.
  [[nodiscard]] std::string option(const std::string& name, const std::string& letter,
                                   const std::string& otherwise = "") const;
  [[nodiscard]] bool has_flag(const std::string& flag) const;
  // Puts them first among the verb's options.
  void add_options(const std::vector<std::string>& more);

  std::vector<std::string> words;
  std::vector<std::string> before_verb;
  std::string verb;                            // empty if there is none
  std::string container;                       // likewise
  size_t after_container = 0;                  // an index in `words`
  std::map<std::string, std::string> options;  // by name, without dashes
};

}  // namespace nearwire::runtime
