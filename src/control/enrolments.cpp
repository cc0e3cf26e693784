#include "control/enrolments.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <algorithm>
#include <set>

#include "base/error.hpp"
#include "base/files.hpp"
#include "control/client.hpp"
#include "control/places.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::control {
namespace {

namespace fs = std::filesystem;

constexpr char kFolderName[] = "containers";
// A VM's name may have 127 bytes, and a pod's may have far more.
constexpr size_t kLongestStem = 120;

fs::path file_of(const fs::path& state_folder, std::string holder) {
  std::ranges::replace(holder, '/', '%');
  return state_folder / kFolderName / (holder + ".json");
}

}  // namespace

std::vector<Enrolment> read_enrolments(const fs::path& state_folder) {
  std::vector<Enrolment> all;
  std::error_code absent;
  for (const auto& entry : fs::directory_iterator(state_folder / kFolderName, absent)) {
    if (entry.path().extension() != ".json") continue;
    try {
      all.push_back(nlohmann::json::parse(base::read_file(entry.path())));
    } catch (const std::exception&) {
      // It has just been withdrawn, or is damaged. That must not keep the others from working.
    }
  }
  return all;
}

bool is_alive(const Enrolment& enrolment) try {
  return sockets::cookie_of_netns(sockets::open_netns(enrolment.vm.netns).get()) == enrolment.netns_cookie;
} catch (const std::runtime_error&) {
  return false;
}

Enrolments::Enrolments(fs::path state_folder) : state_folder_(std::move(state_folder)) {
  fs::create_directories(state_folder_ / kFolderName);
  lock_ = base::open_file(state_folder_ / kFolderName, O_RDONLY);
  base::check(flock(lock_.get(), LOCK_EX), "cannot lock the list of containers");
  all_ = read_enrolments(state_folder_);
}

std::optional<Enrolment> Enrolments::find(const std::string& holder) const {
  const auto found = std::ranges::find(all_, holder, &Enrolment::holder);
  return found == all_.end() ? std::nullopt : std::optional(*found);
}

void Enrolments::erase_if(const std::function<bool(const Enrolment&)>& chosen) {
  std::erase_if(all_, [&](const Enrolment& each) {
    if (!chosen(each)) return false;
    fs::remove(file_of(state_folder_, each.holder));
    return true;
  });
}

// Removes dead containers that have the name or an address of `vm`. They are left behind by a runtime that
// was killed before it could report their end.
void Enrolments::clear_leftovers(const VmSpec& vm) {
  for (const Enrolment& old : std::vector(all_)) {
    const bool shares_address =
        old.vm.tenant == vm.tenant &&
        std::ranges::find_first_of(old.vm.addresses, vm.addresses) != old.vm.addresses.end();
    if ((old.vm.name != vm.name && !shares_address) || is_alive(old)) continue;
    erase_if([&](const Enrolment& each) { return each.holder == old.holder; });
    if (has_running_agent(state_folder_)) Client::if_running(state_folder_).end(old.vm.name);
  }
}

// Names must differ, since the agent takes a second VM of the same name for a restart of the first.
std::string Enrolments::free_name(const std::string& wanted) const {
  std::set<std::string> taken;
  for (const Enrolment& each : all_) taken.insert(each.vm.name);
  if (has_running_agent(state_folder_)) {
    const nlohmann::json status = Client::if_running(state_folder_).status();
    for (const auto& vm : status.at("vms")) taken.insert(vm.at("name").get<std::string>());
  }
  const std::string stem = wanted.substr(0, kLongestStem);
  std::string name = stem;
  for (int number = 2; taken.contains(name); ++number) name = fmt::format("{}-{}", stem, number);
  return name;
}

void Enrolments::enrol(const std::string& holder, const std::string& network, VmSpec vm) {
  const uint64_t cookie = sockets::cookie_of_netns(sockets::open_netns(vm.netns).get());
  if (const auto earlier = find(holder); earlier && earlier->netns_cookie != cookie) {
    if (has_running_agent(state_folder_)) withdraw(holder);
    erase_if([&](const Enrolment& each) { return each.holder == holder; });
  }
  std::optional<Enrolment> enrolment = find(holder);
  if (!enrolment) {
    const auto first = std::ranges::find(all_, cookie, &Enrolment::netns_cookie);
    const bool joined = first != all_.end();
    if (joined) {
      vm = first->vm;
    } else {
      clear_leftovers(vm);
      vm.name = free_name(vm.name);
    }
    enrolment = all_.emplace_back(Enrolment{holder, network, vm, cookie, joined});
    base::replace_file(file_of(state_folder_, holder), nlohmann::json(*enrolment).dump());
  }
  if (!enrolment->joined) Client::if_running(state_folder_).add(enrolment->vm);
}

void Enrolments::withdraw(const std::string& holder) {
  const std::optional<Enrolment> leaving = find(holder);
  if (!leaving) return;
  const bool takes_link = !leaving->network.empty() && !leaving->joined;
  erase_if([&](const Enrolment& each) {
    return each.holder == holder || (takes_link && each.netns_cookie == leaving->netns_cookie);
  });
  if (std::ranges::count(all_, leaving->netns_cookie, &Enrolment::netns_cookie) > 0) return;
  const Client agent = Client::if_running(state_folder_);
  // A namespace that someone else made may have other programs in it, whose connections must go on.
  if (takes_link || !is_alive(*leaving)) return agent.end(leaving->vm.name);
  agent.remove(leaving->vm.name);
}

}  // namespace nearwire::control
