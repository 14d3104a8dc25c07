// A committed transaction's notes as pgoutput's messages.
#pragma once

#include <unordered_map>

#include "changes/note_stream.h"
#include "changes/published_relation.h"

namespace tideline::changes {

// One for each connection, since it remembers which tables the consumer knows.
class Pgoutput {
 public:
  Pgoutput(txn::Database& database, const sql::FormatContext& format, const DecoderOptions& options)
      : database_(database), format_(format), options_(options) {}

  // Sends nothing if no change is for this consumer.
  void send(NoteStream& notes, const Record& commit, const CommitPayload& payload, const MessageSink& sink);

 private:
  // Valid until the next call.
  PublishedRelation& relation_of(std::uint64_t description);
  bool may_be_wanted(ByteView head);
  // These fill `message_`, and add to `introductions_` what must go before it. False if there is no message.
  bool write_row(ByteView note, ByteView large_value, std::size_t most_bytes);
  bool write_truncation(ByteView note);
  bool write_message(ByteView note);
  bool write(const NoteStream& notes, const NoteStream::Note& note, std::size_t most_bytes);
  bool write_in_turn(const NoteStream& notes, NoteStream::Note note);
  void introduce(const PublishedRelation& relation, std::uint64_t description);
  void drop_message();

  txn::Database& database_;
  sql::FormatContext format_;
  const DecoderOptions& options_;
  std::unordered_map<std::uint64_t, PublishedRelation> relations_;  // By description.
  std::unordered_map<sql::Oid, std::uint64_t> introduced_;          // The last description of each table.
  std::vector<Bytes> introductions_;
  std::size_t relations_bytes_ = 0;
  StreamCharge relations_charge_{options_.account};
  StreamCharge message_charge_{options_.account};
  Bytes message_;
  Bytes bracket_;  // Begin or Commit.
};

}  // namespace tideline::changes
