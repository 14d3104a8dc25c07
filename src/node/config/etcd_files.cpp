#include "node/config/etcd_files.h"

#include "base/logging.h"

namespace tideline {
namespace {

constexpr const char* kData = ".etcd";
constexpr const char* kIdentity = ".etcd-identity";
constexpr const char* kAuthority = ".etcd-authority";

Path beside(const Config& config, const char* suffix) { return absolute_path(config.data_dir) += suffix; }

bool is_inside(const Config& config) {
  return !config.data_dir.has_filename() && path_exists(config.data_dir / kData);
}

Path place_of(const Config& config, const char* suffix) {
  return is_inside(config) ? config.data_dir / suffix : beside(config, suffix);
}

}  // namespace

Path etcd_data_dir(const Config& config) { return place_of(config, kData); }
Path etcd_identity_copy(const Config& config) { return place_of(config, kIdentity); }
Path etcd_authority_copy(const Config& config) { return place_of(config, kAuthority); }
Path revocation_list(const Config& config) { return beside(config, ".revoked"); }

Result<> move_etcd_out_of_data_dir(const Config& config) {
  if (!is_inside(config)) return {};
  const Path from = config.data_dir / kData;
  const Path to = beside(config, kData);
  if (path_exists(to / "member")) {
    return fail(ErrorCode::kConflict, "both {} and {} hold data of etcd; delete the older", from.string(),
                to.string());
  }
  // A running etcd holds this lock, and would not survive the move.
  if (const Result<File> store = File::open(from / "member/snap/db")) TRY(store->lock());
  if (const Result<> moved = rename_file(from, to); !moved) {
    report_warning("etcd.not_moved", "keep {} whenever you empty the data folder: {}", from.string(),
                   moved.error().message);
    return {};
  }
  for (const char* copy : {kIdentity, kAuthority}) (void)remove_file(config.data_dir / copy);
  TRY(sync_directory(to.parent_path()));
  return sync_directory(config.data_dir);
}

}  // namespace tideline
