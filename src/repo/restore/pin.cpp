#include "repo/restore/pin.h"

#include <algorithm>

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr const char* kPinsFolder = "pins";
constexpr std::uint64_t kFirstIdForOther = 0x07E4'07E4'0700'0000;
constexpr std::uint64_t kIdsForOther = 0x100'0000;

std::string holder_for(const std::string& other_url) { return "the other repository, " + other_url; }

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
  std::erase_if(pins, [&](const Pin& pin) { return pin.is_for_other() && pin.id < last; });
  return pins;
}

Result<> move_pin(Repository& repository, Lsn from, std::string_view holder, const std::stop_token& stop) {
  Pin moved{kFirstIdForOther, from};
  std::vector<std::string> former;
  for (const Pin& pin : TRY(stored_pins(repository, stop))) {
    if (!pin.is_for_other()) continue;
    moved.id = std::max(moved.id, pin.id + 1);
    former.push_back(key_of(pin));
  }
  Bytes contents;
  Encoder(contents).put(wall_now()).put_raw(holder);
  TRY(repository.put(key_of(moved), contents, stop));
  TRY(repository.tidy(former, stop));
  return {};
}

}  // namespace

bool Pin::is_for_other() const { return id >= kFirstIdForOther && id < kFirstIdForOther + kIdsForOther; }

bool Pin::is_for(const std::string& other_url) const {
  return is_for_other() && holder == holder_for(other_url);
}

Result<std::vector<Pin>> named_pins(Repository& repository, const std::stop_token& stop) {
  std::vector<Pin> pins = TRY(current_pins(repository, stop));
  std::erase_if(pins, std::mem_fn(&Pin::is_released));
  return pins;
}

Result<> move_pin_for_other(Repository& repository, Lsn from, const std::string& other_url,
                            const std::stop_token& stop) {
  return move_pin(repository, from, holder_for(other_url), stop);
}

Result<std::optional<Pin>> pin_for_other(Repository& repository, const std::string& other_url,
                                         const std::stop_token& stop) {
  for (Pin& pin : TRY(pins_and_releases(repository, stop))) {
    if (pin.is_for(other_url)) return std::move(pin);
  }
  return std::nullopt;
}

std::string Pin::describe() const {
  const std::string whose =
      holder.empty() ? "" : fmt::format(" for {}, since {}", holder, format_time(placed_at));
  return fmt::format("{} keeps all from {} on{}", name(), from, whose);
}

Result<> place_pin(Repository& repository, const PastMoment& moment, std::uint64_t id,
                   std::string_view holder, const std::stop_token& stop) {
  Bytes contents;
  Encoder(contents).put(wall_now()).put_raw(holder);
  TRY(repository.prepare(stop));
  const std::string key = key_of({id, moment.needs_from});
  const Result<> placed = repository.put(key, contents, stop);
  if (!placed && placed.error().code != ErrorCode::kExists) return placed;
  Result<> present = moment.require_backups(repository, stop);
  if (placed && !present) (void)repository.remove(key, stop);
  return present;
}

Result<bool> release_pin(Repository& repository, std::uint64_t id, const std::stop_token& stop) {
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
  Result<> noted = move_pin(repository, Lsn::max(), pin->holder, stop);
  if (!noted && noted.error().code == ErrorCode::kDiskFull) {
    TRY(remove());  // This is the remedy for a full repository.
    noted = move_pin(repository, Lsn::max(), pin->holder, stop);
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
    pin.holder = in.rest();
  }
  return pins;
}

}  // namespace tideline::repo
