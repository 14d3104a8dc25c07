// Makes expiry spare what a restore or a verification reads: readers/<position>-<nonce>-<until>.
#pragma once

#include <memory>
#include <optional>

#include "base/ids.h"
#include "repo/store/repository.h"
#include "runtime/task.h"

namespace tideline::repo {

// Holds all log from a position on, and every backup that starts there or later, for as long as it lives.
class ReaderLease {
 public:
  // Null for a reader that may not write to the repository. Look at the backups again afterwards: expiry
  // may have condemned one just before.
  static Result<std::unique_ptr<ReaderLease>> take(std::shared_ptr<Repository> repository, Lsn from,
                                                   const std::stop_token& stop);
  ReaderLease(std::shared_ptr<Repository> repository, Lsn from, std::stop_token stop)
      : repository_(std::move(repository)), from_(from), stop_(std::move(stop)) {}
  ReaderLease(const ReaderLease&) = delete;
  ReaderLease& operator=(const ReaderLease&) = delete;
  ~ReaderLease();

 private:
  Result<> renew(const std::stop_token& stop);

  const std::shared_ptr<Repository> repository_;
  const Lsn from_;
  const std::stop_token stop_;
  const std::uint64_t nonce_ = random_id();
  std::vector<std::string> keys_;
  std::stop_source impatience_;  // With a repository that hangs at the end.
  Task renewer_;
};

// Whether a lease was renewed just now. It goes by the clock, and so may only spare work.
[[nodiscard]] Result<bool> is_being_read(Repository& repository, const std::stop_token& stop);

// The oldest position that a reader or a restore's pin holds. With `tidy`, it removes the leases of readers
// that are gone.
[[nodiscard]] Result<std::optional<Lsn>> held_by_readers(Repository& repository, bool tidy,
                                                         const std::stop_token& stop);

}  // namespace tideline::repo
