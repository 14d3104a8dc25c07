#include "sql/parser/same_syntax.h"

#include <algorithm>

#include "base/bytes.h"

namespace tideline::sql {
namespace {

bool same_value(ProtobufCType type, const char* left, const char* right, const NodeJudge& judge) {
  if (type == PROTOBUF_C_TYPE_MESSAGE || type == PROTOBUF_C_TYPE_STRING) {
    const void* one = load<const void*>(left);
    const void* other = load<const void*>(right);
    if (one == nullptr || other == nullptr) return one == other;
    if (type == PROTOBUF_C_TYPE_STRING)
      return std::string_view(static_cast<const char*>(one)) == static_cast<const char*>(other);
    return same_syntax(*static_cast<const ProtobufCMessage*>(one),
                       *static_cast<const ProtobufCMessage*>(other), judge);
  }
  const bool is_wide =
      type == PROTOBUF_C_TYPE_INT64 || type == PROTOBUF_C_TYPE_UINT64 || type == PROTOBUF_C_TYPE_DOUBLE;
  return std::equal(left, left + (is_wide ? sizeof(std::int64_t) : sizeof(std::int32_t)), right);
}

}  // namespace

bool same_syntax(const ProtobufCMessage& left, const ProtobufCMessage& right, const NodeJudge& judge) {
  if (left.descriptor != right.descriptor) return false;
  const char* one = reinterpret_cast<const char*>(&left);
  const char* other = reinterpret_cast<const char*>(&right);
  const auto same_field = [&](const ProtobufCFieldDescriptor& field) {
    if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) != 0) {
      const auto chosen = load<std::uint32_t>(one + field.quantifier_offset);
      if (chosen != load<std::uint32_t>(other + field.quantifier_offset)) return false;
      if (chosen != field.id) return true;
    }
    if (field.label != PROTOBUF_C_LABEL_REPEATED) {
      return std::string_view(field.name) == "location" ||
             same_value(field.type, one + field.offset, other + field.offset, judge);
    }
    const auto count = load<std::size_t>(one + field.quantifier_offset);
    bool same = count == load<std::size_t>(other + field.quantifier_offset);
    // The parser makes lists only of nodes.
    for (std::size_t at = 0; same && at < count * sizeof(void*); at += sizeof(void*)) {
      same = same_value(field.type, load<const char*>(one + field.offset) + at,
                        load<const char*>(other + field.offset) + at, judge);
    }
    return same;
  };
  if (left.descriptor != &pg_query__node__descriptor)
    return std::ranges::all_of(std::span(left.descriptor->fields, left.descriptor->n_fields), same_field);
  const Node& first = *reinterpret_cast<const Node*>(&left);
  const Node& second = *reinterpret_cast<const Node*>(&right);
  if (first.node_case != second.node_case) return false;
  if (const std::optional<bool> verdict = judge(first, second)) return *verdict;
  const auto* field = protobuf_c_message_descriptor_get_field(left.descriptor, first.node_case);
  return field == nullptr || same_field(*field);
}

}  // namespace tideline::sql
