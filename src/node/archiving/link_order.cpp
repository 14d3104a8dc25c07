#include "node/archiving/link_order.h"

#include <algorithm>

namespace tideline {
namespace {

constexpr Duration kQueueingForBackups = 4ms;
constexpr Duration kQueueingForArchive = 2 * kQueueingForBackups;
constexpr Duration kUploadTime = 1s;
constexpr double kArchiveSlackBytes =
    0.75 * kArchiveWindowBytes;  // Backups give way well before writers must.
// However crowded the links are, a backup must end and the archive must gain.
constexpr double kLeastRate = 16e6;
constexpr double kLeastArchiveGain = 1.25;
constexpr double kRunsGiveWaySooner = 1.25;  // Than backups.
constexpr double kFirstArchiveRate = 400e6;  // It begins with a backlog, before the rate of log is known.

repo::Crowding crowding_for_backups(std::uint8_t percent, const PeerWatch& others) {
  for (const NodeReport& report : others.reports()) percent = std::max(percent, report.strain_percent);
  return {std::max(to_seconds(others.queueing()) / to_seconds(kQueueingForBackups), percent / 100.0),
          kLeastRate};
}

}  // namespace

Consumer archive_as_consumer(const repo::ArchiveStatus& archive, std::uint64_t room_bytes) {
  return {Consumer::Kind::kArchive, "", archive.archived, std::max(kArchiveWindowBytes, room_bytes),
          !archive.failure};
}

double strain_of(const repo::ArchiveStatus& archive, Lsn saved, const Config& config) {
  if (archive.archived == Lsn()) return 0;
  return std::max(static_cast<double>(saved.bytes_since(archive.archived)) / kArchiveSlackBytes,
                  to_seconds(archive.delay - config.archive_interval) / to_seconds(kUploadTime));
}

std::shared_ptr<repo::Leftover> leftover_for_archive(const Log& log, const PeerWatch& others) {
  return std::make_shared<repo::Leftover>(kFirstArchiveRate, [&]() -> repo::Crowding {
    return {to_seconds(others.queueing()) / to_seconds(kQueueingForArchive),
            kLeastRate + kLeastArchiveGain * static_cast<double>(log.statistics().bytes_per_second)};
  });
}

std::shared_ptr<repo::Leftover> leftover_for_backups(const Standing& standing, const PeerWatch& others) {
  return std::make_shared<repo::Leftover>(
      2 * kLeastRate, [&] { return crowding_for_backups(standing.steering().strain_percent, others); });
}

std::shared_ptr<repo::Leftover> leftover_for_copies(const PeerWatch& others) {
  return std::make_shared<repo::Leftover>(2 * kLeastRate, [&] { return crowding_for_backups(0, others); });
}

std::shared_ptr<repo::Leftover> leftover_for_runs(const std::atomic<double>& strain,
                                                  const PeerWatch& others) {
  return std::make_shared<repo::Leftover>(2 * kLeastRate, [&]() -> repo::Crowding {
    return {kRunsGiveWaySooner * std::max(strain.load(), crowding_for_backups(0, others).strain), kLeastRate};
  });
}

}  // namespace tideline
