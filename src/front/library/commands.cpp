#include "front/library/commands.hpp"

#include <algorithm>
#include <climits>

#include "front/common/route.hpp"
#include "front/common/system.hpp"
#include "front/library/library.hpp"
#include "front/library/objects.hpp"
#include "guest/sys/lock.hpp"

namespace nearwire::front {
namespace {

// The two libcs' records of a file action. glibc has an array of them, and musl a list.
struct GlibcsAction {
  static constexpr int kCopy = 1;
  int kind;
  alignas(long) int from;
  int onto;
  long rest[2];
};
struct MuslsAction {
  static constexpr int kCopy = 2;
  const MuslsAction* next;
  const MuslsAction* previous;
  int kind;
  int onto;
  int from;
};

// A variable that stands in `environ` for the program's own. It is never changed or freed, since another
// thread's exec may be reading it.
struct StandIn {
  const StandIn* older;
  char* programs;
  char text[2 * PATH_MAX + 16];
};

guest::Atomic<const StandIn*> newest_stand_in;
guest::Atomic<int> shells_under_way;

const StandIn* stand_in_for(char* programs, std::string_view text) {
  const StandIn* newest = newest_stand_in.load();
  for (const StandIn* each = newest; each != nullptr; each = each->older) {
    if (each->programs == programs && each->text == text) return each;
  }
  auto* made = static_cast<StandIn*>(guest::map_private(sizeof(StandIn)));
  if (made == nullptr) return nullptr;
  made->programs = programs;
  std::ranges::copy(text, made->text);
  for (made->older = newest; !newest_stand_in.compare_exchange(made->older, made);) {
  }
  return made;
}

char** preloads_in(char* const* environment) {
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    if (std::string_view(*environment).starts_with(kPreload)) return const_cast<char**>(environment);
  }
  return nullptr;
}

void take_stand_in_out() {
  char** const place = preloads_in(environ);
  for (const StandIn* each = newest_stand_in.load(); each != nullptr && place != nullptr;
       each = each->older) {
    if (*place == each->text) *place = each->programs;
  }
}

[[gnu::noinline]] bool put_stand_in() {
  char** const place = preloads_in(environ);
  if (place == nullptr || must_leave_out_library(environ) || !asks_for_library(environ)) return false;
  const Route route("/bin/sh", environ, Route::kNoLoader | Route::kByPath);
  return route.is_direct() && route.without_loader([place](char* const* wanted) {
    char* const present = *place;
    const std::string_view text = *preloads_in(wanted);
    const StandIn* stand_in = present != text ? stand_in_for(present, text) : nullptr;
    if (stand_in != nullptr) *place = const_cast<char*>(stand_in->text);
    return true;
  });
}

}  // namespace

// A copy may reach standard error by way of other numbers.
bool may_copy_socket_to_errors(const posix_spawn_file_actions_t* actions) {
  bool copies_socket = false;
  bool replaces_errors = false;
  const auto note = [&](const auto& action) {
    if (action.kind != action.kCopy) return;
    copies_socket |= is_socket(action.from);
    replaces_errors |= action.onto == STDERR_FILENO;
  };
  const void* first = actions != nullptr ? actions->__actions : nullptr;
  if (first != nullptr && is_glibc()) {
    std::for_each_n(static_cast<const GlibcsAction*>(first), actions->__used, note);
  } else {
    for (const auto* each = static_cast<const MuslsAction*>(first); each != nullptr; each = each->next)
      note(*each);
  }
  return copies_socket && replaces_errors;
}

long start_shell(ShellStarter start, long first, long second, long third) {
  shells_under_way.fetch_add(1);
  if (!put_stand_in()) take_stand_in_out();
  const long result = start(first, second, third);
  if (shells_under_way.fetch_sub(1) == 1 && newest_stand_in.load() != nullptr) take_stand_in_out();
  return result;
}

}  // namespace nearwire::front
