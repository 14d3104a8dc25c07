#include "node/roles/carried_numbers.h"

#include <algorithm>

#include "base/checksum.h"
#include "log/data_folder.h"
#include "repo/archive/pulse.h"
#include "runtime/fault.h"

namespace tideline {
namespace {

constexpr Format kFormat{"TLGIVNUM", 3, 1};
constexpr Format kFormatWithoutLeaps{"TLGIVNUM", 2, 1};
constexpr Format kFormatWithoutSlots{"TLGIVNUM", 1};

Result<> leave(const Path& data_dir, Timeline timeline, const std::set<std::string>& slots,
               const sql::GivenNumbers& numbers, std::uint64_t leaps) {
  Bytes names;
  for (const std::string& name : slots) Encoder(names).put_sized(name);
  Bytes payload;
  Encoder(payload).put(timeline).put_sized(names).put(leaps).put_raw(numbers.encode());
  return replace_file(data_dir / data_folder::kGivenNumbers, kFormat.seal(payload));
}

}  // namespace

Result<> leave_given_numbers(const Path& data_dir, Timeline timeline, const GivenUp& given_up) {
  return leave(data_dir, timeline, given_up.slots.names(), given_up.numbers, given_up.leaps);
}

Result<> leave_slot_names(const Path& data_dir, const History& restored, repo::Repository& repository) {
  const repo::SlotNames names =
      repo::inherited_slots(TRY(repo::read_pulses(repository, {})), UINT64_MAX, UINT64_MAX);
  if (names.before_loss.empty()) return {};
  return leave(data_dir, restored.entries().front().timeline, names.before_loss, {}, 0);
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
  // Otherwise that rollback was cut short, and the folder was resynced.
  if (const History history = log.history();
      std::ranges::count(history.entries(), timeline, &History::Entry::timeline) > 0) {
    TRY(TRY(sql::GivenNumbers::decode(in.rest())).pass(database));
    if (leaps > 0) TRY(sql::leap_past_lost_numbers(database, timeline.number, true, leaps - 1));
    while (names.ok() && !names.finished()) TRY(slots.keep_as_lost(std::string(names.get_sized())));
    if (!log.flushed().wait(log.end(), kNever, stop)) return fail(ErrorCode::kStopped, "the turn ended");
  }
  TRY(fault_point("rollback.numbers_passed"));
  TRY(remove_file(path));
  return sync_directory(data_dir);
}

}  // namespace tideline
