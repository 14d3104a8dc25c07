// A node's pages as its backups read them. After a restore on demand, such a read fetches what is absent.
#pragma once

#include "pages/pages.h"
#include "pages/source.h"

namespace tideline {

// While the node lacks pages, a read that cannot fetch them gives kUnavailable. That only interrupts the
// backup, so it does not use up the schedule's turn.
class BackupReads final : public PageSource {
 public:
  BackupReads(PageCache& cache, const Path& data_dir);

  Result<CopyStart> begin(Lsn at_least) override { return cache_.source().begin(at_least); }
  Result<std::vector<PageRange>> changed_since(Lsn since) override {
    return cache_.source().changed_since(since);
  }
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override;
  Result<std::vector<Digest>> digest(PageRange range) override { return cache_.source().digest(range); }

 private:
  PageCache& cache_;
  const Path pages_dir_;
};

}  // namespace tideline
