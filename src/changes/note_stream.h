// One open transaction's notes (txn/notes.h), in memory or in a temporary file.
#pragma once

#include <optional>

#include "sql/spill/workspace.h"
#include "txn/notes.h"

namespace tideline::changes {

class NoteStream {
 public:
  static constexpr std::size_t kHeadBytes = 16;

  struct Extent {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
  };
  struct Note {
    Lsn position;   // Within the record that holds it, so no two have the same.
    ByteView head;  // Its first kHeadBytes.
    Extent whole;
    Extent large_value;  // The last before it.
  };

  explicit NoteStream(Lsn first_record) : first_record_(first_record) {}

  [[nodiscard]] Lsn first_record() const { return first_record_; }
  // False if it began before the log that has been read.
  [[nodiscard]] bool is_whole() const { return is_whole_; }
  [[nodiscard]] std::size_t memory_bytes() const { return newest_.capacity(); }

  void add(const txn::NotePiece& piece, const Record& record);
  void spill(sql::Workspace& workspace);

  // After the last add(). The note lasts until the next call.
  [[nodiscard]] std::optional<Note> next();
  // What is not in memory goes into `buffer`. Valid until the next note.
  [[nodiscard]] ByteView read(Extent extent, Bytes& buffer) const;

 private:
  [[nodiscard]] std::uint64_t size() const { return file_bytes_ + newest_.size(); }
  // So many from `read_` on, or all that are left.
  ByteView peek(std::size_t bytes);

  Lsn first_record_;
  bool is_whole_ = true;
  std::unique_ptr<sql::TemporaryFile> file_;
  std::uint64_t file_bytes_ = 0;
  Bytes newest_;  // What follows those.

  std::uint64_t read_ = 0;
  Lsn read_position_;
  Bytes window_;
  std::uint64_t window_start_ = 0;
  Extent large_value_;
};

}  // namespace tideline::changes
