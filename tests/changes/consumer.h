// Decodes a test node's log, and shows pgoutput's messages as text.
#pragma once

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include "changes/change_decoder.h"
#include "sql/engine_fixture.h"
#include "sql/session/connection.h"

namespace tideline::changes_test {

using sql_test::TestNode;
using sql_test::TestSession;
using Tuple = std::vector<std::string>;

struct Message {
  char kind = 0;
  Lsn position;
  std::vector<std::string> tables;
  Tuple old_row;
  Tuple new_row;  // Of a Relation, the names of its columns.

  // Such as "U t 1|NULL > 2|a".
  [[nodiscard]] std::string text() const {
    std::string all(1, kind);
    if (!tables.empty()) all += fmt::format(" {}", fmt::join(tables, ","));
    if (!old_row.empty()) all += fmt::format(" {}{}", fmt::join(old_row, "|"), kind == 'U' ? " >" : "");
    if (!new_row.empty()) all += fmt::format(" {}", fmt::join(new_row, "|"));
    return all;
  }
};

class Consumer {
 public:
  Consumer(TestNode& node, changes::DecoderOptions options)
      : node_(node), session_(node), decoder_(runtime().services, runtime(), std::move(options)) {}

  [[nodiscard]] const changes::ChangeDecoder& decoder() const { return decoder_; }

  // Decodes the records that end by `limit`, a few at a time.
  std::vector<Message> read_until(Lsn limit) {
    CHECK(node_.storage.log->flushed().wait(node_.storage.log->end()));
    std::vector<Message> messages;
    for (std::size_t step = 20 * kKiB;;) {
      const Lsn from = decoder_.position();
      const std::size_t size =
          tideline::must(node_.storage.log->read(from, std::min(limit, from + step), buffer_.span()));
      if (size == 0 && from + step >= limit) return messages;
      if (size == 0) step *= 2;
      decoder_.feed({buffer_.data(), size},
                    [&](Lsn position, ByteView message) { messages.push_back(parse(position, message)); });
    }
  }

  // All that is new, joined by "; ".
  std::string read() {
    std::vector<std::string> texts;
    for (const Message& message : read_until(node_.storage.log->end())) texts.push_back(message.text());
    return fmt::format("{}", fmt::join(texts, "; "));
  }

 private:
  [[nodiscard]] sql::Runtime& runtime() const {
    return dynamic_cast<sql::Connection&>(*session_.session).runtime();
  }

  static std::uint32_t get_number(Decoder& in) { return std::byteswap(in.get<std::uint32_t>()); }
  static std::string get_text(Decoder& in) {
    const ByteView text = in.get_raw(in.rest().find('\0'));
    in.get<char>();
    return std::string(text);
  }
  static Tuple get_tuple(Decoder& in) {
    Tuple tuple(std::byteswap(in.get<std::uint16_t>()));
    for (std::string& value : tuple) value = in.get<char>() == 'n' ? "NULL" : in.get_raw(get_number(in));
    return tuple;
  }

  void parse_relation(Decoder& in, Message& message) {
    std::string& name = names_[get_number(in)];
    get_text(in);
    message.tables = {name = get_text(in)};
    in.get<char>();
    message.new_row.resize(std::byteswap(in.get<std::uint16_t>()));
    for (std::string& column : message.new_row) {
      in.get<char>();
      column = get_text(in);
      in.get<std::uint64_t>();
    }
  }

  Message parse(Lsn position, ByteView bytes) {
    Decoder in(bytes);
    Message message{in.get<char>(), position};
    if (message.kind == 'B' || message.kind == 'C' || message.kind == 'Y') return message;
    if (message.kind == 'R') {
      parse_relation(in, message);
    } else if (message.kind == 'T') {
      message.tables.resize(get_number(in));
      in.get<char>();
      for (std::string& table : message.tables) table = names_.at(get_number(in));
    } else {
      message.tables = {names_.at(get_number(in))};
      while (!in.rest().empty()) {
        Tuple& row = in.get<char>() == 'N' ? message.new_row : message.old_row;
        row = get_tuple(in);
      }
    }
    CHECK(in.finished());
    return message;
  }

  TestNode& node_;
  TestSession session_;
  changes::ChangeDecoder decoder_;
  AlignedBuffer buffer_{kMiB};
  std::map<std::uint32_t, std::string> names_;
};

}  // namespace tideline::changes_test
