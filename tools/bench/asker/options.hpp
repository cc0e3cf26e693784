#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace nearwire::bench {

// Explained in main.cpp's help.
struct AskerOptions {
  std::vector<std::string> addresses;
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
  size_t lifetime = 0;
  int64_t work_us = 0;
  bool cold = false;
  std::string answer;
  size_t processes = 1;
  std::vector<std::string> own_command;  // all the words that started this program
};

}  // namespace nearwire::bench
