#include "node/duties/page_verdict.h"

#include <list>

#include "node/duties/mending.h"
#include "repair/damaged_pages.h"
#include "repair/page_comparison.h"

namespace tideline {
namespace {

using Difference = PageComparison::Difference;

// The primary first, since it wins a tie. A member that does not serve is left out.
Result<PageComparison> compare_with(Links& links, const ShardRecord& record, std::size_t most_peers,
                                    FirstWitness witness, PageVerdict& verdict, const std::stop_token& stop) {
  std::vector<Member> ring = record.members;
  const auto self = std::ranges::find(ring, links.config.name, &Member::name);
  if (self == ring.end()) return fail(ErrorCode::kUnavailable, "it is no member");
  std::ranges::rotate(ring, self);
  std::stable_partition(ring.begin() + 1, ring.end(), [&](const Member& each) {
    return (each.name == record.primary) == (witness == FirstWitness::kPrimary);
  });
  std::list<MemberPages> sources;
  std::vector<ComparedNode> nodes;
  for (const Member& member : ring) {
    if (nodes.size() > most_peers) break;
    const MemberPages& pages = sources.emplace_back(links, member, stop);
    const bool is_primary = member.name == record.primary;
    if (member.name != links.config.name) {
      const Result<CopyStart> begun = pages->begin(Lsn());
      if (!begun && is_primary && witness == FirstWitness::kPrimary)
        return fail(begun.error().context(member.name));
      if (!begun) continue;
    }
    nodes.insert(is_primary ? nodes.begin() : nodes.end(), {member.name, &*pages});
  }
  verdict.nodes = nodes.size();
  return compare_range(nodes, verdict.range);
}

// A page on which this node differs from the primary, unless `all` show the primary's to be the older or
// wrong.
std::string unexplained(const PageComparison& with_primary, const PageComparison& all,
                        const std::string& self) {
  for (const Difference& own : with_primary.differences) {
    const auto is_laid_on_another = [&](const Difference& other) { return other.page == own.page; };
    if (own.node == self && own.page && std::ranges::none_of(all.differences, is_laid_on_another))
      return own.what;
  }
  return "";
}

}  // namespace

std::vector<PageId> unreadable_pages(PageCache& cache, PageRange range) {
  std::vector<PageId> pages;
  for (std::uint64_t i = 0; i < range.count && pages.size() <= kMostPagesMended; ++i) {
    const auto digest = cache.source().digest({range.first + i, 1});
    if (!digest && digest.error().code == ErrorCode::kCorrupt) pages.push_back(range.first + i);
  }
  return pages;
}

Result<PageVerdict> judge_own_pages(Links& links, PageCache& cache, PageRange range, FirstWitness witness,
                                    const std::stop_token& stop) {
  const ShardRecord record = *links.records.known();
  PageVerdict verdict{.range = range};
  const PageComparison first = TRY(compare_with(links, record, 1, witness, verdict, stop));
  if (first.difference_count == 0) return verdict;
  const PageComparison all = TRY(compare_with(links, record, kMaxMembers, witness, verdict, stop));
  for (const auto& [name, what, page] : all.differences) {
    verdict.suspects.insert(name);
    if (name != links.config.name) continue;
    if (verdict.finding.empty()) verdict.finding = what;
    std::ranges::copy(page ? std::vector{*page} : unreadable_pages(cache, range),
                      std::back_inserter(verdict.pages));
  }
  if (verdict.finding.empty() && witness == FirstWitness::kPrimary)
    verdict.finding = unexplained(first, all, links.config.name);
  // It leaves the shard only while two sound nodes remain. One of two does so if its own checksums fail.
  const bool pair_suffices =
      record.members.size() == 2 &&
      std::ranges::none_of(all.differences, [](const Difference& each) { return each.page.has_value(); });
  verdict.may_be_fetched =
      !verdict.pages.empty() && verdict.nodes >= verdict.suspects.size() + (pair_suffices ? 1 : 2);
  verdict.pages.resize(std::min(verdict.pages.size(), kMostPagesMended + 1));
  return verdict;
}

}  // namespace tideline
