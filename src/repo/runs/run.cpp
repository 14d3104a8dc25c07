#include "repo/runs/run.h"

#include "repo/store/names.h"
#include "runtime/fault.h"

namespace tideline::repo {
namespace {

constexpr std::uint64_t kRunsInGroup = 32;
constexpr std::uint64_t kMostLength = std::uint64_t{1} << 56;
constexpr std::size_t kPartBytes = 4 * kMiB;      // So that S3 takes it in one request.
constexpr std::size_t kRunFrameBytes = 8 * kKiB;  // A page costs one of these in each run that has it.
constexpr std::size_t kListingsAtOnce = 32;

std::string length_folder(std::uint64_t length) {
  return fmt::format("{}/{}", kRunsFolder, numbered_name<1>({length}));
}

std::string group_folder(std::uint64_t length, Lsn from) {
  const std::uint64_t group = length * kRunsInGroup;
  CHECK(group != 0);
  return length_folder(length) + '/' + numbered_name<1>({from.offset() / group * group});
}

// A part's name has one number more than its head's.
template <std::size_t kNumbers>
Result<std::vector<RunObjects::Object>> objects_in(Repository& repository, const std::string& folder,
                                                   std::uint64_t length, Lsn before,
                                                   const std::stop_token& stop) {
  std::vector<RunObjects::Object> found;
  for (const auto& [name, bytes] : TRY(repository.list(folder, stop)).objects) {
    const auto numbers = numbers_in<kNumbers>(name).value_or(std::array<std::uint64_t, kNumbers>());
    const RunName run{{Lsn(numbers[0]), Lsn(numbers[1])}, numbers[2]};
    if (numbers[0] % length == 0 && numbers[0] + length == numbers[1] &&
        run.stretch.from < std::min(before, run.stretch.to))
      found.push_back({{fmt::format("{}/{}", folder, name), bytes}, run});
  }
  return found;
}

// The first part's worth of a list.
struct PartCut {
  Run::Part part{};
  Framing framing;
  std::vector<std::uint32_t> marks;

  explicit PartCut(ByteView list) {
    Decoder in(list);
    const auto taken = [&] { return list.size() - in.rest().size(); };
    while (!in.rest().empty() && taken() < kPartBytes) {
      const std::size_t start = taken();
      Bytes steps;
      std::size_t count = 0;
      for (; !in.rest().empty() && taken() - start < kRunFrameBytes; ++count) {
        const std::optional<PageChange> change = PageChange::decode(in);
        CHECK(change);
        const auto page = static_cast<std::uint32_t>(number_of(change->edit.page));
        if (start == 0 && count == 0) part.first_page = page;
        Encoder(steps).put_varint(page - std::exchange(part.last_page, page));
      }
      Encoder(framing.note).put_varint(taken() - start).put_varint(count).put_raw(steps);
      framing.ends.push_back(taken());
      if (taken() / Run::kMarkBytes != start / Run::kMarkBytes) marks.push_back(part.last_page);
    }
    part.directory_bytes = framing.most_directory_bytes();
  }
};

}  // namespace

std::string RunName::key() const {
  return group_folder(stretch.bytes(), stretch.from) + '/' +
         numbered_name<3>({stretch.from.offset(), stretch.to.offset(), timeline_id});
}

std::string RunName::part_key(std::uint64_t first_page) const {
  return group_folder(stretch.bytes(), stretch.from) + "/parts/" +
         numbered_name<4>({stretch.from.offset(), stretch.to.offset(), timeline_id, first_page});
}

Result<OpenPart> OpenPart::of(StoredObject object) {
  OpenPart part{std::move(object)};
  const auto malformed = [&] { return part.object.damaged("its list of pages is malformed"); };
  std::uint64_t page = 0;
  std::uint32_t start = 0;
  for (Decoder in(part.object.note()); !in.finished(); start = part.frames.back().end) {
    const std::uint64_t bytes = in.get_varint();
    const std::uint64_t count = in.get_varint();
    if (count == 0 || count > bytes || bytes > part.object.size() - start) return malformed();
    for (std::uint64_t i = 0; i < count; ++i) {
      const std::uint64_t step = in.get_varint();
      if (!in.ok() || step >= kMaxPageCount - page || (step == 0 && !part.pages.empty())) return malformed();
      part.pages.push_back(page += step);
    }
    part.frames.push_back(
        {part.pages[part.pages.size() - count], start, static_cast<std::uint32_t>(start + bytes)});
  }
  if (start != part.object.size()) return malformed();
  part.pages.shrink_to_fit();
  return part;
}

std::vector<ByteRange> OpenPart::frames_with(std::span<const PageRange> wanted) const {
  const auto frame_of = [&](std::uint32_t page) {
    return std::ranges::upper_bound(frames, page, {}, &Frame::first_page)[-1];
  };
  std::vector<ByteRange> ranges;
  for (const auto& [first, count] : wanted) {
    const auto from = std::ranges::lower_bound(pages, number_of(first));
    if (from == pages.end() || *from >= number_of(first) + count) continue;
    const std::uint32_t start = frame_of(*from).start;
    const std::uint32_t end = frame_of(std::ranges::lower_bound(pages, number_of(first) + count)[-1]).end;
    if (ranges.empty() || ranges.back().end() < start) ranges.push_back({start});
    ranges.back().bytes = end - ranges.back().offset;
  }
  return ranges;
}

Result<Run> Run::load(Repository& repository, const RunName& name, const std::stop_token& stop) {
  const Bytes head = TRY(repository.get(name.key(), stop));
  Run run{&repository, name};
  Decoder in(head);
  bool sound = true;
  for (std::uint64_t count = in.get_varint(); sound && count > 0; --count) {
    const Part part{in.get<std::uint32_t>(), in.get<std::uint32_t>(), in.get<std::uint32_t>()};
    sound = in.ok() && part.first_page <= part.last_page &&
            (run.parts.empty() || run.parts.back().last_page < part.first_page);
    run.parts.push_back(part);
  }
  while (sound && in.ok() && !in.finished()) run.marks.push_back(in.get<std::uint32_t>());
  if (!sound || !in.ok()) return fail(ErrorCode::kCorrupt, "{} is damaged: it is malformed", name.key());
  return run;
}

Result<> Run::store_head(const std::stop_token& stop) const {
  Bytes head;
  Encoder out(head);
  out.put_varint(parts.size());
  for (const Part& part : parts) out.put(part.first_page).put(part.last_page).put(part.directory_bytes);
  for (const std::uint32_t mark : marks) out.put(mark);
  TRY(fault_point("runs.before_head"));
  return repository->put(name.key(), head, stop);
}

Result<> Run::append(ByteView list, const std::stop_token& stop) {
  Blob scratch;
  while (!list.empty()) {
    PartCut cut(list);
    const ByteView contents = list.substr(0, cut.framing.ends.back());
    list.remove_prefix(contents.size());
    if (repository == nullptr) {
      cut.part.held =
          std::make_shared<OpenPart>(TRY(OpenPart::of(StoredObject::in_memory(contents, cut.framing.note))));
    } else {
      TRY(repository->put(name.part_key(cut.part.first_page), contents, scratch, stop, Pace::kFlatOut, {},
                          cut.framing));
    }
    parts.push_back(std::move(cut.part));
    marks.insert(marks.end(), cut.marks.begin(), cut.marks.end());
  }
  return {};
}

Result<std::vector<std::uint64_t>> run_lengths(Repository& repository, const std::stop_token& stop) {
  std::vector<std::uint64_t> lengths;
  for (const std::string& name : TRY(repository.list(kRunsFolder, stop)).folders) {
    const auto length = numbers_in<1>(name);
    if (length && length->front() != 0 && length->front() <= kMostLength)
      lengths.insert(lengths.begin(), length->front());
  }
  return lengths;
}

Result<std::vector<RunName>> list_runs(Repository& repository, std::uint64_t length, const History& history,
                                       Stretch stretch, const std::stop_token& stop) {
  const Lsn last_end(stretch.to.offset() / length * length);
  const std::vector<Stretch> groups = Stretch{stretch.from, last_end}.split(length * kRunsInGroup);
  std::vector<std::vector<RunObjects::Object>> heads(groups.size());
  TRY(parallel_for("list-runs", kListingsAtOnce, groups.size(), [&](std::size_t i) -> Result<> {
    heads[i] = TRY(objects_in<3>(repository, group_folder(length, groups[i].from), length, last_end, stop));
    return {};
  }));
  std::vector<RunName> runs;
  for (const auto& group : heads) {
    for (const RunObjects::Object& head : group) {
      if (head.run.stretch.to > stretch.from && head.run.lies_on(history) && head.name == head.run.key())
        runs.push_back(head.run);
    }
  }
  return runs;
}

Result<> visit_runs(Repository& repository, Lsn before,
                    const std::function<Result<>(const RunObjects&)>& visit, const std::stop_token& stop) {
  for (const std::uint64_t length : TRY(run_lengths(repository, stop))) {
    const std::vector<std::string> groups = TRY(repository.list(length_folder(length), stop)).folders;
    TRY(parallel_for("list-runs", kListingsAtOnce, groups.size(), [&](std::size_t i) -> Result<> {
      const auto from = numbers_in<1>(groups[i]);
      if (!from || Lsn(from->front()) >= before) return {};
      const std::string folder = length_folder(length) + '/' + groups[i];
      RunObjects objects;
      objects.heads = TRY(objects_in<3>(repository, folder, length, before, stop));
      objects.parts = TRY(objects_in<4>(repository, folder + "/parts", length, before, stop));
      return visit(objects);
    }));
  }
  return {};
}

}  // namespace tideline::repo
