#include "cli/command.h"

#include <CLI/CLI.hpp>

#include <charconv>
#include <cstdlib>

#include "node/config/units.h"
#include "runtime/ownership.h"

namespace tideline::cli {
namespace {

constexpr std::string_view kSystemConfig = "/etc/tideline/node.toml";

Path default_config() {
  const char* chosen = std::getenv("TIDELINE_CONFIG");
  return chosen != nullptr ? Path(chosen) : Path(kSystemConfig);
}

std::string flag_of(const std::string& name) {
  return name.starts_with('[') ? name.substr(1, name.size() - 2) : name.substr(0, name.find(' '));
}

void describe(CLI::Option& option, const std::string& name) {
  const std::size_t space = name.find(' ');
  option.type_name(space == std::string::npos ? "" : name.substr(space + 1));
  if (!name.starts_with('-') && !name.starts_with('[')) option.required();
}

template <class Value, class Parse>
void add_parsed(CLI::App& app, const std::string& name, Value& into, const std::string& help, Parse parse) {
  const auto read = [&into, parse, name](const CLI::results_t& given) {
    auto value = parse(given.front());
    if (!value) throw CLI::ValidationError(flag_of(name), value.error().message);
    into = *value;
    return true;
  };
  describe(*app.add_option(flag_of(name), CLI::callback_t(read), help), name);
}

Result<std::uint64_t> parse_count(std::string_view text) {
  std::uint64_t value = 0;
  const auto parsed = std::from_chars(text.data(), text.data() + text.size(), value);
  if (parsed.ec == std::errc{} && parsed.ptr == text.data() + text.size()) return value;
  return fail(ErrorCode::kInvalid, "\"{}\" is not a whole number", text);
}

// An empty value is most often an unset shell variable, and must not pass for an absent option.
Result<std::string> parse_text(const std::string& text) {
  if (text.empty()) return fail(ErrorCode::kInvalid, "the value is empty");
  return text;
}

}  // namespace

Path ShardChoice::file() const {
  if (!dir.empty()) return absolute_path(dir) / kShardFile;
  return absolute_path(config.empty() ? default_config() : Path(config));
}

Result<Config> ShardChoice::load() const {
  if (!config.empty() || path_exists(file())) return Config::load(file(), settings);
  if (!dir.empty()) {
    return fail(ErrorCode::kNotFound, "{0} holds no shard; make one with: tideline cluster up --dir {0}",
                dir);
  }
  return fail(ErrorCode::kNotFound, "cannot read {}; name a shard with --dir D or --config FILE",
              file().string());
}

Result<Config> ShardChoice::load_for_repo(const std::string& repo) const {
  ShardChoice choice = *this;
  if (repo.empty()) return choice.load();
  choice.settings.push_back("repo=" + repo);
  const bool has_file = !dir.empty() || !config.empty() || examine(default_config());
  return has_file ? choice.load() : Config::from_overrides(choice.settings);
}

Result<> keep_owners(const Config& config, const Path& data_dir) {
  constexpr std::string_view kFileScheme = "file://";
  const Path repo = config.repo.substr(config.repo.starts_with(kFileScheme) ? kFileScheme.size() : 0);
  if (repo.is_absolute()) TRY(keep_owner_of(repo));
  // Whoever has the shard's credentials may have its data.
  return data_dir.empty() ? Result<>() : keep_owner_of(data_dir, config.admin_token.file);
}

Command Command::add(const std::string& name, const std::string& summary,
                     const std::vector<std::string>& examples) {
  CLI::App* child = app_->add_subcommand(name, summary);
  std::string footer = examples.empty() ? "" : "Examples:";
  for (const std::string& example : examples) footer += "\n  " + example;
  child->footer(footer)->require_subcommand(1)->group("Commands");
  return {*child, *program_};
}

Command& Command::option(const std::string& name, std::string& into, const std::string& help) {
  add_parsed(*app_, name, into, help, parse_text);
  return *this;
}

Command& Command::option(const std::string& name, std::vector<std::string>& into, const std::string& help) {
  describe(*app_->add_option(flag_of(name), into, help)->allow_extra_args(!name.starts_with('-')), name);
  return *this;
}

Command& Command::option(const std::string& name, std::uint64_t& into, const std::string& help) {
  add_parsed(*app_, name, into, help, parse_count);
  return *this;
}

Command& Command::option(const std::string& name, Duration& into, const std::string& help) {
  add_parsed(*app_, name, into, help, parse_duration);
  return *this;
}

Command& Command::option(const std::string& name, std::optional<Lsn>& into, const std::string& help) {
  add_parsed(*app_, name, into, help, Lsn::parse);
  return *this;
}

Command& Command::option(const std::string& name, std::optional<WallTime>& into, const std::string& help) {
  add_parsed(*app_, name, into, help, parse_time);
  return *this;
}

Command& Command::size(const std::string& name, std::uint64_t& bytes, const std::string& help) {
  add_parsed(*app_, name, bytes, help, parse_size);
  return *this;
}

Command& Command::flag(const std::string& name, bool& into, const std::string& help) {
  app_->add_flag(name, into, help);
  return *this;
}

Command& Command::required() {
  app_->get_options().back()->required();
  return *this;
}

Command& Command::shard(ShardChoice& into) {
  option("--dir D", into.dir, "A local shard made by `cluster up`");
  option("--config FILE", into.config, fmt::format("Any node's settings; by default {}", kSystemConfig));
  app_->get_option("--dir")->excludes("--config");
  return option("--set KEY=VALUE", into.settings, "Overrides a setting for this command");
}

Command& Command::json(bool& into) { return flag("--json", into, "Report as JSON"); }

void Command::run(std::function<Result<>()> action) {
  app_->require_subcommand(0);
  app_->callback([program = program_, action = std::move(action)] {
    if (!program->chosen) program->chosen = action;  // A subcommand's comes first.
  });
}

}  // namespace tideline::cli
