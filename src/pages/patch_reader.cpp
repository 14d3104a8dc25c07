#include "pages/patch_reader.h"

#include <bit>
#include <deque>

#include "runtime/bad_sectors.h"
#include "runtime/fault.h"
#include "runtime/task.h"

namespace tideline {
namespace {

using patch_format::Contents;
using patch_format::Slice;
using Piece = GroupEdits::Piece;

// A part takes some tens of milliseconds, and has about 16 KiB in each of the most spills that there can be.
constexpr std::uint64_t kPartBytes = 16 * kMiB;
constexpr std::uint64_t kMostSkippedBytes = 8 * kKiB;
constexpr std::uint64_t kMostTransferBytes = 256 * kKiB;

Error damaged(const Path& folder, const PatchFile& file) {
  return {ErrorCode::kCorrupt,
          fmt::format("{} is missing or damaged; repair this node with `tideline resync`",
                      (folder / patch_format::name_of(file.number)).string())};
}

template <class Visit>
bool for_each_piece(ByteView pieces, Visit visit) {
  for (Decoder in(pieces); !in.finished();) {
    const ByteView from = in.rest();
    const auto piece = Piece::decode(in);
    if (!piece) return false;
    visit(*piece, from.substr(0, from.size() - in.rest().size()));
  }
  return true;
}

void make_room(AlignedBuffer& buffer, std::size_t bytes) {
  if (buffer.size() < bytes) buffer = AlignedBuffer(round_up_to_block(bytes + bytes / 4));
}

// Finds the slices of one file.
class FileSurvey {
 public:
  FileSurvey(const Path& folder, const PatchFile& named) : folder_(folder), named_(named) {}

  Result<> run(bool reads_all, const std::stop_token& stop) {
    TRY(fault_point("pages.read_patches"));
    auto opened = File::open(folder_ / patch_format::name_of(named_.number),
                             {.urgency = Urgency::kCatchingUp, .direct = true});
    if (!opened)
      return fail(opened.error().code == ErrorCode::kNotFound ? damaged(folder_, named_) : opened.error());
    file = *std::move(opened);
    if (!reads_all && TRY(follow_contents())) return {};
    slices.clear();
    return scan(stop);
  }

  File file;
  std::vector<Slice> slices;
  std::optional<Bytes> converted;  // Set for version 1.

 private:
  Result<ByteView> read(std::uint64_t offset, std::uint64_t bytes) {
    make_room(buffer_, bytes);
    const ByteSpan into = buffer_.span().first(bytes);
    if (TRY(read_past_bad_blocks(file, offset, into)) != bytes) return fail(damaged(folder_, named_));
    return view_of(into);
  }

  // They count only if their envelope leads to the checksum that the file must have at their end.
  Result<std::optional<Contents>> contents_before(std::uint64_t end, std::uint32_t checksum) {
    const std::uint64_t bytes = std::min<std::uint64_t>(end, patch_format::kMostContentsBytes);
    const ByteView tail = TRY(read(end - bytes, bytes));
    for (std::size_t padded = kDirectAlignment; padded <= bytes; padded += kDirectAlignment) {
      const ByteView envelope = tail.substr(bytes - padded);
      const std::uint64_t sealed = patch_format::sealed_bytes(envelope);
      if (round_up_to_block(sealed) != padded) continue;
      std::optional<Contents> found =
          Contents::decode(patch_format::kFormat.open(envelope).value_or(ByteView()));
      if (found && found->earlier_bytes < end && found->earlier_bytes % kDirectAlignment == 0 &&
          patch_format::add_checksum(envelope.substr(0, sealed), found->checksum) == checksum)
        return found;
    }
    return std::nullopt;
  }

  // From the last spill back. False if one has no contents, or those are damaged.
  Result<bool> follow_contents() {
    std::uint32_t checksum = named_.checksum;
    for (std::uint64_t end = named_.bytes; end > 0;) {
      const std::optional<Contents> contents = TRY(contents_before(end, checksum));
      if (!contents) return false;
      slices.insert(slices.end(), contents->slices.rbegin(), contents->slices.rend());
      end = contents->earlier_bytes;
      checksum = contents->earlier_checksum;
    }
    std::ranges::reverse(slices);
    return true;
  }

  Result<> scan(const std::stop_token& stop) {
    std::uint32_t checksum = 0;
    for (std::uint64_t at = 0; at < named_.bytes;) {
      if (stop.stop_requested()) return fail(ErrorCode::kStopped, "the page cache is closing");
      ByteView envelope = TRY(read(at, kDirectAlignment));
      const std::uint64_t sealed = patch_format::sealed_bytes(envelope);
      if (sealed > named_.bytes - at) return fail(damaged(folder_, named_));
      if (sealed > envelope.size()) envelope = TRY(read(at, round_up_to_block(sealed)));
      if (at == 0 && patch_format::version_of(envelope) == patch_format::kLooseEdits.version)
        return convert(envelope) ? Result<>() : fail(damaged(folder_, named_));
      const auto pieces = patch_format::kFormat.open(envelope);
      if (!pieces || !cut(*pieces, at + patch_format::kHeadBytes)) return fail(damaged(folder_, named_));
      checksum = patch_format::add_checksum(envelope.substr(0, sealed), checksum);
      at += envelope.size();
    }
    return checksum == named_.checksum ? Result<>() : fail(damaged(folder_, named_));
  }

  bool cut(ByteView pieces, std::uint64_t offset) {
    return for_each_piece(pieces, [&](const Piece& piece, ByteView stored) {
      const auto group_class = static_cast<std::uint32_t>(class_of(piece.group));
      if (stored.data() == pieces.data() || slices.back().group_class != group_class)
        slices.push_back({offset + (stored.data() - pieces.data()), 0, 0, group_class});
      slices.back().bytes += stored.size();
      slices.back().checksum = crc32c(stored, slices.back().checksum);
    });
  }

  bool convert(ByteView envelope) {
    const auto edits = patch_format::kLooseEdits.open(envelope);
    if (!edits || crc32c(*edits) != named_.checksum) return false;
    Bytes& pieces = converted.emplace();
    for (Decoder in(*edits); !in.finished();) {
      const auto position = in.get<Lsn>();
      const std::optional<Edit> edit = Edit::decode(in);
      if (!edit || edit->clears) return false;
      GroupEdits group(group_of(edit->page));
      group.append(*edit, position);
      group.spill(false, pieces);
    }
    return true;
  }

  const Path& folder_;
  const PatchFile& named_;
  AlignedBuffer buffer_;
};

// Whole blocks of one file, which hold one slice or several.
struct Stretch {
  std::uint32_t file;
  std::uint64_t begin;
  std::uint64_t end;
  std::size_t place;  // In the buffer.
};

// Gives the place of each slice too.
std::vector<Stretch> stretches_for(std::span<const Slice> slices, std::vector<std::size_t>& places) {
  std::vector<Stretch> all;
  for (const Slice& slice : slices) {
    const std::uint64_t begin = slice.offset / kDirectAlignment * kDirectAlignment;
    if (all.empty() || all.back().file != slice.file || begin > all.back().end + kMostSkippedBytes) {
      const std::size_t place = all.empty() ? 0 : all.back().place + (all.back().end - all.back().begin);
      all.push_back({slice.file, begin, begin, place});
    }
    all.back().end = round_up_to_block(slice.offset + slice.bytes);
    places.push_back(all.back().place + (slice.offset - all.back().begin));
  }
  return all;
}

Result<> read_stretches(std::span<const File> files, std::span<const Stretch> all, AlignedBuffer& buffer) {
  if (all.empty()) return {};
  make_room(buffer, all.back().place + (all.back().end - all.back().begin));
  std::deque<iovec> parts;
  std::vector<Transfer> transfers;
  for (const auto& [file, begin, end, place] : all) {
    for (std::uint64_t at = begin; at < end; at += kMostTransferBytes) {
      parts.push_back({buffer.data() + place + (at - begin), std::min(kMostTransferBytes, end - at)});
      transfers.push_back({&files[file], at, {&parts.back(), 1}});
    }
  }
  if (Result<> read = read_all(transfers); read || read.error().code != ErrorCode::kIo) return read;
  for (const auto& [file, begin, end, place] : all)
    TRY(read_past_bad_blocks(files[file], begin, buffer.span().subspan(place, end - begin)));
  return {};
}

}  // namespace

Result<PatchReader> PatchReader::open(const Path& folder, std::vector<PatchFile> files,
                                      const std::stop_token& stop) {
  std::uint64_t total = 0;
  std::vector<FileSurvey> surveys;
  for (const PatchFile& file : files) {
    total += file.bytes;
    surveys.emplace_back(folder, file);
  }
  // So that tests with little data read in parts too.
  const bool in_parts = !fault_point("pages.patches_by_size");
  const bool small = total < 2 * kPartBytes && !in_parts;
  const std::size_t threads = std::min({total / kMiB + 1, cpu_count(), kMostThreads});
  TRY(parallel_for("patch-reader", threads, files.size(),
                   [&](std::size_t index) { return surveys[index].run(small, stop); }));

  PatchReader reader;
  std::vector<Slice> slices;
  std::uint64_t bytes = 0;
  for (std::uint32_t index = 0; index < files.size(); ++index) {
    FileSurvey& survey = surveys[index];
    reader.files_.push_back(std::move(survey.file));
    reader.has_version_1_ = reader.has_version_1_ || survey.converted;  // Then all are.
    reader.converted_ += survey.converted.value_or(Bytes());
    for (Slice slice : survey.slices) {
      // A later file repeats that class in full.
      if (classes_between(files[index].turn, slice.group_class) < files.back().turn - files[index].turn)
        continue;
      slice.file = index;
      bytes += slice.bytes;
      slices.push_back(slice);
    }
  }
  constexpr std::size_t kPartsInTests = 16;
  reader.parts_ = std::bit_floor(std::clamp<std::uint64_t>(bytes / kPartBytes, 1, kGroupClasses));
  if (in_parts && !reader.has_version_1_) reader.parts_ = kPartsInTests;
  reader.slices_.resize(reader.parts_);
  for (const Slice& slice : slices) reader.slices_[reader.part_of(slice.group_class)].push_back(slice);
  reader.folder_ = folder;
  reader.named_ = std::move(files);
  return reader;
}

Result<> PatchReader::check(const Path& folder, const PatchFile& file) {
  return FileSurvey(folder, file).run(true, {});
}

std::size_t PatchReader::threads() const { return std::min({parts_, cpu_count(), kMostThreads}); }

Result<> PatchReader::read(std::size_t part, AlignedBuffer& buffer, const Take& take) const {
  TRY(fault_point("pages.read_patch_part"));
  const std::vector<Slice>& slices = slices_[part];
  std::vector<std::size_t> places;
  TRY(read_stretches(files_, stretches_for(slices, places), buffer));
  const std::size_t count = kGroupClasses / parts_;
  std::vector<std::vector<Piece>> by_class(count);
  const auto add = [&](const Piece& piece, ByteView) {
    by_class[class_of(piece.group) % count].push_back(piece);
  };
  for (std::size_t i = 0; i < slices.size(); ++i) {
    const ByteView pieces(buffer.data() + places[i], slices[i].bytes);
    if (crc32c(pieces) != slices[i].checksum || !for_each_piece(pieces, add))
      return fail(damaged(folder_, named_[slices[i].file]));
  }
  for_each_piece(converted_, add);
  for (std::size_t i = 0; i < count; ++i) {
    std::ranges::stable_sort(by_class[i], {}, &Piece::group);
    if (!take(part * count + i, by_class[i])) return fail(damaged(folder_, named_.back()));
  }
  return {};
}

Result<> PatchReader::read(std::span<const std::size_t> parts, const Take& take) const {
  return parallel_for("patch-reader", threads(), parts.size(), [&](std::size_t index) {
    AlignedBuffer buffer;
    return read(parts[index], buffer, take);
  });
}

}  // namespace tideline
