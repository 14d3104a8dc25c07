#include "changes/note_stream.h"

#include "tree/large.h"

namespace tideline::changes {
namespace {

constexpr std::size_t kWindowBytes = 256 * kKiB;
constexpr std::size_t kLongestEntryHead = 11;

sql::SqlError malformed() { return {sql::sqlstate::kDataCorrupted, "a transaction's notes are malformed"}; }

}  // namespace

void NoteStream::add(const txn::NotePiece& piece, const Record& record) {
  is_whole_ = piece.offset <= size();
  if (!is_whole_) return;
  file_bytes_ = std::min(file_bytes_, piece.offset);
  newest_.resize(piece.offset - file_bytes_);
  if (piece.kind == txn::NotePiece::Kind::kAfterPlace)
    Encoder(newest_).put(txn::NoteEntry::kPlace).put(record.start);
  newest_ += piece.bytes;
  if (piece.page_bytes > 0) sql::must(append_logged_page(record.edits, piece.page_bytes, newest_));
}

void NoteStream::spill(sql::Workspace& workspace) {
  workspace.require_disk_space();
  if (!file_) file_ = std::make_unique<sql::TemporaryFile>(workspace);
  sql::must((*file_)->write_at(file_bytes_, newest_));
  file_bytes_ += newest_.size();
  Bytes().swap(newest_);
}

ByteView NoteStream::peek(std::size_t bytes) {
  if (read_ >= file_bytes_) return ByteView(newest_).substr(read_ - file_bytes_, bytes);
  if (read_ + bytes > window_start_ + window_.size()) {
    const std::size_t wanted = std::max(bytes, kWindowBytes);
    window_start_ = read_;
    window_.resize(std::min(wanted, file_bytes_ - read_));
    if (sql::must((*file_)->read_at(read_, window_)) != window_.size()) throw malformed();
    window_.append(newest_, 0, wanted - window_.size());
  }
  return ByteView(window_).substr(read_ - window_start_, bytes);
}

std::optional<NoteStream::Note> NoteStream::next() {
  while (read_ < size()) {
    const ByteView head = peek(kLongestEntryHead + kHeadBytes);
    Decoder in(head);
    const auto entry = in.get<txn::NoteEntry>();
    if (entry == txn::NoteEntry::kPlace) read_position_ = in.get<Lsn>();
    const std::uint64_t length = entry == txn::NoteEntry::kPlace ? 0 : in.get_varint();
    read_ += head.size() - in.rest().size();
    if (!in.ok() || length > size() - read_) throw malformed();
    const Extent extent{read_, length};
    read_ += length;
    if (entry == txn::NoteEntry::kLargeValue) large_value_ = extent;
    if (entry != txn::NoteEntry::kNote) continue;
    read_position_ = read_position_ + 1;
    return Note{read_position_, in.rest().substr(0, std::min(length, kHeadBytes)), extent, large_value_};
  }
  return std::nullopt;
}

ByteView NoteStream::read(Extent extent, Bytes& buffer) const {
  const auto [offset, size] = extent;
  if (offset >= file_bytes_) return ByteView(newest_).substr(offset - file_bytes_, size);
  if (offset >= window_start_ && offset + size <= window_start_ + window_.size())
    return ByteView(window_).substr(offset - window_start_, size);
  buffer.reserve(size);
  buffer.resize(std::min(size, file_bytes_ - offset));
  if (sql::must((*file_)->read_at(offset, buffer)) != buffer.size()) throw malformed();
  return buffer.append(newest_, 0, size - buffer.size());
}

}  // namespace tideline::changes
