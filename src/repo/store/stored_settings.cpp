#include "repo/store/stored_settings.h"

#include <nlohmann/json.hpp>

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

using Json = nlohmann::json;

constexpr const char* kFolder = "settings";

std::string key_of(std::uint64_t version) {
  return fmt::format("{}/{}", kFolder, numbered_name<1>({version}));
}

Result<std::uint64_t> newest_version(Repository& repository, const std::stop_token& stop) {
  std::uint64_t version = 0;
  for (const auto& object : TRY(repository.list(kFolder, stop)).objects) {
    if (const auto number = numbers_in<1>(object.name)) version = number->front();
  }
  return version;
}

Result<StoredSettings> load_version(Repository& repository, std::uint64_t version,
                                    const std::stop_token& stop) {
  if (version == 0) return StoredSettings();
  return StoredSettings::from_json(TRY(repository.get(key_of(version), stop)));
}

}  // namespace

std::string StoredSettings::to_json() const {
  return Json{{"version", version}, {"values", values}, {"files", files}}.dump();
}

Result<StoredSettings> StoredSettings::from_json(std::string_view text) {
  try {
    const Json json = Json::parse(text);
    return StoredSettings{json.at("version"), json.at("values"), json.at("files")};
  } catch (const Json::exception& error) {
    return fail(ErrorCode::kCorrupt, "the shard's settings are malformed: {}", error.what());
  }
}

Result<StoredSettings> load_settings(Repository& repository, const std::stop_token& stop) {
  return load_version(repository, TRY(newest_version(repository, stop)), stop);
}

Result<StoredSettings> load_settings_to_mend(Repository& repository, const std::stop_token& stop) {
  const std::uint64_t version = TRY(newest_version(repository, stop));
  auto settings = load_version(repository, version, stop);
  if (!settings && settings.error().code == ErrorCode::kCorrupt) return StoredSettings{.version = version};
  return settings;
}

Result<> store_settings(Repository& repository, const StoredSettings& settings, const std::stop_token& stop) {
  return repository.put(key_of(settings.version), settings.to_json(), stop);
}

}  // namespace tideline::repo
