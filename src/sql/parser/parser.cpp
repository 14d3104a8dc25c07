#include "sql/parser/parser.h"

#include <pg_query.h>

#include <csignal>
#include <cstdlib>
#include <cstring>

#include <algorithm>
#include <utility>
#include "base/bytes.h"
#include "runtime/task.h"
#include "sql/error.h"
#include "sql/parser/tokens.h"
#include "sql/types/text.h"

// NOLINTBEGIN(readability-identifier-naming): the library's names.
extern "C" {
extern __thread std::sig_atomic_t pg_query_initialized;
void MemoryContextInit();
void SetDatabaseEncoding(int encoding);
int plpgsql_recognize_err_condition(const char* name, bool allow_sqlstate);
}
// NOLINTEND(readability-identifier-naming)

namespace tideline::sql {
namespace {

// The library's own set-up takes a new pthread key for each thread and never returns it, so after
// a thousand connections the process would have none. This does the same work without one.
struct ParserThread {
  ParserThread() {
    constexpr int kUtf8 = 6;
    pg_query_initialized = 1;
    MemoryContextInit();
    SetDatabaseEncoding(kUtf8);
  }
  ParserThread(const ParserThread&) = delete;
  ParserThread& operator=(const ParserThread&) = delete;
  ~ParserThread() { pg_query_exit(); }
};

void prepare_thread() { thread_local const ParserThread parser_thread; }

// Copies a tree out of the library's memory. Serializing and parsing it again, which is what the
// library offers, takes longer than the grammar does and is quadratic in the depth.
class TreeCopier {
 public:
  explicit TreeCopier(std::pmr::memory_resource& memory) : memory_(memory) {}

  void take(const PgQuery__ParseResult& result) {
    for (const PgQuery__RawStmt* raw : std::span(result.stmts, result.n_stmts)) {
      statements.push_back(reinterpret_cast<const Node*>(copy_message(&raw->stmt->base, 0)));
      extents.emplace_back(raw->stmt_location, raw->stmt_len);
    }
  }

  std::vector<const Node*> statements;
  std::vector<std::pair<int, int>> extents;  // Their starts and sizes. The last may have no size.
  std::size_t bytes = 0;
  bool too_deep = false;

 private:
  char* copy_bytes(const void* from, std::size_t size) {
    bytes += size;
    return static_cast<char*>(std::memcpy(memory_.allocate(size, alignof(void*)), from, size));
  }

  char* copy_message(const ProtobufCMessage* from, int depth) {
    const ProtobufCMessageDescriptor& type = *from->descriptor;
    char* to = copy_bytes(from, type.sizeof_message);
    if (&type == &pg_query__node__descriptor) {
      const auto* field =
          protobuf_c_message_descriptor_get_field(&type, reinterpret_cast<Node*>(to)->node_case);
      if (field != nullptr) copy_pointee(*field, to + field->offset, depth);
      return to;
    }
    too_deep = too_deep || depth > kMaxNesting;
    if (too_deep) return to;
    for (const ProtobufCFieldDescriptor& field : std::span(type.fields, type.n_fields)) {
      copy_field(field, to, depth + 1);
    }
    return to;
  }

  void copy_field(const ProtobufCFieldDescriptor& field, char* message, int depth) {
    if (field.type != PROTOBUF_C_TYPE_MESSAGE && field.type != PROTOBUF_C_TYPE_STRING) return;
    char* member = message + field.offset;
    if (field.label == PROTOBUF_C_LABEL_REPEATED) {
      const auto count = load<std::size_t>(message + field.quantifier_offset);
      if (count == 0) return;
      char* items = copy_bytes(load<char*>(member), count * sizeof(void*));
      store(member, items);
      for (std::size_t i = 0; i < count; ++i) copy_pointee(field, items + i * sizeof(void*), depth);
    } else if ((field.flags & PROTOBUF_C_FIELD_FLAG_ONEOF) == 0 ||
               load<std::uint32_t>(message + field.quantifier_offset) == field.id) {
      copy_pointee(field, member, depth);
    }
  }

  void copy_pointee(const ProtobufCFieldDescriptor& field, char* pointer, int depth) {
    const char* from = load<const char*>(pointer);
    if (field.type == PROTOBUF_C_TYPE_STRING) {
      store<const char*>(pointer,
                         from == nullptr || *from == '\0' ? "" : copy_bytes(from, std::strlen(from) + 1));
    } else if (from != nullptr) {
      store(pointer, copy_message(reinterpret_cast<const ProtobufCMessage*>(from), depth));
    }
  }

  std::pmr::memory_resource& memory_;
};

thread_local TreeCopier* current_copier = nullptr;  // NOLINT(*-non-const-global-variables)

// The library does not say which SQLSTATE it raised.
SqlState state_of(std::string_view message) {
  if (message.starts_with("memory exhausted")) return sqlstate::kStatementTooComplex;
  if (message.starts_with("invalid byte sequence")) return sqlstate::kCharacterNotInRepertoire;
  if (message.starts_with("precision for type float")) return sqlstate::kInvalidParameterValue;
  if (message.starts_with("frame ")) return "42P20";
  if (message.contains("not supported") || message.contains("not yet implemented")) {
    return message.starts_with("LIMIT") ? sqlstate::kSyntaxError : sqlstate::kFeatureNotSupported;
  }
  return sqlstate::kSyntaxError;
}

// The library's lexer is older than the escape \v, and would read it as a letter.
std::string with_vertical_tabs(std::string_view text) {
  std::string rewritten(text);
  Tokens tokens(text);
  bool has_escapes = false;
  for (std::string_view token = tokens.next(); !token.empty(); token = tokens.next()) {
    // A string on the next line continues the one before it.
    if (token[0] != '\'') has_escapes = token.starts_with("E'") || token.starts_with("e'");
    for (std::size_t at = 0; has_escapes && at + 1 < token.size(); at += token[at] == '\\' ? 2 : 1) {
      if (token.substr(at, 2) == "\\v") rewritten[token.data() - text.data() + at + 1] = '\v';
    }
  }
  return rewritten;
}

}  // namespace

Script::Script(std::string_view text, MemoryAccount* account) : charge_(account), memory_(2 * kKiB) {
  constexpr int kMaxRewrites = 32;  // Each costs a parse.
  constexpr std::size_t kQuickTextBytes = 16 * kKiB;
  if (text.size() > kQuickTextBytes) step_aside();
  // While the library works, it has copies of the text and trees of its own.
  constexpr std::size_t kCopiesOfText = 4;
  constexpr std::size_t kBytesPerToken = 600;
  if (const std::size_t tokens = check_complexity(text); tokens > 0)
    charge_.resize(kCopiesOfText * text.size() + kBytesPerToken * tokens);
  text_ = text;
  for (int rewrites = 0; std::optional<SqlError> refusal = parse(); ++rewrites) {
    std::optional<std::string> rewritten = rewrite_newer_syntax(text_, *refusal);
    if (!rewritten || rewrites == kMaxRewrites) throw *std::move(refusal);
    text_ = *std::move(rewritten);
    check_complexity(text_);
  }
  const std::size_t held = sizeof(Script) + text_.size() + std::max<std::size_t>(tree_bytes_, 2 * kKiB);
  // A session that has run out of memory must still be able to say ROLLBACK or DEALLOCATE.
  constexpr std::size_t kAlwaysAllowedBytes = 100;
  text_.size() <= kAlwaysAllowedBytes ? charge_.force(held) : charge_.resize(held);
}

std::optional<std::string> sqlstate_named(std::string_view condition) {
  const std::string name(condition);
  if (name.size() > kMaxNameBytes ||
      !std::ranges::all_of(name, [](char c) { return is_letter(c) || c == '_'; }))
    return std::nullopt;
  prepare_thread();
  // Only the library's own entry points catch the error that an unknown name raises.
  const PgQueryPlpgsqlParseResult trial =
      pg_query_parse_plpgsql(fmt::format("DO 'BEGIN RAISE \"{}\"; END'", name).c_str());
  const bool is_known = trial.error == nullptr;
  pg_query_free_plpgsql_parse_result(trial);
  if (!is_known) return std::nullopt;
  std::string state;
  for (int bits = plpgsql_recognize_err_condition(name.c_str(), false); state.size() < 5; bits >>= 6)
    state += static_cast<char>('0' + (bits & 0x3F));
  return state;
}

std::optional<SqlError> Script::parse() {
  prepare_thread();
  TreeCopier copier(memory_);
  current_copier = &copier;
  const PgQueryProtobufParseResult result =
      pg_query_parse_protobuf(text_.contains("\\v") ? with_vertical_tabs(text_).c_str() : text_.c_str());
  current_copier = nullptr;
  if (result.error != nullptr) {
    const std::string message = result.error->message;
    const int character = result.error->cursorpos;
    pg_query_free_protobuf_parse_result(result);
    return SqlError(state_of(message), "{}", message)
        .at(character > 0 ? static_cast<int>(first_characters(text_, character - 1).size()) : -1);
  }
  pg_query_free_protobuf_parse_result(result);
  if (copier.too_deep) {
    throw SqlError(sqlstate::kStatementTooComplex, "statement is nested more than {} levels deep",
                   kMaxNesting);
  }
  tree_bytes_ = copier.bytes;
  statements_ = std::move(copier.statements);
  for (const auto& [start, size] : copier.extents)
    parts_.push_back(std::string_view(text_).substr(start, size > 0 ? size : std::string_view::npos));
  return std::nullopt;
}

}  // namespace tideline::sql

// The linker sends some of the library's calls here: see CMakeLists.txt.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" std::size_t __wrap_pg_query__parse_result__get_packed_size(const PgQuery__ParseResult* result) {
  tideline::sql::current_copier->take(*result);
  return 0;
}
extern "C" std::size_t __wrap_pg_query__parse_result__pack(const PgQuery__ParseResult* /*result*/,
                                                           std::uint8_t* /*out*/) {
  return 0;
}

// As in pg_query_internal.h, which needs PostgreSQL's own headers.
struct PgQueryInternalParsetreeAndError {
  void* tree;
  char* stderr_buffer;
  PgQueryError* error;
};
extern "C" PgQueryInternalParsetreeAndError __real_pg_query_raw_parse(const char* input);
// pg_query_parse_plpgsql() never reads this buffer, and does not free it after an error.
extern "C" PgQueryInternalParsetreeAndError __wrap_pg_query_raw_parse(const char* input) {
  PgQueryInternalParsetreeAndError result = __real_pg_query_raw_parse(input);
  std::free(std::exchange(result.stderr_buffer, nullptr));
  return result;
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
