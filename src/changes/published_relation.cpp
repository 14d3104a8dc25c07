#include "changes/published_relation.h"

#include <algorithm>

#include "changes/message.h"

namespace tideline::changes {

namespace action = sql::action;

PublishedRelation::PublishedRelation(sql::TableDescription description, const sql::FormatContext& format,
                                     const DecoderOptions& options)
    : description_(std::move(description)),
      binary_(options.binary),
      old_columns_(noted_old_columns(table_)),
      old_row_(table_.columns.size()),
      new_row_(table_.columns.size()) {
  FormatContext::operator=(format);
  if (const sql::Index* key = table_.primary_key())
    key_decoder_ = {key->parts, std::vector<bool>(table_.columns.size(), true)};
  const auto is_wanted = [&](const sql::Publication& publication) {
    return std::ranges::count(options.publications, publication.name) > 0;
  };
  const auto levels_up = [&](const sql::Publication& publication) {
    const auto found = description_.outlets.find(publication.oid);
    return found != description_.outlets.end() ? found->second.levels_up : 0;
  };
  for (const sql::Publication& publication : description_.publications) {
    if (!is_wanted(publication)) continue;
    actions_ |= publication.actions;
    if (levels_up(publication) > outlet_.levels_up) outlet_ = description_.outlets.at(publication.oid);
  }
  // Only the truncation of the parent itself empties what the consumer has.
  if (outlet_.levels_up > 0) actions_ &= action::kAll - action::kTruncate;

  bool is_first = true;
  sql::Actions filtered = 0;
  for (const sql::Publication& publication : description_.publications) {
    if (!is_wanted(publication) || levels_up(publication) < outlet_.levels_up) continue;
    const sql::Membership& share = *publication.listing_of(table_);
    if (std::exchange(is_first, false)) columns_ = published_columns(table_, share);
    if (columns_ != published_columns(table_, share)) {
      throw sql::SqlError(sql::sqlstate::kFeatureNotSupported,
                          "cannot use different column lists for table \"{}.{}\" in different publications",
                          description_.schema, table_.name);
    }
    if (share.filter) {
      filters_.emplace_back(publication.actions, share.filter.folded);
      filtered |= publication.actions;
    } else {
      unfiltered_ |= publication.actions;
    }
  }
  // An action that only a lower publication has is sent whole: only the topmost ones' filters count.
  unfiltered_ |= action::kAll - filtered;
}

std::size_t PublishedRelation::memory_bytes() const {
  constexpr std::size_t kLabelBytes = 160;
  std::size_t bytes = sizeof *this + (table_.columns.size() + description_.publications.size()) * kKiB;
  for (const auto& [oid, type] : description_.types) bytes += type.labels.size() * kLabelBytes;
  return bytes;
}

std::vector<Bytes> PublishedRelation::introduction() const {
  std::vector<Bytes> messages;
  introduce(outlet_, messages);
  // As in PostgreSQL. Nothing else tells the consumer the identity of the partition's rows.
  if (outlet_.levels_up > 0) introduce(own_outlet(), messages);
  return messages;
}

PublishedRelation::Outlet PublishedRelation::own_outlet() const {
  return {0, table_.oid, description_.schema, table_.name, table_.replica_identity, identity_columns(table_)};
}

void PublishedRelation::introduce(const Outlet& outlet, std::vector<Bytes>& messages) const {
  Bytes relation;
  put_fields(relation, 'R', outlet.oid, outlet.schema, outlet.name,
             std::to_underlying(outlet.replica_identity), static_cast<std::uint16_t>(columns_.size()));
  const std::vector<std::uint16_t>& identity = outlet.identity_columns;
  for (const std::uint16_t index : columns_) {
    const sql::Column& column = table_.columns[index];
    const sql::Type type = column.domain != 0 ? sql::TypeId{column.domain} : column.type;
    put_fields(relation, static_cast<std::uint8_t>(std::ranges::binary_search(identity, index)), column.name,
               sql::shown_oid(type.id), type.modifier);
    if (const auto found = description_.types.find(type.oid()); found != description_.types.end())
      put_fields(messages.emplace_back(), 'Y', sql::shown_oid(type.id), found->second.schema,
                 found->second.name);
  }
  messages.push_back(std::move(relation));
}

void PublishedRelation::write_label(sql::TypeId type, std::int64_t rank, Bytes& out) const {
  const auto& labels = description_.types.at(std::to_underlying(type)).labels;
  const auto found = labels.find(rank);
  if (found == labels.end())
    throw sql::SqlError(sql::sqlstate::kDataCorrupted, "a row of \"{}\" has an unknown label", table_.name);
  out += found->second;
}

bool PublishedRelation::decode_old_row(const sql::RowNote& note) {
  if (old_columns_.empty()) {
    const ByteView key = note.action == action::kDelete ? note.key : note.old_row;
    if (!key.empty()) key_decoder_.decode(key, old_row_.data(), arena_);
    return !key.empty();
  }
  bool is_needed = note.action == action::kDelete || table_.replica_identity == sql::ReplicaIdentity::kFull;
  Decoder in(note.old_row);
  for (const std::uint16_t column : old_columns_) {
    old_row_[column] = sql::unpack_value(in);
    is_needed = is_needed || !identical(old_row_[column], new_row_[column]);
  }
  return is_needed;
}

bool PublishedRelation::passes(sql::Actions action, const Row& row) {
  if ((unfiltered_ & action) != 0) return true;
  sql::EvalContext context{this, &arena_, row.data()};
  return std::ranges::any_of(filters_, [&](const auto& filter) {
    return (filter.first & action) != 0 && filter.second->evaluate(context).is_true();
  });
}

void PublishedRelation::write_tuple(char kind, const Row& row, Bytes& message, std::size_t most_bytes) {
  const sql::Override limit(most_text_bytes, most_bytes);  // Not for filters, which need whole texts.
  put_fields(message, kind, static_cast<std::uint16_t>(columns_.size()));
  const std::array<char, 5> format_and_length{binary_ ? 'b' : 't'};
  const auto write = binary_ ? sql::write_binary : sql::write_text;
  for (const std::uint16_t column : columns_) {
    if (message.size() > most_bytes) return;
    if (row[column].is_null()) {
      message += 'n';
      continue;
    }
    message += view_of(format_and_length);
    const std::size_t start = message.size();
    write(table_.columns[column].type.id, row[column], *this, message);
    const auto length = static_cast<std::uint32_t>(message.size() - start);
    store(&message[start - sizeof length], std::byteswap(length));
  }
}

bool PublishedRelation::write_row(const sql::RowNote& note, Bytes& message, std::size_t most_bytes) {
  bool shows_new = note.action != action::kDelete;
  if (shows_new) {
    key_decoder_.decode(note.key, new_row_.data(), arena_);
    table_.codec.decode(note.value, new_row_);
    shows_new = passes(note.action, new_row_);
  }
  const bool has_old = note.action != action::kInsert && decode_old_row(note);
  const bool shows_old = has_old && passes(note.action, old_row_);

  // An update that takes a row across the filter is an insertion or a deletion to the consumer.
  char kind = 'U';
  if (note.action == action::kInsert || has_old != shows_old) kind = 'I';
  if (!shows_new) kind = 'D';
  message.clear();
  put_fields(message, kind, oid());
  if (shows_old)
    write_tuple(table_.replica_identity == sql::ReplicaIdentity::kFull ? 'O' : 'K', old_row_, message,
                most_bytes);
  if (shows_new) write_tuple('N', new_row_, message, most_bytes);
  arena_.reset();
  return shows_old || shows_new;
}

}  // namespace tideline::changes
