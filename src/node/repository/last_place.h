// Where a node last found the shard's repository. Once `repo` has changed, nothing else says where that was.
#pragma once

#include "node/config/config.h"
#include "runtime/sync.h"

namespace tideline {

// For a shard whose two repositories have one URL, at different services.
[[nodiscard]] inline std::string address_with_endpoint(const Config& config) {
  return config.repo + " at " + config.s3_endpoint;
}

// Thread-safe.
class LastPlace {
 public:
  struct Place {
    std::string url;
    std::string s3_endpoint;
    bool operator==(const Place&) const = default;
  };

  // In place of a URL, if the node has archived and has no note, as 0.5.0 leaves it.
  static constexpr const char* kUnnoted = "a repository that it did not note";

  // For a node that has never archived, it is the place that the settings name.
  explicit LastPlace(const Config& config);

  [[nodiscard]] Place get() const;
  [[nodiscard]] bool is_configured() const { return get() == configured_; }
  // The repository is where the settings say.
  void confirm();
  // An operator has declared the repository lost.
  void forget();

 private:
  const Path file_;
  const Place configured_;
  const std::optional<Place> noted_at_start_;
  std::atomic<bool> outdated_ = false;
  Mutex writing_;
  std::optional<Place> noted_ GUARDED_BY(writing_) = noted_at_start_;
};

}  // namespace tideline
