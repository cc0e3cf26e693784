#pragma once

#include <filesystem>

namespace nearwire::launch {

// The path of libnearwire.so for LD_PRELOAD, with the loader beside it.
//
// A program that changes user and then executes another must still be able to read them, which it cannot in
// a private home folder. So root gets a copy under /var/cache/nearwire in that case, kept up to date.
std::filesystem::path library_path();

}  // namespace nearwire::launch
