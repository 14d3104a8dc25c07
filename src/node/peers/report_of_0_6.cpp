#include "node/peers/report_of_0_6.h"

#include <array>

#include "base/fields.h"
#include "shard/notice.h"

namespace tideline {
namespace {

constexpr std::array kReportFlags = {&NodeReport::trusted, &NodeReport::sound, &NodeReport::leading,
                                     &NodeReport::hears_primary, &NodeReport::serving};
// The null ones are 0.5.0's.
constexpr std::array<bool NodeReport::*, 8> kLaterFlags = {nullptr,
                                                           &NodeReport::copying,
                                                           &NodeReport::reaches_etcd,
                                                           &NodeReport::preparing,
                                                           &NodeReport::knows_archive,
                                                           &NodeReport::short_of_room,
                                                           nullptr,
                                                           nullptr};

void put_names(Encoder& out, const Names& names) {
  out.put(static_cast<std::uint8_t>(names.size()));
  for (const std::string& name : names) out.put_sized(name);
}

Names get_names(Decoder& in) {
  Names names;
  for (auto left = in.get<std::uint8_t>(); left > 0 && in.ok(); --left) names.emplace_back(in.get_sized());
  return names;
}

void put_vitals(Encoder& out, const Vitals& vitals) {
  for (const Duration delay : vitals.delays) out.put(delay.count());
  const Symptom symptom = vitals.symptom.value_or(Symptom());
  for (const bool flag :
       {vitals.convalescent, vitals.gave_way, vitals.symptom.has_value(), symptom.hung, symptom.overloaded})
    out.put(static_cast<std::uint8_t>(flag));
  out.put(symptom.resource).put(symptom.delay.count()).put(symptom.peers_delay.count());
}

// The symptom's work stays with its node.
Vitals get_vitals(Decoder& in) {
  const auto flag = [&] { return in.get<std::uint8_t>() != 0; };
  const auto delay = [&] { return Duration(in.get<Duration::rep>()); };
  Vitals vitals;
  for (Duration& each : vitals.delays) each = delay();
  vitals.convalescent = flag();
  vitals.gave_way = flag();
  const bool has_symptom = flag();
  Symptom symptom;
  symptom.hung = flag();
  symptom.overloaded = flag();
  symptom.resource = in.get<Resource>();
  symptom.delay = delay();
  symptom.peers_delay = delay();
  if (has_symptom) vitals.symptom = symptom;
  return vitals;
}

}  // namespace

Bytes encode_for_0_6(const NodeReport& report) {
  Bytes bytes;
  Encoder out(bytes);
  out.put_sized(report.name).put(report.promised).put_sized(report.history.encode());
  out.put(report.end).put(report.ceiling).put(report.archived).put(report.record_generation);
  out.put(report.start).put(report.replayed);
  for (const auto flag : kReportFlags) out.put(static_cast<std::uint8_t>(report.*flag));
  Bytes later;  // A reader takes the fields that it knows from this, and missing ones as zero.
  Encoder out_later(later);
  out_later.put(report.incarnation).put(report.owed).put(static_cast<std::uint8_t>(report.starved));
  put_vitals(out_later, report.vitals);
  put_names(out_later, report.behind);
  out_later.put(report.strain_percent)
      .put(static_cast<std::uint8_t>(report.vitals.too_weak))
      .put(report.vitals.load);
  for (const auto flag : kLaterFlags)
    out_later.put(static_cast<std::uint8_t>(flag != nullptr && report.*flag));
  put_names(out_later, report.withdrawn);
  out_later.put(static_cast<std::uint8_t>(report.needs.size()));
  for (const auto& [name, from] : report.needs) out_later.put_sized(name).put(from);
  out_later.put(newest_of(report.notices)).put(report.led_generation);
  out_later.put(report.inheritance.timeline)
      .put(static_cast<std::uint8_t>(report.inheritance.lineage.size()));
  for (const Incarnation each : report.inheritance.lineage) out_later.put(each);
  out_later.put(static_cast<std::uint8_t>(report.lacks_pages))
      .put(static_cast<std::uint8_t>(report.has_origin))
      .put(std::uint8_t{1});  // With a zero, 0.6.0 would take this node for 0.5.0, which gives no notices.
  out_later.put(static_cast<std::uint8_t>(report.notices.size()));
  for (const std::uint64_t notice : report.notices) out_later.put(notice);
  out_later.put(report.members_mark);
  out.put_sized(later);
  return bytes;
}

Result<NodeReport> decode_report_of_0_6(ByteView bytes) {
  Decoder in(bytes);
  NodeReport report;
  report.name = in.get_sized();
  report.promised = in.get<Timeline>();
  report.history = TRY(History::decode(in.get_sized()));
  report.end = in.get<Lsn>();
  report.ceiling = in.get<Lsn>();
  report.archived = in.get<Lsn>();
  report.record_generation = in.get<std::uint64_t>();
  report.start = in.get<Lsn>();
  report.replayed = in.get<Lsn>();
  for (const auto flag : kReportFlags) report.*flag = in.get<std::uint8_t>() != 0;
  Decoder later(in.get_sized());
  report.incarnation = later.get<Incarnation>();
  report.owed = later.get<Lsn>();
  report.starved = later.get<std::uint8_t>() != 0;
  report.vitals = get_vitals(later);
  report.behind = get_names(later);
  report.strain_percent = later.get<std::uint8_t>();
  report.vitals.too_weak = later.get<std::uint8_t>() != 0;
  report.vitals.load = later.get<Load>();
  for (const auto flag : kLaterFlags) {
    if (later.get<std::uint8_t>() != 0 && flag != nullptr) report.*flag = true;
  }
  report.withdrawn = get_names(later);
  for (auto left = later.get<std::uint8_t>(); left > 0 && later.ok(); --left) {
    const std::string name(later.get_sized());
    report.needs[name] = later.get<Lsn>();
  }
  if (const auto newest = later.get<std::uint64_t>(); newest != 0) report.notices = {newest};
  report.led_generation = later.get<std::uint64_t>();
  report.inheritance.timeline = later.get<Timeline>();
  for (auto left = later.get<std::uint8_t>(); left > 0 && later.ok(); --left)
    report.inheritance.lineage.push_back(later.get<Incarnation>());
  report.lacks_pages = later.get<std::uint8_t>() != 0;
  report.has_origin = later.get<std::uint8_t>() != 0;
  (void)later.get<std::uint8_t>();
  for (auto left = later.get<std::uint8_t>(); left > 0 && later.ok(); --left)
    report.notices.insert(later.get<std::uint64_t>());
  report.members_mark = later.get<std::uint64_t>();
  if (!in.finished()) return fail(malformed_message());
  return report;
}

}  // namespace tideline
