// A restore that fetches no page. Its node does that while it serves; see pages/README.md.
#pragma once

#include "repo/restore/past_moment.h"

namespace tideline::repo {

// How the restore reached its repository. It names the files of secrets, and holds none.
struct OriginPlace {
  std::string url;
  bool encrypted = false;
  std::string key_file;
  std::string s3_endpoint;
  std::string s3_region;
  std::string s3_addressing;
  std::string s3_ca_file;
  std::string s3_access_key;
  std::string s3_secret_key_file;
  std::string s3_credentials_file;

  bool operator==(const OriginPlace&) const = default;
};

// What Origin::address holds.
struct OriginAddress {
  OriginPlace place;
  PastMoment moment;
  std::uint64_t pin = 0;  // One for the whole shard. A read-only copy has none.

  [[nodiscard]] Bytes encode() const;
  static Result<OriginAddress> decode(ByteView bytes);
  bool operator==(const OriginAddress&) const = default;
};

struct OnDemandOptions {
  OriginPlace place;
  bool read_only = false;
};

// As restore(), but the folder's pages are all absent. Unless it is read-only, it pins what they come from.
[[nodiscard]] Result<> restore_on_demand(const std::shared_ptr<Repository>& from, const RestorePlan& plan,
                                         const Path& data_dir, const OnDemandOptions& options,
                                         const std::stop_token& stop);

}  // namespace tideline::repo
