// Stalls that are real, and that nothing but their maker can end. The kernel holds a lock across a page
// fault, and the page is withheld with userfaultfd. Whoever wants that lock waits, as for a stuck disk.
#pragma once

#include <filesystem>
#include <functional>
#include <thread>
#include <vector>

#include "base/descriptor.hpp"
#include "sockets/flow.hpp"

namespace nearwire::chaos {

// Each stall has begun when its call returns, and lasts until the object is destroyed.
class Stalls {
 public:
  Stalls();
  ~Stalls();
  Stalls(const Stalls&) = delete;
  Stalls& operator=(const Stalls&) = delete;

  // Nothing can be written to the file. It ends up with one space more.
  void stall_file(const std::filesystem::path& file);
  // Nothing in the folder can be made, renamed or removed.
  void stall_folder(const std::filesystem::path& folder);
  // Makes a socket in the namespace that seems to be connected to `peer`, and holds its lock. It sends
  // nothing.
  void stall_socket(const std::filesystem::path& netns, const sockets::Address& peer);

 private:
  // Returns once `call`, on a thread of its own, is waiting for the page that it is given.
  void withhold_page_from(std::function<void(void* page)> call);

  base::Descriptor pager_;
  std::vector<void*> pages_;
  std::vector<std::jthread> callers_;
};

}  // namespace nearwire::chaos
