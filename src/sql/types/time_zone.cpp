#include "sql/types/time_zone.h"

#include <cctz/time_zone.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <mutex>

#include "runtime/file.h"
#include "runtime/sync.h"
#include "sql/types/interval.h"
#include "sql/types/text.h"

namespace tideline::sql {

// For each abbreviation that a zone has ever used, in lower case: from when it meant which offset.
using AbbreviationMeanings = std::map<std::string, std::map<cctz::time_point<cctz::seconds>, std::int32_t>>;

struct TimeZone::Rules {
  std::string name;
  std::optional<cctz::time_zone> zone;
  std::int32_t fixed_offset = 0;
  AbbreviationMeanings meanings;
};

namespace {

constexpr std::string_view kZoneFolder = "/usr/share/zoneinfo";
constexpr std::int32_t kMaxOffsetSeconds = 168 * 3600;

// The customary meaning of each abbreviation: minutes east, or a zone if it has changed over time.
constexpr std::string_view kAbbreviations =
    " acdt=630 acsst=630 acst=570 act=-300 acwst=525 adt=-180 aedt=660 aesst=660 aest=600 aft=270"
    " akdt=-480 akst=-540 almst=420 almt=360 amst=Asia/Yerevan amt=-240 anast=Asia/Anadyr anat=Asia/Anadyr"
    " arst=America/Argentina/Buenos_Aires art=America/Argentina/Buenos_Aires ast=-240 awsst=540 awst=480"
    " azost=0 azot=-60 azst=Asia/Baku azt=Asia/Baku bdst=120 bdt=360 bnt=480 bort=480 bot=-240 bra=-180"
    " brst=-120 brt=-180 bst=60 btt=360 cadt=630 cast=570 cct=480 cdt=-300 cest=120 cet=60 cetdst=120"
    " chadt=825 chast=765 chut=600 ckt=Pacific/Rarotonga clst=-180 clt=America/Santiago cot=-300 cst=-360"
    " cxt=420 davt=Antarctica/Davis ddut=600 easst=Pacific/Easter east=Pacific/Easter eat=180 edt=-240"
    " eest=180 eet=120 eetdst=180 egst=0 egt=-60 est=-300 fet=180 fjst=780 fjt=720 fkst=Atlantic/Stanley"
    " fkt=Atlantic/Stanley fnst=-60 fnt=-120 galt=-360 gamt=-540 gest=Asia/Tbilisi get=Asia/Tbilisi"
    " gft=-180 gilt=720 gmt=0 gyt=America/Guyana hkt=480 hst=-600 ict=420 idt=180 iot=Indian/Chagos"
    " irkst=Asia/Irkutsk irkt=Asia/Irkutsk irt=210 ist=120 jayt=540 jst=540 kdt=600 kgst=360"
    " kgt=Asia/Bishkek kost=Pacific/Kosrae krast=Asia/Krasnoyarsk krat=Asia/Krasnoyarsk kst=540"
    " lhdt=Australia/Lord_Howe lhst=630 ligt=600 lint=Pacific/Kiritimati lkt=Asia/Colombo"
    " magst=Asia/Magadan magt=Asia/Magadan mart=-570 mawt=Antarctica/Mawson mdt=-360 mest=120 mesz=120"
    " met=60 metdst=120 mez=60 mht=720 mmt=390 mpt=600 msd=240 msk=Europe/Moscow mst=-420 must=300 mut=240"
    " mvt=300 myt=480 ndt=-150 nft=-210 novst=Asia/Novosibirsk novt=Asia/Novosibirsk npt=345 nst=-210"
    " nut=Pacific/Niue nzdt=780 nzst=720 nzt=720 omsst=Asia/Omsk omst=Asia/Omsk pdt=-420 pet=-300"
    " petst=Asia/Kamchatka pett=Asia/Kamchatka pgt=600 pht=480 pkst=360 pkt=300 pmdt=-120 pmst=-180"
    " pont=660 pst=-480 pwt=540 pyst=-180 pyt=America/Asuncion ret=240 sadt=630 sast=120 sct=240"
    " sgt=Asia/Singapore taht=-600 tft=300 tjt=300 tkt=Pacific/Fakaofo tmt=Asia/Ashgabat tot=780 trut=600"
    " tvt=720 uct=0 ulast=540 ulat=Asia/Ulaanbaatar ut=0 utc=0 uyst=-120 uyt=-180 uzst=360 uzt=300"
    " vet=America/Caracas vlast=Asia/Vladivostok vlat=Asia/Vladivostok volt=Europe/Volgograd vut=660"
    " wadt=480 wakt=720 wast=420 wat=60 wdt=540 wet=0 wetdst=60 wft=720 wgst=-120 wgt=-180 xjt=360"
    " yakst=Asia/Yakutsk yakt=Asia/Yakutsk yapt=600 yekst=360 yekt=Asia/Yekaterinburg z=0 zulu=0 ";

// The zone's name as the database spells it. Following listings, not the user's text, keeps the
// path inside the database.
std::optional<std::string> spelled_name(std::string_view lower_name) {
  Path path;
  for (const Path& part : Path(lower_name)) {
    const auto names = list_directory(kZoneFolder / path).value_or(std::vector<std::string>());
    const auto found = std::ranges::find(names, part.native(), lowercase);
    if (found == names.end()) return std::nullopt;
    path /= *found;
  }
  const auto contents = read_file(kZoneFolder / path);
  if (!contents || !contents->starts_with("TZif") || lower_name.starts_with("right/")) return std::nullopt;
  return path.native();
}

// Seconds east for "UTC+3", "<+0530>-05:30" or "-5": POSIX counts westward.
std::optional<std::int32_t> posix_offset(std::string_view text) {
  text.remove_prefix(
      std::min(text.size(), text.starts_with('<') ? text.find('>') + 1 : text.find_first_of("+-0123456789")));
  const bool east = take_sign(text);
  std::int32_t seconds = 0;
  for (const std::int32_t unit : {3600, 60, 1}) {
    std::uint8_t part = 0;
    const auto [end, failure] = std::from_chars(text.begin(), text.end(), part);
    if (failure != std::errc() || part >= (unit == 3600 ? kMaxOffsetSeconds / unit : 60)) return std::nullopt;
    seconds += part * unit;
    text = {end, text.end()};
    if (text.empty()) return east ? seconds : -seconds;
    // Anything but a name, as in "EST5EDT", is a slip of the keyboard.
    if (text[0] == '<' || (text.size() >= 3 && std::ranges::all_of(text.substr(0, 3), is_letter)))
      throw unsupported("a POSIX time zone with daylight-saving rules");
    if (text[0] != ':') return std::nullopt;
    text.remove_prefix(1);
  }
  return std::nullopt;
}

cctz::time_point<cctz::seconds> unix_time(std::int64_t seconds) {
  return cctz::time_point<cctz::seconds>(cctz::seconds(seconds + kEpochSeconds));
}

AbbreviationMeanings meanings_in(const cctz::time_zone& zone) {
  AbbreviationMeanings meanings;
  cctz::time_zone::civil_transition change;
  for (auto at = zone.lookup(cctz::civil_second(1, 1, 1)).post;; at = zone.lookup(change.to).trans) {
    const auto used = zone.lookup(at);
    auto& offsets = meanings[lowercase(used.abbr)];
    if (offsets.empty() || offsets.rbegin()->second != used.offset) offsets[at] = used.offset;
    if (!zone.next_transition(at, &change)) return meanings;
  }
}

}  // namespace

std::optional<TimeZone> TimeZone::find(std::string_view name) {
  const std::string key = lowercase(name);
  if (key == "utc") return TimeZone();

  static Mutex mutex;
  static std::map<std::string, TimeZone> loaded;  // Guarded by mutex. No larger than the database.
  {
    const std::lock_guard lock(mutex);
    if (const auto known = loaded.find(key); known != loaded.end()) return known->second;
  }
  cctz::time_zone rules;
  if (const auto spelled = spelled_name(key); spelled && cctz::load_time_zone(*spelled, &rules)) {
    TimeZone zone;
    zone.rules_ = std::make_shared<Rules>(Rules{*spelled, rules, 0, meanings_in(rules)});
    const std::lock_guard lock(mutex);
    return loaded[lowercase(*spelled)] = zone;
  }
  const std::optional<std::int32_t> offset = posix_offset(name);
  if (!offset) return std::nullopt;
  std::string upper(name);
  for (char& c : upper) c = to_upper(c);
  return fixed(*offset, std::move(upper));
}

TimeZone TimeZone::from_setting(std::string_view text) {
  constexpr std::string_view kInterval = "interval '";
  if (lowercase(text).starts_with(kInterval) && text.ends_with('\'')) {
    const Interval east = parse_interval(text.substr(kInterval.size(), text.size() - kInterval.size() - 1));
    const std::int64_t seconds = east.micros / kMicrosPerSecond;
    if (east.months == 0 && east.days == 0 && std::abs(seconds) < kMaxOffsetSeconds)
      return fixed(static_cast<std::int32_t>(seconds));
  }
  const std::string_view number = text.substr(text.starts_with('+') ? 1 : 0);
  double hours = 0;
  const auto [end, failure] = std::from_chars(number.begin(), number.end(), hours);
  if (failure == std::errc() && end == number.end()) {
    if (std::abs(hours * 3600) < kMaxOffsetSeconds) return fixed(static_cast<std::int32_t>(hours * 3600));
  } else if (auto zone = find(text)) {
    return *zone;
  }
  throw SqlError(sqlstate::kInvalidParameterValue, R"(invalid value for parameter "TimeZone": "{}")", text);
}

TimeZone TimeZone::fixed(std::int32_t seconds_east, std::string name) {
  if (name.empty()) {
    std::string offset;
    write_zone_offset(seconds_east, offset);
    name = fmt::format("<{}>{}{}", offset, seconds_east < 0 ? '+' : '-', offset.substr(1));
  }
  TimeZone zone;
  zone.rules_ = std::make_shared<Rules>(Rules{std::move(name), std::nullopt, seconds_east});
  return zone;
}

std::string_view TimeZone::name() const { return rules_ ? std::string_view(rules_->name) : "UTC"; }

std::int32_t TimeZone::offset_at(std::int64_t utc_seconds) const {
  if (!rules_) return 0;
  return rules_->zone ? rules_->zone->lookup(unix_time(utc_seconds)).offset : rules_->fixed_offset;
}

std::int32_t TimeZone::offset_for_local(std::int64_t local_seconds) const {
  if (!rules_) return 0;
  if (!rules_->zone) return rules_->fixed_offset;
  // In a gap or an overlap, the later of the two readings is the one in standard time.
  const auto readings = rules_->zone->lookup(cctz::civil_second(2000, 1, 1) + local_seconds);
  return static_cast<std::int32_t>(
      (unix_time(local_seconds) - std::max(readings.pre, readings.post)).count());
}

std::optional<std::int32_t> TimeZone::own_offset(std::string_view abbreviation, std::int64_t seconds,
                                                 Reading reading) const {
  if (!rules_ || !rules_->zone) return std::nullopt;
  if (reading == Reading::kLocal) seconds -= offset_for_local(seconds);
  for (const std::int64_t days : {0, -122, 122}) {  // To meet both summer and winter.
    const auto used = rules_->zone->lookup(unix_time(seconds + days * kSecondsPerDay));
    if (lowercase(used.abbr) == abbreviation) return used.offset;
  }
  return std::nullopt;
}

std::string TimeZone::abbreviation_at(std::int64_t utc_seconds) const {
  if (rules_ && rules_->zone) return rules_->zone->lookup(unix_time(utc_seconds)).abbr;
  const std::string_view whole = name();  // "<+03>-03" or "UTC+3"
  if (whole.starts_with('<')) return std::string(whole.substr(1, whole.find('>') - 1));
  return std::string(whole.substr(0, whole.find_first_of("+-0123456789")));
}

std::set<std::string> TimeZone::abbreviations() const {
  std::set<std::string> used;
  if (!rules_) return used;
  for (const auto& [abbreviation, offsets] : rules_->meanings) used.insert(abbreviation);
  return used;
}

std::optional<std::int32_t> TimeZone::latest_own_offset(const std::string& abbreviation,
                                                        std::int64_t seconds) const {
  if (!rules_) return std::nullopt;
  const auto found = rules_->meanings.find(abbreviation);
  if (found == rules_->meanings.end()) return std::nullopt;
  const auto later = found->second.upper_bound(unix_time(seconds));
  return (later == found->second.begin() ? later : std::prev(later))->second;
}

std::optional<std::int32_t> TimeZone::abbreviation_offset(std::string_view word, std::int64_t seconds,
                                                          Reading reading) const {
  const std::string lower = lowercase(word);
  const std::int64_t instant = reading == Reading::kLocal ? seconds - offset_for_local(seconds) : seconds;
  if (const auto own = latest_own_offset(lower, instant)) return own;
  const std::size_t at = kAbbreviations.find(fmt::format(" {}=", lower));
  if (at == std::string_view::npos || !std::ranges::all_of(lower, is_letter)) return std::nullopt;
  const std::string_view rest = kAbbreviations.substr(at + lower.size() + 2);
  std::int32_t minutes = 0;
  if (std::from_chars(rest.begin(), rest.end(), minutes).ec == std::errc()) return 60 * minutes;
  const std::optional<TimeZone> zone = find(rest.substr(0, rest.find(' ')));
  if (!zone) return std::nullopt;
  return zone->own_offset(lower, seconds, reading)
      .value_or(reading == Reading::kLocal ? zone->offset_for_local(seconds) : zone->offset_at(seconds));
}

}  // namespace tideline::sql
