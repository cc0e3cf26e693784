// Podman gives a container the annotations of its image, and config.json does not tell them from the
// operator's. So the runtime reads the image's manifests in Podman's storage.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

namespace nearwire::runtime {

// Those of `annotations` that may have come from the container's image. If that image cannot be read, it is
// all of them. `root` is the container's root folder.
nlohmann::json images_annotations(const nlohmann::json& annotations, const std::filesystem::path& bundle,
                                  const std::filesystem::path& root);

}  // namespace nearwire::runtime
