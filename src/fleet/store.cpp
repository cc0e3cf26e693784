#include "fleet/store.hpp"

#include <fcntl.h>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/log.hpp"

namespace nearwire::fleet {
namespace {

constexpr size_t kSlack = 1024;  // records
constexpr Time kOrigin{};        // of the steady clock, which lasts as long as the boot

}  // namespace

Store::Store(std::filesystem::path path, uint64_t boot)
    : path_(std::move(path)), header_(fmt::format("nearwire-fleet {} {:016x}\n", kVersion, boot)) {}

std::vector<Record> Store::load() const {
  const std::string bytes = std::filesystem::exists(path_) ? base::read_file(path_) : "";
  if (!bytes.starts_with(header_)) return {};
  return decode_records(std::string_view(bytes).substr(header_.size()), kOrigin);
}

void Store::save(const std::vector<Record>& changed, const Directory& directory) try {
  appended_ += changed.size();
  if (!file_ || appended_ > 2 * directory.size() + kSlack) {
    const auto all = directory.select([](const Record&) { return true; });
    base::replace_file(path_, header_ + encode_records(all, kOrigin));
    file_ = base::open_file(path_, O_WRONLY | O_APPEND);
    appended_ = all.size();
    return;
  }
  const std::string bytes = encode_records(changed, kOrigin);
  if (write(file_.get(), bytes.data(), bytes.size()) != static_cast<ssize_t>(bytes.size())) {
    base::fail_errno("cannot write {}", path_.native());
  }
} catch (const std::exception& error) {
  file_.reset();
  log::warning("fleet_records_not_stored", {{"error", error.what()}});
}

}  // namespace nearwire::fleet
