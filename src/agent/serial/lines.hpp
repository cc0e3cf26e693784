#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <string>

#include "agent/common/scheduling.hpp"
#include "base/descriptor.hpp"

namespace nearwire::agent::serial {

// Lines of text, each way, on a stream. Nothing here waits for the other end, or lets it take much memory.
class Lines : public std::enable_shared_from_this<Lines> {
 public:
  static constexpr size_t kLongestLine = size_t{256} << 10;
  static constexpr size_t kMostUnsent = size_t{16} << 20;

  enum class End { kClosed, kOverrun };
  struct Handlers {
    std::function<void(std::string_view)> line;
    std::function<void(End)> end;  // nothing more is read until `read` is called again
  };

  // No handler is called once it has been destroyed, which a handler may bring about.
  Lines(Rota& rota, base::Descriptor stream, Handlers handlers);

  void read();
  void write(std::string_view line);

 private:
  void take(size_t size);
  void flush();
  // Calls `step` with the handler's arguments, if this still exists.
  template <typename Step>
  auto while_alive(Step step);

  asio::posix::stream_descriptor stream_;
  Handlers handlers_;
  std::shared_ptr<Turns> turns_;
  std::shared_ptr<std::string> received_ =
      std::make_shared<std::string>();  // a cancelled read still trims it
  std::string unsent_;
  bool is_overrun_ = false;
};

}  // namespace nearwire::agent::serial
