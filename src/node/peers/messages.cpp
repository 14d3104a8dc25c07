#include "node/peers/messages.h"

#include "base/fields.h"
#include "node/peers/report_of_0_6.h"

namespace tideline {

// The symptom's work stays with its node.
template <>
constexpr auto kFields<Symptom> = std::tuple{
    Field{1, &Symptom::resource}, Field{2, &Symptom::delay},      Field{3, &Symptom::peers_delay},
    Field{4, &Symptom::hung},     Field{5, &Symptom::overloaded},
};

template <>
constexpr auto kFields<Load> = std::tuple{
    Field{1, &Load::cores},
    Field{2, &Load::transfers},
};

template <>
constexpr auto kFields<Vitals> = std::tuple{
    Field{1, &Vitals::delays},   Field{2, &Vitals::symptom},  Field{3, &Vitals::convalescent},
    Field{4, &Vitals::gave_way}, Field{5, &Vitals::too_weak}, Field{6, &Vitals::load},
};

template <>
constexpr auto kFields<Inheritance> = std::tuple{
    Field{1, &Inheritance::timeline},
    Field{2, &Inheritance::lineage},
};

template <>
constexpr auto kFields<LogTip> = std::tuple{Field{1, &LogTip::timeline}, Field{2, &LogTip::end}};

template <>
constexpr auto kFields<Bequest> = std::tuple{Field{1, &Bequest::from}, Field{2, &Bequest::flushed}};

template <>
constexpr auto kFields<NodeReport> = std::tuple{
    Field{1, &NodeReport::name},
    Field{2, &NodeReport::incarnation},
    Field{3, &NodeReport::promised},
    Field{4, &NodeReport::history},
    Field{5, &NodeReport::end},
    Field{6, &NodeReport::ceiling},
    Field{7, &NodeReport::owed},
    Field{8, &NodeReport::trusted},
    Field{9, &NodeReport::sound},
    Field{11, &NodeReport::leading},
    Field{12, &NodeReport::hears_primary},
    Field{13, &NodeReport::serving},
    Field{14, &NodeReport::copying},
    Field{15, &NodeReport::reaches_etcd},
    Field{16, &NodeReport::preparing},
    Field{17, &NodeReport::knows_archive},
    Field{18, &NodeReport::short_of_room},
    Field{19, &NodeReport::lacks_pages},
    Field{20, &NodeReport::has_origin},
    Field{21, &NodeReport::withdrawn},
    Field{22, &NodeReport::needs},
    Field{23, &NodeReport::starved},
    Field{24, &NodeReport::start},
    Field{25, &NodeReport::replayed},
    Field{26, &NodeReport::strain_percent},
    Field{27, &NodeReport::behind},
    Field{28, &NodeReport::vitals},
    Field{29, &NodeReport::archived},
    Field{30, &NodeReport::record_generation},
    Field{31, &NodeReport::led_generation},
    Field{32, &NodeReport::members_mark},
    Field{33, &NodeReport::notices},
    Field{34, &NodeReport::inheritance},
    Field{35, &NodeReport::level},
    Field{36, &NodeReport::bequest},
    Field{40, &NodeReport::has_gap},
    Field{45, &NodeReport::gap_bytes},
};

template <>
constexpr auto kFields<Tenure> = std::tuple{Field{1, &Tenure::timeline}};

template <>
constexpr auto kFields<Permissions> = std::tuple{
    Field{1, &Permissions::timeline},
    Field{2, &Permissions::processes},
};

namespace {

// A report of 0.6.0 begins with the length of its node's name, which is never empty.
constexpr std::uint8_t kTagged = 0;

Result<> finish(const Decoder& in) {
  if (in.finished()) return {};
  return fail(malformed_message());
}

Result<NodeReport> decode_tagged_report(ByteView bytes) {
  Decoder in(bytes.substr(sizeof kTagged));
  const ByteView fields = in.get_sized();
  TRY(finish(in));
  return decode_fields<NodeReport>(fields);
}

// Delays are multiplied and the resource is an index, so neither may be just any number.
void bound(Vitals& vitals) {
  const auto clamp = [](Duration& delay) { delay = std::clamp<Duration>(delay, {}, 24h); };
  std::ranges::for_each(vitals.delays, clamp);
  if (!vitals.symptom) return;
  clamp(vitals.symptom->delay);
  clamp(vitals.symptom->peers_delay);
  if (vitals.symptom->resource > kResources.back()) vitals.symptom.reset();
}

}  // namespace

Bytes encode(const NodeReport& report, FeatureLevel reader) {
  if (reader == FeatureLevel::kRelease6) return encode_for_0_6(report);
  Bytes bytes;
  Encoder(bytes).put(kTagged).put_sized(encode_fields(report));
  return bytes;
}

Result<NodeReport> decode_report(ByteView bytes) {
  NodeReport report =
      TRY(bytes.starts_with(kTagged) ? decode_tagged_report(bytes) : decode_report_of_0_6(bytes));
  bound(report.vitals);
  return report;
}

Bytes encode(const Fence& fence) {
  Bytes bytes;
  Encoder(bytes).put(fence.timeline).put_sized(fence.claimant);
  return bytes;
}

Result<Fence> decode_fence(ByteView bytes) {
  Decoder in(bytes);
  Fence fence{.timeline = in.get<Timeline>(), .claimant = std::string(in.get_sized())};
  TRY(finish(in));
  return fence;
}

Bytes encode(const Tenure& tenure) { return encode_fields(tenure); }

Result<Timeline> decode_tenure(ByteView bytes) { return TRY(decode_fields<Tenure>(bytes)).timeline; }

Bytes encode(const Permissions& permissions) { return encode_fields(permissions); }

Result<Permissions> decode_permissions(ByteView bytes) { return decode_fields<Permissions>(bytes); }

Bytes encode(const LogRequest& range) { return Bytes(bytes_of(range)); }

Result<LogRequest> decode_log_request(ByteView bytes) {
  Decoder in(bytes);
  const auto range = in.get<LogRequest>();
  TRY(finish(in));
  return range;
}

}  // namespace tideline
