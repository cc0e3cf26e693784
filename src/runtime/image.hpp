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

// An image gives variables too. These are true only if the container is that engine's, and its image is shown
// to lack `variable`, which is NAME=VALUE.
bool podmans_image_lacks(const std::string& variable, const std::filesystem::path& bundle,
                         const std::filesystem::path& root);
bool dockers_image_lacks(const std::string& variable, const std::filesystem::path& hostname_file,
                         const std::string& id);

}  // namespace nearwire::runtime
