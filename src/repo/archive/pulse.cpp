#include "repo/archive/pulse.h"

#include <algorithm>
#include <map>

#include "log/breaks.h"
#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr int kAttempts = 8;
constexpr std::size_t kNestedLevels = 3;
constexpr std::size_t kBitsInLevel = 7;
constexpr std::string_view kEnded = "-ended";
// Enough for all that one pulse outdates. A pile goes little by little, since pulses must not come late.
constexpr std::size_t kFoldersPrunedAtOnce = 5;

std::string name_in_level(Timeline timeline, std::uint64_t number) {
  return numbered_name<3>({timeline.number, timeline.id, number});
}

std::optional<std::array<std::uint64_t, 3>> numbers_of(std::string_view name) {
  if (name.ends_with(kEnded)) name.remove_suffix(kEnded.size());
  return numbers_in<3>(name);
}

class PulseTree {
 public:
  static Result<PulseTree> open(Repository& repository, const std::stop_token& stop) {
    return PulseTree(repository, TRY(repository.keeps_removed(stop)) ? kNestedLevels : 1, stop);
  }

  // kNotFound if one was renewed meanwhile. The last try passes over a name that leads nowhere.
  Result<LastPulses> read(bool last_try) {
    LastPulses pulses;
    for (const auto& [timeline, names] : TRY(list(0, ""))) {
      if (names.back().ends_with(kEnded)) continue;
      const Names path = TRY(follow(timeline, names.back()));
      if (path.empty() && last_try) continue;
      if (path.empty()) return fail(ErrorCode::kNotFound, "a pulse has moved on");
      const auto stored = repository_.get(key_of(levels_ - 1, path[levels_ - 1], path.back()), stop_);
      const Result<Pulse> pulse = stored ? Pulse::decode(*stored) : fail(stored.error());
      if (!pulse && pulse.error().code == ErrorCode::kCorrupt) {
        pulses.damaged.push_back(timeline);
      } else {
        pulses.intact.push_back(TRY(pulse));
      }
    }
    return pulses;
  }

  // From the bottom, so that every name leads to a pulse.
  Result<> store(const Pulse& pulse) {
    const Timeline timeline = pulse.timeline();
    Names path = {""};
    for (std::size_t below = levels_; below-- > 0;)
      path.push_back(name_in_level(timeline, pulse.count >> (below * kBitsInLevel)));
    // A primary that was taken for gone needs a name past its end.
    if (const Names top = levels_ > 1 ? TRY(list(0, ""))[timeline] : Names(); !top.empty()) {
      const std::uint64_t least = numbers_of(top.back())->back() + (top.back().ends_with(kEnded) ? 1 : 0);
      path[1] = std::max(path[1], name_in_level(timeline, least));
    }
    for (std::size_t level = levels_; level-- > 0;) {
      const std::string key = key_of(level, path[level], path[level + 1]);
      const bool is_pulse = level + 1 == levels_;
      if (Blob scratch; is_pulse) {
        // In frames, which shuts out the expiry of 0.4.0. That heeds neither kept backups nor pins.
        TRY(repository_.put(key, pulse.encode(), scratch, stop_));
      } else if (!TRY(repository_.store().has(key, stop_))) {
        TRY(repository_.put(key, {}, stop_));
      }
    }
    TRY(prune(0, "", timeline, path));
    if (levels_ > 1 || removal_ == Removal::kGone) return {};
    // A bucket may be locked, or a key lose its right, at any time. Readers then look elsewhere.
    TRY(repository_.try_removal(stop_));
    PulseTree tree = TRY(open(repository_, stop_));
    return tree.levels_ > 1 ? tree.store(pulse) : Result<>();
  }

  Result<> end(Timeline timeline) {
    const Names top = TRY(list(0, ""))[timeline];
    if (top.empty()) return {};
    std::string mark = top.back();
    if (!mark.ends_with(kEnded)) TRY(repository_.put(key_of(0, "", mark += kEnded), {}, stop_));
    return clear(timeline, mark);
  }

  Result<> sweep() {
    folders_left_ = SIZE_MAX;
    for (const auto& [timeline, names] : TRY(list(0, ""))) {
      if (names.back().ends_with(kEnded)) {
        TRY(clear(timeline, names.back()));
      } else if (const Names path = TRY(follow(timeline, names.back())); !path.empty()) {
        TRY(prune(0, "", timeline, path));
      }
    }
    return {};
  }

 private:
  using Names = std::vector<std::string>;

  PulseTree(Repository& repository, std::size_t levels, std::stop_token stop)
      : repository_(repository), levels_(levels), stop_(std::move(stop)) {}

  [[nodiscard]] std::string folder(std::size_t level, const std::string& parent) const {
    if (levels_ == 1) return "pulses";
    return level == 0 ? "pulses-0" : fmt::format("pulses-{}/{}", level, parent);
  }
  [[nodiscard]] std::string key_of(std::size_t level, const std::string& parent,
                                   const std::string& name) const {
    return folder(level, parent) + '/' + name;
  }

  // Sorted, so each timeline's latest comes last.
  Result<std::map<Timeline, Names>> list(std::size_t level, const std::string& parent) {
    std::map<Timeline, Names> names;
    for (const auto& object : TRY(repository_.list(folder(level, parent), stop_)).objects) {
      if (const auto numbers = numbers_of(object.name))
        names[{(*numbers)[0], (*numbers)[1]}].push_back(object.name);
    }
    return names;
  }

  // A path is "" and then a name in each level. This is the latest under `top`, or empty if there is none.
  Result<Names> follow(Timeline timeline, const std::string& top) {
    Names path = {"", top};
    for (std::size_t level = 1; level < levels_; ++level) {
      const Names names = TRY(list(level, path.back()))[timeline];
      if (names.empty()) return Names();
      path.push_back(names.back());
    }
    return path;
  }

  // The mark goes last, or what it hides would be back.
  Result<> clear(Timeline timeline, const std::string& mark) {
    if (TRY(prune(0, "", timeline, {"", mark})))
      TRY(repository_.tidy(std::array{key_of(0, "", mark)}, stop_));
    return {};
  }

  // Removes the timeline's names that come before `path`, each after what it leads to. False if some stay.
  Result<bool> prune(std::size_t level, const std::string& parent, Timeline timeline, const Names& path) {
    if (folders_left_ == 0 || removal_ == Removal::kDenied) return false;
    --folders_left_;
    const bool on_path = level + 1 < path.size() && parent == path[level];
    Names outdated;
    bool whole = true;
    for (const Names names = TRY(list(level, parent))[timeline]; const std::string& name : names) {
      if (on_path && name > path[level + 1]) break;
      if (level + 1 < levels_ && !name.ends_with(kEnded)) whole = TRY(prune(level + 1, name, timeline, path));
      if (!whole) break;
      if (!on_path || name != path[level + 1]) outdated.push_back(key_of(level, parent, name));
    }
    removal_ = std::max(removal_, TRY(repository_.tidy(outdated, stop_)));
    return whole && removal_ != Removal::kDenied;
  }

  Repository& repository_;
  std::size_t levels_;
  std::stop_token stop_;
  std::size_t folders_left_ = kFoldersPrunedAtOnce;
  Removal removal_ = Removal::kGone;  // The worst so far.
};

}  // namespace

Bytes Pulse::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.put_sized(history.encode()).put(count).put(interval).put(time).put(saved).put(members_need);
  out.put(static_cast<std::uint8_t>(admitted)).put(rival).put(archived).put(static_cast<std::uint8_t>(moved));
  out.put(place).put(slots_need);
  for (const std::set<std::string>* names : {&slots.present, &slots.before_loss}) {
    out.put_varint(names->size());
    for (const std::string& name : *names) out.put_sized(name);
  }
  if (heeds_fence) out.put(std::uint8_t{1});
  return bytes;
}

// Later releases may add fields at the end.
Result<Pulse> Pulse::decode(ByteView bytes) {
  Decoder in(bytes);
  History history = TRY(History::decode(in.get_sized()));
  Pulse pulse{std::move(history), in.get<std::uint64_t>(), in.get<Duration>(),          in.get<WallTime>(),
              in.get<Lsn>(),      in.get<Lsn>(),           in.get<std::uint8_t>() != 0, in.get<Timeline>()};
  if (in.ok() && !in.finished()) pulse.archived = in.get<Lsn>();
  if (in.ok() && !in.finished()) pulse.moved = in.get<std::uint8_t>() != 0;
  if (in.ok() && !in.finished()) pulse.place = in.get<FolderIdentity>();
  if (in.ok() && !in.finished()) pulse.slots_need = in.get<Lsn>();
  pulse.before_0_6 = in.finished();
  for (std::set<std::string>* names : {&pulse.slots.present, &pulse.slots.before_loss}) {
    if (!in.ok() || in.finished()) break;
    for (auto left = in.get_varint(); left > 0 && in.ok(); --left) names->emplace(in.get_sized());
  }
  if (in.ok() && !in.finished()) pulse.heeds_fence = in.get<std::uint8_t>() != 0;
  if (!in.ok() || pulse.history.entries().empty()) return fail(ErrorCode::kCorrupt, "a pulse is malformed");
  return pulse;
}

Result<LastPulses> read_last_pulses(Repository& repository, const std::stop_token& stop) {
  PulseTree tree = TRY(PulseTree::open(repository, stop));
  for (int attempt = 1; attempt <= kAttempts; ++attempt) {
    auto pulses = tree.read(attempt == kAttempts);
    if (pulses || pulses.error().code != ErrorCode::kNotFound) return pulses;
  }
  return fail(ErrorCode::kUnavailable, "the repository lists pulses that it lacks");
}

Result<std::vector<Pulse>> read_pulses(Repository& repository, const std::stop_token& stop) {
  std::vector<Pulse> pulses = TRY(read_last_pulses(repository, stop)).intact;
  // A shard that was replaced may have had one under way.
  const std::uint64_t term = pulses.empty() ? 0 : term_of(pulses.back().timeline());
  std::erase_if(pulses, [&](const Pulse& pulse) { return term_of(pulse.timeline()) < term; });
  return pulses;
}

Result<> store_pulse(Repository& repository, const Pulse& pulse, const std::stop_token& stop) {
  return TRY(PulseTree::open(repository, stop)).store(pulse);
}

Result<> remove_pulses(Repository& repository, Timeline timeline, const std::stop_token& stop) {
  return TRY(PulseTree::open(repository, stop)).end(timeline);
}

Result<> sweep_pulses(Repository& repository, const std::stop_token& stop) {
  return TRY(PulseTree::open(repository, stop)).sweep();
}

SlotNames inherited_slots(const std::vector<Pulse>& pulses, std::uint64_t timeline, std::uint64_t last_loss) {
  SlotNames names;
  for (const Pulse& pulse : pulses) {
    if (pulse.timeline().number >= timeline || !pulse.admitted) continue;
    names = pulse.slots;
    if (pulse.timeline().number < last_loss) names.before_loss.merge(names.present);
  }
  return names;
}

std::optional<std::string> conflict_among(const std::vector<Pulse>& pulses) {
  if (std::ranges::none_of(pulses, &Pulse::in_conflict)) return std::nullopt;
  if (const Pulse& last = pulses.back();
      last.moved && std::ranges::count_if(pulses, &Pulse::in_conflict) == 1) {
    return fmt::format(
        "two histories of this shard may use the repository: timeline {} runs on copies of the nodes' "
        "folders, or on "
        "other machines, and follows timeline {}. If it is a copy, stop it or give it another `repo`. Then "
        "run "
        "`tideline backup claim` on the shard that is to stay",
        name_of(last.timeline()), name_of(last.rival));
  }
  std::vector<std::string> users;
  users.reserve(pulses.size());
  for (const Pulse& pulse : pulses) {
    users.push_back(fmt::format("timeline {} (at {}, last seen {}{})", name_of(pulse.timeline()), pulse.saved,
                                format_time(pulse.time), pulse.admitted ? "" : ", not archived"));
  }
  return fmt::format(
      "two histories of this shard use the repository, as when its machines are copied: {}. Stop the copy or "
      "give it another `repo`, then run `tideline backup claim` on the shard that is to stay",
      fmt::join(users, ", "));
}

std::string name_of(Timeline timeline) {
  return fmt::format("{}-{:08x}", timeline.number, id_prefix_of(timeline));
}

bool descends(const History& history, Timeline from) {
  return std::ranges::find(history.entries(), from, &History::Entry::timeline) != history.entries().end();
}

}  // namespace tideline::repo
