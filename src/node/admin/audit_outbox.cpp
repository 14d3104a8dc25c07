#include "node/admin/audit_outbox.h"

#include "base/crypto.h"
#include "base/ids.h"
#include "base/logging.h"
#include "runtime/fault.h"
#include "runtime/file.h"

namespace tideline::admin {
namespace {

using sql::AuditEntry;

constexpr std::string_view kFileName = "audit_outbox";
constexpr Duration kRetryGap = 500ms;
constexpr Duration kSavePatience = 1s;
// A switchover away from a sick disk must not wait for that disk.
constexpr Duration kStorePatience = 100ms;
constexpr std::size_t kMostBytesACall = 32 * kKiB;  // In base64, they must fit one request.

// Each is sealed by itself, so damage costs no more than what follows it.
Result<> read_entries(const Path& file, std::vector<AuditEntry>& entries) {
  const Bytes stored = TRY(read_file(file));
  for (Decoder in(stored); !in.rest().empty();) {
    std::optional<AuditEntry> entry = AuditEntry::decode(in.get_sized());
    if (!entry) return fail(ErrorCode::kCorrupt, "{} is damaged", file.string());
    entries.push_back(*std::move(entry));
  }
  return {};
}

Result<> write_entries(const Path& file, const std::vector<AuditEntry>& entries) {
  if (entries.empty()) return remove_file(file);
  Bytes stored;
  for (const AuditEntry& entry : entries) Encoder(stored).put_sized(entry.encode());
  return replace_file(file, stored);
}

// A file that cannot be read must neither keep the node down nor be overwritten. It is set aside, the trail
// hears of that, and each start tries it again.
std::vector<AuditEntry> entries_left_in(const Path& data_dir) {
  const Path file = data_dir / kFileName;
  const std::string aside = fmt::format("{}.unread-", kFileName);
  std::vector<AuditEntry> entries;
  if (const Result<> read = read_entries(file, entries); !read && read.error().code != ErrorCode::kNotFound) {
    const Path kept = data_dir / (aside + random_hex(4));
    const std::string text =
        fmt::format("entries may be missing here, since {}; it is {}", read.error().message,
                    rename_file(file, kept) ? "kept as " + kept.string() : "not kept");
    report_error("audit.outbox_unread", "{}", text);
    entries.push_back(
        {.time = wall_now(), .kind = AuditEntry::Kind::kCommand, .author = "(the node)", .text = text});
    (void)write_entries(file, entries);
    return entries;
  }
  for (const std::string& name : list_directory(data_dir).value_or(Names())) {
    std::vector<AuditEntry> all = entries;
    if (!name.starts_with(aside) || !read_entries(data_dir / name, all) || !write_entries(file, all))
      continue;
    entries = std::move(all);
    (void)remove_file(data_dir / name);
  }
  return entries;
}

}  // namespace

AuditOutbox::AuditOutbox(Node& node, const Path& data_dir, std::function<Credentials()> credentials)
    : node_(node),
      file_(data_dir / kFileName),
      credentials_(std::move(credentials)),
      keeper_([this](std::vector<AuditEntry> entries) { keep({std::move(entries), true}); }) {
  if (std::vector<AuditEntry> left = entries_left_in(data_dir); !left.empty())
    parcels_.push_back({std::move(left), true});
  task_ = start_task("audit-outbox", [this](const std::stop_token& stop) { work(stop); });
  node_.audit_keeper().offer(keeper_);
}

Result<> AuditOutbox::leave_in(const Path& data_dir, const AuditEntry& command) {
  std::vector<AuditEntry> entries = entries_left_in(data_dir);
  entries.push_back(command);
  return write_entries(data_dir / kFileName, entries);
}

// There is no limit: past one, a command would have to act unrecorded, or a sick shard could not be mended.
AuditOutbox::Parcel& AuditOutbox::keep(Parcel parcel) {
  MutexLock lock(mutex_);
  Parcel& kept = parcels_.emplace_back(std::move(parcel));
  const std::uint64_t edit = ++edits_;
  changed_.notify_all();
  for (const Instant deadline = now() + kStorePatience; stored_edits_ < edit && now() < deadline;)
    changed_.wait_until(lock, deadline);
  return kept;
}

Result<Json> AuditOutbox::record(AuditEntry command, std::vector<AuditEntry> endangered,
                                 const std::function<Result<Json>()>& run) {
  endangered.push_back(std::move(command));
  Parcel& parcel = keep({std::move(endangered)});
  Result<Json> outcome;
  try {
    outcome = run();
  } catch (const Json::exception& error) {
    outcome = fail(ErrorCode::kInvalid, "malformed arguments: {}", error.what());
  }
  const MutexLock lock(mutex_);
  if (!outcome) parcel.entries.back().text += " (failed)";
  parcel.is_ready = true;
  ++edits_;
  changed_.notify_all();
  return outcome;
}

std::vector<AuditEntry> AuditOutbox::waiting() const {
  const MutexLock lock(mutex_);
  std::vector<AuditEntry> all;
  for (const Parcel& parcel : parcels_) all.insert(all.end(), parcel.entries.begin(), parcel.entries.end());
  return all;
}

void AuditOutbox::work(const std::stop_token& stop) {
  const OnStop wake(stop, [this] {
    const MutexLock lock(mutex_);
    changed_.notify_all();
  });
  while (!stop.stop_requested()) {
    store();
    const Instant next_try = deliver_ready(stop) ? kNever : now() + kRetryGap;
    MutexLock lock(mutex_);
    if (stored_edits_ == edits_ && !stop.stop_requested()) changed_.wait_until(lock, next_try);
  }
  store();
}

void AuditOutbox::store() {
  std::uint64_t edits = 0;
  {
    const MutexLock lock(mutex_);
    if (stored_edits_ == edits_) return;
    edits = edits_;
  }
  if (const Result<> written = write_entries(file_, waiting());
      !written && written.error().code != ErrorCode::kNotFound)
    report_warning("audit.outbox_unwritten", "{}", written.error().message);
  const MutexLock lock(mutex_);
  stored_edits_ = edits;
  changed_.notify_all();
}

bool AuditOutbox::deliver_ready(const std::stop_token& stop) {
  for (;;) {
    std::list<Parcel>::iterator next;
    {
      const MutexLock lock(mutex_);
      next = std::ranges::find_if(parcels_, &Parcel::is_ready);
      if (next == parcels_.end()) return true;
    }
    if (!deliver(next->entries, stop)) return false;
    const MutexLock lock(mutex_);
    parcels_.erase(next);
    ++edits_;
  }
}

// To the recorded primary alone. A deposed one may have an entry that its successor lacks.
Result<> AuditOutbox::deliver(std::span<const AuditEntry> entries, const std::stop_token& stop) {
  TRY(fault_point("audit.deliver"));
  const NodeStatus status = node_.status();
  const Member* primary = status.record ? status.record->member(status.record->primary) : nullptr;
  if (primary == nullptr) return fail(ErrorCode::kUnavailable, "no primary is known");
  if (status.record->level < FeatureLevel::kRelease7) return {};  // The shard has no trail yet.
  if (primary->name == status.name) {
    if (status.state != NodeState::kPrimary)
      return fail(ErrorCode::kUnavailable, "this node does not lead yet");
    return node_.with_sql(
        [&](sql::Engine& engine) { return engine.add_to_audit_trail(entries, kSavePatience); });
  }
  while (!entries.empty()) {
    Json batch = Json::array();
    for (std::size_t bytes = 0; !entries.empty(); entries = entries.subspan(1)) {
      const Bytes encoded = entries.front().encode();
      bytes += encoded.size();
      if (bytes > kMostBytesACall && !batch.empty()) break;
      batch.push_back(to_base64(encoded));
    }
    TRY(call(primary->admin, credentials_(), "audit.add", {{"entries", batch}}, {.stop = stop}));
  }
  return {};
}

}  // namespace tideline::admin
