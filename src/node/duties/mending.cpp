#include "node/duties/mending.h"

#include "base/logging.h"
#include "base/memory.h"
#include "node/config/settings.h"
#include "pages/loader.h"
#include "repair/damaged_pages.h"

namespace tideline {
namespace {

constexpr std::size_t kMostMendingsADay = 8;
constexpr Duration kPatience = 5s;

PeerIdentity as_onlooker(PeerIdentity self) {
  self.name.clear();
  return self;
}

}  // namespace

MemberPages::MemberPages(const Links& links, const Member& member, const std::stop_token& stop)
    : pages_(RemotePages::at(as_onlooker(links.peers->self()), peer_route(links.config, member),
                             {.reports_damage = true})),
      interrupt_(stop, [this] { pages_->interrupt(); }) {}

bool mend_in_place(PageCache& cache, std::vector<PageId> pages, const Links& links,
                   const std::set<std::string>& suspects, const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  for (const Member& member : record.members) {
    if (member.name == links.config.name || suspects.contains(member.name) || pages.empty()) continue;
    const MemberPages source(links, member, stop);
    std::erase_if(pages, [&](PageId page) {
      if (!cache.mend_in_place(page, *source, stop)) return false;
      report_warning("pages.mending", "wrote page {} anew, since it was damaged; check this node's disk",
                     number_of(page));
      return true;
    });
  }
  return pages.empty();
}

Mending::Outcome Mending::try_to_begin(const std::stop_token& stop) {
  Control& control = storage_.control();
  const ShardRecord record = *links_.records.known();
  const std::string damage = control.state().unusable_because;
  std::erase_if(mended_at_, [](Instant at) { return now() - at > 24h; });
  if (!may_be_mended(damaged_pages(control), record) || !storage_.has_log() ||
      mended_at_.size() >= kMostMendingsADay)
    return Outcome::kNotInSight;
  if (std::exchange(damage_, damage) != damage) {
    pages_ = survey_damage(control).value_or(std::vector<PageId>());
    since_ = now();
  }
  if (pages_.empty() || pages_.size() > kMostPagesMended) return Outcome::kNotInSight;
  if (!has_witness(record, pages_, stop) || !begin_mending(control, pages_))
    return now() < since_ + kPatience ? Outcome::kSoon : Outcome::kNotInSight;

  report_warning("pages.mending", "fetching from the other nodes, since {}; check this node's disk",
                 describe_damage(pages_));
  mended_at_.push_back(now());
  ++repairs_.mendings;
  damage_.clear();
  return Outcome::kBegun;
}

bool Mending::has_witness(const ShardRecord& record, const std::vector<PageId>& pages,
                          const std::stop_token& stop) const {
  const Member* primary = record.member(record.primary);
  if (primary == nullptr || primary->name == config_.name) return false;
  const auto current = MemberPages(links_, *primary, stop)->begin(Lsn());
  const AlignedBuffer copies(pages.size() * kPageBytes);
  if (current && !Loader::is_disputed(damage_) &&
      MemberPages(links_, *primary, stop)->read(pages, copies.span()))
    return true;
  return current && std::ranges::any_of(record.members, [&](const Member& member) {
           if (&member == primary || member.name == config_.name) return false;
           const MemberPages witness(links_, member, stop);
           return witness->begin(current->replay_start) && witness->read(pages, copies.span());
         });
}

}  // namespace tideline
