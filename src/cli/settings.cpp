// `tideline settings ...`
#include <fmt/ranges.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_link.h"

namespace tideline::cli {
namespace {

struct Flags {
  ShardChoice shard;
  std::vector<std::string> words;
  bool json = false;
};

using NodesByValue = std::map<std::string, Names>;

std::string shown(const std::string& value) { return value.empty() ? "none" : value; }

std::string describe(const NodesByValue& nodes) {
  std::vector<std::string> parts;
  for (const auto& [value, names] : nodes) {
    parts.push_back(nodes.size() == 1 ? shown(value)
                                      : fmt::format("{} on {}", shown(value), fmt::join(names, " ")));
  }
  return fmt::format("{}", fmt::join(parts, ", "));
}

Result<Json> gather(const ShardLink& link) {
  Json report = {{"version", 0}, {"settings", Json::object()}, {"silent", Json::array()}};
  Json shard = Json::object();
  for (const NodeView& node : link.survey().nodes) {
    const auto view = node.answers() ? link.call(node.member, "settings.show") : Json();
    if (!view || view->is_null()) {
      report["silent"].push_back(node.member.name);
      continue;
    }
    if (view->at("version") >= report["version"]) {
      report["version"] = view->at("version");
      shard = view->at("shard");
    }
    for (const char* part : {"running", "file", "at_next_start"}) {
      const Json values = view->value(part, Json::object());
      for (const auto& [key, value] : values.items()) report["settings"][key][part][node.member.name] = value;
    }
  }
  if (report["settings"].empty())
    return fail(ErrorCode::kUnavailable, "no node tells its settings; see `tideline status`");
  for (const auto& [key, setting] : report["settings"].items()) {
    setting["shard"] = shard.value(key, Json());
    setting["needs_restart"] = setting["keeps_its_own"] = Json::array();
    if (scope_of(key) != Scope::kAtRestart) continue;
    for (const auto& [name, value] : setting["running"].items()) {
      const Json wanted = shard.value(key, setting["file"][name]);
      const Json next = setting.value("at_next_start", Json::object()).value(name, wanted);
      if (value != next) setting["needs_restart"].push_back(name);
      if (next != wanted) setting["keeps_its_own"].push_back(name);
    }
  }
  return report;
}

// All settings, or those among `keys`.
Result<> show(const ShardLink& link, bool json, const Json& keys = {}) {
  const Json report = TRY(gather(link));
  if (json) {
    print_json(report);
    return {};
  }
  Table table({"SETTING", "IN EFFECT", "THE SHARD'S", "THE NODES' FILES"});
  std::string restarts;
  for (const auto& [key, setting] : report.at("settings").items()) {
    if (!keys.is_null() && !keys.contains(key)) continue;
    const auto by_value = [&](const char* part) {
      NodesByValue nodes;
      for (const auto& [name, value] : setting.at(part).items()) nodes[value].push_back(name);
      return describe(nodes);
    };
    table.add({key, by_value("running"), setting.at("shard").is_null() ? "-" : shown(setting.at("shard")),
               by_value("file")});
    if (const Names nodes = setting.at("needs_restart"); !nodes.empty())
      restarts += fmt::format("{} takes effect as you restart {}, in turn.\n", key, fmt::join(nodes, ", "));
    if (const Names nodes = setting.at("keeps_its_own"); !nodes.empty()) {
      restarts += fmt::format("{} follows the file on {}: it was edited later, or the memory is too small.\n",
                              key, fmt::join(nodes, ", "));
    }
  }
  fmt::print("{}{}", table.to_string(), restarts);
  if (const Names silent = report.at("silent"); !silent.empty())
    fmt::print("No word from {}: down, or of an older release.\n", fmt::join(silent, ", "));
  return {};
}

Result<> change(const Flags& flags, bool resets) {
  Json changes = Json::object();
  for (const std::string& word : flags.words) {
    const std::size_t equals = word.find('=');
    if (resets != (equals == std::string::npos))
      return fail(ErrorCode::kInvalid, "\"{}\" is not {}", word, resets ? "a setting's name" : "KEY=VALUE");
    const std::string key = word.substr(0, equals);
    Config trial;
    TRY(trial.set_shared(key, resets ? trial.shared_values()[key] : word.substr(equals + 1)));
    changes[key] = resets ? Json() : Json(word.substr(equals + 1));
  }
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  TRY(link.call_with_progress(TRY(survey.require_primary())->member, "settings.change", changes));
  return show(link, flags.json, changes);
}

}  // namespace

void add_settings_commands(Command program) {
  auto& flags = program.flags<Flags>();
  Command settings = program.add("settings", "List every setting, or show and change a running shard's",
                                 {"tideline settings", "tideline settings set backup_keep=14"});
  settings.run([]() -> Result<> {
    fmt::print("{}", settings_reference());
    return {};
  });
  settings.add("show", "What is in effect on each node, and what its file says", {"tideline settings show"})
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags]() -> Result<> { return show(TRY(ShardLink::open(flags.shard)), flags.json); });
  settings
      .add("set", "Give the whole shard these values, whatever the nodes' files say",
           {"tideline settings set backup_at=02:30 backup_keep=14"})
      .option("KEY=VALUE", flags.words, "One or more")
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags] { return change(flags, false); });
  settings.add("reset", "Go back to what the nodes' files say", {"tideline settings reset cache_size"})
      .option("KEY", flags.words, "One or more")
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags] { return change(flags, true); });
}

}  // namespace tideline::cli
