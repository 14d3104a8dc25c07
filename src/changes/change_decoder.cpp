#include "changes/change_decoder.h"

#include <algorithm>

#include "changes/pgoutput.h"
#include "txn/database.h"
#include "txn/summary.h"

namespace tideline::changes {
namespace {

bool wrote_rows(ByteView encoded, std::uint32_t ignored_tree_serial) {
  const auto summary = sql::must(txn::CommitSummary::decode(encoded));
  const auto is_row = [&](const txn::CommitSummary::Write& write) {
    return write.tree_serial != 0 && write.tree_serial != ignored_tree_serial &&
           write.operation != txn::Operation::kCreateTree &&
           !txn::is_catalog_tree(make_tree_id(write.tree_serial, 0));
  };
  return !summary.names_every_tree || std::ranges::any_of(summary.writes, is_row) ||
         std::ranges::any_of(summary.later_kinds, is_row);
}

}  // namespace

class ChangeDecoder::State {
 public:
  State(sql::Services& services, const sql::FormatContext& format, DecoderOptions options)
      : workspace_(services.workspace),
        options_(std::move(options)),
        output_(services.database, format, options_),
        marks_{{options_.restart, options_.restart}} {}

  [[nodiscard]] Lsn position() const { return marks_.back().position; }
  [[nodiscard]] Lsn timeline_start() const { return timeline_start_; }

  void watch_commits(Lsn until, std::uint32_t ignored_tree_serial, std::function<void()> on_meeting) {
    watched_until_ = until;
    ignored_tree_serial_ = ignored_tree_serial;
    on_watched_ = std::move(on_meeting);
  }

  void feed(ByteView records, const MessageSink& sink) {
    RecordCursor cursor(records, position());
    while (const std::optional<Record> record = cursor.next()) {
      if (record->kind == RecordKind::kCommit) {
        commit(*record, sink);
      } else if (record->kind == RecordKind::kTimelineStart) {
        timeline_start_ = record->end;
        // No transaction outlives its primary.
        while (!open_.empty()) forget(open_.begin());
      } else if (record->kind == RecordKind::kPages && txn::NotePiece::is_one(record->payload)) {
        gather(sql::must(txn::NotePiece::of(*record)), *record);
      }
    }
    if (cursor.position() != position()) mark(cursor.position());
  }

  [[nodiscard]] Lsn restart_for(Lsn confirmed) const {
    const auto later = std::ranges::upper_bound(marks_, confirmed, {}, &Mark::position);
    return later == marks_.begin() ? options_.restart : std::prev(later)->restart;
  }

 private:
  using Open = std::unordered_map<txn::TransactionId, NoteStream>;
  // Every commit after `position` has all its notes from `restart` on.
  struct Mark {
    Lsn position;
    Lsn restart;
  };

  void gather(const txn::NotePiece& piece, const Record& record) {
    const auto [entry, is_new] = open_.try_emplace(piece.transaction, record.start);
    NoteStream& notes = entry->second;
    if (!is_new) memory_bytes_ -= notes.memory_bytes();
    notes.add(piece, record);
    memory_bytes_ += notes.memory_bytes();
    if (piece.kind == txn::NotePiece::Kind::kAborted) return forget(entry);
    if (memory_bytes_ > options_.memory_bytes || !charge_.try_resize(memory_bytes_)) spill_largest();
  }

  void spill_largest() {
    NoteStream& largest = std::ranges::max_element(open_, {}, [](const auto& entry) {
                            return entry.second.memory_bytes();
                          })->second;
    memory_bytes_ -= largest.memory_bytes();
    largest.spill(workspace_);
    memory_bytes_ += largest.memory_bytes();
    (void)charge_.try_resize(memory_bytes_);
  }

  void forget(Open::iterator entry) {
    memory_bytes_ -= entry->second.memory_bytes();
    open_.erase(entry);
    (void)charge_.try_resize(memory_bytes_);
  }

  void commit(const Record& record, const MessageSink& sink) {
    const CommitPayload payload = sql::must(CommitPayload::decode(record.payload));
    // Begin and Commit announce the record's start, so a consumer that is past that has the commit.
    const bool is_new = record.start >= options_.confirmed;
    if (is_new && record.end <= watched_until_ && wrote_rows(payload.summary, ignored_tree_serial_))
      on_watched_();
    const auto entry = open_.find(txn::TransactionId{payload.transaction});
    if (entry == open_.end()) return;
    if (is_new && !options_.publications.empty()) {
      if (!entry->second.is_whole()) {
        throw sql::SqlError(sql::sqlstate::kDataCorrupted,
                            "the commit at {} has changes before {}, where decoding began", record.end,
                            options_.restart);
      }
      output_.send(entry->second, record, payload, sink);
    }
    forget(entry);
  }

  void mark(Lsn position) {
    constexpr std::size_t kMostMarks = 4096;
    if (marks_.size() == kMostMarks) {
      // An earlier mark is as safe, so the older ones get ever sparser.
      for (std::size_t kept = 0; kept < kMostMarks / 2; ++kept) marks_[kept] = marks_[2 * kept];
      marks_.resize(kMostMarks / 2);
    }
    Lsn restart = position;
    for (const auto& [transaction, notes] : open_) restart = std::min(restart, notes.first_record());
    marks_.push_back({position, restart});
  }

  sql::Workspace& workspace_;
  const DecoderOptions options_;
  Pgoutput output_;
  Open open_;
  std::size_t memory_bytes_ = 0;  // Of `open_`.
  StreamCharge charge_{options_.account};
  std::vector<Mark> marks_;
  Lsn timeline_start_;
  Lsn watched_until_;
  std::uint32_t ignored_tree_serial_ = 0;
  std::function<void()> on_watched_;
};

ChangeDecoder::ChangeDecoder(sql::Services& services, const sql::FormatContext& format,
                             DecoderOptions options)
    : state_(std::make_unique<State>(services, format, std::move(options))) {}
ChangeDecoder::~ChangeDecoder() = default;

void ChangeDecoder::feed(ByteView records, const MessageSink& sink) { state_->feed(records, sink); }
void ChangeDecoder::watch_commits(Lsn until, std::uint32_t ignored_tree_serial,
                                  std::function<void()> on_meeting) {
  state_->watch_commits(until, ignored_tree_serial, std::move(on_meeting));
}
Lsn ChangeDecoder::position() const { return state_->position(); }
Lsn ChangeDecoder::timeline_start() const { return state_->timeline_start(); }
Lsn ChangeDecoder::restart_for(Lsn confirmed) const { return state_->restart_for(confirmed); }

}  // namespace tideline::changes
