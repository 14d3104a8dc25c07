#include "changes/subscriber/incoming.h"

#include <bit>

#include "sql/error.h"

namespace tideline::changes::incoming {
namespace {

void require(bool condition) {
  if (!condition)
    throw sql::SqlError(sql::sqlstate::kProtocolViolation, "the publisher sent a malformed message");
}

class MessageReader {
 public:
  explicit MessageReader(ByteView bytes) : in_(bytes) {}

  Message read() {
    const char kind = number<char>();
    Message message{position()};
    if (kind == 'k') {
      message.sent_at = number<std::int64_t>();
      message.content = Keepalive{number<char>() != 0};
    } else {
      require(kind == 'w');
      position();
      message.sent_at = number<std::int64_t>();
      message.content = content();
    }
    require(in_.finished());
    return message;
  }

 private:
  template <class T>
  T number() {
    const T value = in_.get<T>();
    require(in_.ok());
    return std::byteswap(value);
  }
  Lsn position() { return Lsn(number<std::uint64_t>()); }
  std::string text() {
    std::string value(in_.get_raw(in_.rest().find('\0')));
    number<char>();
    return value;
  }

  decltype(Message::content) content() {
    switch (const char kind = number<char>()) {
      case 'B': {
        const Lsn commit = position();
        Begin begin = Begin::of(commit, number<std::int64_t>());
        begin.id = number<std::uint32_t>();
        return begin;
      }
      case 'C':
        in_.get_raw(1 + sizeof(Lsn));  // Flags, and the start of its record.
        return Commit{position(), number<std::int64_t>()};
      case 'R':
        return relation();
      case 'T':
        return truncation();
      case 'Y':
      case 'O':
        in_.get_raw(in_.rest().size());
        return Remark();
      default:
        return row_change(kind);
    }
  }

  Relation relation() {
    Relation read{number<std::uint32_t>(), text(), text()};
    read.has_full_identity = number<char>() == 'f';
    for (auto left = number<std::uint16_t>(); left > 0; --left) {
      read.in_identity.push_back((number<std::uint8_t>() & 1) != 0);
      read.columns.push_back(text());
      number<std::uint64_t>();  // Its type and modifier.
    }
    return read;
  }

  Truncation truncation() {
    auto left = number<std::uint32_t>();
    Truncation read{.restarts_identity = (number<std::uint8_t>() & 2) != 0};
    for (; left > 0; --left) read.relations.push_back(number<std::uint32_t>());
    return read;
  }

  RowChange row_change(char action) {
    require(action == RowChange::kInsert || action == RowChange::kUpdate || action == RowChange::kDelete);
    RowChange change{static_cast<RowChange::Action>(action), number<std::uint32_t>()};
    char part = number<char>();
    if (action != RowChange::kInsert && (part == 'K' || part == 'O')) {
      change.before = row();
      if (action == RowChange::kDelete) return change;
      part = number<char>();
    }
    require(part == 'N' && action != RowChange::kDelete);
    change.after = row();
    return change;
  }

  std::vector<Field> row() {
    const auto count = number<std::uint16_t>();
    require(count <= in_.rest().size());
    std::vector<Field> fields(count);
    for (Field& field : fields) {
      field.kind = static_cast<Field::Kind>(number<char>());
      if (field.kind == Field::kNull || field.kind == Field::kUnchanged) continue;
      require(field.kind == Field::kText || field.kind == Field::kBinary);
      field.bytes = in_.get_raw(number<std::uint32_t>());
    }
    return fields;
  }

  Decoder in_;
};

}  // namespace

Message parse(ByteView bytes) { return MessageReader(bytes).read(); }

}  // namespace tideline::changes::incoming
