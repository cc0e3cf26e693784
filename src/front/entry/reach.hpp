// A process that may make no call of its own cannot look for the library at an exec (see common/route.hpp).
// So it passes the library on only with a new assurance, which covers the look too. Without one its
// descendants stay on TCP anyway.
#pragma once

namespace nearwire::front {

// False under a filter that nobody has vouched for.
inline bool can_look_for_library = true;

}  // namespace nearwire::front
