#pragma once

#include "repo/store/store.h"

namespace tideline::repo {

// `place` is "BUCKET" or "BUCKET/PREFIX". The bucket must exist, and its server must honour
// `If-None-Match: *`.
[[nodiscard]] Result<std::unique_ptr<Store>> open_s3_store(std::string_view place, const S3Options& options);

}  // namespace tideline::repo
