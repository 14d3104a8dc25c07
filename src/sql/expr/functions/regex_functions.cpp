// Functions that ask where a regular expression matches. PostgreSQL takes the longest match, or the shortest,
// and RE2 can be made to find the same one. Where their ideas of a group's part could differ, we refuse.
#include "runtime/task.h"
#include "sql/expr/functions/regex.h"
#include "sql/types/array.h"
#include "sql/types/text.h"

namespace tideline::sql {
namespace {

using enum TypeId;

struct Shape {
  explicit Shape(std::string_view pattern) {
    for (std::size_t at = 0; at < pattern.size(); ++at) {
      const std::string_view rest = pattern.substr(at);
      if (rest[0] == '\\' || rest.starts_with("(?")) {
        ++at;
      } else if (rest[0] == '[') {
        at = end_of_brackets(pattern, at);
      } else if (rest[0] == '|') {
        branches = true;
      } else if (std::string_view("*+?").contains(rest[0]) ||
                 (rest[0] == '{' && rest.size() > 1 && is_digit(rest[1]))) {
        branches = branches || (at > 1 && pattern[at - 1] == ')' && at - 1 != escaped_);
        const std::size_t length = rest[0] == '{' ? std::min(rest.size() - 1, rest.find('}')) + 1 : 1;
        const bool is_lazy = rest.substr(length).starts_with('?');
        if (rest[0] != '{' || rest.substr(0, length).contains(',')) (is_lazy ? lazy : greedy) = true;
        at += length - (is_lazy ? 0 : 1);
      }
      if (rest[0] == '\\') escaped_ = at;
    }
  }

  bool greedy = false;
  bool lazy = false;
  // Without alternatives or repeated groups, one way to match is the longest, or shortest, in every part.
  bool branches = false;

 private:
  static std::size_t end_of_brackets(std::string_view pattern, std::size_t at) {
    const std::size_t first = at + (pattern.substr(at).starts_with("[^") ? 2 : 1);
    for (at = first; at < pattern.size() && (pattern[at] != ']' || at == first); ++at) {
      if (pattern.substr(at).starts_with("[:")) at = std::min(pattern.size(), pattern.find(":]", at)) + 1;
      if (at < pattern.size() && pattern[at] == '\\') ++at;
    }
    return at;
  }

  std::size_t escaped_ = 0;
};

// The matches of the second argument in the first, one after another.
class Matches {
 public:
  Matches(const Call& call, std::size_t flags_at, bool may_be_global, bool needs_groups)
      : environment_(call.environment()), text_(call.text(0).empty() ? "" : call.text(0)) {
    constexpr std::size_t kMostSteps = 1 << 29;  // Nothing can stop one search, and a step may take 10 ns.
    constexpr std::size_t kMostGroups = 100;     // A search keeps a copy of all for each way to match.
    constexpr std::size_t kGroupsCopiedInAStep = 16;
    const Shape shape(call.text(1));
    RegexRules rules{.casing = call.expr.casing, .longest = !shape.lazy};
    for (const char flag : flags_at < call.args.size() ? call.text(flags_at) : "") {
      if (std::string_view("bemnpqstwx").contains(flag))
        throw unsupported(fmt::format("the regular expression option {}", flag));
      if (flag != 'i' && flag != 'c' && (flag != 'g' || !may_be_global))
        throw SqlError(sqlstate::kInvalidParameterValue, "invalid regular expression option for {}()",
                       function_name(call.expr));
      (flag == 'g' ? global : rules.fold_case) = flag != 'c';
    }
    regex_ = shared_regex(call, rules);
    parts_.resize(1 + (needs_groups ? regex_->NumberOfCapturingGroups() : 0));
    if (shape.lazy && (shape.greedy || shape.branches))
      throw unsupported("a non-greedy quantifier beside a greedy one, an alternative or a repeated group");
    if (shape.branches && parts_.size() > 1)
      throw unsupported("capturing parts of a regular expression that has alternatives or repeated groups");
    if (groups() > kMostGroups)
      throw SqlError(sqlstate::kLimitExceeded, "a regular expression may capture {} parts at most",
                     kMostGroups);
    steps_per_byte_ = regex_->ProgramSize() * (1 + groups() / kGroupsCopiedInAStep);
    if (text_.size() * steps_per_byte_ > kMostSteps)
      throw SqlError(sqlstate::kLimitExceeded, "the text is too long for this regular expression");
  }

  bool next() {
    constexpr std::size_t kQuickSteps = 1 << 21;
    if (from_ > text_.size()) return false;
    // Each search may read all the rest, however short its match is.
    steps_ += (text_.size() - from_) * steps_per_byte_;
    if (steps_ > kQuickSteps) {
      step_aside();
      environment_.check_interrupts();
    }
    if (!regex_->Match(text_, from_, text_.size(), RE2::UNANCHORED, parts_.data(),
                       static_cast<int>(parts_.size())))
      return false;
    from_ = end();
    if (start() == end()) from_ += std::max<std::size_t>(1, first_characters(text_.substr(from_), 1).size());
    return true;
  }

  [[nodiscard]] std::size_t start() const { return parts_[0].data() - text_.data(); }
  [[nodiscard]] std::size_t end() const { return start() + parts_[0].size(); }
  [[nodiscard]] std::size_t groups() const { return parts_.size() - 1; }
  [[nodiscard]] std::string_view part(std::size_t i) const {
    return i < parts_.size() ? std::string_view(parts_[i].data(), parts_[i].size()) : "";
  }
  // Its groups, or without any the whole match.
  [[nodiscard]] Value as_array(Arena& arena) const {
    ArrayBuilder array;
    for (std::size_t i = std::min<std::size_t>(1, groups()); i <= groups(); ++i)
      array.add(Value::bytes(part(i)));
    return array.finish(arena);
  }

  bool global = false;

 private:
  Environment& environment_;
  std::string_view text_;
  std::shared_ptr<const RE2> regex_;
  std::vector<re2::StringPiece> parts_;
  std::size_t from_ = 0;
  std::size_t steps_per_byte_ = 0;
  std::size_t steps_ = 0;  // That all searches so far may have taken.
};

void append_replacement(std::string_view rest, const Matches& match, std::string& out) {
  for (std::size_t at = rest.find('\\'); at != std::string_view::npos && at + 1 < rest.size();
       at = rest.find('\\')) {
    const char c = rest[at + 1];
    const bool is_part = c == '&' || (c >= '1' && c <= '9');
    out.append(rest.substr(0, at)).append(is_part ? match.part(c == '&' ? 0 : c - '0') : "\\");
    check_value_size(out.size());
    rest.remove_prefix(at + (is_part || c == '\\' ? 2 : 1));
  }
  check_value_size(out.append(rest).size());
}

Value replace(const Call& call) {
  const std::string_view with = call.text(2);
  Matches match(call, 3, true,
                with.contains('\\') && with.find_first_of("123456789") != std::string_view::npos);
  std::string text;
  std::size_t copied = 0;
  for (bool more = true; more && match.next(); more = match.global, copied = match.end())
    append_replacement(with, match, text += call.text(0).substr(copied, match.start() - copied));
  return call.keep(text += call.text(0).substr(copied));
}

Value first_match(const Call& call) {
  Matches match(call, 2, false, true);
  if (!match.next()) return {};
  return call.result_type() == kText ? Value::bytes(match.part(std::min<std::size_t>(1, match.groups())))
                                     : match.as_array(call.arena());
}

std::unique_ptr<ValueSet> all_matches(const Call& call) {
  Matches match(call, 2, true, true);
  ArrayBuilder rows;
  Arena arena;
  for (bool more = true; more && match.next(); more = match.global, arena.reset())
    rows.add(match.as_array(arena));
  return set_of_copied_elements(call, rows.finish(call.arena()));
}

// An empty match splits nothing at either end, or just after another match.
Value split(const Call& call) {
  const std::string_view text = call.text(0);
  ArrayBuilder fields;
  std::size_t from = 0;
  for (Matches match(call, 2, false, false); match.next();
       from = std::max(from, match.start() < text.size() ? match.end() : 0)) {
    if (match.start() < text.size() && match.end() > from)
      fields.add(Value::bytes(text.substr(from, match.start() - from)));
  }
  fields.add(Value::bytes(text.substr(from)));
  return fields.finish(call.arena());
}

Value count(const Call& call) {
  std::int64_t found = 0;
  for (Matches match(call, 2, false, false); match.next();) ++found;
  return Value::integer(found);
}

}  // namespace

void add_regex_functions(FunctionTable& table) {
  const TypeId texts = array_of(kText);
  for (const std::size_t flags : {0, 1}) {
    const std::vector parameters(2 + flags, kText);
    table.add("regexp_replace", std::vector(3 + flags, kText), kText, replace).reading_case();
    table.add("regexp_match", parameters, texts, first_match).reading_case();
    table.add("regexp_matches", parameters, texts).reading_case().open = all_matches;
    table.add("regexp_split_to_array", parameters, texts, split).reading_case();
    table.add("regexp_split_to_table", parameters, kText).reading_case().open = [](const Call& c) {
      return set_of_copied_elements(c, split(c));
    };
    table
        .add("regexp_like", parameters, kBool,
             [](const Call& c) { return Value::boolean(Matches(c, 2, false, false).next()); })
        .reading_case();
  }
  table.add("substring", {kText, kText}, kText, first_match).reading_case();
  table.add("regexp_count", {kText, kText}, kInt4, count).reading_case();
  table.refuse("regexp_count", {kText, kText, kInt4});
  table.refuse("regexp_count", {kText, kText, kInt4, kText});
  table.refuse("regexp_replace", {kText, kText, kText, kInt4});
  table.refuse("regexp_replace", {kText, kText, kText, kInt4, kInt4});
  table.refuse("regexp_replace", {kText, kText, kText, kInt4, kInt4, kText});
}

}  // namespace tideline::sql
