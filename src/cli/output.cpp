#include "cli/output.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include <array>
#include <cstdlib>
#include <iostream>

#include "node/config/units.h"

namespace tideline::cli {
namespace {

// Columns on the screen: colour codes and UTF-8 continuation bytes take none.
std::size_t width_of(std::string_view text) {
  std::size_t width = 0;
  bool in_code = false;
  for (const char byte : text) {
    if (in_code || byte == '\033') {
      in_code = byte != 'm';
    } else if ((byte & 0xC0) != 0x80) {
      ++width;
    }
  }
  return width;
}

std::string bar(double share) {
  constexpr int kCells = 24;
  std::string cells;
  for (int cell = 0; cell < kCells; ++cell) cells += cell < share * kCells ? "█" : "░";
  return cells;
}

}  // namespace

void print_json(const nlohmann::json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

void note(std::string_view text) { fmt::print(stderr, "{}\n", text); }

std::string printable(std::string_view text) {
  std::string out;
  for (const char byte : text) {
    const auto code = static_cast<unsigned char>(byte);
    out += code < 0x20 || code == 0x7F ? fmt::format("\\x{:02x}", code) : std::string(1, byte);
  }
  return out;
}

std::string shell_quoted(std::string_view text) {
  std::string out = "'";
  for (const char letter : text) out += letter == '\'' ? std::string(R"('\'')") : std::string(1, letter);
  return out + "'";
}

bool can_ask() { return isatty(STDIN_FILENO) != 0 && isatty(STDERR_FILENO) != 0; }

Result<> confirm(std::string_view question) {
  if (!can_ask()) {
    return fail(ErrorCode::kCancelled, "this needs confirmation; run it on a terminal, or add --yes");
  }
  fmt::print(stderr, "{} Type yes to go on: ", question);
  std::string answer;
  std::getline(std::cin, answer);
  if (answer != "yes") return fail(ErrorCode::kCancelled, "not confirmed; nothing was changed");
  return {};
}

std::string paint(Colour colour, std::string_view text) {
  static const bool wanted = isatty(STDOUT_FILENO) != 0 && std::getenv("NO_COLOR") == nullptr;
  constexpr std::array kCodes = {0, 1, 2, 32, 33, 31};
  if (!wanted || colour == Colour::kPlain) return std::string(text);
  return fmt::format("\033[{}m{}\033[0m", kCodes.at(static_cast<std::size_t>(colour)), text);
}

Table::Table(std::vector<std::string> headings) {
  for (std::string& heading : headings) heading = paint(Colour::kFaint, heading);
  rows_.push_back(std::move(headings));
}

std::string Table::to_string() const {
  std::vector<std::size_t> widths;
  for (const auto& row : rows_) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], width_of(row[column]));
    }
  }
  std::string out;
  for (const auto& row : rows_) {
    std::string line;
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += row[column] + std::string(widths[column] - width_of(row[column]) + 2, ' ');
    }
    out += line.erase(line.find_last_not_of(' ') + 1) + "\n";
  }
  return out;
}

void ProgressLine::show(std::string_view phase, std::uint64_t done_bytes, std::uint64_t total_bytes) {
  static const bool live = isatty(STDERR_FILENO) != 0;
  const std::scoped_lock lock(mutex_);
  const Instant time = now();
  if (phase != phase_ || done_bytes < done_at_start_) {
    phase_ = phase;
    phase_began_ = time;
    done_at_start_ = done_bytes;
  }
  if (time - shown_at_ < (live ? Duration(100ms) : Duration(3s))) return;
  shown_at_ = time;

  std::string line = printable(phase_);
  if (total_bytes > 0) {
    const double share = std::min(1.0, static_cast<double>(done_bytes) / static_cast<double>(total_bytes));
    line +=
        fmt::format("  {}{:.0f}% of {}", live ? bar(share) + " " : "", share * 100, format_size(total_bytes));
  } else if (done_bytes > 0) {
    line += "  " + format_size(done_bytes);
  }
  if (done_bytes > done_at_start_) {
    const double rate = static_cast<double>(done_bytes - done_at_start_) / to_seconds(time - phase_began_);
    line += fmt::format("  {}/s", format_size(static_cast<std::uint64_t>(rate)));
    if (total_bytes > done_bytes) {
      const double left = std::min(static_cast<double>(total_bytes - done_bytes) / rate, 1e8);
      line += fmt::format("  {} left", format_duration(std::chrono::seconds(std::lround(left + 0.5))));
    }
  }
  // With wrapping off, a long line is cut at the edge and can still be overwritten.
  fmt::print(stderr, "{}", live ? "\r\033[K\033[?7l" + line + "\033[?7h" : line + "\n");
  on_screen_ = live;
}

void ProgressLine::clear() {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(on_screen_, false)) std::fputs("\r\033[K", stderr);
}

}  // namespace tideline::cli
