#pragma once

#include <cstdint>
#include <string>

namespace nearwire::bench {

// Explained in main.cpp's help.
struct AskerOptions {
  std::string address;
  std::string port = "7401";
  std::string protocol = "echo";
  std::string io = "read";
  std::string wait = "epoll";
  std::string memory;
  uint64_t seed = 1;
  size_t size = 64;
  size_t reply_size = 0;
  size_t threads = 1;
  size_t connections = 1;
  size_t in_flight = 1;
  double warmup = 0;
  double seconds = 1;
  size_t windows = 1;
};

}  // namespace nearwire::bench
