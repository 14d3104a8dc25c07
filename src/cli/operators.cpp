// `tideline operator`: tokens that name the person who runs a command.
#include "node/admin/operators.h"

#include "base/ids.h"
#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "runtime/ownership.h"

namespace tideline::cli {
namespace {

struct OperatorFlags {
  ShardChoice shard;
  std::string name;
  bool json = false;
};

// It is recorded first, since an operator may be revoking his own token.
Result<> change_operators(const OperatorFlags& flags, std::string_view action,
                          const std::function<Result<>(admin::Operators&)>& edit) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Path file = admin::operators_file(link.config().admin_token.file);
  admin::Operators operators = TRY(admin::read_operators(file));
  TRY(edit(operators));
  link.record_command({{"operator", action}, {"name", flags.name}});
  TRY(keep_owner_of(file.parent_path(), link.config().admin_token.file));
  TRY(admin::write_operators(file, operators));
  if (!link.local()) note(fmt::format("Copy {} to every node. They need no reload.", file.string()));
  return {};
}

Result<> add_operator(const OperatorFlags& flags) {
  constexpr std::size_t kTokenBytes = 32;
  TRY(check_name("the operator's name", flags.name));
  const std::string token = random_hex(kTokenBytes);
  TRY(change_operators(flags, "add", [&](admin::Operators& operators) -> Result<> {
    if (operators.emplace(flags.name, admin::digest_of_token(token)).second) return {};
    return fail(ErrorCode::kInvalid, "{} has a token; revoke that first", flags.name);
  }));
  fmt::print("{}\n", token);
  return {};
}

Result<> revoke_operator(const OperatorFlags& flags) {
  return change_operators(flags, "revoke", [&](admin::Operators& operators) -> Result<> {
    if (operators.erase(flags.name) > 0) return {};
    return fail(ErrorCode::kNotFound, "there is no operator {}; see `tideline operator list`", flags.name);
  });
}

Result<> list_operators(const OperatorFlags& flags) {
  const Config config = TRY(flags.shard.load());
  std::vector<std::string> names;
  for (const auto& [name, digest] :
       TRY(admin::read_operators(admin::operators_file(config.admin_token.file))))
    names.push_back(name);
  if (flags.json) {
    print_json(names);
  } else {
    for (const std::string& name : names) fmt::print("{}\n", printable(name));
  }
  return {};
}

}  // namespace

void add_operator_commands(Command program) {
  auto& flags = program.flags<OperatorFlags>();
  Command group =
      program.add("operator", "Give people tokens of their own, so that the audit trail names them");
  group.add("add", "Make a token, and print it once", {"tideline operator add alice > alice.token"})
      .option("NAME", flags.name, "As the audit trail is to show it")
      .shard(flags.shard)
      .run([&flags] { return add_operator(flags); });
  group.add("revoke", "Make a token useless", {"tideline operator revoke alice"})
      .option("NAME", flags.name, "From `operator list`")
      .shard(flags.shard)
      .run([&flags] { return revoke_operator(flags); });
  group.add("list", "Who has a token", {"tideline operator list"})
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags] { return list_operators(flags); });
}

}  // namespace tideline::cli
