#include "changes/pgoutput.h"

#include "changes/message.h"
#include "changes/origin_note.h"
#include "sql/system/transaction_functions.h"
#include "sql/types/datetime.h"

namespace tideline::changes {
namespace {

constexpr std::size_t kMostRelations = 4096;
constexpr std::size_t kMostKeptBytes = 256 * kKiB;
constexpr std::size_t kCopiesOfMessage =
    3;  // Here, with the stream's header, and in the connection's buffer.

bool is_message(sql::Actions kind) { return kind == sql::kMessageNote || kind == sql::kLoneMessageNote; }

}  // namespace

PublishedRelation& Pgoutput::relation_of(std::uint64_t description) {
  if (const auto found = relations_.find(description); found != relations_.end()) return found->second;
  PublishedRelation& added =
      relations_.try_emplace(description, sql::load_description(database_, description), format_, options_)
          .first->second;
  relations_bytes_ += added.memory_bytes();
  if (introduced_.size() >= kMostRelations) introduced_.clear();
  if (relations_.size() > kMostRelations || !relations_charge_.try_resize(relations_bytes_)) {
    std::erase_if(relations_, [&](const auto& entry) { return entry.first != description; });
    relations_bytes_ = added.memory_bytes();
    relations_charge_.release();
  }
  return added;
}

bool Pgoutput::may_be_wanted(ByteView head) {
  Decoder in(head);
  const auto kind = in.get<sql::Actions>();
  if (is_message(kind)) return options_.messages;
  return kind == sql::action::kTruncate ||
         relation_of(in.get<std::uint64_t>()).publishes(kind & sql::action::kAll);
}

void Pgoutput::introduce(const PublishedRelation& relation, std::uint64_t description) {
  if (std::exchange(introduced_[relation.oid()], description) != description)
    std::ranges::move(relation.introduction(), std::back_inserter(introductions_));
}

bool Pgoutput::write_row(ByteView note, ByteView large_value, std::size_t most_bytes) {
  Decoder in(note);
  const auto flags = in.get<sql::Actions>();
  const auto description = in.get<std::uint64_t>();
  const sql::RowNote row{static_cast<sql::Actions>(flags & sql::action::kAll), in.get_sized(), in.get_sized(),
                         (flags & sql::RowNote::kValueIsLarge) != 0 ? large_value : in.rest()};
  PublishedRelation& relation = relation_of(description);
  if (!relation.write_row(row, message_, most_bytes)) return false;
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

bool Pgoutput::write(const NoteStream& notes, const NoteStream::Note& note, std::size_t most_bytes) {
  Bytes buffer;
  Bytes value_buffer;
  const ByteView whole = notes.read(note.whole, buffer);
  const auto kind = Decoder(whole).get<sql::Actions>();
  if (is_message(kind)) return write_message(whole);
  if (kind == sql::action::kTruncate) return write_truncation(whole);
  return write_row(whole, notes.read(note.large_value, value_buffer), most_bytes);
}

// A row's text can be many times its size, which only writing it shows. Nothing is held during a wait.
bool Pgoutput::write_in_turn(const NoteStream& notes, NoteStream::Note note) {
  if ((Decoder(note.head).get<sql::Actions>() & sql::RowNote::kValueIsLarge) == 0) note.large_value = {};
  const std::size_t noted_bytes = note.whole.size + note.large_value.size;
  for (std::size_t most_bytes = 2 * noted_bytes + 64 * kKiB;;) {
    message_charge_.await(noted_bytes + kCopiesOfMessage * most_bytes);
    message_.clear();
    const bool is_wanted = write(notes, note, most_bytes);
    if (message_.size() <= most_bytes) return is_wanted;
    most_bytes = 2 * message_.size();
    drop_message();
  }
}

void Pgoutput::drop_message() {
  if (message_.capacity() > kMostKeptBytes) Bytes().swap(message_);
  message_charge_.release();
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
  for (; const std::optional<NoteStream::Note> note = notes.next(); drop_message()) {
    if (options_.only_own && note->head == bytes_of(kOriginNote)) return;
    if (!may_be_wanted(note->head) || !write_in_turn(notes, *note)) {
      drop_message();
      options_.on_left_out();
      continue;
    }
    if (note->head[0] == sql::kLoneMessageNote) {
      sink(commit.end, message_);
      continue;
    }
    if (!std::exchange(has_begun, true)) send_bracket(note->position, 'B', start, time, xid);
    for (const Bytes& introduction : introductions_) sink(note->position, introduction);
    introductions_.clear();
    sink(note->position, message_);
  }
  if (has_begun) send_bracket(commit.end, 'C', std::uint8_t{0}, start, commit.end.bytes_since(Lsn()), time);
}

}  // namespace tideline::changes
