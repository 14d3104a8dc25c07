#include "shard/stored_breaks.h"

#include <algorithm>
#include <array>

namespace tideline {
namespace {

using Json = nlohmann::json;
using enum Break::Kind;

// In the order of Break::Kind.
constexpr auto kKindNames = std::to_array<std::string_view>(
    {"loss", "abandonment", "rollback", "restore", "undone_rollback", "promotion", "move"});

Break::Kind kind_of(const std::string& name) {
  const auto* const found = std::ranges::find(kKindNames, name);
  if (found == kKindNames.end()) throw std::invalid_argument("it has a break of an unknown kind");
  return static_cast<Break::Kind>(found - kKindNames.begin());
}

}  // namespace

// Ids use all 64 bits, which other readers of JSON would round, so they are written as text.
Json to_json(Timeline timeline) { return {{"number", timeline.number}, {"id", std::to_string(timeline.id)}}; }

Timeline timeline_of(const Json& json) {
  return {json.at("number").get<std::uint64_t>(), std::stoull(json.at("id").get<std::string>())};
}

Json to_json(const Breaks& breaks) {
  Json list = Json::array();
  for (const Break& each : breaks.entries()) {
    Json entry = {{"kind", kKindNames.at(std::to_underlying(each.kind))},
                  {"timeline", to_json(each.timeline)}};
    if (each.fork) entry["fork"] = std::to_string(each.fork->offset());
    if (each.all_read_of) entry["all_read_of"] = to_json(*each.all_read_of);
    if (each.follows_forgotten) entry["follows_forgotten"] = true;
    list.push_back(std::move(entry));
  }
  return list;
}

Breaks breaks_of(const Json& list) {
  Breaks breaks;
  for (const Json& entry : list) {
    Break each{.kind = kind_of(entry.at("kind")), .timeline = timeline_of(entry.at("timeline"))};
    if (entry.contains("fork")) each.fork = Lsn(std::stoull(entry.at("fork").get<std::string>()));
    if (entry.contains("all_read_of")) each.all_read_of = timeline_of(entry.at("all_read_of"));
    each.follows_forgotten = entry.value("follows_forgotten", false);
    breaks.add(each);
  }
  return breaks;
}

Json numbers_for_0_6(const Breaks& breaks) {
  const Break cut = breaks.last_cut();
  const bool abandons = cut.kind == kAbandonment;
  return {{"lossy_timeline", cut.timeline.number},
          {"rollback_timeline", breaks.newest_of({kRollback, kRestore}).timeline.number},
          {"restored_timeline", breaks.last_restore().timeline.number},
          {"abandoning_timeline", abandons ? cut.timeline.number : 0},
          {"loss_before_abandoning", abandons ? breaks.last_loss().timeline.number : 0}};
}

Breaks breaks_of_0_6(const Json& record) {
  const auto number = [&](const char* field) { return record.value(field, std::uint64_t{0}); };
  const std::uint64_t cut = record.at("lossy_timeline");
  const std::uint64_t rollback = number("rollback_timeline");
  const std::uint64_t restore = number("restored_timeline");
  const bool abandons = cut == number("abandoning_timeline");
  const std::uint64_t loss = abandons ? number("loss_before_abandoning") : cut;
  // A rollback that might have left log unread skipped a number, so no log ends in the one before its own.
  std::vector<Break> found{{.kind = restore == rollback ? kRestore : kRollback,
                            .timeline = {rollback},
                            .all_read_of = Timeline{rollback - 1}}};
  if (loss != rollback) found.push_back({.kind = kLoss, .timeline = {loss}});
  if (abandons) found.push_back({.kind = kAbandonment, .timeline = {cut}});
  // This is also how 0.4.0 recorded any rollback, together with a loss.
  if (restore != rollback) found.push_back({.kind = kUndoneRollback, .timeline = {restore}});
  std::ranges::stable_sort(found, {}, &Break::timeline);
  Breaks breaks;
  for (const Break& each : found) {
    if (each.timeline.number != 0) breaks.add(each);
  }
  return breaks;
}

}  // namespace tideline
