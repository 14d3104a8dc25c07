#include "sql/catalog/unnamed_ranges.h"

#include <algorithm>

#include "base/memory.h"

namespace tideline::sql {
namespace {

// A sequence's page has one entry with an empty key, at its end.
constexpr std::size_t kCalledByte = sizeof(std::int64_t);
constexpr std::size_t kStateOffset = kPageBodyBytes - kCalledByte - 1;
constexpr std::size_t kHeadBytes = kEmptyNodeBytes + sizeof(Slot);

bool writes_only(const Edit& edit, std::size_t before, std::size_t from) {
  bool only = true;
  return for_each_run(edit,
                      [&](std::size_t offset, ByteView bytes) {
                        only = only && (bytes.empty() || offset + bytes.size() <= before || offset >= from);
                      }) &&
         only;
}

std::uint32_t crc_with(NodeImage image, ByteView state) {
  NodeEditor node(image);
  node.count() == 0 ? node.append({}, state) : node.replace(0, state);
  const AlignedBuffer page(kPageBytes);
  std::ranges::copy(image, page_body(page.data()));
  return compute_body_crc(page.data());
}

}  // namespace

Result<> UnnamedRanges::add(const Record& record) {
  std::size_t count = 0;
  Edit last{};
  TRY(for_each_edit(record.edits, [&](const Edit& edit) {
    if (edit.clears) note_cleared(edit);
    last = edit;
    ++count;
  }));
  if (record.kind != RecordKind::kPages || count != 1 || last.clears) return {};
  if (writes_only(last, kHeadBytes, kStateOffset)) {
    follow(last, !record.payload.empty());
  } else if (const auto page = pages_.find(last.page); page != pages_.end()) {
    page->second.use = Followed::Use::kOther;  // As when a later release stores a sequence's limits.
  }
  return {};
}

void UnnamedRanges::note_cleared(const Edit& edit) {
  bool is_node = false;
  for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
    if (offset == 0 && !bytes.empty()) is_node = kind_of(bytes.data()) == PageKind::kNode;
  });
  if (is_node && writes_only(edit, kEmptyNodeBytes, kPageBodyBytes)) {
    pages_[edit.page] = {.use = Followed::Use::kNewTree};
  } else if (const auto page = pages_.find(edit.page); page != pages_.end()) {
    page->second.use = Followed::Use::kOther;
  }
}

void UnnamedRanges::follow(const Edit& edit, bool named) {
  using enum Followed::Use;
  const auto found = pages_.find(edit.page);
  Followed page = found == pages_.end() ? Followed() : found->second;
  bool writes_state = false;  // Freeing a dropped sequence changes only the head of its page.
  for_each_run(edit, [&](std::size_t offset, ByteView bytes) {
    if (page.use == kNewTree && offset == kEmptyNodeBytes && bytes.size() >= sizeof(Slot::offset) &&
        load<std::uint16_t>(bytes.data()) == kStateOffset - sizeof(std::uint16_t)) {
      page.use = kNewSequence;
    }
    if (offset < kStateOffset) return;
    writes_state = writes_state || !bytes.empty();
    std::ranges::copy(bytes, page.state.begin() + (offset - kStateOffset));
    page.known |= ((1U << bytes.size()) - 1) << (offset - kStateOffset);
  });
  if (page.known == 0 && page.use == kAsBefore) return;
  pages_[edit.page] = page;
  if (named) return;

  const bool called = page.state[kCalledByte] != 0;
  if (page.use == kNewSequence && called && writes_state) misses_some_ = true;
  if (page.use != kAsBefore || (page.known >> kCalledByte != 0 && !called)) return;
  // Versions that lack the same bytes compare as their whole numbers do.
  const Version version{load<std::int64_t>(page.state.data()), edit.body_crc};
  Extremes& extremes =
      versions_.try_emplace({edit.page, page.known}, Extremes{version, version, version}).first->second;
  if (version.number < extremes.lowest.number) extremes.lowest = version;
  if (version.number > extremes.highest.number) extremes.highest = version;
  extremes.latest = version;
}

Result<std::vector<std::int64_t>> UnnamedRanges::reached_by(PageCache& cache, TreeId sequence) const {
  const PageId page = page_id(root_of(sequence));
  std::vector<std::int64_t> numbers;
  for (auto at = versions_.lower_bound({page, 0}); at != versions_.end() && at->first.first == page; ++at) {
    const ReadNode root = TRY(Tree(cache, sequence).find<false>({}));
    const auto image = load<NodeImage>(root.latch.body());
    State state{};
    if (root.node().count() > 0) state = load<State>(root.node().value(0).data());
    state[kCalledByte] = 1;
    for (const Version& version : {at->second.lowest, at->second.highest, at->second.latest}) {
      for (std::size_t i = 0; i < kCalledByte; ++i) {
        if ((at->first.second >> i & 1) != 0) state.at(i) = bytes_of(version.number)[i];
      }
      // The checksum covers the tree's serial number, so what only looked like this sequence fails here.
      if (crc_with(image, {state.data(), state.size()}) == version.body_crc)
        numbers.push_back(load<std::int64_t>(state.data()));
    }
  }
  return numbers;
}

void UnnamedRanges::encode(Bytes& out) const {
  Encoder(out).put_varint(versions_.size());
  for (const auto& [key, extremes] : versions_) Encoder(out).put(key.first).put(key.second).put(extremes);
}

UnnamedRanges UnnamedRanges::decode(Decoder& in) {
  UnnamedRanges ranges;
  for (std::uint64_t left = in.get_varint(); left > 0 && in.ok(); --left) {
    const std::pair key{in.get<PageId>(), in.get<Known>()};
    ranges.versions_[key] = in.get<Extremes>();
  }
  return ranges;
}

}  // namespace tideline::sql
