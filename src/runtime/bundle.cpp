#include "runtime/bundle.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/mount.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <future>

#include "base/error.hpp"
#include "base/files.hpp"
#include "base/paths.hpp"
#include "control/checkpoint.hpp"
#include "control/places.hpp"
#include "front/common/route.hpp"
#include "front/common/sandbox.hpp"
#include "runtime/engines.hpp"
#include "runtime/image.hpp"
#include "runtime/process.hpp"
#include "runtime/profiles.hpp"
#include "sockets/namespaces.hpp"

namespace nearwire::runtime {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

constexpr char kEnabled[] = "nearwire/enabled";
constexpr std::string_view kEnabledVariable = "NEARWIRE_ENABLED=";
constexpr std::string_view kPreload = "LD_PRELOAD=";
constexpr char kAdopted[] = "nearwire/adopted";
constexpr char kDoubted[] = "nearwire/doubted";
constexpr char kName[] = "nearwire/name";
constexpr char kDefaultName[] = "nearwire/default-name";
constexpr char kMoveSeconds[] = "nearwire/move-seconds";
constexpr char kTenant[] = "nearwire/tenant";

// A container's /dev is as a rule a tmpfs of its own. A mount point there needs no writable root, and leaves
// no trace in an image that is made from the container.
constexpr char kUsualPrefix[] = "/dev/nearwire";
constexpr char kOtherPrefix[] = "/.nearwire";
constexpr char kLauncher[] = "/bin/nearwire";
constexpr char kParts[] = "/lib/nearwire";

// The file may hold secrets in its variables, so its mode must stay as it is.
void rewrite(const fs::path& file, const json& document) {
  base::replace_file(file, {document.dump()}, static_cast<mode_t>(fs::status(file).permissions()));
}

FileTree files_of(int pid) {
  return FileTree(fmt::format("/proc/{}/root", pid));
}

std::string library_under(const std::string& prefix) {
  return fmt::format("{}{}/{}", prefix, kParts, front::kLibraryName);
}

std::string without_library(std::string preload, const std::string& library) {
  if (preload.ends_with(library))
    preload.resize(preload.size() - std::min(preload.size(), library.size() + 1));
  return preload;
}

// Podman names it after its pod's id, and marks it in no other way.
bool is_name_of_infra(std::string_view name) {
  constexpr size_t kShortId = 12;
  return name.find_first_not_of("0123456789abcdef") == kShortId && name.substr(kShortId) == "-infra";
}

bool has_option(const json& mount, const char* option) {
  const json options = mount.value("options", json::array());
  return std::count(options.begin(), options.end(), option) > 0;
}

std::optional<bool> wish_in(std::string word) {
  if (word.empty()) return std::nullopt;
  std::ranges::transform(word, word.begin(), [](unsigned char letter) { return std::tolower(letter); });
  if (word != "true" && word != "false")
    base::fail("{} is '{}', and should be true or false", kEnabled, word);
  return word == "true";
}

}  // namespace

Bundle::Bundle(const fs::path& folder)
    : file_(fs::canonical(folder) / "config.json"),
      config_(json::parse(base::read_file(file_))),
      doubted_(
          images_annotations(config_.value("annotations", json::object()), file_.parent_path(), root())) {
  // After a move, this host's copy of the image may lack what the first host's had.
  const json trusted = annotations();
  for (const json& key : json::parse(trusted.value(kDoubted, "[]"), nullptr, false)) {
    if (key.is_string() && trusted.contains(key))
      doubted_[key.get<std::string>()] = trusted[key.get<std::string>()];
  }
  // Only `adopt` can have written the id.
  if (doubted_.value(kAdopted, "") != own_id()) return;
  for (const char* key : {kAdopted, kDefaultName}) doubted_.erase(key);
}

bool Bundle::is_podmans() const {
  return file_.parent_path().filename() == "userdata" && !pod();
}

// Podman's. Under another engine nothing is in doubt, and any word will do.
std::string Bundle::own_id() const {
  constexpr size_t kEnough = 32;
  const fs::path folder = file_.parent_path();
  return folder.filename() == "userdata" ? folder.parent_path().filename().native().substr(0, kEnough)
                                         : "true";
}

json Bundle::annotations() const {
  json trusted = config_.value("annotations", json::object());
  for (const auto& [key, value] : doubted_.items()) trusted.erase(key);
  return trusted;
}

bool Bundle::is_adopted() const {
  return !annotation(kAdopted).empty() || !mounted_prefix().empty();
}

std::string Bundle::annotation(const std::string& key) const {
  return annotations().value(key, "");
}

std::optional<Pod> Bundle::pod() const {
  return pod_of(annotations());
}

std::optional<bool> Bundle::wish(const std::string& id) const {
  if (const std::optional<bool> annotated = wish_in(annotation(kEnabled))) return annotated;
  // The operator may have said the same as the image.
  if (!wish_in(doubted_.value(kEnabled, "")).value_or(true)) return false;
  const std::string word = variable_of(config_.at("process"), kEnabledVariable).value_or("");
  if (const std::optional<bool> said = wish_in(word); said != true) return said;
  const std::string variable = std::string(kEnabledVariable) + word;
  const bool is_operators = !pod() && (podmans_image_lacks(variable, file_.parent_path(), root()) ||
                                       dockers_image_lacks(variable, hostname_file(), id));
  return is_operators ? std::optional(true) : std::nullopt;
}

fs::path Bundle::hostname_file() const {
  const json mount = last_mount_at("/etc/hostname");
  return mount.is_null() ? "" : mount.value("source", "");
}

// Some engines show it only at `create`.
std::string Bundle::default_name(const std::string& id) const {
  for (const std::string& name :
       {annotation("nerdctl/name"), name_from_conmon(getppid()), name_from_docker(hostname_file(), id)}) {
    if (!name.empty()) return name;
  }
  constexpr size_t kRandomIdSize = 64;
  return id.size() == kRandomIdSize ? config_.value("hostname", id) : id;
}

// A pod's owner is not trusted to choose its name or tenant.
std::string Bundle::name() const {
  if (const std::optional<Pod> its_pod = pod()) return its_pod->name;
  return annotation(choices().name ? kName : kDefaultName);
}

// Pods have addresses that are unique in their cluster. Other containers have the same ones on every host.
std::string Bundle::tenant() const {
  if (pod()) return "kubernetes";
  // Its operator may have asked for that tenant too, or for none.
  if (!doubted_.value(kTenant, "").empty()) return control::tenant_of_its_own(own_id());
  return annotation(kTenant).empty() ? control::machines_tenant() : annotation(kTenant);
}

control::Choices Bundle::choices() const {
  if (const std::optional<Pod> its_pod = pod())
    return {.is_infra = its_pod->is_sandbox && !its_pod->always_has_sandbox};
  return {.name = !annotation(kName).empty(),
          .tenant = !annotation(kTenant).empty() || !doubted_.value(kTenant, "").empty(),
          .only_joins = !is_adopted(),
          .alias = doubted_.value(kName, ""),
          .is_infra = is_name_of_infra(annotation(kDefaultName))};
}

fs::path Bundle::root() const {
  return file_.parent_path() / config_.at("root").at("path").get<std::string>();
}

FileTree Bundle::files_to_be() const {
  FileTree files(root());
  for (const json& mount : config_.value("mounts", json::array())) {
    const bool binds =
        mount.value("type", "") == "bind" || has_option(mount, "bind") || has_option(mount, "rbind");
    files.mount(mount.at("destination").get<std::string>(),
                binds ? file_.parent_path() / mount.value("source", "") : "", has_option(mount, "noexec"));
  }
  return files;
}

// Null if there is none.
json Bundle::last_mount_at(const fs::path& destination) const {
  json last;
  for (const json& mount : config_.value("mounts", json::array())) {
    if (fs::path(mount.at("destination").get<std::string>()) / "" == destination / "") last = mount;
  }
  return last;
}

std::string Bundle::mounted_prefix() const {
  for (std::string prefix : {kUsualPrefix, kOtherPrefix}) {
    if (!last_mount_at(prefix + kLauncher).is_null()) return prefix;
  }
  return "";
}

// Empty if no mount point can be made. In a namespace of users, the runtime makes it as the container's root.
std::string Bundle::free_prefix() const {
  if (const json dev = last_mount_at("/dev"); !dev.is_null() && dev.value("type", "") == "tmpfs")
    return kUsualPrefix;
  return access(root().c_str(), W_OK) == 0 && !config_.contains("/linux/uidMappings"_json_pointer)
             ? kOtherPrefix
             : "";
}

// CRIU can give only a private mount a source on another file system.
void Bundle::mount_nearwire(const std::string& prefix) {
  for (const char* part : {kLauncher, kParts}) {
    config_["mounts"].push_back({{"destination", prefix + part},
                                 {"type", "bind"},
                                 {"source", fs::canonical(base::install_prefix().native() + part)},
                                 {"options", {"bind", "private", "ro", "nosuid", "nodev"}}});
  }
}

json Bundle::seccomp() const {
  return config_.value("/linux/seccomp"_json_pointer, json());
}

bool Bundle::has_room_for_nearwire(const json& process) const {
  return !last_mount_at("/proc").is_null() && is_usual_apparmor(process.value("apparmorProfile", "")) &&
         (seccomp().is_null() || allows_trial(seccomp()));
}

json Bundle::under_nearwire(json process, const FileTree& files) const {
  const std::string prefix = mounted_prefix();
  if (prefix.empty() || !has_room_for_nearwire(process)) return process;
  if (!seccomp().is_null() && variable_of(process, front::kTrialVariable) != "no")
    set_variable(process, front::kTrialVariable, "yes");
  const WayIn way = way_in(process, files, config_.value("linux", json::object()));
  if (way == WayIn::kNone) return process;
  // The container's own libraries come first, so that their calls to the next definition reach ours.
  const std::string library = library_under(prefix);
  if (const std::string own = variable_of(process, kPreload).value_or("");
      own.find(library) == std::string::npos)
    set_variable(process, kPreload, own.empty() ? library : own + ":" + library);
  if (json& words = process.at("args"); way == WayIn::kLauncher)
    words.insert(words.begin(), {prefix + kLauncher, "run", "--"});
  return process;
}

void Bundle::adopt(const std::string& id) {
  config_["annotations"][kDefaultName] = default_name(id);
  config_["annotations"][kAdopted] = own_id();
  json keys;
  for (const auto& [key, value] : doubted_.items()) keys.push_back(key);
  if (!keys.empty()) config_["annotations"][kDoubted] = keys.dump();
  const bool runs_nothing = pod().value_or(Pod()).is_sandbox;
  if (const std::string prefix = free_prefix(); !prefix.empty() && mounted_prefix().empty() &&
                                                !runs_nothing &&
                                                has_room_for_nearwire(config_.at("process"))) {
    mount_nearwire(prefix);
    config_["process"] = under_nearwire(config_.at("process"), files_to_be());
  }
  rewrite(file_, config_);
}

void Bundle::restore_command(json& process) const {
  const std::string prefix = mounted_prefix();
  if (json& words = process.at("args");
      words.size() > 3 && words[0] == prefix + kLauncher && words[2] == "--")
    words.erase(words.begin(), words.begin() + 3);
  auto variables = process.value("env", std::vector<std::string>());
  const std::string own = without_library(variable_of(process, kPreload).value_or(""), library_under(prefix));
  std::erase_if(variables, [](const std::string& each) { return each.starts_with(kPreload); });
  process["env"] = variables;
  if (!own.empty()) set_variable(process, kPreload, own);
}

// Podman has made its copy before it calls the runtime.
void Bundle::prepare_export() const {
  const fs::path file = file_.parent_path() / "spec.dump";
  if (!is_podmans() || mounted_prefix().empty() || !exists(file)) return;
  json copy = json::parse(base::read_file(file));
  restore_command(copy.at("process"));
  rewrite(file, copy);
}

void Bundle::undo_earlier_adoption() {
  if (!is_podmans() || annotation(kAdopted).empty()) return;
  if (const std::string prefix = mounted_prefix(); !prefix.empty()) {
    restore_command(config_.at("process"));
    std::erase_if(config_["mounts"].get_ref<json::array_t&>(), [&](const json& mount) {
      return mount.at("destination") == prefix + kLauncher || mount.at("destination") == prefix + kParts;
    });
  }
  config_["annotations"].erase(kAdopted);
  rewrite(file_, config_);
}

std::optional<control::VmSpec> Bundle::vm(int pid) const {
  const std::optional<Pod> its_pod = pod();
  const bool is_sandbox = its_pod && its_pod->is_sandbox;
  if ((!is_adopted() && !choices().tenant) || (its_pod && its_pod->always_has_sandbox && !is_sandbox))
    return std::nullopt;
  const json& namespaces = config_.at("linux").at("namespaces");
  const auto network = std::find_if(namespaces.begin(), namespaces.end(),
                                    [](const json& each) { return each.at("type") == "network"; });
  if (network == namespaces.end()) return std::nullopt;
  control::VmSpec vm{name(), network->value("path", ""), {}, tenant()};
  // An agent that runs in a pod sees the host's processes, but not its mounts.
  // The process whose namespace this container joins may end before it.
  if (vm.netns.empty() || vm.netns.starts_with("/proc/") || is_sandbox)
    vm.netns = fmt::format("/proc/{}/ns/net", pid);
  if (fs::equivalent(vm.netns, "/proc/self/ns/net")) return std::nullopt;
  // No code of the container's has run yet, so these are the addresses that its runtime gave it. Behind a
  // proxy every container has the same ones, which nobody else sees, so it claims none.
  const base::Descriptor netns = sockets::open_netns(vm.netns);
  vm.addresses = sockets::is_behind_proxy(netns.get()) ? std::vector<std::string>{"127.0.0.1"}
                                                       : sockets::addresses_of_netns(netns.get());
  return vm.addresses.empty() && !choices().tenant ? std::nullopt : std::optional(vm);
}

// CRIU would end the container, and leave an image that names a deleted mount and cannot be restored.
void Bundle::renew_launcher(int pid) const {
  const std::string prefix = mounted_prefix();
  const std::string launcher = prefix + kLauncher;
  std::error_code absent;
  if (prefix.empty() || fs::hard_link_count(fmt::format("/proc/{}/root{}", pid, launcher), absent) != 0)
    return;
  const auto check = [](int result) { return base::check(result, "cannot mount the upgraded launcher"); };
  const base::Descriptor mounts = base::open_file(fmt::format("/proc/{}/ns/mnt", pid), O_RDONLY);
  const base::Descriptor fresh(
      check(open_tree(AT_FDCWD, base::nearwire_command().c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)));
  mount_attr options{MOUNT_ATTR_RDONLY | MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV, 0, MS_PRIVATE, 0};
  check(mount_setattr(fresh.get(), "", AT_EMPTY_PATH, &options, sizeof options));
  std::async(std::launch::async, [&] {
    check(unshare(CLONE_FS));
    check(setns(mounts.get(), CLONE_NEWNS));
    check(umount2(launcher.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW));
    check(move_mount(fresh.get(), "", AT_FDCWD, launcher.c_str(), MOVE_MOUNT_F_EMPTY_PATH));
  }).get();
}

fs::path Bundle::parts() const {
  const json mount = last_mount_at(mounted_prefix() + kParts);
  return mounted_prefix().empty() || mount.is_null() ? "" : mount.value("source", "");
}

void Bundle::take_parts_from(const fs::path& folder) {
  const std::string prefix = mounted_prefix();
  if (prefix.empty()) return;
  for (json& mount : config_.at("mounts")) {
    if (mount.at("destination") == prefix + kParts) mount["source"] = folder;
    if (mount.at("destination") == prefix + kLauncher)
      mount["source"] = fs::canonical(base::nearwire_command());
  }
  rewrite(file_, config_);
}

std::string Bundle::given_netns() const {
  for (const json& each : config_.at("linux").at("namespaces")) {
    if (each.at("type") == "network") return each.value("path", "");
  }
  return "";
}

std::chrono::seconds Bundle::longest_move() const {
  const std::string word = annotation(kMoveSeconds);
  if (word.empty()) return control::kUsualMove;
  int64_t seconds = 0;
  const char* const end = word.data() + word.size();
  if (std::from_chars(word.data(), end, seconds).ptr != end || seconds < 1 ||
      seconds > control::kLongestMove.count())
    base::fail("{} is '{}', and should be from 1 to {}", kMoveSeconds, word, control::kLongestMove.count());
  return std::chrono::seconds(seconds);
}

std::optional<std::string> Bundle::own_preload_if_hidden(const json& process, int pid) const {
  const std::string prefix = mounted_prefix();
  const std::string library = library_under(prefix);
  if (prefix.empty() || files_of(pid).find(library).file) return std::nullopt;
  return without_library(variable_of(process, kPreload).value_or(""), library);
}

void Bundle::adopt_command(const fs::path& process_file, int pid) const {
  if (mounted_prefix().empty()) return;
  json process = json::parse(base::read_file(process_file));
  const std::optional<std::string> own = own_preload_if_hidden(process, pid);
  if (own && variable_of(process, kPreload)) set_variable(process, kPreload, *own);
  rewrite(process_file, own ? process : under_nearwire(process, files_of(pid)));
}

// The runtime gives such a command the first process's variables, and so the library.
std::vector<std::string> Bundle::adopt_command(const std::vector<std::string>& words, int pid) const {
  json process = config_.at("process");
  process["args"] = words;
  return under_nearwire(process, files_of(pid)).at("args");
}

}  // namespace nearwire::runtime
