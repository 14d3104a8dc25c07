#include "repo/archive/log_or_other.h"

#include "repo/archive/archive_index.h"
#include "repo/archive/archive_reader.h"

namespace tideline::repo {
namespace {

constexpr std::size_t kChunksAhead = 16;  // It must gain on a shard at its peak.

}  // namespace

Result<Lsn> LogOrOther::start_after(Lsn end, const std::stop_token& stop) const {
  const Lsn own = std::max(end, log_.start());
  if (own != end && other_.require_no_former) TRY(other_.require_no_former(stop));
  if (!other_.repository || own == end) return own;
  if (end != Lsn()) return end;
  if (!other_.seeds) return own;
  ArchiveIndex archive = TRY(ArchiveIndex::open(*other_.repository, history_, stop));
  const Lsn cut = TRY(archive.expired_before());
  const auto first = TRY(archive.at_or_after(cut == Lsn() ? cut : Lsn(cut.offset() - 1)));
  return first ? std::min(first->start, own) : own;
}

Result<Lsn> LogOrOther::read(Lsn from, Lsn limit, Blob& records, const std::stop_token& stop) {
  Lsn own_start = from;
  {
    Retention::Hold hold;
    if (other_.repository) {
      hold = log_.retention().hold_all("archive");
      hold.move_to(from);
      own_start = std::max(hold.position(), log_.start());
    }
    if (own_start <= from) {
      reader_.reset();
      TRY(read_chunk(log_, from, limit, options_, records));
      return from;
    }
  }
  const Result<Lsn> found = read_other(from, std::min(own_start, limit), records, stop);
  if (found) return found;
  return fail(found.error().context("fetching older log from " + other_.repository->url()));
}

Result<Lsn> LogOrOther::read_other(Lsn from, Lsn own_start, Blob& records, const std::stop_token& stop) {
  if (!reader_) reader_ = read_archive(other_.repository, history_, stop, kChunksAhead);
  records.resize(std::max<std::size_t>(options_.chunk_bytes, kMaxRecordBytes));
  const Result<std::size_t> size = reader_->read(from, log_.saved().get(), records.span());
  if (!size && !is_about_contents(size.error())) return fail(size.error());
  records.resize(size.value_or(0));
  if (records.size() > 0) return from;

  // The node may have let go of log that it has yet to delete.
  if (log_.start() <= from) {
    TRY(read_chunk(log_, from, log_.saved().get(), options_, records));
    return from;
  }
  ArchiveIndex archive = TRY(ArchiveIndex::open(*other_.repository, history_, stop));
  const auto next = TRY(archive.at_or_after(std::max(from, TRY(archive.expired_before())), own_start));
  if (!next) return log_.start();
  if (next->start > from) return std::min(next->start, log_.start());
  if (!size && size.error().code == ErrorCode::kCorrupt) return std::min(next->usable_end, log_.start());
  return fail(ErrorCode::kUnavailable, "the log at {} is listed, but could not be read", from);
}

}  // namespace tideline::repo
