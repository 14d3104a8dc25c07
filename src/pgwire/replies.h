// Encodes what the server sends, into a buffer that holds whole messages.
#pragma once

#include <array>
#include <span>
#include <string>

#include "sql/session.h"

namespace tideline::pgwire {

// Appends one message, whose length is filled in when this goes out of scope.
class MessageWriter {
 public:
  MessageWriter(Bytes& out, char type) : out_(out), length_at_(out.size() + 1) {
    const std::array<char, 5> header = {type};
    out.append(header.data(), header.size());
  }
  MessageWriter(const MessageWriter&) = delete;
  MessageWriter& operator=(const MessageWriter&) = delete;
  ~MessageWriter() {
    store(&out_[length_at_], std::byteswap(static_cast<std::uint32_t>(out_.size() - length_at_)));
  }

  MessageWriter& bytes(ByteView value) {
    out_.append(value);
    return *this;
  }
  MessageWriter& byte(char value) {
    out_.push_back(value);
    return *this;
  }
  MessageWriter& int16(std::integral auto value) {
    return bytes(bytes_of(std::byteswap(static_cast<std::uint16_t>(value))));
  }
  MessageWriter& int32(std::integral auto value) {
    return bytes(bytes_of(std::byteswap(static_cast<std::uint32_t>(value))));
  }
  // Stops at a zero byte, after which the rest would pass for further fields.
  MessageWriter& text(std::string_view value) { return bytes(value.substr(0, value.find('\0'))).byte('\0'); }

 private:
  Bytes& out_;
  std::size_t length_at_;
};

enum class AuthenticationStep : std::uint8_t { kOk = 0, kMechanisms = 10, kChallenge = 11, kProof = 12 };

class Replies {
 public:
  void authentication(AuthenticationStep step, ByteView data = {});
  void negotiate_version(std::span<const std::string> unknown_extensions);
  void cancel_key(std::uint32_t session, std::uint32_t secret) { message('K').int32(session).int32(secret); }
  void parameter_status(std::string_view name, std::string_view value) {
    message('S').text(name).text(value);
  }
  void ready(sql::TransactionStatus status) { message('Z').byte(static_cast<char>(status)); }
  void error(const sql::Diagnostic& error) { diagnostic('E', error); }
  void notice(const sql::Diagnostic& notice) { diagnostic('N', notice); }
  void notification(const sql::Notification& sent) {
    message('A').int32(sent.sender).text(sent.channel).text(sent.payload);
  }

  void parse_complete() { message('1'); }
  void bind_complete() { message('2'); }
  void close_complete() { message('3'); }
  void parameter_description(std::span<const std::uint32_t> types);
  void row_description(std::span<const sql::ColumnDescription> columns);
  void no_data() { message('n'); }
  void data_row(ByteView body) { message('D').bytes(body); }
  void portal_suspended() { message('s'); }
  void command_complete(std::string_view tag) { message('C').text(tag); }
  void empty_query() { message('I'); }

  void copy_in_start(sql::WireFormat format, std::size_t columns) { copy_start('G', format, columns); }
  void copy_out_start(sql::WireFormat format, std::size_t columns) { copy_start('H', format, columns); }
  void copy_both_start() { copy_start('W', sql::WireFormat::kText, 0); }
  void copy_data(ByteView data) { message('d').bytes(data); }
  void copy_done() { message('c'); }

  [[nodiscard]] ByteView bytes() const { return out_; }
  // Keeps a buffer of ordinary size for reuse.
  void clear();

 private:
  MessageWriter message(char type) { return {out_, type}; }
  void diagnostic(char type, const sql::Diagnostic& diagnostic);
  void copy_start(char type, sql::WireFormat format, std::size_t columns);

  Bytes out_;
};

}  // namespace tideline::pgwire
