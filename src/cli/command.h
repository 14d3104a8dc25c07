// The frame that every command of the `tideline` program is written in. CLI11 stays behind it.
//
//   void add_example(Command parent) {
//     struct Flags { ShardChoice shard; bool json = false; };
//     Command command = parent.add("example", "Does a thing", {"tideline example --dir D"});
//     auto& flags = command.flags<Flags>();
//     command.shard(flags.shard).json(flags.json).run([&flags]() -> Result<> { ... });
//   }
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "node/config/config.h"
#include "runtime/clock.h"

namespace CLI {
class App;
}

namespace tideline::cli {

// The settings that all nodes of a shard share. Each node's own file includes it.
inline constexpr std::string_view kShardFile = "shard.toml";

// `--dir D` or `--config FILE`; else $TIDELINE_CONFIG, else /etc/tideline/node.toml.
struct ShardChoice {
  std::string dir;
  std::string config;
  std::vector<std::string> settings;  // From `--set KEY=VALUE`.

  [[nodiscard]] Path file() const;
  [[nodiscard]] Result<Config> load() const;
  // For commands that work on `--repo URL` with no shard: `repo`, unless empty, replaces the shard's.
  [[nodiscard]] Result<Config> load_for_repo(const std::string& repo) const;
};

// Lets a command that root runs leave nothing, in the repository or in `data_dir`, that the service cannot
// use.
[[nodiscard]] Result<> keep_owners(const Config& config, const Path& data_dir = {});

class Command {
 public:
  // What outlives the parsing of the command line.
  struct Program {
    std::vector<std::shared_ptr<void>> flags;
    std::function<Result<>()> chosen;
  };
  Command(CLI::App& app, Program& program) : app_(&app), program_(&program) {}

  // A subcommand. One that has no run() is a group, and needs a subcommand of its own.
  Command add(const std::string& name, const std::string& summary,
              const std::vector<std::string>& examples = {});

  // Storage for this command's flags, which lives as long as the program.
  template <class Flags>
  Flags& flags() {
    auto made = std::make_shared<Flags>();
    program_->flags.push_back(made);
    return *made;
  }

  // `name` is "--flag VALUE", or "VALUE" or "[VALUE]" for a required or an optional positional argument.
  Command& option(const std::string& name, std::string& into, const std::string& help);
  Command& option(const std::string& name, std::vector<std::string>& into, const std::string& help);
  Command& option(const std::string& name, std::uint64_t& into, const std::string& help);
  Command& option(const std::string& name, Duration& into, const std::string& help);
  Command& option(const std::string& name, std::optional<Lsn>& into, const std::string& help);
  Command& option(const std::string& name, std::optional<WallTime>& into, const std::string& help);
  Command& size(const std::string& name, std::uint64_t& bytes, const std::string& help);
  Command& flag(const std::string& name, bool& into, const std::string& help);
  // Applies to the option that was added last.
  Command& required();

  Command& shard(ShardChoice& into);  // --dir, --config, --set
  Command& json(bool& into);

  // An error goes to standard error, and the program exits with 1.
  void run(std::function<Result<>()> action);

 private:
  CLI::App* app_;
  Program* program_;
};

}  // namespace tideline::cli
