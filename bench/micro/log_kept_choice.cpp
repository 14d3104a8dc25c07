// How many records the collector copies for each that is written, by the room that it gets and by how uneven
// the replacements are. It runs the real choice on counts alone, and touches no disk.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <random>

#include "log/kept/choice.h"
#include "log/kept/heat.h"
#include "log/kept/pack.h"

namespace tideline {
namespace {

constexpr std::uint64_t kRecords = 2'000'000;
constexpr std::uint64_t kRecordBytes = 7230;
constexpr std::uint64_t kLogBytes = 8220;  // With the rest of its payment.
constexpr std::uint64_t kSegmentBytes = 64 * kMiB;
constexpr std::uint64_t kSegmentRecords = kSegmentBytes / kLogBytes;
constexpr std::uint64_t kSegmentsInRound = 8;

// A file has all records that were written in a stretch of segments.
class Model {
 public:
  Model(std::uint64_t bytes_for_record, bool uses_heat)
      : budget_(kRecords * bytes_for_record), uses_heat_(uses_heat) {
    for (std::uint64_t record = 0; record < kRecords; ++record) write(record);
  }

  // Gives how many records were copied meanwhile.
  std::uint64_t replace(std::uint64_t count, const std::function<std::uint64_t()>& pick) {
    std::uint64_t copied = 0;
    for (std::uint64_t done = 0; done < count; ++done) {
      const std::uint64_t record = pick();
      --alive_[segment_of_[record]];
      write(record);
      if (written_ % (kSegmentRecords * kSegmentsInRound) == 0) copied += collect();
    }
    return copied;
  }

 private:
  struct Stretch {
    std::uint64_t first;
    std::uint64_t end;
    std::uint64_t bytes = kSegmentBytes;
    std::uint64_t pack = 0;
  };

  void write(std::uint64_t record) {
    if (written_++ % kSegmentRecords == 0) {
      files_.push_back({alive_.size(), alive_.size() + 1});
      alive_.push_back(0);
    }
    segment_of_[record] = alive_.size() - 1;
    ++alive_.back();
  }

  [[nodiscard]] std::uint64_t alive_in(const Stretch& file) const {
    std::uint64_t records = 0;
    for (std::uint64_t segment = file.first; segment < file.end; ++segment) records += alive_[segment];
    return records;
  }

  std::uint64_t collect() {
    std::erase_if(files_, [&](const Stretch& file) { return alive_in(file) == 0; });
    std::vector<FileHeat::Count> counts;
    for (const Stretch& file : files_) counts.emplace_back(Lsn(file.first), file.pack, alive_in(file));
    heat_.observe(counts);
    std::vector<FileUse> uses;
    std::uint64_t bytes = 0;
    for (const FileHeat::Count& count : counts) {
      uses.push_back({files_[uses.size()].bytes, count.records, count.records * kRecordBytes,
                      uses_heat_ ? heat_.of(count.start) : 1});
      bytes += uses.back().bytes;
    }
    if (bytes <= budget_) return 0;
    constexpr std::uint64_t kUsual = (kSegmentBytes - 2 * kMiB) / kMostValueRecordBytes;
    const bool is_roomy = budget_ >= kRecords * 13 * kKiB;  // Only a short disk allows less.
    std::vector<FileRun> runs = choose_runs(uses, bytes - budget_, {kUsual, 2 * kUsual, is_roomy});
    std::ranges::sort(runs, std::greater(), &FileRun::first);
    std::uint64_t copied = 0;
    for (const FileRun run : runs) {
      Stretch pack{files_[run.first].first, files_[run.end - 1].end, 0, ++packs_};
      const std::uint64_t records = alive_in(pack);
      pack.bytes = PackWriter::bytes_for(records, records * kRecordBytes);
      if (is_roomy && pack.bytes / 3 * 4 >= kSegmentBytes) pack.bytes = std::max(pack.bytes, kSegmentBytes);
      files_[run.first] = pack;
      files_.erase(files_.begin() + static_cast<std::ptrdiff_t>(run.first) + 1,
                   files_.begin() + static_cast<std::ptrdiff_t>(run.end));
      copied += records;
    }
    return copied;
  }

  const std::uint64_t budget_;
  const bool uses_heat_;
  std::vector<std::uint32_t> segment_of_ = std::vector<std::uint32_t>(kRecords);
  std::vector<std::uint32_t> alive_;  // By segment.
  std::vector<Stretch> files_;
  FileHeat heat_;
  std::uint64_t written_ = 0;
  std::uint64_t packs_ = 0;
};

void run() {
  std::mt19937_64 random(1);
  const auto fraction = [&] { return std::uniform_real_distribution()(random); };
  const auto spread = [](double rank) { return static_cast<std::uint64_t>(rank) * 2'654'435'761 % kRecords; };
  const auto hot = [&](double share) {
    return spread(kRecords * (fraction() < share ? fraction() * (1 - share) : 1 - fraction() * share));
  };
  const std::vector<std::pair<const char*, std::function<std::uint64_t()>>> loads{
      {"even", [&] { return random() % kRecords; }},
      {"80 to 20", [&] { return hot(0.8); }},
      {"90 to 10", [&] { return hot(0.9); }},
      {"Zipf", [&] { return spread(std::pow(kRecords, fraction())); }}};
  for (const auto& [name, pick] : loads) {
    for (const double kib : {10.0, 13.0, 14.5, 16.0, 20.0}) {
      fmt::print("{:9} {:4} KiB:", name, kib);
      for (const bool uses_heat : {false, true}) {
        Model model(static_cast<std::uint64_t>(kib * kKiB), uses_heat);
        model.replace(10 * kRecords, pick);
        fmt::print("  {:.3f} {}", static_cast<double>(model.replace(10 * kRecords, pick)) / (10 * kRecords),
                   uses_heat ? "with heat\n" : "by garbage alone,");
      }
    }
  }
}

}  // namespace
}  // namespace tideline

int main() { tideline::run(); }
