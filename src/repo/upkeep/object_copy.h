#pragma once

#include "repo/archive/archive_index.h"
#include "repo/archive/leftover.h"
#include "repo/backup/manifest.h"

namespace tideline::repo {

// Copies from one repository of a shard to the other. Each object is checked, and then compressed and sealed
// anew. Every call may be repeated, or run beside the same call on another node.
class ObjectCopy {
 public:
  ObjectCopy(Repository& from, Repository& to, std::shared_ptr<Leftover> leftover, std::stop_token stop)
      : from_(from), to_(to), leftover_(std::move(leftover)), stop_(std::move(stop)) {}

  // The chunks of `source` that hold the gap's log, as far as it has them. The target's own begins at
  // `floor`.
  [[nodiscard]] Result<> copy_log(ArchiveIndex& source, ArchiveIndex& target, Lsn floor,
                                  const Gap& gap) const;
  // A complete backup, its manifest last. Its log and its parent must be there first. It carries on from the
  // pieces that have arrived.
  [[nodiscard]] Result<> copy_backup(const std::string& id) const;
  // The pieces that the target's copy of that backup has lost.
  [[nodiscard]] Result<> copy_lost_pieces(const std::string& id) const;

 private:
  // False if a namesake has the folder. Pieces' names do not say of which backup they are.
  Result<bool> reserve_folder(const BackupFolder& target, const BackupPlan& plan) const;
  Result<> copy_missing(const std::string& id, const BackupPlan& plan,
                        const std::vector<Piece>& pieces) const;
  Result<> copy_all(const std::vector<std::string>& keys) const;
  Result<> copy(const std::string& key, ObjectBuffers& buffers) const;

  Repository& from_;
  Repository& to_;
  const std::shared_ptr<Leftover> leftover_;
  const std::stop_token stop_;
};

}  // namespace tideline::repo
