#include "guest/socket/pending_error.hpp"

#include <iterator>

namespace nearwire::guest {
namespace {

// Inherited over fork. A full one stays mapped: a page for each thousand forks that met an unreported error.
struct SharedErrors {
  Atomic<uint32_t> used;
  Atomic<int> errors[1023];
};

SharedErrors* page;

Atomic<int>* take_shared_word() {
  if (page != nullptr) {
    if (const uint32_t index = page->used.fetch_add(1); index < std::size(page->errors))
      return &page->errors[index];
  }
  page = static_cast<SharedErrors*>(map_memory(sizeof *page, MAP_SHARED | MAP_ANONYMOUS));
  return page != nullptr ? &page->errors[page->used.fetch_add(1)] : nullptr;
}

}  // namespace

void PendingError::share_with_child() {
  Atomic<int>* shared = own_.load() != 0 ? take_shared_word() : nullptr;
  if (shared == nullptr) return;
  shared->store(own_.exchange(0));
  shared_.store(shared);
}

}  // namespace nearwire::guest
