#include "changes/pgoutput.h"

#include "changes/message.h"
#include "changes/origin_note.h"
#include "sql/system/transaction_functions.h"
#include "sql/types/datetime.h"

namespace tideline::changes {
namespace {

constexpr std::size_t kMostRelations = 4096;
constexpr std::size_t kMostKeptBytes = kMiB;

}  // namespace

PublishedRelation& Pgoutput::relation_of(std::uint64_t description) {
  if (const auto found = relations_.find(description); found != relations_.end()) return found->second;
  if (relations_.size() == kMostRelations) {
    relations_.clear();
    introduced_.clear();
  }
  return relations_.try_emplace(description, sql::load_description(database_, description), format_, options_)
      .first->second;
}

void Pgoutput::introduce(const PublishedRelation& relation, std::uint64_t description) {
  if (std::exchange(introduced_[relation.oid()], description) != description)
    std::ranges::move(relation.introduction(), std::back_inserter(introductions_));
}

bool Pgoutput::write_row(const NoteStream::Note& note) {
  Decoder in(note.bytes);
  const auto flags = in.get<sql::Actions>();
  const auto description = in.get<std::uint64_t>();
  const sql::RowNote row{static_cast<sql::Actions>(flags & sql::action::kAll), in.get_sized(), in.get_sized(),
                         (flags & sql::RowNote::kValueIsLarge) != 0 ? note.large_value : in.rest()};
  PublishedRelation& relation = relation_of(description);
  if (!relation.publishes(row.action) || !relation.write_row(row, message_)) return false;
  introduce(relation, description);
  return true;
}

bool Pgoutput::write_truncation(ByteView note) {
  Decoder in(note.substr(sizeof(sql::Actions)));
  const auto options = in.get<std::uint8_t>();
  Bytes tables;
  while (!in.rest().empty()) {
    const auto description = in.get<std::uint64_t>();
    const PublishedRelation& relation = relation_of(description);
    if (!relation.publishes(sql::action::kTruncate)) continue;
    introduce(relation, description);
    put_fields(tables, relation.oid());
  }
  message_.clear();
  put_fields(message_, 'T', static_cast<std::uint32_t>(tables.size() / sizeof(sql::Oid)), options);
  message_ += tables;
  return !tables.empty();
}

bool Pgoutput::write_message(ByteView note) {
  if (!options_.messages) return false;
  Decoder in(note);
  const auto transactional = static_cast<char>(in.get<std::uint8_t>() == sql::kMessageNote);
  const auto position = in.get<Lsn>();
  const ByteView prefix = in.get_sized();
  message_.clear();
  put_fields(message_, 'M', transactional, position.offset(), prefix,
             static_cast<std::uint32_t>(in.rest().size()));
  message_ += in.rest();
  return true;
}

bool Pgoutput::write(const NoteStream::Note& note) {
  const auto kind = Decoder(note.bytes).get<sql::Actions>();
  if (kind == sql::kMessageNote || kind == sql::kLoneMessageNote) return write_message(note.bytes);
  return kind == sql::action::kTruncate ? write_truncation(note.bytes) : write_row(note);
}

void Pgoutput::send(NoteStream& notes, const Record& commit, const CommitPayload& payload,
                    const MessageSink& sink) {
  const std::uint64_t start = commit.start.bytes_since(Lsn());
  const std::int64_t time = sql::timestamp_of(payload.time);
  const auto send_bracket = [&](Lsn position, const auto&... fields) {
    bracket_.clear();
    put_fields(bracket_, fields...);
    sink(position, bracket_);
  };
  const auto xid = static_cast<std::uint32_t>(sql::xid8_of(txn::TransactionId{payload.transaction}));
  bool has_begun = false;
  while (const std::optional<NoteStream::Note> note = notes.next()) {
    if (options_.only_own && note->bytes == bytes_of(kOriginNote)) return;
    if (!write(*note)) continue;
    if (note->bytes[0] == sql::kLoneMessageNote) {
      sink(commit.end, message_);
      continue;
    }
    if (!std::exchange(has_begun, true)) send_bracket(note->position, 'B', start, time, xid);
    for (const Bytes& introduction : introductions_) sink(note->position, introduction);
    introductions_.clear();
    sink(note->position, message_);
  }
  if (has_begun) send_bracket(commit.end, 'C', std::uint8_t{0}, start, commit.end.bytes_since(Lsn()), time);
  if (message_.capacity() > kMostKeptBytes) Bytes().swap(message_);
}

}  // namespace tideline::changes
