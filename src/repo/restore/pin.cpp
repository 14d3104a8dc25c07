#include "repo/restore/pin.h"

#include <algorithm>

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr const char* kPinsFolder = "pins";
constexpr std::uint64_t kFirstIdForOther = 0x07E4'07E4'0700'0000;
constexpr std::uint64_t kIdsForOther = 0x100'0000;
constexpr std::uint64_t kIdOfOriginals = 0xB007'B007'0000'0000;  // Plus the timeline.
constexpr std::uint64_t kIdsForOriginals = 0x1'0000'0000;
constexpr std::uint64_t kIdOfFindings = 0xF12D'F12D'0000'0000;  // Plus a checksum of the finding's key.
constexpr std::string_view kBeforeNextOther = ", which is to be replaced by ";
constexpr std::string_view kBeforeOther = "the other repository, ";

std::string holder_for(const std::string& other_url) { return std::string(kBeforeOther) + other_url; }

// 0.6.0 placed these to stop the expiry of 0.5.0. They hold nothing.
bool is_for_finding(const Pin& pin) { return pin.id >> 32U == kIdOfFindings >> 32U; }

std::string key_of(const Pin& pin) {
  return fmt::format("{}/{}", kPinsFolder, numbered_name<2>({pin.from.offset(), pin.id}));
}

Result<std::vector<Pin>> stored_pins(Repository& repository, const std::stop_token& stop) {
  std::vector<Pin> pins;
  for (const auto& object : TRY(repository.list(kPinsFolder, stop)).objects) {
    if (const auto numbers = numbers_in<2>(object.name))
      pins.push_back({numbers->back(), Lsn(numbers->front())});
  }
  return pins;
}

Result<std::vector<Pin>> current_pins(Repository& repository, const std::stop_token& stop) {
  std::vector<Pin> pins = TRY(stored_pins(repository, stop));
  std::uint64_t last = 0;
  for (const Pin& pin : pins) {
    if (pin.is_for_other()) last = std::max(last, pin.id);
  }
  std::erase_if(pins,
                [&](const Pin& pin) { return is_for_finding(pin) || (pin.is_for_other() && pin.id < last); });
  return pins;
}

Result<> store_pin(Repository& repository, const Pin& pin, std::string_view holder,
                   const std::stop_token& stop) {
  Bytes contents;
  Encoder(contents).put(wall_now()).put_raw(holder);
  return repository.put(key_of(pin), contents, stop);
}

Result<> move_pin(Repository& repository, Lsn from, std::string holder, std::string_view next_other,
                  const std::stop_token& stop) {
  Pin moved{kFirstIdForOther, from};
  std::vector<std::string> former;
  for (const Pin& pin : TRY(stored_pins(repository, stop))) {
    if (!pin.is_for_other()) continue;
    moved.id = std::max(moved.id, pin.id + 1);
    former.push_back(key_of(pin));
  }
  if (!next_other.empty()) holder.append(kBeforeNextOther).append(next_other);
  TRY(store_pin(repository, moved, holder, stop));
  TRY(repository.tidy(former, stop));
  return {};
}

}  // namespace

bool Pin::is_for_other() const { return id >= kFirstIdForOther && id < kFirstIdForOther + kIdsForOther; }

std::uint64_t Pin::timeline_in_doubt() const {
  return id >= kIdOfOriginals && id < kIdOfOriginals + kIdsForOriginals ? id - kIdOfOriginals : 0;
}

bool Pin::holds(const BackupInfo& backup) const {
  return timeline_in_doubt() != 0 ? backup.timeline.number < timeline_in_doubt() : backup.start >= from;
}

std::string Pin::url_of_other() const {
  return is_for_other() && holder.starts_with(kBeforeOther) ? holder.substr(kBeforeOther.size()) : "";
}

bool Pin::is_for(const std::string& other_url) const {
  return is_for_other() && holder == holder_for(other_url);
}

Lsn end_before_timeline(std::uint64_t number, const History& history) {
  for (const auto& [timeline, start] : history.entries()) {
    if (timeline.number >= number) return start;
  }
  return Lsn::max();
}

// A pin that came after that expiry was too late for the log in between.
std::optional<Lsn> pinned_log_end(const BackupInfo& backup, const std::vector<Pin>& pins,
                                  const History& history) {
  std::uint64_t before = 0;
  for (const Pin& pin : pins) {
    if (pin.timeline_in_doubt() <= backup.log_pinned_before)
      before = std::max(before, pin.timeline_in_doubt());
  }
  if (!backup.outlives_log || !backup.restorable_on(history) || backup.timeline.number >= before)
    return std::nullopt;
  return end_before_timeline(before, history);
}

Result<std::vector<Pin>> named_pins(Repository& repository, const std::stop_token& stop) {
  std::vector<Pin> pins = TRY(current_pins(repository, stop));
  std::erase_if(pins, std::mem_fn(&Pin::is_released));
  return pins;
}

Result<> move_pin_for_other(Repository& repository, Lsn from, const std::string& other_url,
                            const std::stop_token& stop) {
  return move_pin(repository, from, holder_for(other_url), {}, stop);
}

Result<> await_other(Repository& repository, const std::string& other_url, const std::stop_token& stop) {
  for (const Pin& pin : TRY(pins_and_releases(repository, stop))) {
    if (!pin.is_for_other() || pin.holder.empty() || pin.is_for(other_url) || pin.next_other == other_url)
      continue;
    TRY(repository.connect_to_write(stop));
    return move_pin(repository, pin.is_released() ? Lsn() : pin.from, pin.holder, other_url, stop);
  }
  return {};
}

Result<> pin_for_original(Repository& repository, std::uint64_t timeline, const std::stop_token& stop) {
  // At position 0, so that 0.5.0 spares everything for it.
  const Result<> placed =
      store_pin(repository, {kIdOfOriginals + timeline}, "a possible original of this shard", stop);
  return !placed && placed.error().code == ErrorCode::kExists ? Result<>() : placed;
}

Result<> copy_pins_for_originals(Repository& from, Repository& to, const std::stop_token& stop) {
  const std::vector<Pin> held = TRY(stored_pins(to, stop));
  const std::vector<Pin> wanted = TRY(stored_pins(from, stop));
  for (const Pin& pin : wanted) {
    if (pin.timeline_in_doubt() != 0 && std::ranges::count(held, pin.id, &Pin::id) == 0)
      TRY(pin_for_original(to, pin.timeline_in_doubt(), stop));
  }
  for (const Pin& pin : held) {
    if (pin.timeline_in_doubt() != 0 && std::ranges::count(wanted, pin.id, &Pin::id) == 0)
      TRY(to.tidy(std::array{key_of(pin)}, stop));
  }
  return {};
}

Result<std::optional<Pin>> pin_for_other(Repository& repository, const std::string& other_url,
                                         const std::stop_token& stop) {
  for (Pin& pin : TRY(pins_and_releases(repository, stop))) {
    if (pin.is_for(other_url)) return std::move(pin);
  }
  return std::nullopt;
}

std::string Pin::describe() const {
  if (timeline_in_doubt() != 0) {
    return fmt::format(
        "{0} keeps all from before timeline {1}, which began after every machine had booted, as a copy of "
        "them would. If this shard is no copy, run `tideline backup unpin {0}`",
        name(), timeline_in_doubt());
  }
  const std::string whose =
      holder.empty() ? "" : fmt::format(" for {}, since {}", holder, format_time(placed_at));
  return fmt::format("{} keeps all from {} on{}", name(), from, whose);
}

Result<> place_pin(Repository& repository, const PastMoment& moment, std::uint64_t id,
                   std::string_view holder, const std::stop_token& stop) {
  TRY(repository.prepare(stop));
  const Pin pin{id, moment.needs_from};
  const Result<> placed = store_pin(repository, pin, holder, stop);
  if (!placed && placed.error().code != ErrorCode::kExists) return placed;
  Result<> present = moment.require_backups(repository, stop);
  if (placed && !present) (void)repository.remove(key_of(pin), stop);
  return present;
}

Result<bool> release_pin(Repository& repository, std::uint64_t id, const std::stop_token& stop,
                         const std::string& other_url) {
  const auto is_meant = [&](const Pin& pin) {
    return pin.id == id || (pin.is_for_other() && Pin{id}.is_for_other());
  };
  const auto remove = [&]() -> Result<> {
    for (const Pin& pin : TRY(stored_pins(repository, stop))) {
      if (is_meant(pin)) TRY(repository.remove(key_of(pin), stop));
    }
    return {};
  };
  const std::vector<Pin> pins = TRY(list_pins(repository, stop));
  const auto pin = std::ranges::find_if(pins, is_meant);
  if (pin == pins.end()) return false;
  if (!pin->is_for_other()) {
    TRY(remove());
    return true;
  }
  TRY(repository.prepare(stop));
  const std::string& next = other_url.empty() || pin->is_for(other_url) ? pin->next_other : other_url;
  Result<> noted = move_pin(repository, Lsn::max(), pin->holder, next, stop);
  if (!noted && noted.error().code == ErrorCode::kDiskFull) {
    TRY(remove());  // This is the remedy for a full repository.
    noted = move_pin(repository, Lsn::max(), pin->holder, next, stop);
  }
  if (!noted && noted.error().code != ErrorCode::kDiskFull) return fail(noted.error());
  return true;
}

Result<std::vector<Pin>> list_pins(Repository& repository, const std::stop_token& stop) {
  std::vector<Pin> pins = TRY(pins_and_releases(repository, stop));
  std::erase_if(pins, std::mem_fn(&Pin::is_released));
  return pins;
}

Result<std::vector<Pin>> pins_and_releases(Repository& repository, const std::stop_token& stop) {
  std::vector<Pin> pins = TRY(current_pins(repository, stop));
  for (Pin& pin : pins) {
    const Result<Bytes> contents = repository.get(key_of(pin), stop);
    if (!contents && is_about_contents(contents.error())) continue;
    if (!contents) return fail(contents.error());
    Decoder in(*contents);
    pin.placed_at = in.get<WallTime>();
    const std::string_view text = in.rest();
    pin.holder = text.substr(0, text.find(kBeforeNextOther));
    if (pin.holder != text) pin.next_other = text.substr(pin.holder.size() + kBeforeNextOther.size());
  }
  return pins;
}

}  // namespace tideline::repo
