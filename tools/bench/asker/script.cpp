#include "bench/asker/script.hpp"

#include <fmt/format.h>

#include "base/files.hpp"
#include "bench/asker/frame.hpp"
#include "larkspur/message.hpp"
#include "larkspur/random.hpp"

namespace nearwire::bench {
namespace {

constexpr size_t kValues = 256;
constexpr size_t kStride = 61;  // between the starts of two values

constexpr size_t kServiceCalls = 2048;

}  // namespace

Script::Script(const AskerOptions& options) {
  larkspur::Random random(options.seed);
  payload_.resize(std::max(options.size, options.reply_size) + (kValues + 1) * kStride);
  for (char& byte : payload_) byte = static_cast<char>(random.next());
  if (options.protocol.ends_with("-service")) {
    add_service_calls(options);
    return;
  }

  const size_t size = options.size;
  for (size_t key = 0; key < kValues; ++key) {
    const std::string_view value = payload().substr(key * kStride, size);
    if (options.protocol == "echo") {
      exchanges_.push_back({value, payload().substr((key + 1) * kStride, options.reply_size)});
    } else if (options.protocol == "redis") {
      const std::string name = fmt::format("$7\r\nkey:{:03}\r\n", key);
      const std::string_view bulk = keep(fmt::format("${}\r\n{}\r\n", size, value));
      preparation_.push_back({keep(fmt::format("*3\r\n$3\r\nSET\r\n{}{}", name, bulk)), "+OK\r\n"});
      exchanges_.push_back({keep("*2\r\n$3\r\nGET\r\n" + name), bulk});
    } else if (options.protocol == "memcached") {
      preparation_.push_back(
          {keep(fmt::format("set key:{} 0 0 {}\r\n{}\r\n", key, size, value)), "STORED\r\n"});
      exchanges_.push_back({keep(fmt::format("get key:{}\r\n", key)),
                            keep(fmt::format("VALUE key:{} 0 {}\r\n{}\r\nEND\r\n", key, size, value))});
    } else {
      const char* connection = options.protocol == "http-close" ? "close" : "keep-alive";
      exchanges_.push_back(
          {keep(fmt::format("GET /{} HTTP/1.1\r\nHost: shop\r\nConnection: {}\r\n\r\n", key, connection)),
           value});
    }
  }
}

// The bodies have the sizes of Larkspur's typical mix.
void Script::add_service_calls(const AskerOptions& options) {
  const larkspur::Codec sizes({.seed = options.seed, .mix = larkspur::Mix::kTypical});
  for (size_t call = 0; call < kServiceCalls; ++call) {
    const size_t size = std::min<size_t>(options.size, sizes.header(larkspur::Kind::kRequest, call, 0).size);
    const std::string_view body = payload().substr(call * (kValues * kStride / kServiceCalls), size);
    if (options.protocol == "framed-service") {
      exchanges_.push_back({keep(framed(body)), keep(framed(body.substr(1)))});
    } else {
      const std::string head =
          fmt::format("POST / HTTP/1.1\r\nHost: shop\r\nContent-Length: {}\r\n\r\n", size);
      exchanges_.push_back({keep(head + std::string(body)), body.substr(1)});
    }
  }
}

const Exchange& Script::exchange(uint16_t port, uint64_t count) const {
  return exchanges_[larkspur::mix(port, count) % exchanges_.size()];
}

void Script::write_site(const std::string& folder) const {
  for (size_t key = 0; key < kValues; ++key) {
    base::replace_file(fmt::format("{}/{}", folder, key), exchanges_[key].reply);
  }
}

std::string_view Script::keep(std::string text) {
  return texts_.emplace_back(std::move(text));
}

}  // namespace nearwire::bench
