#include "node/roles/carried_numbers.h"

#include <algorithm>

#include "base/checksum.h"
#include "log/data_folder.h"
#include "repo/archive/archive_index.h"
#include "repo/archive/pulse.h"
#include "runtime/fault.h"
#include "sql/catalog/slot_tree.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLGIVNUM", 3, 1};
constexpr Format kFormatWithoutLeaps{"TLGIVNUM", 2, 1};
constexpr Format kFormatWithoutSlots{"TLGIVNUM", 1};

Result<> leave(const Path& data_dir, Timeline timeline, std::set<std::string> slots,
               const GivenUp& given_up) {
  slots.merge(given_up.slots.names());
  Bytes names;
  for (const std::string& name : slots) Encoder(names).put_sized(name);
  Bytes possible;
  for (const auto& [tree, keys] : given_up.slots.possible_names()) {
    for (const std::string& key : keys) Encoder(possible).put(tree).put_sized(key);
  }
  Bytes payload;
  Encoder(payload).put(timeline).put_sized(names).put(given_up.leaps).put_sized(possible);
  Encoder(payload).put_raw(given_up.numbers.encode());
  return replace_file(data_dir / data_folder::kGivenNumbers, kFormat.seal(payload));
}

// The pulses of 0.5.0 say only whether there are slots, so the log must name them.
Result<changes::CreatedSlots> slots_in_later_log(const std::shared_ptr<repo::Repository>& repository,
                                                 const History& restored, Lsn target,
                                                 GivenUpReader::Progress progress) {
  repo::ArchiveIndex archive = TRY(repo::ArchiveIndex::open_timeline(*repository, 0, {}));
  const Timeline newest = std::max(restored.newest(), archive.history().newest());
  GivenUpReader reader(
      repository, TRY(history_after_rollback(*repository, newest, restored, target, false, kOwnLevel, {})),
      std::move(progress));
  TRY(reader.read_on({archive.history(), TRY(archive.end())}, {}));
  return std::move(reader.found.slots);
}

Result<> keep_possible_slots(Decoder possible, txn::Database& database, changes::SlotKeeper& slots) {
  if (possible.finished()) return {};
  txn::Transaction transaction(database);
  const std::optional<TreeId> tree =
      TRY(sql::find_slot_tree(transaction, TRY(transaction.latest_snapshot())));
  while (tree && possible.ok() && !possible.finished()) {
    const auto serial = possible.get<std::uint32_t>();
    const std::string name(possible.get_sized());
    if (serial == serial_of(*tree)) TRY(slots.keep_as_lost(name));
  }
  return {};
}

}  // namespace

Result<> leave_given_numbers(const Path& data_dir, Timeline timeline, const GivenUp& given_up) {
  return leave(data_dir, timeline, {}, given_up);
}

Result<> leave_slot_names(const Path& data_dir, const History& restored, Lsn target,
                          const std::shared_ptr<repo::Repository>& repository,
                          GivenUpReader::Progress progress) {
  const std::vector<repo::Pulse> pulses = TRY(repo::read_pulses(*repository, {}));
  const repo::SlotNames names = repo::inherited_slots(pulses, UINT64_MAX, UINT64_MAX);
  const bool has_unnamed =
      !pulses.empty() && pulses.back().before_0_6 && pulses.back().slots_need != Lsn::max();
  if (names.before_loss.empty() && !has_unnamed) return {};
  GivenUp given_up;
  if (has_unnamed)
    given_up.slots = TRY(slots_in_later_log(repository, restored, target, std::move(progress)));
  return leave(data_dir, restored.entries().front().timeline, names.before_loss, given_up);
}

Result<> pass_given_numbers(const Path& data_dir, Log& log, txn::Database& database,
                            changes::SlotKeeper& slots, const std::stop_token& stop) {
  const Path path = data_dir / data_folder::kGivenNumbers;
  const Result<Bytes> sealed = read_file(path);
  if (!sealed && sealed.error().code == ErrorCode::kNotFound) return {};
  if (!sealed) return fail(sealed.error());
  const Result<ByteView> payload = kFormat.open(*sealed);
  if (!payload)
    return fail(ErrorCode::kIo, "{} is damaged; restore again, and repeat the rollback", path.string());
  Decoder in(*payload);
  const auto timeline = in.get<Timeline>();
  Decoder names(kFormatWithoutSlots.open(*sealed) ? ByteView() : in.get_sized());
  const std::uint64_t leaps = kFormatWithoutLeaps.open(*sealed) ? 0 : in.get<std::uint64_t>();
  const Decoder possible(kFormatWithoutLeaps.open(*sealed) ? ByteView() : in.get_sized());
  // Otherwise that rollback was cut short, and the folder was resynced.
  if (const History history = log.history();
      std::ranges::count(history.entries(), timeline, &History::Entry::timeline) > 0) {
    TRY(TRY(sql::GivenNumbers::decode(in.rest())).pass(database));
    if (leaps > 0) TRY(sql::leap_past_lost_numbers(database, timeline.number, true, leaps - 1));
    TRY(keep_possible_slots(possible, database,
                            slots));  // First, since the others may create the slots' tree.
    while (names.ok() && !names.finished()) TRY(slots.keep_as_lost(std::string(names.get_sized())));
    if (!log.flushed().wait(log.end(), kNever, stop)) return fail(ErrorCode::kStopped, "the turn ended");
  }
  TRY(fault_point("rollback.numbers_passed"));
  TRY(remove_file(path));
  return sync_directory(data_dir);
}

}  // namespace tideline
