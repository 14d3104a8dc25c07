#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "node/config/units.h"

namespace tideline::cli {
namespace {

struct Flags {
  ShardChoice shard;
  std::string node;
  std::uint64_t id = 0;
  bool json = false;
};

std::string draw(const Json& sessions) {
  constexpr std::size_t kStatementBytes = 60;
  Table table({"NODE", "ID", "USER", "APPLICATION", "CLIENT", "STATE", "OPEN FOR", "NOTE", "STATEMENT"});
  for (const Json& session : sessions) {
    const auto text = [&](const char* field) { return printable(session.at(field).get<std::string>()); };
    const Json& age = session.at("transaction_seconds");
    const char* remark = session.at("waiting_for_lock") == true     ? "waits for a lock"
                         : session.at("holds_back_cleanup") == true ? "holds clean-up back"
                                                                    : "";
    std::string statement = session.at("statement");
    std::ranges::replace(statement, '\n', ' ');
    if (std::size_t cut = kStatementBytes; statement.size() > cut) {
      while ((statement[cut] & 0xC0) == 0x80) --cut;
      statement.replace(cut, std::string::npos, "…");
    }
    table.add({text("node"), session.at("id").dump(), text("user"), text("application"),
               text("client_address"), text("state"),
               age.is_null()
                   ? ""
                   : format_duration(std::chrono::milliseconds(std::lround(age.get<double>() * 1000))),
               paint(Colour::kYellow, remark), printable(statement)});
  }
  return table.to_string();
}

Result<> list(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  if (!flags.node.empty()) TRY(survey.require_answering(flags.node));
  Json sessions = Json::array();
  for (const NodeView& node : survey.nodes) {
    if (!flags.node.empty() && node.member.name != flags.node) continue;
    if (!node.answers()) {
      note(node.describe());
      continue;
    }
    for (Json& session : TRY(link.call(node.member, "sessions.list"))) {
      session["node"] = node.member.name;
      sessions.push_back(std::move(session));
    }
  }
  // The oldest transaction first, since it is the usual culprit.
  std::stable_sort(sessions.begin(), sessions.end(), [](const Json& left, const Json& right) {
    return left.at("transaction_seconds") > right.at("transaction_seconds");
  });
  if (flags.json) {
    print_json(sessions);
  } else {
    fmt::print("{}", sessions.empty() ? "Nobody is connected.\n" : draw(sessions));
  }
  return {};
}

Result<> kill_session(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  const Member node =
      TRY(flags.node.empty() ? survey.require_primary() : survey.require_answering(flags.node))->member;
  if (const auto killed = link.call(node, "sessions.kill", {{"id", flags.id}}); !killed) {
    return fail(killed.error().context("on " + node.name));
  }
  fmt::print("Session {} on {} is ended.\n", flags.id, node.name);
  return {};
}

}  // namespace

void add_session_commands(Command program) {
  auto& flags = program.flags<Flags>();
  Command sessions = program.add("sessions", "See and end SQL sessions");
  sessions.add("list", "Who is connected, waiting or holding clean-up back", {"tideline sessions list"})
      .option("--node NODE", flags.node, "Only this node's")
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags] { return list(flags); });
  sessions
      .add("kill", "Roll back a session's transaction and disconnect it",
           {"tideline sessions kill 42 --node n3"})
      .option("ID", flags.id, "From `sessions list`")
      .option("--node NODE", flags.node, "The session's node; by default the primary")
      .shard(flags.shard)
      .run([&flags] { return kill_session(flags); });
}

}  // namespace tideline::cli
