#include "shard/record.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/checksum.h"
#include "base/crypto.h"
#include "shard/stored_breaks.h"

namespace tideline {
namespace {

using Json = nlohmann::json;

constexpr int kRecordVersion = 1;
constexpr int kUpgradedRecordVersion = 2;
constexpr int kLeveledRecordVersion = 3;
constexpr int kUpdateTries = 20;
constexpr int kNoteTries = 3;

Json to_json(const LogTip& tip) {
  return {{"timeline", to_json(tip.timeline)}, {"end", std::to_string(tip.end.offset())}};
}

Result<Member> member_of(const Json& json) {
  Member member{.name = json.at("name"), .zone = json.at("zone")};
  member.peer = TRY(Address::parse(json.at("peer").get<std::string>()));
  member.client = TRY(Address::parse(json.at("client").get<std::string>()));
  member.admin = TRY(Address::parse(json.at("admin").get<std::string>()));
  return member;
}

std::string text_of(const Json& json) { return json.dump(-1, ' ', false, Json::error_handler_t::replace); }

// An older program drops the fields that it does not know when it writes, so it must refuse the record.
int version_of(const ShardRecord& record) {
  return record.level > FeatureLevel::kRelease6 ? kLeveledRecordVersion : kUpgradedRecordVersion;
}

void read_site(const Json& site, ShardRecord& record) {
  record.fenced_in = site.at("fenced_in");
  record.follows = site.at("follows");
  record.follow_delay = site.at("delay_seconds").get<std::uint32_t>() * 1s;
  record.followed_since = site.at("followed_since");
  if (const Json& given = site.at("given_numbers"); !given.is_null())
    record.given_numbers = from_base64(given.get<std::string>()).value_or(Bytes());
  record.filled_from = site.at("filled_from");
}

Json site_of(const ShardRecord& record) {
  return {{"fenced_in", record.fenced_in},
          {"follows", record.follows},
          {"delay_seconds", std::chrono::ceil<std::chrono::seconds>(record.follow_delay).count()},
          {"followed_since", record.followed_since},
          {"given_numbers", record.given_numbers ? Json(to_base64(*record.given_numbers)) : Json()},
          {"filled_from", record.filled_from}};
}

Result<ShardRecord> record_of(const Json& sealed) {
  const int version = sealed.at("version");
  if (version < kRecordVersion || version > kLeveledRecordVersion) {
    return fail(ErrorCode::kUnsupported, "the shard record has version {}; upgrade this program", version);
  }
  const Json& json = sealed.at("record");
  if (sealed.at("crc32c") != crc32c(text_of(json))) {
    return fail(ErrorCode::kCorrupt, "the shard record fails its checksum; it must not be edited by hand");
  }
  ShardRecord record;
  record.name = json.at("name");
  record.id = json.at("id");
  for (const Json& member : json.at("members")) record.members.push_back(TRY(member_of(member)));
  record.claimed = timeline_of(json.at("claimed"));
  record.claimant = json.at("claimant");
  record.timeline = timeline_of(json.at("timeline"));
  record.primary = json.at("primary");
  record.sync_set = json.at("sync_set").get<Names>();
  for (const auto& [name, id] : json.value("incarnations", std::map<std::string, std::string>()))
    record.incarnations[name] = Incarnation{std::stoull(id)};
  record.generation = json.at("generation");
  record.confirmed = json.value("confirmed", false);
  record.departed = json.value("departed", std::uint64_t{0});
  record.departed_lost = json.value("departed_lost", false);
  record.uses_notices = json.value("all_give_notice", false);
  record.newcomers = json.value("newcomers", Names());
  record.marked = json.value("marked", false);
  record.growing = json.value("growing", false);
  if (const Json closed_at = json.value("closed_at", Json()); !closed_at.is_null()) {
    record.closed_at = {timeline_of(closed_at.at("timeline")),
                        Lsn(std::stoull(closed_at.at("end").get<std::string>()))};
  }
  const auto level = json.value("level", std::uint64_t{0});
  if (level > std::to_underlying(kOwnLevel))
    return fail(ErrorCode::kUnsupported, "the shard uses features of a later release; upgrade this program");
  record.level = static_cast<FeatureLevel>(level);
  if (version != (json.value("upgraded", false) ? version_of(record) : kRecordVersion))
    return fail(ErrorCode::kCorrupt, "the shard record has the wrong version; it must not be edited by hand");
  if (json.contains("site")) read_site(json.at("site"), record);
  record.paused = json.at("paused");
  record.barred = json.value("barred", Names());
  record.revoked = json.value("revoked", Serials());
  record.breaks = json.contains("breaks") ? breaks_of(json.at("breaks")) : breaks_of_0_6(json);
  record.lost_repository = json.value("lost_repository", false);
  record.lost_second_repository = json.value("lost_second_repository", false);
  record.awaits_archive = json.value("awaits_archive", false);
  if (const std::string stopped_at = json.value("stopped_at", ""); !stopped_at.empty())
    record.stopped_at = Lsn(std::stoull(stopped_at));
  record.clock_at_stop = WallTime(WallTime::duration(json.value("clock_at_stop", std::int64_t{0})));
  return record;
}

Result<ShardRecord> record_in(const EtcdEntry& entry) {
  auto record = ShardRecord::decode(entry.value);
  if (!record) return fail(record.error().context(entry.key));
  record->revision = entry.revision;
  return record;
}

}  // namespace

Names names_of(const Seats& seats) {
  Names names;
  for (const Seat& seat : seats) names.push_back(seat.name);
  return names;
}

ShardRecord ShardRecord::fresh(std::string name, std::vector<Member> members) {
  CHECK(!members.empty());
  ShardRecord record{.name = std::move(name), .id = random_hex(8), .members = std::move(members)};
  record.primary = record.members.front().name;
  record.level = kOwnLevel;
  return record;
}

const Member* ShardRecord::member(std::string_view node) const {
  const auto found = std::ranges::find(members, node, &Member::name);
  return found == members.end() ? nullptr : &*found;
}

bool ShardRecord::has(std::string_view node, const Address& peer) const {
  const Member* found = member(node);
  return found != nullptr && found->peer == peer;
}

bool ShardRecord::is_sync(std::string_view node) const {
  return std::ranges::find(sync_set, node) != sync_set.end();
}

bool ShardRecord::is_barred(std::string_view node) const {
  return std::ranges::find(barred, node) != barred.end();
}

bool ShardRecord::is_newcomer(std::string_view node) const {
  return std::ranges::find(newcomers, node) != newcomers.end();
}

Seat ShardRecord::seat(const std::string& node) const {
  const auto found = incarnations.find(node);
  return {node, found == incarnations.end() ? Incarnation::kNone : found->second};
}

Seats ShardRecord::sync_seats() const {
  Seats seats;
  for (const std::string& node : sync_set) seats.push_back(seat(node));
  return seats;
}

Result<> ShardRecord::add_member(const Member& added) {
  for (const Member& present : members) {
    if (present == added) return {};
    if (present.name == added.name) {
      return fail(ErrorCode::kExists, "shard {} already has a node {}; remove or replace it", name,
                  added.name);
    }
    if (present.peer == added.peer) {
      return fail(ErrorCode::kExists, "node {} already has the address {}", present.name,
                  added.peer.to_string());
    }
  }
  if (members.size() >= kMaxMembers) {
    return fail(ErrorCode::kTooLarge, "a shard has at most {} nodes; remove one first", kMaxMembers);
  }
  if (members.size() == 1 && timeline != Timeline()) growing = true;
  members.push_back(added);
  return {};
}

Result<> ShardRecord::remove_member(std::string_view node) {
  if (member(node) == nullptr) return fail(ErrorCode::kNotFound, "shard {} has no node {}", name, node);
  if (node == primary) {
    return fail(ErrorCode::kInvalid, "{} is the primary; run `tideline switchover` first", node);
  }
  if (is_sync(node) || (electing() && node == claimant)) {
    return fail(ErrorCode::kConflict,
                "{} may hold the only other copy of a saved write; retry once a primary runs", node);
  }
  std::erase_if(members, [&](const Member& present) { return present.name == node; });
  std::erase(barred, node);
  std::erase(newcomers, node);
  incarnations.erase(std::string(node));
  ++departed;
  if (members.size() == 1) closed_at.reset();
  return {};
}

Result<> ShardRecord::set_barred(const std::string& node, bool bar) {
  if (member(node) == nullptr) return fail(ErrorCode::kNotFound, "shard {} has no node {}", name, node);
  if (!bar) std::erase(barred, node);
  if (!bar || is_barred(node)) return {};
  if (node == primary || node == claimant)
    return fail(ErrorCode::kInvalid, "{} is the primary; run `tideline switchover` first", node);
  if (members.size() < barred.size() + 3)
    return fail(ErrorCode::kInvalid, "without {}, no standby could save a write; add or unbar another first",
                node);
  barred.insert(std::ranges::upper_bound(barred, node), node);
  return {};
}

Bytes ShardRecord::encode() const {
  Json listed = Json::array();
  for (const Member& each : members) {
    listed.push_back({{"name", each.name},
                      {"zone", each.zone},
                      {"peer", each.peer.to_string()},
                      {"client", each.client.to_string()},
                      {"admin", each.admin.to_string()}});
  }
  Json ids = Json::object();
  for (const auto& [node, incarnation] : incarnations)
    ids[node] = std::to_string(std::to_underlying(incarnation));
  Json json = {{"name", name},
               {"id", id},
               {"members", listed},
               {"claimed", to_json(claimed)},
               {"claimant", claimant},
               {"timeline", to_json(timeline)},
               {"primary", primary},
               {"sync_set", sync_set},
               {"incarnations", ids},
               {"confirmed", confirmed},
               {"departed", departed},
               {"departed_lost", departed_lost},
               {"all_give_notice", uses_notices},
               {"growing", growing},
               {"marked", marked},
               {"newcomers", newcomers},
               {"closed_at", closed_at ? to_json(*closed_at) : Json()},
               {"upgraded", true},  // Without it 0.6.0 holds features back for 0.4.0.
               {"level", level},
               {"paused", paused},
               {"barred", barred},
               {"breaks", to_json(breaks)},
               {"awaits_archive", awaits_archive},
               {"lost_repository", lost_repository},
               {"lost_second_repository", lost_second_repository},
               {"stopped_at", stopped_at ? std::to_string(stopped_at->offset()) : ""},
               {"clock_at_stop", clock_at_stop.time_since_epoch().count()},
               {"generation", generation}};
  if (!revoked.empty()) json["revoked"] = revoked;
  if (const Json site = site_of(*this); site != site_of({})) json["site"] = site;
  if (level == FeatureLevel::kRelease6) json.update(numbers_for_0_6(breaks));
  return text_of({{"version", version_of(*this)}, {"crc32c", crc32c(text_of(json))}, {"record", json}});
}

Result<ShardRecord> ShardRecord::decode(ByteView value) {
  try {
    return record_of(Json::parse(value));
  } catch (const std::exception& error) {
    return fail(ErrorCode::kCorrupt, "not a shard record: {}", error.what());
  }
}

ShardStore::ShardStore(const EtcdOptions& options) : ShardStore(Etcd::connect(options), options.prefix) {}

ShardStore::ShardStore(std::unique_ptr<Etcd> etcd, std::string prefix)
    : etcd_(std::move(etcd)), prefix_(std::move(prefix)) {}

std::string ShardStore::key_of(std::string_view name) const {
  return fmt::format("{}/shards/{}", prefix_, name);
}

Continuity ShardStore::continuity_of(std::string_view name) const {
  return {*etcd_, fmt::format("{}/processes/{}", prefix_, name)};
}

Result<ShardRecord> ShardStore::create(ShardRecord record) {
  record.revision = 0;
  auto created = swap(record);
  // An earlier try of this call may have got through.
  if (!created && created.error().code == ErrorCode::kConflict) created = read(record.name);
  if (!created) return created;
  if (created->id != record.id)
    return fail(ErrorCode::kExists, "etcd already has a shard named {}; choose another name", record.name);
  // Without the note, the first election may wait for every member.
  for (int tries = 0; tries < kNoteTries && !continuity_of(record.name).note([] { return Result<>(); }, {});)
    ++tries;
  return created;
}

Result<ShardRecord> ShardStore::read(const std::string& name, const std::stop_token& stop) {
  const auto entry = etcd_->get(key_of(name), stop);
  if (entry) return record_in(*entry);
  if (entry.error().code != ErrorCode::kNotFound) return fail(entry.error());
  return fail(ErrorCode::kNotFound,
              "etcd has no shard {}; create it with `tideline init --register`, or if etcd lost its data, "
              "run `tideline "
              "recover-etcd`",
              name);
}

Result<std::vector<ShardRecord>> ShardStore::list() {
  const std::vector<EtcdEntry> entries = TRY(etcd_->list(key_of("")));
  std::vector<ShardRecord> records;
  for (const EtcdEntry& entry : entries) records.push_back(TRY(record_in(entry)));
  return records;
}

Result<ShardRecord> ShardStore::swap(ShardRecord next, const std::stop_token& stop) {
  ++next.generation;
  next.revision = TRY(etcd_->swap(key_of(next.name), next.revision, next.encode(), stop));
  return next;
}

Result<ShardRecord> ShardStore::update(const std::string& name,
                                       const std::function<Result<>(ShardRecord&)>& change,
                                       const std::stop_token& stop) {
  for (int tries = 1;; ++tries) {
    const ShardRecord current = TRY(read(name, stop));
    ShardRecord next = current;
    TRY(change(next));
    if (next == current) return current;
    auto swapped = swap(std::move(next), stop);
    if (swapped || swapped.error().code != ErrorCode::kConflict || tries == kUpdateTries) return swapped;
  }
}

}  // namespace tideline
