#include "node/roles/loss_notes.h"

#include "base/logging.h"
#include "node/repository/silence_limit.h"
#include "repo/store/names.h"

namespace tideline {
namespace {

constexpr const char* kFolder = "losses";

Result<> store_note(repo::Repository& repository, Timeline loss, const std::stop_token& stop) {
  const SilenceLimit limit(repository, stop);
  TRY(repository.connect_to_write(limit.token()));
  return repository.put(fmt::format("{}/{}", kFolder, repo::numbered_name<2>({loss.number, loss.id})), {},
                        limit.token());
}

}  // namespace

Result<Timeline> last_noted_loss(Links& links, const Losses& losses, const std::stop_token& stop) {
  const auto& repository = links.repo.repository();
  Timeline last;
  if (!repository || losses.repository) return last;
  const Result<> read = WholeLook().take(*repository, stop, [&]() -> Result<> {
    TRY(repository->connect(stop));
    for (const auto& object : TRY(repository->list(kFolder, stop)).objects) {
      const auto numbers = repo::numbers_in<2>(object.name);
      const Timeline noted = numbers ? Timeline{numbers->front(), numbers->back()} : Timeline();
      // One of a later term would carry this site past the fence.
      if (term_of(noted) == links.records.term()) last = std::max(last, noted);
    }
    return {};
  });
  if (read) return last;
  return fail(
      ErrorCode::kUnavailable,
      "the repository may know of an earlier loss, and cannot be read: {}. Bring it back, or if it is "
      "gone for good, pass --without-repository",
      read.error().message);
}

void record_loss(Links& links, ShardRecord& claim, Timeline last_noted, const Losses& losses,
                 const std::stop_token& stop) {
  const auto is_noted = [&](const Break& known) { return known.began(last_noted); };
  const bool is_known = last_noted == Timeline() || std::ranges::any_of(claim.breaks.entries(), is_noted);
  claim.breaks.add({.kind = losses.takeover ? losses.takeover->kind : Break::Kind::kLoss,
                    .timeline = claim.claimed,
                    .follows_forgotten = !is_known});
  if (!links.repo.repository() || losses.repository) return;
  // Refusing would leave the operator only --without-repository, which gives up the archived writes too.
  if (const Result<> stored = store_note(*links.repo.repository(), claim.claimed, stop); !stored)
    report_warning("notice.unstored", "the repository has no note of this loss: {}", stored.error().message);
}

}  // namespace tideline
