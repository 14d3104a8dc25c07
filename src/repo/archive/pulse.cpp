#include "repo/archive/pulse.h"

#include <algorithm>
#include <map>

#include "repo/store/names.h"

namespace tideline::repo {
namespace {

constexpr int kAttempts = 8;
constexpr std::size_t kNestedLevels = 3;
constexpr std::size_t kBitsInLevel = 7;

class PulseTree {
 public:
  static Result<PulseTree> open(Repository& repository, const std::stop_token& stop) {
    return PulseTree(repository, TRY(repository.keeps_removed(stop)) ? kNestedLevels : 1, stop);
  }

  // kNotFound if one was renewed meanwhile. The last try passes over a name that leads nowhere.
  Result<std::vector<Pulse>> read(bool last_try) {
    std::vector<Pulse> pulses;
    const auto top = TRY(list(0, ""));
    for (auto next = top.begin(); next != top.end();) {
      next = top.upper_bound(next->first);
      std::string key = folder(0, "") + '/' + std::prev(next)->second;
      for (std::size_t level = 1; level < levels_ && !key.empty(); ++level) {
        const std::string parent = Path(key).filename();
        const auto names = TRY(list(level, parent));
        key = names.empty() ? "" : folder(level, parent) + '/' + names.rbegin()->second;
      }
      if (key.empty() && last_try) continue;
      if (key.empty()) return fail(ErrorCode::kNotFound, "a pulse has moved on");
      const auto stored = repository_.get(key, stop_);
      const Result<Pulse> pulse = stored ? Pulse::decode(*stored) : fail(stored.error());
      // One that is damaged is soon replaced, if its primary runs.
      if (pulse || pulse.error().code != ErrorCode::kCorrupt) pulses.push_back(TRY(pulse));
    }
    return pulses;
  }

  // From the bottom, so that every name leads to a pulse.
  Result<> store(const Pulse& pulse) {
    std::vector<std::string> path = {""};
    for (std::size_t below = levels_; below-- > 0;) {
      path.push_back(numbered_name<3>(
          {pulse.timeline().number, pulse.timeline().id, pulse.count >> (below * kBitsInLevel)}));
    }
    for (std::size_t level = levels_; level-- > 0;) {
      const std::string key = folder(level, path[level]) + '/' + path[level + 1];
      const bool is_pulse = level + 1 == levels_;
      if (is_pulse || !TRY(repository_.store().has(key, stop_)))
        TRY(repository_.put(key, is_pulse ? pulse.encode() : Bytes(), stop_));
    }
    TRY(prune(0, "", pulse.timeline(), path));
    // A lock may be put on a bucket at any time.
    return retained_ > 0 ? repository_.try_removal(stop_) : Result<>();
  }

  // Removes all of the timeline's names but those on `path`, from the top.
  Result<> prune(std::size_t level, const std::string& parent, Timeline timeline,
                 std::span<const std::string> path) {
    for (const auto& [writer, name] : TRY(list(level, parent))) {
      if (writer != timeline) continue;
      const std::string key = folder(level, parent) + '/' + name;
      if (path.empty() || parent != path[level] || name != path[level + 1])
        retained_ += TRY(repository_.remove_all({&key, 1}, stop_));
      if (level + 1 < levels_) TRY(prune(level + 1, name, timeline, path));
    }
    return {};
  }

 private:
  PulseTree(Repository& repository, std::size_t levels, std::stop_token stop)
      : repository_(repository), levels_(levels), stop_(std::move(stop)) {}

  [[nodiscard]] std::string folder(std::size_t level, const std::string& parent) const {
    if (levels_ == 1) return "pulses";
    return level == 0 ? "pulses-0" : fmt::format("pulses-{}/{}", level, parent);
  }

  // Sorted, so each timeline's latest comes last.
  Result<std::multimap<Timeline, std::string>> list(std::size_t level, const std::string& parent) {
    std::multimap<Timeline, std::string> names;
    for (const auto& object : TRY(repository_.list(folder(level, parent), stop_)).objects) {
      if (const auto numbers = numbers_in<3>(object.name))
        names.emplace(Timeline{(*numbers)[0], (*numbers)[1]}, object.name);
    }
    return names;
  }

  Repository& repository_;
  std::size_t levels_;
  std::stop_token stop_;
  std::uint64_t retained_ = 0;
};

}  // namespace

Bytes Pulse::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.put_sized(history.encode()).put(count).put(interval).put(time).put(saved).put(members_need);
  out.put(static_cast<std::uint8_t>(admitted)).put(rival).put(archived).put(static_cast<std::uint8_t>(moved));
  out.put(place);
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
  if (!in.ok() || pulse.history.entries().empty()) return fail(ErrorCode::kCorrupt, "a pulse is malformed");
  return pulse;
}

Result<std::vector<Pulse>> read_pulses(Repository& repository, const std::stop_token& stop) {
  PulseTree tree = TRY(PulseTree::open(repository, stop));
  for (int attempt = 1; attempt <= kAttempts; ++attempt) {
    auto pulses = tree.read(attempt == kAttempts);
    if (pulses || pulses.error().code != ErrorCode::kNotFound) return pulses;
  }
  return fail(ErrorCode::kUnavailable, "the repository lists pulses that it lacks");
}

Result<> store_pulse(Repository& repository, const Pulse& pulse, const std::stop_token& stop) {
  return TRY(PulseTree::open(repository, stop)).store(pulse);
}

Result<> remove_pulses(Repository& repository, Timeline timeline, const std::stop_token& stop) {
  return TRY(PulseTree::open(repository, stop)).prune(0, "", timeline, {});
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
