#include "cli/program.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <sstream>

#include "cli/commands.h"
#include "cli/output.h"

namespace tideline::cli {
namespace {

constexpr int kFailed = 1;
constexpr int kMisused = 2;

// Calls `visit` for each command, with the words that lead to it.
void walk(const CLI::App& command, const std::string& path,
          const std::function<void(const std::string&, const std::vector<std::string>&)>& visit) {
  std::vector<std::string> next;
  for (const CLI::App* child : command.get_subcommands({})) {
    next.push_back(child->get_name());
    walk(*child, path + " " + child->get_name(), visit);
  }
  for (const CLI::Option* option : command.get_options()) {
    for (const std::string& name : option->get_lnames()) next.push_back("--" + name);
  }
  visit(path, next);
}

std::string bash_completion(const CLI::App& app) {
  std::string table;
  walk(app, "tideline", [&](const std::string& path, const std::vector<std::string>& next) {
    table += fmt::format("    ['{}']='{}'\n", path, fmt::join(next, " "));
  });
  return "_tideline() {\n  local -A next=(\n" + table + R"sh(  )
  local command=tideline word
  for word in "${COMP_WORDS[@]:1:COMP_CWORD-1}"; do
    [[ -n ${next[$command $word]} ]] && command+=" $word"
  done
  case ${COMP_WORDS[COMP_CWORD-1]} in
    --dir | --config | --repo | --from-repo | --into | --out | --sql | --also) return ;;
  esac
  COMPREPLY=($(compgen -W "${next[$command]}" -- "${COMP_WORDS[COMP_CWORD]}"))
}
complete -o default -F _tideline tideline
)sh";
}

void add_reference_commands(Command program, const CLI::App& app) {
  auto& shell = program.flags<std::string>();
  program
      .add("completion", "Print a script that completes commands and flags",
           {"source <(tideline completion bash)"})
      .option("SHELL", shell, "bash or zsh")
      .run([&]() -> Result<> {
        if (shell != "bash" && shell != "zsh")
          return fail(ErrorCode::kInvalid, "the shell must be bash or zsh");
        fmt::print("{}{}", shell == "zsh" ? "autoload -U +X bashcompinit && bashcompinit\n" : "",
                   bash_completion(app));
        return {};
      });
}

int explain_misuse(const CLI::App& app, const CLI::ParseError& error) {
  if (error.get_exit_code() == 0) return app.exit(error);
  std::string path = "tideline";
  const CLI::App* reached = &app;
  while (!reached->get_subcommands().empty()) {
    reached = reached->get_subcommands().front();
    path += " " + reached->get_name();
  }
  const std::vector<std::string> unknown = app.remaining(true);
  if (unknown.empty() && !reached->get_subcommands({}).empty()) {
    note(app.help());
  } else {
    const std::string cause =
        unknown.empty() ? error.what() : fmt::format("unexpected argument {}", unknown.front());
    note(fmt::format("tideline: {}; see `{} --help`", cause, path));
  }
  return kMisused;
}

}  // namespace

int run_program(std::span<char*> arguments) try {
  std::signal(SIGPIPE, SIG_IGN);
  CLI::App app("Tideline: a single-primary database that archives, backs up and rewinds under load.",
               "tideline");
  app.set_version_flag("--version", "tideline " TIDELINE_VERSION)->description("Print the version and exit");
  app.require_subcommand(1);
  app.get_formatter()->label("SUBCOMMAND", "COMMAND");
  Command::Program program;
  const Command root(app, program);
  for (const auto add :
       {add_cluster_commands,  add_init_command,         add_serve_command,    add_gateway_command,
        add_status_command,    add_role_commands,        add_promote_command,  add_follow_command,
        add_backup_commands,   add_restore_commands,     add_log_command,      add_audit_command,
        add_operator_commands, add_salvage_command,      add_rollback_command, add_repair_commands,
        add_member_commands,   add_certificate_commands, add_session_commands, add_compare_command,
        add_settings_commands, add_restart_command}) {
    add(root);
  }
  add_reference_commands(root, app);
  app.footer(
      "Start with:\n  tideline cluster up --dir /var/tmp/shard\n  tideline status --dir /var/tmp/shard");

  try {
    app.parse(static_cast<int>(arguments.size()), arguments.data());
  } catch (const CLI::ParseError& error) {
    return explain_misuse(app, error);
  }
  const Result<> outcome = program.chosen();
  if (std::fflush(stdout) != 0 && outcome) {
    note("tideline: the output could not be written");
    return kFailed;
  }
  if (!outcome) note("tideline: " + outcome.error().message);
  return outcome ? 0 : kFailed;
} catch (const std::exception& error) {
  std::fprintf(stderr, "tideline: %s\n", error.what());
  return kFailed;
}

}  // namespace tideline::cli
