#include "sql/types/json_path.h"

#include <algorithm>
#include <array>
#include <optional>
#include <utility>

#include "sql/types/json.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum PathNode::Kind;

constexpr std::size_t kMaxPathBytes = 65'536;
constexpr int kMaxDepth = 200;

void check_depth(int depth) {
  if (depth > kMaxDepth)
    throw SqlError(sqlstate::kStatementTooComplex, "a jsonpath is nested more than {} levels deep",
                   kMaxDepth);
}

[[noreturn]] void fail() { throw SqlError(sqlstate::kSyntaxError, "syntax error in jsonpath input"); }

bool is_in_word(char c) { return is_letter(c) || is_digit(c) || c == '_' || (c & 0x80) != 0; }

void attach(PathNode& parent, PathNode child, bool as_predicate = false) {
  if ((child.kind >= kOr) != as_predicate) fail();
  // These follow their other arguments from within the walk of the first.
  const bool nests = !parent.args.empty() &&
                     (parent.kind == kFilter || parent.kind == kElements || parent.kind == kComparison);
  parent.depth = std::max(parent.depth, child.depth + (nests ? parent.args[0].depth : 1));
  check_depth(parent.depth);
  parent.args.push_back(std::move(child));
}

void wrap(PathNode& node, PathNode::Kind kind, std::string_view text, bool as_predicate) {
  PathNode parent{kind, std::string(text)};
  attach(parent, std::move(node), as_predicate);
  node = std::move(parent);
}

class PathParser {
 public:
  explicit PathParser(std::string_view text) : rest_(text) {}

  JsonPath whole() {
    JsonPath path{.strict = !take_word("lax") && take_word("strict")};
    path.root = expression();
    if (peek() != '\0') fail();
    return path;
  }

 private:
  char peek() {
    while (!rest_.empty() && is_space(rest_[0])) rest_.remove_prefix(1);
    return rest_.empty() ? '\0' : rest_[0];
  }

  std::string_view next_word() {
    peek();
    return {rest_.begin(), std::ranges::find_if_not(rest_, is_in_word)};
  }

  bool take(std::string_view token) {
    peek();
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }

  bool take_word(std::string_view word) { return lowercase(next_word()) == word && take(next_word()); }

  void expect(std::string_view token) {
    if (!take(token)) fail();
  }

  std::optional<std::string_view> take_operator(PathNode::Kind kind) {
    constexpr auto kOperators =
        std::to_array<std::pair<std::string_view, PathNode::Kind>>({{"||", kOr},
                                                                    {"&&", kAnd},
                                                                    {"==", kComparison},
                                                                    {"!=", kComparison},
                                                                    {"<>", kComparison},
                                                                    {"<=", kComparison},
                                                                    {">=", kComparison},
                                                                    {"<", kComparison},
                                                                    {">", kComparison},
                                                                    {"+", kSum},
                                                                    {"-", kSum},
                                                                    {"*", kProduct},
                                                                    {"/", kProduct},
                                                                    {"%", kProduct}});
    for (const auto& [symbol, of] : kOperators) {
      if (of == kind && take(symbol)) return symbol == "<>" ? "!=" : symbol;
    }
    if (kind != kComparison) return std::nullopt;
    if (take_word("like_regex")) throw unsupported("like_regex in a jsonpath");
    if (!take_word("starts")) return std::nullopt;
    if (!take_word("with") || (peek() != '"' && peek() != '$')) fail();
    return "starts with";
  }

  PathNode operation(std::size_t level) {
    constexpr std::array kLevels = {kOr, kAnd, kComparison, kSum, kProduct};
    if (level == kLevels.size()) return accessors(primary());
    PathNode node = operation(level + 1);
    while (const auto symbol = take_operator(kLevels[level])) {
      wrap(node, kLevels[level], *symbol, level < 2);
      attach(node, operation(level + 1), level < 2);
    }
    return node;
  }

  PathNode expression() {
    check_depth(++nesting_);
    PathNode node = operation(0);
    --nesting_;
    return node;
  }

  PathNode in_parentheses() {
    expect("(");
    PathNode node = expression();
    expect(")");
    return node;
  }

  // The next `size` characters, in jsonb's normal form.
  std::string json_token(std::size_t size) try {
    return normalize_jsonb(std::exchange(rest_, rest_.substr(size)).substr(0, size));
  } catch (const SqlError& error) {
    if (error.state != sqlstate::kInvalidTextRepresentation) throw;
    throw unsupported("in a jsonpath, a number or a string that is not written as in JSON");
  }

  std::string string() {
    std::size_t end = 1;
    while (end < rest_.size() && rest_[end] != '"') end += rest_[end] == '\\' ? 2 : 1;
    if (end >= rest_.size()) fail();
    return json_token(end + 1);
  }

  std::string number() {
    std::size_t end = 1;
    while (end < rest_.size() &&
           (is_in_word(rest_[end]) || rest_[end] == '.' || to_lower(rest_[end - 1]) == 'e'))
      ++end;
    return json_token(end);
  }

  std::string name() {
    if (peek() == '"') return string();
    const std::string_view word = next_word();
    if (word.empty() || is_digit(word[0])) fail();
    take(word);
    return quote_json(word);
  }

  PathNode primary() {
    if (take("$"))
      return !rest_.empty() && (rest_[0] == '"' || is_in_word(rest_[0])) ? PathNode{kVariable, name()}
                                                                         : PathNode{kRoot, "$"};
    if (filters_ > 0 && take("@")) return {kCurrent, "@"};
    if (subscripts_ > 0 && take_word("last")) return {kLast, "last"};
    if (peek() == '"') return {kLiteral, string()};
    if (is_digit(peek()) || std::string_view("+-.").contains(peek())) return {kLiteral, number()};
    if (const std::string_view word = next_word(); word == "true" || word == "false" || word == "null")
      return {kLiteral, json_token(word.size())};
    const bool negated = take("!");
    const bool exists = take_word("exists");
    PathNode node = in_parentheses();
    if (exists) wrap(node, kExists, {}, false);
    if (negated) wrap(node, kNot, {}, true);
    if (exists || negated || !take_word("is")) return node;
    if (!take_word("unknown")) fail();
    wrap(node, kIsUnknown, {}, true);
    return node;
  }

  static void apply(PathNode& node, PathNode::Kind kind, std::string_view text = {}) {
    wrap(node, kind, text, node.kind >= kOr);
  }

  void member_or_method(PathNode& node) {
    if (take("**")) throw unsupported(".** in a jsonpath");
    if (take("*")) return apply(node, kAnyMember, "*");
    const std::string key = name();
    if (!take("(")) return apply(node, kMember, key);
    const bool is_size = lowercase(key) == R"("size")";
    if (!is_size && lowercase(key) != R"("type")") {
      constexpr std::string_view kOthers =
          R"("abs" "bigint" "boolean" "ceiling" "date" "datetime" "decimal" )"
          R"("double" "floor" "integer" "keyvalue" "number" "string" "time" )"
          R"("time_tz" "timestamp" "timestamp_tz")";
      if (kOthers.contains(lowercase(key)))
        throw unsupported(fmt::format("the method {} in a jsonpath", key));
      throw SqlError(sqlstate::kSyntaxError, "a jsonpath has no method {}", key);
    }
    expect(")");
    apply(node, is_size ? kSize : kType, is_size ? "size()" : "type()");
  }

  void subscripts(PathNode& node) {
    if (take("*")) return apply(node, kAnyElement);
    apply(node, kElements);
    ++subscripts_;
    for (bool more = true; more; more = take(",")) {
      PathNode subscript = expression();
      if (take_word("to")) {
        wrap(subscript, kRange, "to", false);
        attach(subscript, expression());
      }
      attach(node, std::move(subscript));
    }
    --subscripts_;
  }

  PathNode accessors(PathNode node) {
    for (;;) {
      if (take(".")) {
        member_or_method(node);
      } else if (take("[")) {
        subscripts(node);
        expect("]");
      } else if (take("?")) {
        apply(node, kFilter);
        ++filters_;
        attach(node, in_parentheses(), true);
        --filters_;
      } else {
        return node;
      }
    }
  }

  std::string_view rest_;
  // How many of each are open.
  int nesting_ = 0;
  int filters_ = 0;
  int subscripts_ = 0;
};

// How tightly it binds.
int rank_of(PathNode::Kind kind) {
  constexpr std::array kLoosestFirst = {kRange, kOr, kAnd, kComparison, kSum, kProduct};
  return static_cast<int>(std::ranges::find(kLoosestFirst, kind) - kLoosestFirst.begin());
}

std::string text_of(const PathNode& node);

std::string operand_text(const PathNode& node, PathNode::Kind of = kProduct) {
  return rank_of(node.kind) <= rank_of(of) ? "(" + text_of(node) + ")" : text_of(node);
}

std::string text_of(const PathNode& node) {
  if (node.args.empty()) return node.kind == kVariable ? "$" + node.text : node.text;
  const PathNode& first = node.args[0];
  if (node.kind == kNot) return fmt::format("!({})", text_of(first));
  if (node.kind == kExists) return fmt::format("exists ({})", text_of(first));
  if (node.kind == kIsUnknown) return fmt::format("({}) is unknown", text_of(first));
  if (node.kind >= kRange)
    return fmt::format("{} {} {}", operand_text(first, node.kind), node.text,
                       operand_text(node.args[1], node.kind));
  const bool is_open = first.kind >= kRange || (first.kind == kLiteral && is_digit(first.text.back()));
  std::string text = is_open ? "(" + text_of(first) + ")" : text_of(first);
  if (node.kind == kAnyElement) return text + "[*]";
  if (node.kind == kFilter) return fmt::format("{}?({})", text, text_of(node.args[1]));
  if (node.kind != kElements) return text + "." + node.text;
  for (std::size_t i = 1; i < node.args.size(); ++i) text.append(i == 1 ? "[" : ",") += text_of(node.args[i]);
  return text + "]";
}

}  // namespace

JsonPath JsonPath::parse(std::string_view text) {
  if (text.size() > kMaxPathBytes)
    throw SqlError(sqlstate::kLimitExceeded, "a jsonpath may have {} bytes at most", kMaxPathBytes);
  if (trim_spaces(text).empty()) throw invalid_input("jsonpath", text);
  return PathParser(text).whole();
}

std::string JsonPath::to_string() const { return (strict ? "strict " : "") + operand_text(root); }

}  // namespace tideline::sql
