#pragma once

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <array>
#include <string>

namespace nearwire::sockets {

// Such as "TCP", "UNIX" or "PACKET", and empty for any other kind of file. It never waits. getsockopt may, as
// it takes the socket's lock wherever a cgroup program is attached to it.
inline std::string protocol_name(int descriptor) {
  struct statx file {};
  std::array<char, 33> name{};
  if (statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE, &file) == 0 &&
      S_ISSOCK(file.stx_mode))
    fgetxattr(descriptor, "system.sockprotoname", name.data(), name.size() - 1);
  return name.data();
}

}  // namespace nearwire::sockets
