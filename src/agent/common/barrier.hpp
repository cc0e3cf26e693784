#pragma once

#include <asio/io_context.hpp>
#include <asio/post.hpp>
#include <functional>
#include <vector>

namespace nearwire::agent {

// Holds some handlers back for as long as it lives. Each piece of work that they wait for owns a share of it.
class Barrier {
 public:
  explicit Barrier(asio::io_context& loop) : loop_(loop) {}
  Barrier(const Barrier&) = delete;
  Barrier& operator=(const Barrier&) = delete;
  ~Barrier() {
    for (auto& handler : handlers_) asio::post(loop_, std::move(handler));
  }

  void then(std::function<void()> handler) { handlers_.push_back(std::move(handler)); }

 private:
  asio::io_context& loop_;
  std::vector<std::function<void()>> handlers_;
};

}  // namespace nearwire::agent
