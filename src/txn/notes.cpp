#include "txn/notes.h"

#include "log/log.h"
#include "txn/state.h"

namespace tideline::txn {
namespace {

constexpr std::size_t kPieceBytes = 16 * kKiB;
// A page may be read back from its record, which should therefore hold little else.
constexpr std::size_t kMostBytesBesidePage = 128;

}  // namespace

Result<NotePiece> NotePiece::of(const Record& record) {
  Decoder in(record.payload);
  const NotePiece piece{in.get<Kind>(), TransactionId{in.get_varint()}, in.get_varint(), in.get_varint(),
                        in.rest()};
  if (in.ok()) return piece;
  return fail(ErrorCode::kCorrupt, "the log record at {} holds malformed notes", record.start);
}

ByteView NoteWriter::encode(NotePiece::Kind kind, ByteView bytes, std::size_t page_bytes) {
  if (!std::exchange(has_logged_, true)) {
    lane_.lane().has_had_notes.store(true, std::memory_order_relaxed);
    lane_.lane().notes_since.store(log_.end());
  }
  payload_.clear();
  Encoder out(payload_);
  out.put(kind).put_varint(static_cast<std::uint64_t>(lane_.id())).put_varint(logged_);
  out.put_varint(page_bytes).put_raw(bytes);
  logged_ += (kind == NotePiece::Kind::kAfterPlace ? kNotePlaceBytes : 0) + bytes.size() + page_bytes;
  owes_cut_ = false;
  return payload_;
}

ByteView NoteWriter::take_pending(std::size_t page_bytes) {
  if (pending_.empty()) return encode(NotePiece::Kind::kContinued, {}, page_bytes);
  encode(NotePiece::Kind::kAfterPlace, ByteView(pending_).substr(kNotePlaceBytes), page_bytes);
  pending_.clear();
  return payload_;
}

void NoteWriter::flush() {
  if (!pending_.empty() || owes_cut_) log_.append(RecordKind::kPages, take_pending(0));
}

void NoteWriter::begin_entry(NoteEntry entry, std::size_t size) {
  if (pending_.empty()) pending_.resize(kNotePlaceBytes);
  Encoder(pending_).put(entry).put_varint(size);
}

void NoteWriter::add(ByteView head, ByteView rest) {
  begin_entry(NoteEntry::kNote, head.size() + rest.size());
  if (head.size() + rest.size() <= kPieceBytes) [[likely]] {
    pending_.append(head).append(rest);
    if (pending_.size() >= kPieceBytes) flush();
    return;
  }
  flush();
  for (const ByteView part : {head, rest}) {
    for (std::size_t at = 0; at < part.size(); at += kPieceBytes)
      log_.append(RecordKind::kPages, encode(NotePiece::Kind::kContinued, part.substr(at, kPieceBytes)));
  }
}

void NoteWriter::truncate(std::uint64_t size) {
  CHECK(size <= this->size());
  if (size < logged_) {
    logged_ = size;
    owes_cut_ = true;
  }
  pending_.resize(size - logged_);
}

void NoteWriter::begin_large_value(std::size_t size) {
  if (pending_.size() > kMostBytesBesidePage) flush();
  begin_entry(NoteEntry::kLargeValue, size);
}

ByteView NoteWriter::payload_for_page(std::size_t page_bytes) { return take_pending(page_bytes); }

void NoteWriter::end(bool committed) {
  if (has_logged_) {
    if (!committed) log_.append(RecordKind::kPages, encode(NotePiece::Kind::kAborted, {}));
    lane_.lane().notes_since.store(Lsn::max());
  }
  pending_.clear();
  logged_ = 0;
  has_logged_ = owes_cut_ = false;
}

Result<TransactionId> Transaction::claim_id() {
  if (!has_written()) {
    TRY(state_->prepare_write({}, false));
    TRY(state_->append(SpaceRecord::of(RecordType::kFreeNothing, {}, 0)));
    state_->writes_for_id = state_->reader.own.writes;
  }
  depend_on(state_->database.cache.log().end());  // That covers the record of its range of numbers.
  return state_->lane.id();
}

Result<> Transaction::note(ByteView head, ByteView rest) {
  CHECK(has_written());
  // Its row was admitted, but may have been much shorter.
  if (head.size() + rest.size() > kPieceBytes) TRY(state_->database.admit(true));
  state_->notes.add(head, rest);
  return {};
}

void Transaction::note_large_values_of(TreeId tree) { state_->noted_tree = tree; }
bool Transaction::is_large(ByteView value) { return value.size() > kMaxInlineValueBytes; }

Result<> Transaction::put_fact(TreeId tree, ByteView key, ByteView value) {
  const bool changed = changed_catalog();
  const BatchWrite write{.action = BatchWrite::kLoad, .key = key, .value = value};
  const auto written = write_batch(TRY(latest_snapshot()), tree, {&write, 1});
  if (!changed) state_->meta_page = {};
  return written ? Result<>() : fail(written.error());
}

// Whoever has not yet announced its notes will log them after `start`.
Lsn Database::start_of_open_notes() const {
  Lanes& lanes = *parts_->primary.load()->lanes;
  Lsn start = parts_->cache.log().end();
  for (std::size_t lane = 0; lane < lanes.count(); ++lane)
    start = std::min(start, lanes[lane].notes_since.load());
  return start;
}

bool Database::has_logged_notes() const {
  Lanes& lanes = *parts_->primary.load()->lanes;
  for (std::size_t lane = 0; lane < lanes.count(); ++lane) {
    if (lanes[lane].has_had_notes.load(std::memory_order_relaxed)) return true;
  }
  return false;
}

}  // namespace tideline::txn
