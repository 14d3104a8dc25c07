#include "cli/old_site.h"

#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/output.h"
#include "cli/shard_link.h"
#include "node/common/time_limit.h"
#include "node/config/repo_settings.h"
#include "node/config/units.h"
#include "repo/archive/fence.h"

namespace tideline::cli {
namespace {

constexpr Duration kLongestLook = 10s;
constexpr Duration kLookGap = 100ms;

struct Flags {
  ShardChoice shard;
  bool json = false;
};

enum class Sign : std::uint8_t { kNone, kFence, kTakenOver };

Result<Sign> look_into(const Config& place, const ShardRecord& record) {
  if (place.repo.empty()) return Sign::kNone;
  const auto repository = TRY(repo::Repository::open(repository_options(place, record.id)));
  const TimeLimit limit(kLongestLook, interruption());
  const auto look = [&]() -> Result<Sign> {
    TRY(repository->connect(limit.token()));
    if (TRY(repo::was_taken_over(*repository, record.claimed, limit.token()))) return Sign::kTakenOver;
    return TRY(repo::is_fenced(*repository, record.claimed, limit.token())) ? Sign::kFence : Sign::kNone;
  };
  Result<Sign> sign = look();
  if (sign || !limit.token().stop_requested()) return sign;
  return fail(ErrorCode::kTimeout, "{} does not answer", place.repo);
}

// Its own `repo` is the nearer, so it is preferred if the promoted shard archives there too.
Result<std::string> choose_source(const Config& config, const ShardRecord& record) {
  for (const Instant deadline = now() + kLongestLook;;) {
    const Result<Sign> first = look_into(config, record);
    if (first == Sign::kTakenOver) return config.repo;
    const Result<Sign> second = look_into(config.for_second(), record);
    if (second == Sign::kTakenOver) return config.second_repo;
    if (std::max(TRY(first), TRY(second)) == Sign::kNone) {
      return fail(
          ErrorCode::kInvalid,
          "no repository of this shard shows that another was promoted in its place. To move to another "
          "site, run `tideline promote --planned` there");
    }
    if (now() > deadline || !sleep_for(kLookGap, interruption())) {
      return fail(ErrorCode::kUnavailable,
                  "the other site's promotion has not finished. Run `tideline promote` there; or here, to "
                  "call it off");
    }
  }
}

Result<> follow(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Instant began = now();
  const ShardRecord before = TRY(link.store().read(link.config().shard));
  const std::string source = TRY(choose_source(link.config(), before));
  const Survey survey = link.survey();
  TRY(link.store().update(link.config().shard, [&](ShardRecord& record) -> Result<> {
    if (term_of(record.claimed) != term_of(before.claimed))
      return fail(ErrorCode::kConflict, "the shard was promoted meanwhile");
    record = as_follower(record, source, random_id());
    return {};
  }));

  link.record_command({{"command", "follow"}, {"url", source}});
  Names running;
  for (const NodeView& node : survey.nodes) {
    if (node.answers()) running.push_back(node.member.name);
  }
  // An earlier primary may have a longer log, which was never saved.
  const std::string& fullest = std::ranges::max_element(survey.nodes, {}, &NodeView::log_tip)->member.name;
  TRY(link.await_serving(running));
  if (flags.json) {
    print_json({{"follows", source}, {"longest_log", fullest}, {"seconds", to_seconds(now() - began)}});
  } else if (running.empty()) {
    fmt::print("The shard follows {}. Its nodes rewind when they start.\n", source);
  } else if (!before.follows.empty()) {
    fmt::print("The shard follows {}.\n", source);
  } else {
    fmt::print(
        "The shard follows {}, after {}. For the commits that only it had, run: tideline discarded {}\n",
        source, format_duration(now() - began), fullest);
  }
  return {};
}

}  // namespace

Result<> pass_fence(const ShardLink& link, const ShardRecord& record, bool accept_data_loss) {
  const Config& config = link.config();
  // The other site may archive to only one of them, and have left no more than its fence in the other.
  std::optional<Error> unseen;
  for (const Config& place : {config, config.for_second()}) {
    const Result<Sign> sign = look_into(place, record);
    if (sign == Sign::kTakenOver) return fail(ErrorCode::kDenied, "{}", repo::describe_fence(place.repo));
    if (!sign) unseen = sign.error();
  }
  if (unseen && !accept_data_loss) {
    return fail(unseen->code,
                "the other site may have been promoted, and {}. To give up all that it has acknowledged, add "
                "--accept-data-loss",
                unseen->message);
  }
  std::optional<std::uint64_t> term;
  if (!unseen) {
    const Config place = record.fenced_in == config.second_repo ? config.for_second() : config;
    TRY(keep_owners(place));
    const auto repository = TRY(repo::Repository::open(repository_options(place, record.id)));
    TRY(repo::withdraw_answer(*repository, record.timeline, interruption()));
    term = TRY(repo::fence_off(*repository, 0s, interruption())).term;
  }
  TRY(link.store().swap(past_fence(record, term, random_id())));
  link.record_command({{"command", "promote"}, {"calls_off", true}, {"accept_data_loss", accept_data_loss}});
  return {};
}

void add_follow_command(Command program) {
  auto& flags = program.flags<Flags>();
  program
      .add("follow", "Rewind a shard that another has replaced, and make it follow that one",
           {"tideline follow"})
      .shard(flags.shard)
      .json(flags.json)
      .run([&flags] { return follow(flags); });
}

}  // namespace tideline::cli
