#include "runtime/pod.hpp"

#include <array>

#include "base/error.hpp"

namespace nearwire::runtime {
namespace {

// An engine may copy a pod's own annotations into its containers. The owner can then add keys or change their
// values, but cannot remove one. So an engine is known by a key's presence, and the name comes from keys that
// the engine writes last.
struct Engine {
  const char* mark;
  const char* kind;
  const char* pods_namespace;
  const char* pods_name;
  bool always_has_sandbox;
};

constexpr std::array kEngines{
    // containerd
    Engine{"io.kubernetes.cri.container-type", "io.kubernetes.cri.container-type",
           "io.kubernetes.cri.sandbox-namespace", "io.kubernetes.cri.sandbox-name", true},
    // CRI-O. Podman's pods have its key for the kind too.
    Engine{"io.kubernetes.cri-o.SandboxName", "io.kubernetes.cri-o.ContainerType",
           "io.kubernetes.pod.namespace", "io.kubernetes.pod.name", false},
};

}  // namespace

std::optional<Pod> pod_of(const nlohmann::json& annotations) {
  std::optional<Pod> pod;
  for (const Engine& engine : kEngines) {
    if (!annotations.contains(engine.mark)) continue;
    if (pod) base::fail("it has the annotations of both containerd and CRI-O, so its pod is unknown");
    pod = Pod{annotations.value(engine.pods_namespace, "") + "/" + annotations.value(engine.pods_name, ""),
              annotations.value(engine.kind, "") == "sandbox", engine.always_has_sandbox};
  }
  return pod;
}

}  // namespace nearwire::runtime
