#include "repo/backup/manifest.h"

#include <algorithm>
#include <cctype>

#include "base/error_cause.h"
#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr std::string_view kLeasePrefix = "lease-";
constexpr std::string_view kPieceListPrefix = "pieces-";
constexpr std::size_t kMaxIdLength = 64;
constexpr std::uint64_t kExactTag = 0x65786163;
constexpr std::uint64_t kMaxPages = std::uint64_t{1} << 40;

std::unexpected<Error> malformed() { return fail(ErrorCode::kCorrupt, "it is malformed"); }

std::vector<Piece> pieces_in(const Listing& listing) {
  std::vector<Piece> pieces;
  for (const auto& object : listing.objects) {
    if (const auto piece = Piece::parse(object)) pieces.push_back(*piece);
  }
  return pieces;
}

}  // namespace

Result<> check_backup_id(std::string_view id) {
  const auto allowed = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-'; };
  if (!id.empty() && id.size() <= kMaxIdLength && std::ranges::all_of(id, allowed)) return {};
  return fail(ErrorCode::kInvalid, "a backup's id has up to {} letters, digits and dashes; see `backup list`",
              kMaxIdLength);
}

Bytes BackupPlan::encode() const {
  Bytes bytes;
  Encoder(bytes).put(started_at).put_sized(parent).put(since).put(start).put(page_count).put(slice_pages);
  return bytes;
}

Result<BackupPlan> BackupPlan::decode(ByteView bytes) {
  Decoder in(bytes);
  BackupPlan plan{in.get<WallTime>(), std::string(in.get_sized()), in.get<Lsn>(),
                  in.get<Mark>(),     in.get<std::uint64_t>(),     in.get<std::uint64_t>()};
  if (!in.finished() || plan.slice_pages == 0 || plan.slice_pages > kMaxSlicePages ||
      plan.page_count > kMaxPages || plan.since > plan.start.position ||
      (!plan.parent.empty() && !check_backup_id(plan.parent))) {
    return malformed();
  }
  return plan;
}

std::string Piece::name() const { return numbered_name<3>({slice, mark.offset(), timeline_id}); }

std::optional<Piece> Piece::parse(const Listing::Object& object) {
  const auto numbers = numbers_in<3>(object.name);
  if (!numbers) return std::nullopt;
  const auto [slice, mark, timeline_id] = *numbers;
  return Piece{slice, Lsn(mark), timeline_id, object.bytes};
}

bool Outcome::exact() const { return plan.parent.empty() || pieces_nonce >> 32 == kExactTag; }

std::uint64_t Outcome::new_nonce(bool exact) { return (exact ? kExactTag << 32 : 0) | random_id() >> 32; }

Bytes Outcome::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.put(ended_at).put_sized(failure).put_sized(plan.encode()).put(end);
  out.put(pieces_nonce).put(stored_bytes).put(bytes_read);
  return bytes;
}

Result<Outcome> Outcome::decode(ByteView bytes) {
  Decoder in(bytes);
  Outcome outcome;
  outcome.ended_at = in.get<WallTime>();
  outcome.failure = in.get_sized();
  outcome.plan = TRY(BackupPlan::decode(in.get_sized()));
  outcome.end = in.get<Mark>();
  outcome.pieces_nonce = in.get<std::uint64_t>();
  outcome.stored_bytes = in.get<std::uint64_t>();
  outcome.bytes_read = in.get<std::uint64_t>();
  if (!in.finished() || outcome.end.position < outcome.plan.start.position) return malformed();
  return outcome;
}

Bytes encode_pieces(const std::vector<Piece>& pieces) {
  Bytes bytes;
  for (const Piece& piece : pieces) Encoder(bytes).put(piece);
  return bytes;
}

Result<std::vector<Piece>> decode_pieces(ByteView bytes, const BackupPlan& plan) {
  std::vector<Piece> pieces;
  for (Decoder in(bytes); !in.finished();) {
    const auto piece = in.get<Piece>();
    if (!in.ok() || piece.slice >= plan.slice_count() ||
        (!pieces.empty() && piece.slice <= pieces.back().slice)) {
      return malformed();
    }
    pieces.push_back(piece);
  }
  return pieces;
}

// One from far in the future was written by a wrong clock, and must not hold the log for that long.
// One that reaches further than a few leases comes from a clock that is ahead, and its node may be long dead.
bool LeaseName::holds() const { return until > wall_now() && until < wall_now() + 3 * BackupOptions().lease; }

std::string LeaseName::to_string() const {
  return fmt::format("{}{}", kLeasePrefix, numbered_name<2>({micros_of(until), micros_of(began)}));
}

std::optional<LeaseName> LeaseName::parse(std::string_view name) {
  if (!name.starts_with(kLeasePrefix)) return std::nullopt;
  const auto numbers = numbers_in<2>(name.substr(kLeasePrefix.size()));
  if (!numbers) return std::nullopt;
  return LeaseName{time_of(numbers->front()), time_of(numbers->back())};
}

template <class T>
Result<std::optional<T>> BackupFolder::read(std::string_view name) const {
  const auto bytes = repository_.get(key(name), stop_);
  if (!bytes && bytes.error().code == ErrorCode::kNotFound) return std::nullopt;
  auto value = T::decode(TRY(bytes));
  if (!value) return fail(value.error().context(key(name) + " is damaged"));
  return *std::move(value);
}

template <class T>
Result<T> BackupFolder::write_once(std::string_view name, const T& value) const {
  const auto stored = repository_.put(key(name), value.encode(), stop_);
  if (stored) return value;
  if (stored.error().code != ErrorCode::kExists) return fail(stored.error());
  auto standing = TRY(read<T>(name));
  if (!standing) return fail(ErrorCode::kConflict, "{} was expired meanwhile", path_);
  return *std::move(standing);
}

std::string BackupFolder::pieces_key(std::uint64_t nonce) const {
  return key(kPieceListPrefix) + numbered_name<1>({nonce});
}

Result<BackupFolder::Contents> BackupFolder::contents() const {
  Contents contents;
  std::optional<std::uint64_t> lease_bytes;
  for (const auto& object : TRY(repository_.list(path_, stop_)).objects) {
    const auto lease = LeaseName::parse(object.name);
    if (lease && (lease->holds() || !contents.lease || !contents.lease->holds())) contents.lease = lease;
    if (lease && std::exchange(lease_bytes, object.bytes).value_or(object.bytes) != object.bytes)
      contents.run_by_two_releases = true;
    contents.begun_exact |= object.name == kExact;
    contents.has_plan |= object.name == kPlan;
    contents.has_piece_list |= object.name.starts_with(kPieceListPrefix);
    contents.has_outcome |= object.name == kOutcome;
    contents.kept_by_hand |= object.name == kKept;
    contents.is_copy |= object.name == kCopyOf;
    contents.is_spoiled |= object.name == kSpoiled;
    contents.has_expirys_mark |= object.name == kExpired;
  }
  contents.expired = contents.has_expirys_mark && !contents.has_plan;
  return contents;
}

Result<> BackupFolder::require_unexpired(bool damaged) const {
  const Contents found = TRY(contents());
  if (!found.expired && (found.has_plan || damaged)) return {};
  return fail(ErrorCode::kConflict, "backup {} has just expired; see what is left with `backup list`",
              Path(path_).filename().string());
}

Result<> BackupFolder::require_unspoiled() const {
  const Result<Bytes> why = repository_.get(key(kSpoiled), stop_);
  if (!why) return why.error().code == ErrorCode::kNotFound ? Result<>() : fail(why.error());
  return fail(ErrorCode::kCorrupt, "{} was taken from a node that lacked changes: {}", path_, *why);
}

Result<std::optional<BackupPlan>> BackupFolder::plan() const { return read<BackupPlan>(kPlan); }
Result<std::optional<Outcome>> BackupFolder::outcome() const { return read<Outcome>(kOutcome); }
Result<BackupPlan> BackupFolder::propose(const BackupPlan& plan) const { return write_once(kPlan, plan); }
Result<Outcome> BackupFolder::propose(const Outcome& outcome) const { return write_once(kOutcome, outcome); }

Result<Outcome> BackupFolder::propose_failure(std::string why) const {
  CHECK(!why.empty());
  return propose(Outcome{.ended_at = wall_now(), .failure = std::move(why)});
}

Result<Outcome> BackupFolder::give_up(const std::string& why) const {
  const auto lacks_room = [](const Result<Outcome>& stored) {
    return !stored && stored.error().code == ErrorCode::kDiskFull;
  };
  Result<Outcome> standing = propose_failure(why);
  // A full disk refuses a put before it can say that the name is taken.
  if (const auto decided = lacks_room(standing) ? TRY(outcome()) : std::nullopt) standing = *decided;
  if (!lacks_room(standing)) {
    if (!TRY(standing).complete()) TRY(remove_pieces());
    return standing;
  }
  // A manifest that lands from here on has no plan, and so does not count.
  TRY(repository_.remove(key(kPlan), stop_));
  if (auto won = TRY(outcome()); won && won->complete()) {
    TRY(propose(won->plan));
    return *std::move(won);
  }
  TRY(remove_pieces());
  standing = propose_failure(why);
  if (lacks_room(standing) || TRY(standing).complete())
    return Outcome{.ended_at = wall_now(), .failure = why};
  return standing;
}

Result<> BackupFolder::remove_pieces() const {
  std::vector<std::string> keys;
  for (const Piece& piece : TRY(stored_pieces(0))) keys.push_back(key(piece));
  if (!keys.empty()) TRY(repository_.remove_all(keys, stop_));
  return {};
}

bool BackupFolder::names_own_object(std::string_view key) {
  const Path path(key);
  const std::vector<std::string> parts(path.begin(), path.end());
  if (parts.size() < 3 || parts[0] != kBackupsFolder || !check_backup_id(parts[1])) return false;
  const std::string_view name = parts.back();
  if (parts.size() > 3) return parts.size() == 4 && parts[2] == kPages && numbers_in<3>(name);
  if (name.starts_with(kPieceListPrefix))
    return numbers_in<1>(name.substr(kPieceListPrefix.size())).has_value();
  return name == kPlan || name == kOutcome || name == kExpired || name == kExact || name == kKept ||
         name == kCopyOf || name == kSpoiled || LeaseName::parse(name);
}

Result<std::vector<Listing::Object>> BackupFolder::own_objects() const {
  std::vector<Listing::Object> objects;
  for (const std::string& folder : {key(kPages), path_}) {
    for (const auto& [name, bytes] : TRY(repository_.list(folder, stop_)).objects) {
      std::string whole = fmt::format("{}/{}", folder, name);
      if (names_own_object(whole)) objects.push_back({std::move(whole), bytes});
    }
  }
  return objects;
}

Result<Outcome> BackupFolder::manifest() const {
  auto found = TRY(outcome());
  if (!found) return fail(ErrorCode::kCorrupt, "{} is missing from the repository", key(kOutcome));
  if (!found->complete()) return fail(ErrorCode::kCorrupt, "{} says that the backup failed", key(kOutcome));
  return *std::move(found);
}

Result<Listing> BackupFolder::list_pieces(std::uint64_t slice_count) const {
  // A name begins with its slice, so all but the last three of those digits pick 4,096 slices.
  constexpr std::uint64_t kSlicesInShare = 0x1000;
  std::vector<std::string> shares;
  for (std::uint64_t first = 0; slice_count > kSlicesInShare && first < slice_count;
       first += kSlicesInShare) {
    shares.push_back(numbered_name<1>({first}).substr(0, 13));
  }
  return repository_.list(key(kPages), stop_, shares);
}

Result<std::vector<Piece>> BackupFolder::stored_pieces(std::uint64_t slice_count) const {
  return pieces_in(TRY(list_pieces(slice_count)));
}

Result<std::vector<Piece>> BackupFolder::listed_pieces(const Outcome& manifest) const {
  const std::string list = pieces_key(manifest.pieces_nonce);
  auto pieces = decode_pieces(TRY(repository_.get(list, stop_)), manifest.plan);
  if (!pieces) return fail(pieces.error().context(list + " is damaged"));
  return pieces;
}

Result<> BackupFolder::require_stored(const std::vector<Piece>& pieces) const {
  const Listing listing = TRY(list_pieces(pieces.empty() ? 0 : pieces.back().slice + 1));
  const std::vector<Piece> stored = pieces_in(listing);
  for (const Piece& piece : pieces) {
    const auto same_slice = std::ranges::equal_range(stored, piece.slice, {}, &Piece::slice);
    const auto found = std::ranges::find(same_slice, piece.name(), &Piece::name);
    if (found == same_slice.end()) {
      return fail(ErrorCode::kCorrupt, "{} is missing from the repository", key(piece));
    }
    if (listing.cold.contains(piece.name()))
      return fail(ErrorCode::kCorrupt, ErrorCause::kColdStorage, "{} {}", key(piece), kInColdStorage);
    if (found->stored_bytes != piece.stored_bytes) {
      return fail(ErrorCode::kCorrupt, "{} is damaged: it has {} bytes, not {}", key(piece),
                  found->stored_bytes, piece.stored_bytes);
    }
  }
  return {};
}

Result<Outcome> BackupFolder::whole_manifest(std::uint64_t most_slices) const {
  Outcome found = TRY(manifest());
  if (TRY(repository_.store().has(key(kSpoiled), stop_))) TRY(require_unspoiled());
  if (found.plan.slice_count() <= most_slices) TRY(require_stored(TRY(listed_pieces(found))));
  return found;
}

Result<std::vector<BackupLink>> whole_chain(Repository& repository, std::string id,
                                            const std::stop_token& stop, std::uint64_t most_slices) {
  std::vector<BackupLink> chain;
  while (!id.empty()) {
    if (std::ranges::find(chain, id, &BackupLink::id) != chain.end()) {
      return fail(ErrorCode::kCorrupt, "backup {} does not lead back to a full one", id);
    }
    const Outcome manifest = TRY(BackupFolder(repository, id, stop).whole_manifest(most_slices));
    // An id can come again, once its first backup has expired.
    if (!chain.empty() && chain.front().plan.since != manifest.plan.start.position) {
      return fail(ErrorCode::kCorrupt, "backup {} is not the one that {} was built on", id, chain.front().id);
    }
    chain.insert(chain.begin(), {id, manifest.plan, manifest.exact()});
    id = manifest.plan.parent;
  }
  return chain;
}

Result<std::vector<BackupLink>> trusted_chain(Repository& repository, std::string id,
                                              const std::stop_token& stop, std::uint64_t most_slices) {
  std::vector<BackupLink> chain = TRY(whole_chain(repository, std::move(id), stop, most_slices));
  chain.erase(std::ranges::find(chain, false, &BackupLink::exact), chain.end());
  return chain;
}

Result<> BackupFolder::remove_leases() const {
  for (const auto& object : TRY(repository_.list(path_, stop_)).objects) {
    if (LeaseName::parse(object.name) || object.name == kExact)
      TRY(repository_.remove(key(object.name), stop_));
  }
  return {};
}

}  // namespace tideline::repo
