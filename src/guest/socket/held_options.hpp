#pragma once

#include <optional>

#include "guest/sys/marks.hpp"

namespace nearwire::guest {

// The options that make up for unread bytes which the kernel's socket does not have. The guest or the agent
// sets them while there are such bytes outside a running ring, and the program goes on seeing its own values.
struct HeldOptions {
  // A close or a death must send a reset.
  linger on_close;
  // SO_OOBINLINE. Without it the kernel takes an urgent byte at the head of its queue for one that the reader
  // has reached, and drops it when another arrives.
  int urgent_in_line;

  void load(int descriptor) {
    get_option(descriptor, SOL_SOCKET, SO_LINGER, on_close);
    get_option(descriptor, SOL_SOCKET, SO_OOBINLINE, urgent_in_line);
  }
  [[nodiscard]] bool are_held() const {
    return on_close.l_onoff != 0 && on_close.l_linger == 0 && urgent_in_line != 0;
  }
  void apply(int descriptor) const {
    set_option(descriptor, SOL_SOCKET, SO_LINGER, on_close);
    set_option(descriptor, SOL_SOCKET, SO_OOBINLINE, urgent_in_line);
  }

  // Tells the socket's other holders that these are the program's values, by a mark on the kernel's socket.
  void publish(int descriptor) const {
    remove_lasting_marks(descriptor, wire::kOptionsMark);
    set_lasting_mark(descriptor, wire::kOptionsMark,
                     int64_t{static_cast<uint32_t>(on_close.l_linger)} << 2 |
                         (on_close.l_onoff != 0 ? 2 : 0) | (urgent_in_line != 0 ? 1 : 0));
  }
  static std::optional<HeldOptions> published(int descriptor) {
    const auto mark = find_mark(descriptor, wire::kOptionsMark);
    if (!mark) return std::nullopt;
    const int64_t number = mark->number;
    return HeldOptions{{static_cast<int>(number >> 1 & 1), static_cast<int>(number >> 2)},
                       static_cast<int>(number & 1)};
  }
};

inline constexpr HeldOptions kWhileUnread{{1, 0}, 1};

}  // namespace nearwire::guest
