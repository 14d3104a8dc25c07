#include "sql/copy/lines.h"

#include "sql/types/text.h"

namespace tideline::sql {
namespace {

// Takes up to `most` digits off `rest`, continuing `value`.
char take_code(std::string_view& rest, int base, int most, int value) {
  for (; most > 0 && !rest.empty() && hex_digit(rest[0]) >= 0 && hex_digit(rest[0]) < base; --most) {
    value = value * base + hex_digit(rest[0]);
    rest.remove_prefix(1);
  }
  return static_cast<char>(value);
}

char take_character(std::string_view& rest) {
  const char c = rest[0];
  rest.remove_prefix(1);
  return c;
}

// What follows a backslash.
char take_escape(std::string_view& rest) {
  const char c = take_character(rest);
  if (c >= '0' && c <= '7') return take_code(rest, 8, 2, c - '0');
  if (c == 'x' && !rest.empty() && hex_digit(rest[0]) >= 0) return take_code(rest, 16, 2, 0);
  const std::size_t control = std::string_view("btnvfr").find(c);
  return control == std::string_view::npos ? c : static_cast<char>('\b' + control);
}

}  // namespace

SqlError bad_copy_format(std::string_view message) { return {sqlstate::kBadCopyFormat, "{}", message}; }

void check_copy_row_size(std::size_t size) {
  if (size > kMaxCopyRowBytes) {
    throw SqlError(sqlstate::kLimitExceeded, "a row of COPY data is over the limit of {} MiB",
                   kMaxCopyRowBytes / kMiB)
        .with_hint("Look for a quote that is never closed.");
  }
}

bool CopyInput::fill_slowly(std::size_t size) {
  check_copy_row_size(size);
  buffer_.erase(0, std::exchange(start_, 0));
  while (buffer_.size() < size && !ended_) {
    const std::optional<ByteView> piece = source_();
    ended_ = !piece;
    if (piece) buffer_ += *piece;
  }
  return buffer_.size() >= size;
}

void CopyInput::discard_rest() {
  while (!ended_) ended_ = !source_();
  start_ = buffer_.size();
}

LineSplitter::LineSplitter(const CopyOptions& options, CopyInput& input)
    : options_(options),
      input_(input),
      line_specials_(
          {'\n', '\r', options.csv() ? options.quote : '\\', options.csv() ? options.escape : '\\'}),
      field_specials_({options.delimiter, options.csv() ? options.quote : '\\'}) {}

std::optional<std::string_view> LineSplitter::next_line() {
  ++line_number_;
  bool quoted = false;
  std::size_t at = 0;
  while (input_.fill(at + 1)) {
    at = line_specials_.find(input_.available(), at);
    if (at == input_.available().size()) continue;
    const char c = input_.available()[at];
    if (c == '\n' || c == '\r') {
      if (!quoted) return take_line(at);
      if (c == (ending_ == "\r" ? '\r' : '\n')) ++line_number_;
    } else if (!options_.csv()) {
      if (take_end_marker(at)) return std::nullopt;
      ++at;
    } else if (quoted && c == options_.escape && c != options_.quote) {
      if (input_.fill(at + 2) &&
          (input_.available()[at + 1] == options_.quote || input_.available()[at + 1] == c))
        ++at;
    } else if (c == options_.quote) {
      quoted = !quoted;
    }
    ++at;
  }
  const std::string_view last = input_.available();
  input_.consume(last.size());
  return last.empty() ? std::nullopt : std::optional(last);
}

std::string_view LineSplitter::take_line(std::size_t length) {
  if (const ByteView rest = input_.available(); rest[length] == '\n' && ending_.starts_with('\n'))
      [[likely]] {
    input_.consume(length + 1);
    return {rest.data(), length};
  }
  const bool pair = input_.available()[length] == '\r' && ending_ != "\r" && input_.fill(length + 2) &&
                    input_.available()[length + 1] == '\n';
  const std::string_view ending = input_.available().substr(length, pair ? 2 : 1);
  if (ending_.empty()) ending_ = ending;
  if (ending != ending_) {
    throw bad_copy_format(fmt::format("{} {} found in data", options_.csv() ? "unquoted" : "literal",
                                      ending == "\n" ? "newline" : "carriage return"))
        .with_hint("This line ends differently from the first. Use one kind of line ending throughout.");
  }
  const std::string_view line = input_.available().substr(0, length);
  input_.consume(length + ending.size());
  return line;
}

bool LineSplitter::take_end_marker(std::size_t at) {
  if (!input_.fill(at + 2) || input_.available()[at + 1] != '.') return false;
  if (at != 0 || !input_.fill(3) || (input_.available()[2] != '\n' && input_.available()[2] != '\r')) {
    throw bad_copy_format("end-of-copy marker is not alone on its line");
  }
  take_line(2);
  input_.discard_rest();
  return true;
}

std::string_view LineSplitter::unescape(std::string_view& rest, char* to) const {
  std::size_t size = 0;
  while (!rest.empty() && rest[0] != options_.delimiter) {
    const char c = take_character(rest);
    if (c != '\\' || !rest.empty()) to[size++] = c == '\\' ? take_escape(rest) : c;
  }
  return {to, size};
}

std::string_view LineSplitter::unquote(std::string_view& rest, char* to) const {
  std::size_t size = 0;
  bool quoted = false;
  while (!rest.empty() && (quoted || rest[0] != options_.delimiter)) {
    const char c = take_character(rest);
    if (quoted && c == options_.escape &&
        (rest.starts_with(options_.escape) || rest.starts_with(options_.quote))) {
      to[size++] = take_character(rest);
    } else if (c == options_.quote) {
      quoted = !quoted;
    } else {
      to[size++] = c;
    }
  }
  if (quoted) throw bad_copy_format("unterminated CSV quoted field");
  return {to, size};
}

void LineSplitter::split(std::string_view line, std::size_t most, Arena& arena,
                         std::vector<CopyField>& fields) const {
  fields.clear();
  char* decoded = nullptr;  // Room for all fields that need decoding.
  for (std::size_t count = 0, start = 0; count < most; ++count) {
    std::size_t end = field_specials_.find(line, start);
    CopyField& field = fields.emplace_back();
    field.text = {line.data() + start, end - start};
    if (end == line.size() || line[end] == options_.delimiter) [[likely]] {
      field.is_null = field.text == options_.null;
    } else {
      std::string_view rest = line.substr(start);
      if (decoded == nullptr) decoded = arena.allocate(rest.size());
      field.text = options_.csv() ? unquote(rest, decoded) : unescape(rest, decoded);
      decoded += field.text.size();
      end = line.size() - rest.size();
      field.is_null = line.substr(start, end - start) == options_.null;
      if (!options_.csv() && !field.is_null) check_utf8(field.text);  // Escapes can make any byte.
    }
    if (end == line.size()) return;
    start = end + 1;
  }
}

}  // namespace tideline::sql
