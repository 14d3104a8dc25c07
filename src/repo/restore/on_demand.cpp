#include "repo/restore/on_demand.h"

#include "base/checksum.h"
#include "log/data_folder.h"
#include "pages/absent_pages.h"
#include "repo/restore/past_pages.h"
#include "repo/restore/pin.h"
#include "repo/restore/restore_folder.h"
#include "repo/restore/resume_point.h"
#include "runtime/fault.h"

namespace tideline::repo {
namespace {

constexpr Format kFormat{"TLORIGIN", 1};
constexpr std::array kTexts = {
    &OriginPlace::url,           &OriginPlace::key_file,           &OriginPlace::s3_endpoint,
    &OriginPlace::s3_region,     &OriginPlace::s3_addressing,      &OriginPlace::s3_ca_file,
    &OriginPlace::s3_access_key, &OriginPlace::s3_secret_key_file, &OriginPlace::s3_credentials_file};

// A run that was cut short may have placed one, which then goes together with this run's.
std::uint64_t choose_pin(const ControlState& state) {
  const std::uint64_t earlier =
      state.origin ? OriginAddress::decode(state.origin->address).value_or(OriginAddress()).pin : 0;
  return earlier != 0 ? earlier : random_id() | 1;
}

}  // namespace

Bytes OriginAddress::encode() const {
  Bytes payload;
  Encoder out(payload);
  for (const auto text : kTexts) out.put_sized(place.*text);
  out.put(static_cast<std::uint8_t>(place.encrypted)).put(pin).put_sized(moment.encode());
  return kFormat.seal(payload);
}

Result<OriginAddress> OriginAddress::decode(ByteView bytes) {
  Decoder in(TRY(kFormat.open(bytes)));
  OriginAddress address;
  for (const auto text : kTexts) address.place.*text = in.get_sized();
  address.place.encrypted = in.get<std::uint8_t>() != 0;
  address.pin = in.get<std::uint64_t>();
  address.moment = TRY(PastMoment::decode(in.get_sized()));
  if (!in.finished()) return fail(ErrorCode::kCorrupt, "the origin of a restore is malformed");
  return address;
}

Result<> restore_on_demand(const std::shared_ptr<Repository>& from, const RestorePlan& plan,
                           const Path& data_dir, const OnDemandOptions& options,
                           const std::stop_token& stop) {
  const auto control = TRY(open_restore_folder(data_dir, {}));
  const OriginAddress address{options.place, PastMoment::of(plan),
                              options.read_only ? 0 : choose_pin(control->state())};
  Origin origin{.position = plan.target, .read_only = options.read_only, .address = address.encode()};
  TRY(ResumePoint::remove(data_dir));
  TRY(mark_restore_unfinished(*control, plan.target, origin));
  if (!options.read_only) {
    const Result<> placed = place_pin(*from, address.moment, address.pin, data_dir.string(), stop);
    if (!placed) {
      return fail(placed.error().context(
          "pinning the backup against expiry, which only a copy with --read-only can do without"));
    }
  }
  TRY(fault_point("restore.begun"));
  const PastOptions past{.scratch = data_dir / data_folder::kRestoreScratch};
  origin.page_count = TRY(PastPages::open(from, address.moment, past, stop))->page_count();
  TRY(remove_all_but_pages(data_dir));
  TRY(AbsentPages::begin(*control, origin, plan.history));
  TRY(fault_point("restore.before_finish"));
  return mark_restore_finished(*control, origin.page_count);
}

}  // namespace tideline::repo
