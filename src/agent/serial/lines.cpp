#include "agent/serial/lines.hpp"

#include <asio/post.hpp>
#include <asio/read_until.hpp>

namespace nearwire::agent::serial {

Lines::Lines(Rota& rota, base::Descriptor stream, Handlers handlers)
    : stream_(rota.loop(), stream.release()),
      handlers_(std::move(handlers)),
      turns_(std::make_shared<Turns>(rota)) {
  stream_.non_blocking(true);
}

template <typename Step>
auto Lines::while_alive(Step step) {
  return [weak = weak_from_this(), step](auto... arguments) {
    if (const auto self = weak.lock()) step(arguments...);
  };
}

void Lines::read() {
  asio::async_read_until(
      stream_, asio::dynamic_buffer(*received_, kLongestLine), '\n',
      while_alive([this, kept = received_](std::error_code error, size_t size) {
        if (error) unsent_.clear(), is_overrun_ = false;  // the next reader has no use for it
        if (error) return handlers_.end(error == asio::error::not_found ? End::kOverrun : End::kClosed);
        turns_->add(while_alive([this, size] { take(size); }));
      }));
}

void Lines::take(size_t size) {
  const std::string line = received_->substr(0, size - 1);
  received_->erase(0, size);
  read();
  handlers_.line(line);
}

void Lines::write(std::string_view line) {
  if (is_overrun_) return;
  is_overrun_ = unsent_.size() > kMostUnsent;
  if (is_overrun_)
    return asio::post(stream_.get_executor(), while_alive([this] { handlers_.end(End::kOverrun); }));
  // Each write interrupts the VM, so one carries all that a handler has to say.
  if (unsent_.empty()) asio::post(stream_.get_executor(), while_alive([this] { flush(); }));
  unsent_.append(line).push_back('\n');
}

// Any failure but a full stream is the reading side's to find.
void Lines::flush() {
  std::error_code error;
  while (!unsent_.empty() && !error) unsent_.erase(0, stream_.write_some(asio::buffer(unsent_), error));
  if (error != asio::error::would_block) return unsent_.clear();
  stream_.async_wait(asio::posix::descriptor_base::wait_write,
                     while_alive([this](std::error_code) { flush(); }));
}

}  // namespace nearwire::agent::serial
