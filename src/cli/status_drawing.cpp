#include <fmt/format.h>

#include <cmath>

#include "cli/output.h"
#include "cli/slow_commits.h"
#include "cli/status.h"
#include "node/config/units.h"
#include "shard/feature_level.h"

namespace tideline::cli {
namespace {

constexpr std::size_t kTimelinesShown = 6;
constexpr std::size_t kBackupsShown = 8;

std::string text_of(const Json& value) {
  if (value.is_null()) return "-";
  return value.is_string() ? printable(value.get<std::string>()) : value.dump();
}

std::string size_of(const Json& bytes) { return bytes.is_null() ? "-" : format_size(bytes); }

std::string time_of(const Json& seconds) {
  return format_duration(
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds.get<double>())));
}

Lsn position_of(const Json& text) { return Lsn::parse(text.get<std::string>()).value_or(Lsn()); }

std::string describe_subscription(const Json& subscription) {
  const std::string state = text_of(subscription.at("state"));
  std::string text = fmt::format("subscription {} is {}", text_of(subscription.at("name")), state);
  if (state == "copying") text += fmt::format("; tables left: {}", subscription.value("tables_to_copy", 0));
  if (state == "streaming") text += fmt::format(", {:.1f} s behind", subscription.value("lag_seconds", 0.0));
  return text;
}

std::string describe_slot(const Json& slot) {
  if (slot.at("lost") == true) return text_of(slot.at("name")) + " is lost";
  const Json& node = slot.at("active_on");
  return fmt::format("{} is {} behind, and {}", text_of(slot.at("name")), size_of(slot.at("lag_bytes")),
                     node.is_null() ? "has no reader" : "is read on " + text_of(node));
}

Colour colour_of(const Json& state) {
  if (state == "primary") return Colour::kGreen;
  if (state == "standby") return Colour::kPlain;
  return state == "down" || state == "unusable" ? Colour::kRed : Colour::kYellow;
}

std::string state_cell(const Json& node) {
  std::string cell = text_of(node.at("state"));
  if (const Json copy = node.value("copy", Json()); copy.is_object() && copy.at("bytes_total") > 0) {
    cell += fmt::format(" {:.0f}%",
                        100 * copy.at("bytes_done").get<double>() / copy.at("bytes_total").get<double>());
  }
  if (const Json& rejoin = node.at("rejoin"); rejoin.is_object() && rejoin.at("seconds_left").is_number())
    cell += fmt::format(" ({} left)", time_of(rejoin.at("seconds_left")));
  if (node.value("read_only", false)) {
    cell += " (read-only)";
  } else if (const Json absent = node.value("absent_bytes", Json()); absent.is_number() && absent > 0) {
    cell += fmt::format(" ({} to fetch)", size_of(absent));
  }
  if (node.at("barred") == true) cell += " (barred)";
  return paint(colour_of(node.at("state")), cell + (node.at("sync") == true ? " (sync)" : ""));
}

std::string rejoin_cell(const Json& rejoin) {
  if (rejoin.is_null()) return "";
  std::string cell = fmt::format("{} in {}", text_of(rejoin.at("method")), time_of(rejoin.at("seconds")));
  if (const Json whole = rejoin.value("whole_seconds", rejoin.at("seconds")); whole != rejoin.at("seconds"))
    cell += whole.is_null() ? ", not whole yet" : ", whole in " + time_of(whole);
  return rejoin.at("bytes_copied") == 0 ? cell
                                        : fmt::format("{}, {}", cell, size_of(rejoin.at("bytes_copied")));
}

std::string draw_nodes(const Json& nodes) {
  Table table({"NODE", "ADDRESS", "STATE", "VERSION", "FLUSHED", "LAG", "LOG", "DISK FREE", "LAST REJOIN"});
  for (const Json& node : nodes) {
    const std::string zone = node.at("zone");
    table.add({text_of(node.at("name")) + (zone.empty() ? "" : paint(Colour::kFaint, "@" + printable(zone))),
               text_of(node.at("client_address")), state_cell(node), text_of(node.at("version")),
               text_of(node.at("flushed_lsn")), size_of(node.at("lag_bytes")),
               node.contains("log") ? size_of(node.at("log").at("bytes")) : "-",
               size_of(node.value("disk_free_bytes", Json())), rejoin_cell(node.at("last_rejoin"))});
  }
  return table.to_string();
}

std::string describe_log(const Json& report) {
  std::string line = "saved to " + text_of(report.at("saved_lsn"));
  for (const Json& node : report.at("nodes")) {
    if (node.at("name") != report.at("primary")) continue;
    const Json& log = node.at("log");
    if (log.at("bytes_per_second") > 0) line += fmt::format(", {}/s", size_of(log.at("bytes_per_second")));
    if (!log.at("held_by").empty()) {
      const Json& oldest = log.at("held_by").front();
      line += fmt::format("; {} held by {}", size_of(oldest.at("bytes")), text_of(oldest.at("holder")));
    }
    if (!node.at("seconds_until_full").is_null())
      line += "; disk full in " + time_of(node.at("seconds_until_full"));
  }
  return line;
}

// Empty until its node knows how much there is to copy.
std::string progress_of(const Json& backup, const Json& report) {
  for (const Json& node : report.at("nodes")) {
    for (const Json& run : node.value("running_backups", Json::array())) {
      if (run.at("id") != backup.at("id") || run.at("bytes_done") == 0 || run.at("bytes_total") == 0)
        continue;
      const double share =
          std::min(1.0, run.at("bytes_done").get<double>() / run.at("bytes_total").get<double>());
      return fmt::format(" on {}, {:.0f}% done, about {} left", text_of(node.at("name")), 100 * share,
                         time_of(std::round(backup.at("age_seconds").get<double>() * (1 - share) / share)));
    }
  }
  return "";
}

std::string describe_backups(const Json& report) {
  if (!report.at("repo_error").is_null()) return "unknown: " + text_of(report.at("repo_error"));
  std::size_t complete = 0;
  std::string newest;
  std::string running;
  for (const Json& backup : report.at("backups")) {
    if (backup.at("state") == "running")
      running = fmt::format("; {} is running{}", text_of(backup.at("id")), progress_of(backup, report));
    if (backup.at("state") != "complete" || backup.at("broken") == true || backup.at("abandoned") == true)
      continue;
    ++complete;
    newest = fmt::format("{} ({}, {} ago)", text_of(backup.at("id")), size_of(backup.at("bytes")),
                         time_of(backup.at("age_seconds")));
  }
  if (complete > 0) return fmt::format("{} complete, the newest {}{}", complete, newest, running);
  return running.empty() ? "none; take one with: tideline backup create" : "none complete" + running;
}

std::string labelled(std::string_view label, const std::string& text) {
  return fmt::format("{} {}\n", paint(Colour::kFaint, fmt::format("{:<10}", label)), text);
}

std::string describe_upgrade(const Json& report) {
  const std::string_view next = name_of(kOwnLevel);
  std::vector<std::string> awaited;
  for (const Json& node : report.at("nodes")) {
    if (!text_of(node.at("version")).starts_with(fmt::format("{}.", next)))
      awaited.push_back(text_of(node.at("name")));
  }
  return fmt::format("the features of {} begin once every node runs it and answers{}{}", next,
                     awaited.empty() ? "" : "; waiting for ", fmt::join(awaited, ", "));
}

}  // namespace

std::string draw_timelines(const Json& timelines, const Json& backups) {
  std::vector<std::pair<Lsn, const char*>> marks;
  for (const Json& backup : backups) {
    if (backup.at("state") == "complete" && !backup.value("broken", false) &&
        !backup.value("abandoned", false)) {
      marks.emplace_back(position_of(backup.at("end_lsn")), backup.at("incremental") == true ? "○" : "●");
    }
  }
  marks.erase(marks.begin(),
              marks.end() - static_cast<std::ptrdiff_t>(std::min(marks.size(), kBackupsShown)));

  Table table({"TIMELINE", "BEGAN AT", marks.empty() ? "" : "● full backup  ○ incremental"});
  const std::size_t first = timelines.size() - std::min(timelines.size(), kTimelinesShown);
  std::size_t indent = 0;
  for (std::size_t row = first; row < timelines.size(); ++row) {
    const bool last = row + 1 == timelines.size();
    const Lsn start = position_of(timelines[row].at("start_lsn"));
    const Lsn end = last ? Lsn::max() : position_of(timelines[row + 1].at("start_lsn"));
    std::string line = std::string(indent, ' ') + (row > first ? "╰" : first > 0 ? "┄" : "╶") + "───";
    indent += 4;
    for (const auto& [position, mark] : marks) {
      if (position <= start || position > end) continue;
      line += paint(Colour::kGreen, mark) + "──";
      indent += 3;
    }
    table.add({text_of(timelines[row].at("timeline")), start.to_string(), line + (last ? "─▶" : "╮")});
  }
  return table.to_string();
}

std::string draw_status(const Json& report) {
  const Json& problems = report.at("problems");
  const Json follows = report.value("follows", Json());
  const bool led =
      !follows.is_null() || !report.at("primary").is_null() || report.at("primary_hidden") == true;
  const std::string verdict = problems.empty() ? paint(Colour::kGreen, "healthy")
                              : led            ? paint(Colour::kYellow, "needs attention")
                                               : paint(Colour::kRed, "no primary");
  std::string out =
      fmt::format("Shard {}, timeline {}: {}\n\n{}\n", paint(Colour::kBold, text_of(report.at("shard"))),
                  text_of(report.at("timeline")), verdict, draw_nodes(report.at("nodes")));
  if (!follows.is_null()) {
    const Json& lag = follows.at("lag_seconds");
    const Json& wanted = follows.at("delay_seconds");
    out += labelled("Follows", fmt::format("{}{}{}; takes no writes", text_of(follows.at("url")),
                                           lag.is_null() ? "" : ", " + time_of(lag) + " behind",
                                           wanted > 0 ? ", with a delay of " + time_of(wanted) : ""));
  } else if (report.at("nodes").size() == 1) {
    out += labelled("Writes", "are durable on this one node alone");
  }
  if (const Json& commits = report.at("commits"); !commits.is_null())
    out += labelled("Commits", printable(describe_commits(commits)));
  if (const Json& level = report.at("feature_level"); !level.is_null() && level != name_of(kOwnLevel))
    out += labelled("Upgrade", describe_upgrade(report));
  out += labelled("Log", describe_log(report));
  const Json& delay = report.at("archive_delay_seconds");
  out += labelled("Archive", fmt::format("to {}{} in {}", text_of(report.at("archived_lsn")),
                                         delay > 0 ? ", " + time_of(delay) + " behind," : "",
                                         text_of(report.at("repo"))));
  if (const Json second = report.value("second_repo", Json()); !second.is_null()) {
    const Json& behind = second.at("delay_seconds");
    const Json& lacking = second.at("backups_lacking");
    out += labelled("Second", fmt::format("to {}{} in {}{}", text_of(second.at("archived_lsn")),
                                          behind > 0 ? ", " + time_of(behind) + " behind," : "",
                                          text_of(second.at("url")),
                                          lacking.is_null() ? ""
                                          : lacking == 0    ? "; has every backup"
                                                            : "; backups to copy: " + text_of(lacking)));
  }
  for (const Json& slot : report.value("slots", Json::array())) out += labelled("Slot", describe_slot(slot));
  for (const Json& each : report.value("subscriptions", Json::array()))
    out += labelled("Source", describe_subscription(each));
  if (const Json history = report.value("history", Json()); !history.is_null()) {
    out +=
        labelled("History",
                 fmt::format("readable from {} ({}){}", text_of(history.at("from_time")),
                             text_of(history.at("from_lsn")),
                             history.at("short_of_room") == true ? "; cut short for lack of disk room" : ""));
  }
  out += labelled("Backups", describe_backups(report));
  for (const Json& pin : report.value("pins", Json::array())) out += labelled("Pin", text_of(pin.at("text")));
  if (const Json& last = report.at("verification"); !last.is_null()) {
    out += labelled("Verified", fmt::format("at {}Z, and {}", text_of(last.at("time")).substr(0, 19),
                                            last.at("passed") == false ? "failed"
                                            : last.at("standing_failures") == 0
                                                ? "passed"
                                                : "passed, but an earlier failure stands"));
  }
  const auto span_of = [](const Json& range) {
    const auto bound = [&](const std::string& side) {
      const std::string position = text_of(range.at(side + "_lsn"));
      const Json& time = range.at(side + "_time");
      if (time.is_null()) return position;
      // Cutting off the fraction would put the first time outside the range.
      if (side == "from") return fmt::format("{} ({})", text_of(time), position);
      return fmt::format("{}Z ({})", text_of(time).substr(0, text_of(time).find('.')), position);
    };
    return fmt::format("from {} to {}", bound("from"), bound("to"));
  };
  for (const Json& range : report.at("restorable_ranges")) {
    const Duration age = range.value("checked_within_seconds", 0) * 1s;
    out += labelled("Restorable",
                    span_of(range) + (age < 2min ? "" : ", as checked within " + format_duration(age)));
  }
  for (const Json& range : report.value("unchecked_ranges", Json::array()))
    out += labelled("Unchecked", span_of(range) + "; no loss is known, but not all was looked for yet");
  if (!report.at("timelines").empty())
    out += "\n" + draw_timelines(report.at("timelines"), report.at("backups"));
  if (!problems.empty()) out += "\n";
  for (const Json& problem : problems)
    out += fmt::format("{} {}\n", paint(Colour::kYellow, "!"), text_of(problem));
  return out;
}

}  // namespace tideline::cli
