// The library's place in LD_PRELOAD.
//
// A dynamic linker complains of a library that it cannot load, on a descriptor that may be a connection. No
// path resolves in every root and at every time. So a name stands in that variable for one exec only, and the
// program that gets it writes colons over it as it starts. A linker takes those for an empty list, wherever
// they may be passed unseen. A Route takes them for the place of the library that its process came from.
//
// Nothing here uses libc or allocates.
#pragma once

#include <string_view>

#include "front/common/text.hpp"

namespace nearwire::front {

inline constexpr std::string_view kLibraryName = "libnearwire.so";
inline constexpr std::string_view kPreload = "LD_PRELOAD=";
// Or any longer run. No name of the library's is shorter.
inline constexpr std::string_view kColons = "::::::::::::::";

// Removes the first item of a value of LD_PRELOAD, and returns it. A place counts as one. Empty at the end.
std::string_view take_preload(std::string_view& list);

enum class Preload { kAnother, kPlace, kPath, kDescriptor };
Preload kind_of_preload(std::string_view item);

// A name by which the next program's linker can open this descriptor's file, even if that is deleted first.
// Empty if there is none, or if the linker would have no descriptor left.
using DescriptorName = Text<48>;
DescriptorName name_for_linker(int descriptor);

// As a program starts: takes the library's names out of the environment, closes its descriptor, and notes its
// path. Unless the process is known to have no seccomp filter, it makes only calls that a dynamic linker
// makes too.
void take_library_from(char* const* environment, bool has_no_filter = false);

// That path, or an empty one.
const char* own_library();

// These two change a value of LD_PRELOAD where it lies, for a caller that has no room for a copy.
void blank_library_in(char* preloads, bool (*can_write)(void*) = nullptr);
void name_library_in(char* preloads, bool (*can_write)(void*));

}  // namespace nearwire::front
