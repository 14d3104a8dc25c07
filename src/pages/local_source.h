#pragma once

#include <stop_token>

#include "pages/checkpointer.h"
#include "pages/source.h"

namespace tideline {

// Serves a node's own pages: from the cache where they are in it, and else straight from the files,
// so that a backup evicts nothing.
class LocalSource final : public PageSource {
 public:
  explicit LocalSource(PageCache::Parts& parts) : parts_(parts) {}

  Result<CopyStart> begin(Lsn at_least) override;
  Result<std::vector<PageRange>> changed_since(Lsn since) override;
  Result<Lsn> read(std::span<const PageId> pages, ByteSpan into) override;
  Result<std::vector<Lsn>> logged_at(std::span<const PageId> pages) override;
  Result<std::vector<ByteView>> read_records(std::span<const Lsn> ends, ByteSpan into) override;
  Result<std::vector<Digest>> digest(PageRange range) override;

 private:
  [[nodiscard]] std::uint64_t page_count() const;
  Result<> await_whole();
  Result<> wait_until_settled(Lsn position);
  Result<> copy_from_cache(const PagePin& pin, char* into);
  Result<> check_on_disk(PageId id, char* page);

  PageCache::Parts& parts_;
};

}  // namespace tideline
