// `tideline node ...`. In a local shard these also start and stop the process.
#include "cli/commands.h"
#include "cli/failover.h"
#include "cli/output.h"
#include "cli/own_etcd.h"
#include "cli/revocation.h"
#include "cli/shard_kit.h"
#include "cli/shard_link.h"
#include "node/admin/routes.h"
#include "node/repository/last_place.h"
#include "shard/sync_set.h"

namespace tideline::cli {
namespace {

struct Flags {
  ShardChoice shard;
  std::string old_name;
  std::string place;
  Settings node_settings;
  bool accept_one_copy = false;
};

class Membership {
 public:
  Membership(const Flags& flags, ShardLink link)
      : flags_(flags), link_(std::move(link)), kit_(flags.shard.file().parent_path()) {}

  Result<> add() {
    const NodePlace place = TRY(new_place(""));
    const Survey survey = link_.survey();
    if (const auto present = survey.require_member(place.name); present && (*present)->serves()) {
      return fail(ErrorCode::kExists, "{} is already a member; choose another name", place.name);
    }
    const std::string name = TRY(admit(place));
    shut_out_former_nodes();
    return link_.local() ? await(name) : Result<>();
  }

  Result<> remove() {
    const Survey survey = link_.survey();
    const NodeView* leaving = TRY(survey.require_member(flags_.old_name));
    if (survey.nodes.size() > 2 && is_sole_partner(survey, *leaving) && !leaves_only_barred(survey, *leaving))
      TRY(confirm_one_zone());
    if (holds_election_up(survey, *leaving)) {
      const Losses gone{.members = {flags_.old_name}, .may_return = true};
      const Failover failover = TRY(plan_failover(link_, survey, {.losses = gone}));
      if (can_ask()) TRY(confirm(fmt::format("Fail over, and remove {}?", flags_.old_name)));
      TRY(failover.run(link_));
    }
    return retire();
  }

  Result<> bar() { return set_barred(flags_.old_name, true); }
  Result<> unbar() { return set_barred(flags_.old_name, false); }

  // A working node stays until its successor serves. Any other only pins the log, so it goes at once.
  Result<> replace() {
    const Survey survey = link_.survey();
    const NodeView& old = *TRY(survey.require_member(flags_.old_name));
    if (&old == survey.primary()) {
      return fail(ErrorCode::kInvalid, "{} is the primary; run `tideline switchover` first", flags_.old_name);
    }
    const NodePlace place = TRY(new_place(old.member.zone));
    const bool takes_its_place = place.name == flags_.old_name || place.client == old.member.client;
    const bool works = old.serves() || streams(survey, old);
    const bool is_last = survey.nodes.size() == 2 || is_sole_partner(survey, old);
    // The last standby leaves the sync set only for another, which on a real machine has yet to be installed.
    // It must stay for that one all the same if only barred standbys would be left.
    // The standby of a pair stays too, unless writes may be saved on one disk meanwhile.
    const bool may_go =
        !leaves_only_barred(survey, old) && (survey.nodes.size() > 2 || flags_.accept_one_copy);
    const bool goes_first = takes_its_place || (is_last && !works && !link_.local() && may_go);
    if (goes_first && is_last) {
      if (works) {
        return fail(ErrorCode::kConflict,
                    "{} is the last standby that saves writes, and would have to go first, so they would be "
                    "saved {}. Give the new node another name and address, or add one more first",
                    flags_.old_name, survey.nodes.size() == 2 ? "on one disk" : "in one zone");
      }
      if (leaves_only_barred(survey, old)) {
        return fail(ErrorCode::kConflict,
                    "{} would have to go first, and the other standbys are barred from saving writes. Run "
                    "`tideline node unbar` for one meanwhile, or give the new node another name and address",
                    flags_.old_name);
      }
      if (survey.nodes.size() > 2) TRY(confirm_one_zone());
    }
    const bool barred = survey.record && survey.record->is_barred(flags_.old_name);
    if (goes_first) TRY(release(flags_.old_name));
    const Result<std::string> admitted = admit(place, barred);
    if (!admitted && goes_first) {
      note(fmt::format("{} is removed, so carry on with `tideline node add`{}.", flags_.old_name,
                       barred ? ", and then `tideline node bar`" : ""));
    }
    const std::string name = TRY(admitted);
    // Until another standby has all the data, its removal would be refused.
    const bool no_other_serves = all_other_standbys(survey, old, std::not_fn(&NodeView::serves));
    if (!goes_first && (works || is_last || (no_other_serves && !flags_.accept_one_copy))) {
      TRY(await(name));
      return retire();
    }
    if (!takes_its_place) TRY(goes_first ? mention_its_etcd() : retire());
    if (goes_first) shut_out_former_nodes();
    return link_.local() ? await(name) : Result<>();
  }

 private:
  // Only a new primary can take it out of its place in the record.
  static bool holds_election_up(const Survey& survey, const NodeView& node) {
    const std::string& name = node.member.name;
    return survey.primary() == nullptr && !survey.primary_is_hidden() && !survey.follows() &&
           !node.answers() && survey.record &&
           (survey.record->primary == name || survey.record->is_sync(name));
  }

  static bool all_other_standbys(const Survey& survey, const NodeView& node, const auto& holds) {
    return std::ranges::all_of(survey.nodes, [&](const NodeView& each) {
      return &each == &node || &each == survey.primary() || holds(each);
    });
  }

  static bool is_sole_partner(const Survey& survey, const NodeView& node) {
    const auto may_save = [&](const NodeView& each) {
      return may_be_sync(*survey.record, survey.record->primary, each.member.name);
    };
    return survey.record && may_save(node) && all_other_standbys(survey, node, std::not_fn(may_save));
  }

  static bool leaves_only_barred(const Survey& survey, const NodeView& node) {
    const auto is_barred = [&](const NodeView& each) { return survey.record->is_barred(each.member.name); };
    return survey.record && survey.nodes.size() > 2 && all_other_standbys(survey, node, is_barred);
  }

  // A node that is too slow to answer this command may well save writes.
  static bool streams(const Survey& survey, const NodeView& node) {
    const NodeView* primary = survey.primary();
    if (primary == nullptr || node.answers() || node.stopped) return false;
    return std::ranges::any_of(primary->status.value("standbys", Json::array()), [&](const Json& standby) {
      return standby.value("name", "") == node.member.name && standby.value("connected", false);
    });
  }

  Result<> confirm_one_zone() const {
    note(fmt::format("Without {}, writes are saved in one zone until a node in another serves.",
                     flags_.old_name));
    return can_ask() ? confirm("Remove it?") : Result<>();
  }

  Result<> retire() {
    TRY(release(flags_.old_name));
    shut_out_former_nodes();
    return mention_its_etcd();
  }

  // The change of members stands, even if this fails.
  void shut_out_former_nodes() const {
    if (link_.local()) return;
    const Result<Names> revoked = revoke_former_nodes(flags_.shard, link_);
    if (revoked && !revoked->empty())
      fmt::print("Revoked the certificates of {}.\n", fmt::join(*revoked, ", "));
    if (!revoked && !flags_.old_name.empty()) {
      note(fmt::format("The secrets of {} still open the shard, until `tideline certificates revoke`: {}",
                       flags_.old_name, revoked.error().message));
    }
  }

  [[nodiscard]] Result<> mention_its_etcd() const {
    const auto peers = TRY(flags_.shard.load()).etcd_peers;  // A successor may have taken its place there.
    if (peers.contains(flags_.old_name)) {
      fmt::print("Leave tideline-etcd running there if you can: it is {}.\n",
                 peers.size() < kEtcdMembers
                     ? "what keeps the shard's record"
                     : "a member of etcd until `node add` gives its place away, and revokes its certificate");
    }
    return {};
  }

  Result<> set_barred(const std::string& name, bool barred) {
    const Survey survey = link_.survey();
    TRY(survey.require_member(name));
    const Member asked = TRY(survey.best_to_ask());
    TRY(link_.call(asked, "member.bar",
                   {{"name", name}, {"barred", barred}, {"accept_one_copy", flags_.accept_one_copy}}));
    fmt::print("{} {}.\n", name, barred ? "will neither lead nor save writes" : "may lead and save writes");
    return {};
  }

  // Checks all that can be checked before anything changes.
  [[nodiscard]] Result<NodePlace> new_place(const std::string& zone) const {
    TRY(check_settings(flags_.node_settings, {}));
    const auto& local = link_.local();
    if (flags_.place.empty() && !local && !link_.config().name.empty())
      return NodePlace{.name = link_.config().name};
    NodePlace place;
    if (local || !flags_.place.empty())
      place = TRY(NodePlace::parse(flags_.place.empty() ? local->unused_name() : flags_.place));
    if (place.zone.empty()) place.zone = zone;
    if (local && !place.client.host.empty()) {
      return fail(ErrorCode::kInvalid,
                  "a local shard chooses its nodes' addresses; give only NAME or NAME@ZONE");
    }
    if (!local && place.client.host.empty())
      return fail(ErrorCode::kInvalid, "name the new node and its machine: NAME=HOST");
    if (!local && !kit_.has_authority()) {
      return fail(
          ErrorCode::kNotFound,
          "a new node needs a certificate; use --config with the shard.toml that `init` left with you");
    }
    return place;
  }

  // A second repository may have been added to the nodes' files alone.
  Result<> require_second_repo() const {
    const auto sets_it = [](const std::string& setting) { return setting.starts_with("second_repo="); };
    if (!link_.config().second_repo.empty() || std::ranges::any_of(flags_.node_settings, sets_it)) return {};
    const Survey survey = link_.survey();
    if (survey.primary() == nullptr || survey.primary()->status.value("second_repo", Json()).is_null())
      return {};
    return fail(
        ErrorCode::kInvalid,
        "the shard has a second repository, which the new node would not know. Put its settings in {}, "
        "and their secrets beside the others",
        kit_.shard_file().string());
  }

  // So may the repository have been moved.
  Result<> require_present_repo() const {
    const auto sets_it = [](const std::string& setting) { return setting.starts_with("repo="); };
    if (std::ranges::any_of(flags_.node_settings, sets_it)) return {};
    std::set<std::string> used;
    for (const Survey survey = link_.survey(); const NodeView& node : survey.nodes) {
      const Json place = node.answers() ? node.status.value("last_repo", Json()) : Json();
      if (!place.is_null()) used.insert(place.at("url").get<std::string>());
    }
    used.erase(LastPlace::kUnnoted);
    // Nodes that differ have mounts of their own.
    if (used.size() != 1 || used.contains(link_.config().repo)) return {};
    return fail(
        ErrorCode::kInvalid,
        "the nodes archive to {0}, but the new one would use {1}. Set `repo` in {2}, or add --node-set "
        "repo={1} if that is the same place",
        printable(*used.begin()), link_.config().repo, kit_.shard_file().string());
  }

  // A member that is named again keeps its zone, and the settings and secrets in its folder.
  Result<Member> write_folder(NodePlace place, const Member* present) {
    if (present == nullptr) TRY(require_second_repo());
    if (present == nullptr) TRY(require_present_repo());
    if (present == nullptr) return kit_.write_node(place, flags_.node_settings, flags_.old_name);
    if (place.zone.empty()) place.zone = present->zone;
    if (present->client != place.client || present->zone != place.zone) {
      return fail(ErrorCode::kExists, "{} is a member {}; use `tideline node replace`", place.name,
                  present->client != place.client ? "at another address" : "in another zone");
    }
    const bool has_folder = path_exists(kit_.node_folder(place.name));
    return kit_.write_node(place, flags_.node_settings, has_folder ? place.name : flags_.old_name);
  }

  Result<Member> prepare(const NodePlace& place, const Member* present) {
    const auto& local = link_.local();
    if (!local) return place.client.host.empty() ? member_of(link_.config()) : write_folder(place, present);
    if (!local->check_node(place.name)) {
      Settings settings = flags_.node_settings;
      if (!place.zone.empty()) settings.push_back("zone=" + place.zone);
      TRY(local->add_node(place.name, settings));
    }
    return member_of(TRY(local->node_config(place.name)));
  }

  Result<std::string> admit(const NodePlace& place, bool barred = false) {
    const File lock = link_.local() ? TRY(link_.local()->lock()) : File();
    const Survey survey = link_.survey();
    if (!survey.follows()) TRY(survey.require_primary());
    const Member primary = TRY(survey.best_to_ask());
    // Naming a member again at its own address carries on an interrupted command.
    const auto present = survey.require_member(place.name);
    const Member member = TRY(prepare(place, present ? &(*present)->member : nullptr));
    Json arguments = admin::json_of(member);
    arguments["barred"] = barred;
    arguments["replaces"] = flags_.old_name;
    TRY(link_.call_with_progress(primary, "member.add", arguments));
    TRY(remember_members(flags_.shard, link_));
    if (link_.local()) {
      TRY(link_.local()->start_node(member.name));
    } else if (place.client.host.empty()) {
      fmt::print("{} is registered. Start it; it copies the data by itself.\n", member.name);
    } else {
      const bool changed_etcd = TRY(admit_to_etcd(place, survey));
      const bool runs_etcd = changed_etcd || link_.config().etcd_peers.contains(place.name);
      fmt::print(
          "{} is registered, and will copy the data by itself. On {}, install "
          "{}/ as /etc/tideline and run: systemctl enable --now {}tideline\n",
          member.name, member.client.host, kit_.node_folder(member.name).string(),
          runs_etcd ? "tideline-etcd " : "");
      fmt::print(
          "It may then lead. First give clients and load balancers its address, {}, or hold it back until "
          "they have it with: tideline node bar {}\n",
          member.client.to_string(), member.name);
      if (changed_etcd) {
        fmt::print(
            "It also has a place in etcd, which can lose no other member until this one runs. Then copy {} "
            "to /etc/tideline on the other nodes, and restart them in turn.\n",
            kit_.shard_file().string());
      }
    }
    return member.name;
  }

  // Whether etcd's members changed.
  Result<bool> admit_to_etcd(const NodePlace& place, const Survey& before) {
    const auto has_left = [&](const std::string& name) { return !before.require_member(name); };
    const Result<Settings> changes =
        fill_place_in_etcd(link_.config(), place.name, place.etcd_peer(), flags_.old_name, has_left);
    if (!changes) {
      return fail(
          changes.error().code, "{} is registered, but has no place in etcd yet: {}; mend etcd, and {}",
          place.name, changes.error().message,
          before.require_member(flags_.old_name) ? "run this again" : "run `tideline node add` for it");
    }
    if (changes->empty()) return false;
    TRY(kit_.change_settings(*changes));
    return true;
  }

  Result<> await(const std::string& name) {
    std::fflush(stdout);
    TRY(link_.await_serving({name}));
    fmt::print("{} serves as a standby.\n", name);
    return {};
  }

  Result<> release(const std::string& name) {
    const Survey survey = link_.survey();
    const Member asked = TRY(survey.best_to_ask());
    TRY(link_.call_with_progress(asked, "member.remove",
                                 {{"name", name}, {"accept_one_copy", flags_.accept_one_copy}}));
    TRY(remember_members(flags_.shard, link_));
    const auto& local = link_.local();
    if (!local || !local->check_node(name)) {
      fmt::print("{} is removed, and holds no log back. Stop it, if it still runs.\n", name);
      return {};
    }
    const File lock = TRY(local->lock());
    local->process(name).ask_to_end(SIGINT);
    TRY(local->process(name).await_exit(now() + 30s));
    fmt::print("{} is removed and stopped. You may delete its data: {}\n", name,
               TRY(local->retire_node(name)).string());
    return {};
  }

  const Flags& flags_;
  ShardLink link_;
  ShardKit kit_;
};

// Only a primary of 0.6.0 has anything to do, and only in a shard that 0.4.0 or earlier founded.
Result<> finish_upgrade(const Flags& flags) {
  const ShardLink link = TRY(ShardLink::open(flags.shard));
  const Survey survey = link.survey();
  TRY(link.call_with_progress(TRY(survey.require_primary())->member, "finish-upgrade"));
  fmt::print("Nothing is left to do. An upgrade finishes by itself once every node runs the new release.\n");
  return {};
}

}  // namespace

void add_member_commands(Command program) {
  auto& flags = program.flags<Flags>();
  const auto runs = [&flags](Result<> (Membership::*action)()) {
    return [&flags, action]() -> Result<> {
      return (Membership(flags, TRY(ShardLink::open(flags.shard))).*action)();
    };
  };
  const std::string place_help = "NAME=HOST[:PORT][@ZONE]; in a local shard, NAME[@ZONE] or nothing";
  const std::string setting_help = "A setting for the new node";
  const std::string one_copy_help = "Go on even if no other standby has all the data";
  Command node = program.add("node", "Add, remove, replace and bar replicas");
  node.add("add", "Register a replica, which then copies the data by itself",
           {"tideline node add --dir /var/tmp/shard",
            "tideline node add n6=db6@west --config ledger-01/shard.toml"})
      .option("[NEW]", flags.place, place_help)
      .option("--node-set KEY=VALUE", flags.node_settings, setting_help)
      .shard(flags.shard)
      .run(runs(&Membership::add));
  node.add("remove", "Release a replica, and the log that it holds back", {"tideline node remove n4"})
      .option("NODE", flags.old_name, "The replica")
      .flag("--accept-one-copy", flags.accept_one_copy, one_copy_help)
      .shard(flags.shard)
      .run(runs(&Membership::remove));
  node.add("bar", "Keep a replica from leading and out of the sync set, as for one in a far region",
           {"tideline node bar n5"})
      .option("NODE", flags.old_name, "The replica")
      .flag("--accept-one-copy", flags.accept_one_copy, one_copy_help)
      .shard(flags.shard)
      .run(runs(&Membership::bar));
  node.add("unbar", "Let a barred replica lead and save writes again", {"tideline node unbar n5"})
      .option("NODE", flags.old_name, "The replica")
      .shard(flags.shard)
      .run(runs(&Membership::unbar));
  node.add("replace", "Swap a replica for a new one. A working replica stays until the new one serves",
           {"tideline node replace n4 --dir /var/tmp/shard",
            "tideline node replace n4 n6=db6 --config ledger-01/shard.toml"})
      .option("NODE", flags.old_name, "The replica to go")
      .option("[NEW]", flags.place, place_help)
      .option("--node-set KEY=VALUE", flags.node_settings, setting_help)
      .flag("--accept-one-copy", flags.accept_one_copy, one_copy_help)
      .shard(flags.shard)
      .run(runs(&Membership::replace));
  node.add("finish-upgrade", "No longer needed: an upgrade finishes by itself",
           {"tideline node finish-upgrade"})
      .shard(flags.shard)
      .run([&flags] { return finish_upgrade(flags); });
}

}  // namespace tideline::cli
