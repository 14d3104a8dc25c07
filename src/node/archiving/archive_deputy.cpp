#include "node/archiving/archive_deputy.h"

#include "node/archiving/link_order.h"
#include "node/config/repo_settings.h"
#include "repo/archive/archive_index.h"
#include "repo/runs/run_maker.h"
#include "repo/upkeep/mirror.h"

namespace tideline {
namespace {

constexpr int kSilentTimeouts = 10;

Result<> consider(Storage& storage, RepositoryLink& link, WhichRepo which, const Message& offer,
                  const std::stop_token& stop) {
  Decoder in(offer.payload);
  const auto timeline = in.get<Timeline>();
  const auto archived = in.get<Lsn>();
  const Log& log = storage.log();
  if ((offer.type != kArchiveOffer && offer.type != kSecondArchiveOffer) || !in.ok())
    return fail(ErrorCode::kCorrupt, "malformed offer to archive");
  if (timeline != log.history().newest()) return fail(ErrorCode::kConflict, "it follows another timeline");
  TRY(link.require_no_hang());
  if (which == WhichRepo::kSecond) {
    if (!link.second() || in.rest() != link.second()->url())
      return fail(ErrorCode::kInvalid, "it has another `second_repo`");
    // After a leap the first may lack that log too, and it would pass for lost.
    if (storage.control().state().gap_from &&
        log.start() > std::max({archived, storage.archived(), storage.in_second()}))
      return fail(ErrorCode::kNotFound, "it lacks the log before {}", log.start());
    return link.second()->connect_to_write(stop);
  }
  if (in.rest() != link.url()) return fail(ErrorCode::kInvalid, "its `repo` is {}", link.url());
  // It would leave a gap that another node could fill.
  if (log.start() > std::max(archived, storage.archived()) &&
      (!link.second() ||
       TRY(TRY(repo::ArchiveIndex::open(*link.second(), log.history(), stop)).end()) < log.start()))
    return fail(ErrorCode::kNotFound, "it lacks the log before {}", log.start());
  return link.repository()->connect_to_write(stop);
}

repo::OtherArchive other_archive(const RepositoryLink& link, WhichRepo which) {
  if (which == WhichRepo::kSecond) return {.repository = link.repository(), .seeds = true};
  return {.repository = link.second(),
          .require_no_former = std::bind_front(repo::require_no_former_second, std::ref(*link.repository()),
                                               link.second() ? link.second()->url() : "")};
}

// Ends only in an error.
Result<> deputise(Storage& storage, Links& links, RepositoryLink& link, PeerConnection& primary,
                  const std::stop_token& stop) {
  const auto deadline = [&] { return now() + kSilentTimeouts * links.config.failover_timeout; };
  const Message offer = TRY(primary.receive(deadline()));
  const WhichRepo which = offer.type == kSecondArchiveOffer ? WhichRepo::kSecond : WhichRepo::kFirst;
  TRY(consider(storage, link, which, offer, stop));
  TRY(primary.send(offer.type, {}, deadline()));
  for (std::optional<ArchiveWork> work;;) {
    const Message ask = TRY(primary.receive(deadline()));
    TRY(link.require_no_hang());  // Copies to the second need the first too.
    if (!work) work.emplace(storage, links, link, which, repo::Archiver::IfAbsent::kWait);
    TRY(primary.send(kArchiveAsk, work->ask(Decoder(ask.payload).get<Lsn>()).encode(), deadline()));
  }
}

}  // namespace

Bytes ArchiveReport::encode() const {
  Bytes bytes;
  Encoder(bytes).put(archived).put(drained).put_sized(failure);
  Encoder(bytes).put(copies.lacking).put(copies.lacking_since).put_sized(copies.failure);
  return bytes;
}

Result<ArchiveReport> ArchiveReport::decode(ByteView bytes) {
  Decoder in(bytes);
  ArchiveReport report{in.get<Lsn>(), in.get<Lsn>(), std::string(in.get_sized())};
  if (in.ok() && !in.finished())
    report.copies = {in.get<std::uint64_t>(), in.get<WallTime>(), std::string(in.get_sized())};
  if (!in.ok()) return fail(ErrorCode::kCorrupt, "malformed report on archiving");
  return report;
}

ArchiveWork::ArchiveWork(Storage& storage, Links& links, RepositoryLink& link, WhichRepo which,
                         repo::Archiver::IfAbsent if_absent)
    : config_(links.config),
      saved_(storage.log().saved()),
      archiver_(repo::Archiver::start(
          link.one(which), storage.log(), archive_options(links.config), if_absent,
          leftover_for_archive(storage.log(), *links.others),
          repo::start_making_runs(link.one(which), storage.log().history(), archive_options(links.config),
                                  leftover_for_runs(strain_, *links.others)),
          other_archive(link, which))) {
  if (which == WhichRepo::kSecond) copies_.emplace(links, storage.log().history());
  drainer_ = start_task("archive-drain", [this](const std::stop_token& stop) {
    while (wanted_.wait(drained_.get() + 1, kNever, stop)) {
      const Lsn wanted = wanted_.get();
      if (!saved_.wait(wanted, kNever, stop) || !archiver_->drain(kNever, stop)) return;
      drained_.raise(wanted);
    }
  });
}

ArchiveReport ArchiveWork::ask(Lsn drain_to) {
  wanted_.raise(drain_to);
  const Lsn drained = drained_.get();
  const repo::ArchiveStatus status = archiver_->status();
  strain_ = strain_of(status, saved_.get(), config_);
  return {status.archived, drained, status.failure ? status.failure->message : "",
          copies_ ? copies_->report() : CopyReport()};
}

std::unique_ptr<PeerService> offer_to_archive(Storage& storage, Links& links, RepositoryLink& link) {
  if (!link.repository()) return nullptr;
  return links.peer_server->serve(
      Purpose::kArchiveDuty, std::bind_front(deputise, std::ref(storage), std::ref(links), std::ref(link)));
}

}  // namespace tideline
