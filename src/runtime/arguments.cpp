#include "runtime/arguments.hpp"

#include <algorithm>
#include <cstddef>
#include <string_view>

namespace nearwire::runtime {
namespace {

// The options of runc(8) and crun(1) that take a value. Only those are listed that can come before the verb,
// or after a verb that the wrapper acts on.
bool takes_value(const std::string& name) {
  constexpr std::string_view kNames =
      " additional-gids apparmor b bundle c cap cgroup cgroup-manager config console-socket criu cwd e"
      " empty-ns env g image-path log log-format log-level lsm-mount-context lsm-profile manage-cgroups-mode"
      " p page-server parent-path status-fd pid-file pidfd-socket preserve-fds process process-label root "
      "rootless u user work-path ";
  return kNames.find(" " + name + " ") != std::string_view::npos;
}

}  // namespace

Arguments::Arguments(std::vector<std::string> given) : words(std::move(given)) {
  for (size_t at = 0; at < words.size() && container.empty(); ++at) {
    const std::string& word = words[at];
    if (word.starts_with('-')) {
      const size_t start = std::min(word.find_first_not_of('-'), word.size());
      const size_t equals = word.find('=');
      const std::string name = word.substr(start, equals - start);
      if (equals != std::string::npos) options[name] = word.substr(equals + 1);
      if (equals == std::string::npos && takes_value(name) && at + 1 < words.size())
        options[name] = words[++at];
    } else if (verb.empty()) {
      verb = word;
      before_verb.assign(words.begin(), words.begin() + static_cast<ptrdiff_t>(at));
    } else {
      container = word;
      after_container = at + 1;
    }
  }
}

bool Arguments::has_flag(const std::string& flag) const {
  return std::ranges::count(words, flag) + std::ranges::count(words, flag + "=true") > 0;
}

void Arguments::add_options(const std::vector<std::string>& more) {
  words.insert(words.begin() + std::ssize(before_verb) + 1, more.begin(), more.end());
  after_container += more.size();
}

std::string Arguments::option(const std::string& name, const std::string& letter,
                              const std::string& otherwise) const {
  return options.contains(name)     ? options.at(name)
         : options.contains(letter) ? options.at(letter)
                                    : otherwise;
}

}  // namespace nearwire::runtime
