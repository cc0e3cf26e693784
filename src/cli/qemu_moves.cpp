#include "cli/qemu_moves.hpp"

#include <fcntl.h>

#include <csignal>
#include <thread>

#include "base/error.hpp"
#include "base/files.hpp"
#include "cli/far_agent.hpp"

namespace nearwire::cli {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;

volatile std::sig_atomic_t is_interrupted = 0;

void catch_interruptions() {
  for (const int number : {SIGINT, SIGTERM}) std::signal(number, [](int) { is_interrupted = 1; });
}

// Returns the VM's description.
json await_end_of(const char* stage, const std::string& name, const Agent& agent) {
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    if (json machine = agent("machine", {{"name", name}}); machine.at("stage") != stage) return machine;
    if (is_interrupted != 0) base::fail("the command was interrupted");
  }
}

// True if it succeeds. If not, there is a better error to report.
bool attempt(const std::function<void()>& step) try {
  return step(), true;
} catch (const std::runtime_error&) {
  return false;
}

void end_qemu(const std::string& name, const Agent& agent) {
  agent("remove", {{"name", name}, {"ends_qemu", true}});
}

// The move may yet succeed, so what is to receive the VM must stay.
struct Undecided : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// `prepare` gets the departure, and returns where to send the VM.
void send_away(const std::string& name, const Agent& source,
               const std::function<json(const json&)>& prepare) {
  const json vm{{"name", name}};
  if (const json stage = source("machine", vm).at("stage"); stage == "sending" || stage == "sent")
    base::fail("{0} is being moved, or has been. `nearwire vm arrive {0}` calls that off", name);
  catch_interruptions();
  bool is_ordered = false;
  try {
    json order = prepare(source("depart", vm));
    order.update(vm);
    is_ordered = true;
    source("send", order);
    const json outcome = await_end_of("sending", name, source);
    if (outcome.at("stage") != "sent") base::fail("{}", outcome.at("failure").get<std::string>());
  } catch (const std::exception& cause) {
    try {
      source("arrive", vm);
    } catch (const std::runtime_error& error) {
      json outcome;
      is_interrupted = 0;
      if (attempt([&] { outcome = await_end_of("sending", name, source); }) && outcome.at("stage") == "sent")
        return;
      if (is_ordered) {
        throw Undecided(fmt::format(
            "{0} may yet move: {1}. `nearwire vm arrive {0}` calls that off, but has failed once: {2}", name,
            cause.what(), error.what()));
      }
      base::fail("{0} has not moved: {1}. Run `nearwire vm arrive {0}`, which has failed once: {2}", name,
                 cause.what(), error.what());
    }
    base::fail("{} stays here: {}", name, cause.what());
  }
}

fs::path departure_beside(const fs::path& file) {
  return file.native() + ".nearwire";
}

void make_durable(const fs::path& path) {
  base::check(fsync(base::open_file(path, O_RDONLY).get()), "cannot write {}", path.native());
}

}  // namespace

Agent agent_at(const std::string& state_folder, const std::string& via) {
  if (!via.empty()) return std::bind_front(&FarAgent::call, std::make_shared<FarAgent>(via, state_folder));
  return [state_folder](const std::string& command, const json& arguments) {
    control::Client(state_folder).call("settings");  // so that a missing agent is reported in the usual time
    return control::Client(state_folder, std::chrono::seconds(90)).call(command, arguments);
  };
}

void migrate_vm(const std::string& name, const Agent& source, const Agent& target, const std::string& monitor,
                const std::string& uri) {
  bool is_expected = false;
  try {
    send_away(name, source, [&](const json& departure) {
      target("expect", {{"name", name}, {"qemu", monitor}, {"departure", departure}, {"uri", uri}});
      is_expected = true;
      return json{{"uri", uri}};
    });
  } catch (const Undecided&) {
    throw;
  } catch (const std::runtime_error&) {
    if (is_expected) attempt([&] { end_qemu(name, target); });
    throw;
  }
  try {
    await_end_of("expected", name, target);
  } catch (const std::runtime_error& error) {
    base::fail("{} has been sent, but its arrival is not confirmed, so its old QEMU stays paused: {}", name,
               error.what());
  }
  end_qemu(name, source);
}

// An earlier save in the same place is replaced only by a whole one.
void save_vm(const std::string& name, const Agent& agent, const fs::path& file, std::chrono::seconds within) {
  for (const fs::path& each : {file, departure_beside(file)}) {
    if (is_directory(each)) base::fail("{} is a folder: name a file", each.native());
  }
  const fs::path draft = file.native() + ".part";
  const base::Descriptor made = base::open_file(draft, O_WRONLY | O_CREAT | O_EXCL, S_IRUSR | S_IWUSR);
  try {
    send_away(name, agent, [&](const json& departure) {
      base::replace_file(departure_beside(draft), departure.dump() + '\n');
      return json{{"file", draft}, {"seconds", within.count()}};
    });
  } catch (const Undecided& error) {
    base::fail("{}. {} is kept, since QEMU may still save the VM there", error.what(), draft.native());
  } catch (const std::runtime_error&) {
    for (const fs::path& each : {draft, departure_beside(draft)}) unlink(each.c_str());
    throw;
  }
  for (const fs::path& each : {draft, departure_beside(draft)}) make_durable(each);
  rename(departure_beside(draft), departure_beside(file));
  rename(draft, file);
  make_durable(file.parent_path());
  end_qemu(name, agent);
}

void restore_vm(const std::string& name, const Agent& agent, const std::string& monitor,
                const fs::path& file) {
  const json departure = json::parse(base::read_file(departure_beside(file)), nullptr, false);
  if (!departure.is_object())
    base::fail("`nearwire vm save` has not written {}", departure_beside(file).native());
  agent("expect", {{"name", name}, {"qemu", monitor}, {"departure", departure}, {"file", file}});
  if (!attempt([&] { await_end_of("expected", name, agent); }))
    base::fail("QEMU has not restored {} from {}: see its own output", name, file.native());
}

}  // namespace nearwire::cli
