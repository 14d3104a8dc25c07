#include "repo/upkeep/object_copy.h"

#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kCopiesAtOnce = 8;
constexpr std::size_t kChunksAtOnce = 1000;
constexpr std::size_t kUsualDirectoryBytes = 16 * kKiB;

Result<std::map<std::string, std::uint64_t>> sizes_by_name(const BackupFolder& folder,
                                                           const BackupPlan& plan) {
  std::map<std::string, std::uint64_t> sizes;
  for (const Piece& piece : TRY(folder.stored_pieces(plan.slice_count())))
    sizes.emplace(piece.name(), piece.stored_bytes);
  return sizes;
}

}  // namespace

// The frames stay as they are, since a restore on demand finds pages by them.
Result<> ObjectCopy::copy(const std::string& key, ObjectBuffers& buffers) const {
  const auto directory = TRY(from_.get_directory(key, kUsualDirectoryBytes, buffers.scratch, stop_));
  TRY(from_.get(key, buffers.contents, buffers.scratch, stop_));
  if (leftover_) leftover_->wait_to_send(buffers.scratch.size(), stop_);
  TRY(fault_point("copy.object"));
  if (!directory) return to_.put(key, buffers.contents.view(), stop_);
  const Framing framing{{directory->content_starts.begin() + 1, directory->content_starts.end()},
                        directory->note};
  return to_.put(key, buffers.contents.view(), buffers.scratch, stop_, Pace::kGiveWay, {}, framing);
}

Result<> ObjectCopy::copy_all(const std::vector<std::string>& keys) const {
  const std::size_t threads = std::min(keys.size(), kCopiesAtOnce);
  std::atomic<std::size_t> next = 0;
  return parallel_for("repo-copy", threads, threads, [&](std::size_t) -> Result<> {
    ObjectBuffers buffers;
    for (std::size_t i = next++; i < keys.size(); i = next++) {
      const Result<> copied = copy(keys[i], buffers);
      if (!copied) next = keys.size();
      TRY(copied);
    }
    return {};
  });
}

Result<> ObjectCopy::copy_log(ArchiveIndex& source, ArchiveIndex& target, Lsn floor, const Gap& gap) const {
  // The chunks' streams may begin earlier than the target's own, and nothing is lost for that.
  TRY(target.record_expiry(floor));
  std::set<std::string> histories;
  std::vector<std::string> keys;
  for (Lsn from = gap.from; from < gap.to;) {
    const auto chunk = TRY(source.at_or_after(from, gap.to));
    if (!chunk || chunk->start >= gap.to) break;
    for (const ArchiveIndex::Stream& stream : source.streams()) {
      const std::string history = stream.name.history_key();
      if (chunk->key.starts_with(stream.name.folder()) && histories.insert(history).second)
        TRY(to_.put(history, TRY(from_.get(history, stop_)), stop_));
    }
    keys.push_back(chunk->key);
    if (keys.size() == kChunksAtOnce) TRY(copy_all(std::exchange(keys, {})));
    from = chunk->usable_end;
  }
  return copy_all(keys);
}

Result<> ObjectCopy::copy_missing(const std::string& id, const BackupPlan& plan,
                                  const std::vector<Piece>& pieces) const {
  const BackupFolder target(to_, id, stop_);
  const std::map<std::string, std::uint64_t> sizes = TRY(sizes_by_name(target, plan));
  std::vector<std::string> keys;
  for (const Piece& piece : pieces) {
    if (!sizes.contains(piece.name())) keys.push_back(target.key(piece));
  }
  return copy_all(keys);
}

Result<bool> ObjectCopy::reserve_folder(const BackupFolder& target, const BackupPlan& plan) const {
  if (const auto standing = TRY(target.plan())) return *standing == plan;
  const auto reserved = [&]() -> Result<> {
    // 0.5.0 reserved nothing. Storing its pieces again compares them.
    if (!TRY(target.contents()).is_copy) {
      std::vector<std::string> keys;
      for (const Piece& piece : TRY(target.stored_pieces(plan.slice_count())))
        keys.push_back(target.key(piece));
      TRY(copy_all(keys));
    }
    return to_.put(target.key(BackupFolder::kCopyOf), plan.encode(), stop_);
  }();
  if (!reserved &&
      (reserved.error().code == ErrorCode::kExists || reserved.error().code == ErrorCode::kNotFound))
    return false;
  TRY(reserved);
  // A run that this misses will see the reservation.
  const BackupFolder::Contents contents = TRY(target.contents());
  if (contents.has_plan) return TRY(target.plan()) == plan;
  return !contents.lease || contents.lease->began == plan.started_at;
}

Result<> ObjectCopy::copy_lost_pieces(const std::string& id) const {
  const BackupFolder target(to_, id, stop_);
  const Outcome manifest = TRY(target.manifest());
  if (TRY(BackupFolder(from_, id, stop_).manifest()).plan != manifest.plan)
    return fail(ErrorCode::kNotFound, "{} holds another backup of that name", from_.url());
  return copy_missing(id, manifest.plan, TRY(target.listed_pieces(manifest)));
}

Result<> ObjectCopy::copy_backup(const std::string& id) const {
  const BackupFolder source(from_, id, stop_);
  const BackupFolder target(to_, id, stop_);
  Outcome manifest = TRY(source.manifest());
  std::vector<Piece> pieces = TRY(source.listed_pieces(manifest));
  TRY(source.require_stored(pieces));
  const auto in_the_way = [&] {
    return fail(ErrorCode::kConflict,
                "{} holds an unfinished backup of that name, until that ends or expires", to_.url());
  };
  if (const auto standing = TRY(target.outcome()); standing && !standing->complete()) return in_the_way();

  if (!TRY(reserve_folder(target, manifest.plan))) return in_the_way();
  TRY(copy_missing(id, manifest.plan, pieces));

  // From here on it ends as any backup does, and so meets expiry in the same way.
  const LeaseName lease{wall_now() + std::chrono::ceil<WallTime::duration>(2 * BackupOptions().lease),
                        manifest.plan.started_at};
  TRY(to_.put(target.key(lease.to_string()), bytes_of(manifest.stored_bytes), stop_));
  if (TRY(target.contents()).expired || TRY(target.propose(manifest.plan)) != manifest.plan)
    return in_the_way();
  std::map<std::string, std::uint64_t> sizes = TRY(sizes_by_name(target, manifest.plan));
  manifest.stored_bytes = 0;
  for (Piece& piece : pieces) {
    if (!sizes.contains(piece.name())) return in_the_way();
    manifest.stored_bytes += piece.stored_bytes = sizes[piece.name()];
  }
  TRY(to_.put(target.pieces_key(manifest.pieces_nonce), encode_pieces(pieces), stop_));
  TRY(fault_point("copy.before_manifest"));
  if (!TRY(target.propose(manifest)).complete()) return in_the_way();
  (void)target.remove_leases();
  return {};
}

}  // namespace tideline::repo
