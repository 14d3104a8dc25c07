#include "node/parts/bequest_file.h"

#include "base/checksum.h"
#include "runtime/run_folder.h"

namespace tideline {
namespace {

// The others hold only while kOwner is set. Each process writes kFlushed from its start, so the first to find
// the owner dead copies that to kLeft, where it outlasts further crashes.
enum Word : std::uint8_t { kOwner, kTimelineNumber, kTimelineId, kTrustedFrom, kFlushed, kLeft };

}  // namespace

BequestFile::BequestFile(const Config& config) {
  if (!is_run_folder_in_memory()) return;
  const std::string name =
      fmt::format("bequest-{}-{:08x}", config.name, crc32c(config.peer_address.to_string()));
  words_ = open_run_file(name, RunFileUse::kExclusive).value_or(nullptr);
  if (!words_) return;
  RunFile& words = *words_;
  if (words[kLeft] == 0) words[kLeft] = words[kFlushed].load();
  if (words[kLeft] == 0 || words[kLeft] < words[kTrustedFrom]) words[kOwner] = 0;
  words[kFlushed] = 0;
  if (words[kOwner] != 0)
    inherited_ = {Incarnation{words[kOwner].load()},
                  {{words[kTimelineNumber], words[kTimelineId]}, Lsn(words[kLeft])}};
}

void BequestFile::note_flush(Lsn flushed) const {
  if (words_) (*words_)[kFlushed] = flushed.offset();
}

void BequestFile::begin(Incarnation own, Timeline timeline, Lsn trusted_from, Lsn flushed) const {
  if (!words_) return;
  RunFile& words = *words_;
  words[kOwner] = 0;
  words[kLeft] = 0;
  words[kTimelineNumber] = timeline.number;
  words[kTimelineId] = timeline.id;
  words[kTrustedFrom] = trusted_from.offset();
  // An idle log is not flushed again. But a flush that is under way must not be taken back.
  std::uint64_t none = 0;
  words[kFlushed].compare_exchange_strong(none, flushed.offset());
  words[kOwner] = std::to_underlying(own);
}

void BequestFile::withdraw() {
  inherited_ = {};
  if (words_) (*words_)[kOwner] = 0;
}

}  // namespace tideline
