#include "simulation/twin_restore.h"

#include "base/memory.h"
#include "pages/files.h"

namespace tideline::simulation {
namespace {

constexpr Duration kPatience = 60s;
constexpr PageSource::Digest kTornPage{Lsn(), 1};

Result<std::vector<PageSource::Digest>> read_pages(const Path& data_dir) {
  const auto control = TRY(Control::open(data_dir));
  const auto files = TRY(PageFiles::open(*control, control->state().page_count));
  constexpr std::uint64_t kBatchPages = 128;
  const AlignedBuffer buffer(kBatchPages * kPageBytes);
  std::vector<PageSource::Digest> digests;
  while (digests.size() < files->page_count()) {
    std::vector<PageBuffer> pages;
    for (std::uint64_t i = 0; i < kBatchPages; ++i)
      pages.push_back({PageId{digests.size() + i}, buffer.data() + i * kPageBytes});
    TRY(files->read_as_stored(pages));
    for (const PageBuffer& each : pages)
      digests.push_back(page_is_intact(each.id, each.page) ? PageSource::Digest::of(each.page) : kTornPage);
  }
  return digests;
}

PageSource::Digest blank_page() { return PageSource::Digest::of(Bytes(kPageBytes, '\0').data()); }

// While it is down.
std::vector<PageSource::Digest> pages_of(Host& host) {
  const Promise<Result<std::vector<PageSource::Digest>>> read;
  world().scheduler.start(world().start_process(host.machine), "reader",
                          [&] { read.keep(read_pages(host.config.data_dir)); });
  return must("reading pages", read.get());
}

// A crash between a hole and its version leaves zeros, and one in a write tears the page. Only replay mends
// those.
std::vector<PageSource::Digest> pages_after_replay(Host& host) {
  host.down_until = {};
  if (!eventually(kRecoveryTime, [&] { return host.serves(); }))
    broken("stuck", "a filled node does not serve");
  must("a checkpoint", host.ask<void>(kPatience, [](Node& node) { return node.checkpoint({}, {}); }));
  host.kill(1000h);
  return pages_of(host);
}

Result<Client::Rows> rows_of(const Host& host) {
  Client client = TRY(Client::connect(host.config, kPatience));
  Client::Rows all;
  for (const auto& table :
       TRY(client.query("SELECT tablename FROM pg_tables WHERE schemaname = 'public'", kPatience))) {
    all.push_back(table);
    std::ranges::move(TRY(client.query("SELECT * FROM " + table[0], kPatience)), std::back_inserter(all));
  }
  std::ranges::sort(all);
  return all;
}

}  // namespace

TwinRestore::TwinRestore(Host& plain) : plain_(plain), pages_(pages_of(plain)) {
  // It would equal any torn page of the twin.
  if (std::ranges::count(pages_, kTornPage) > 0)
    broken("wrong restore", "a finished restore has a torn page");
}

void TwinRestore::compare(Shard& shard, const repo::RestoreTarget& target, const std::string& what) const {
  const bool read_only = dice().one_in(4);
  tell("RESTORE {} on demand{}", what, read_only ? ", read-only" : "");
  Host& twin = add_lone_host(shard, plain_.config.shard + "-twin");
  const Lsn position = restore_on_demand(twin, shard.settings, target, read_only);
  found_lone_shard(twin);
  for (std::uint64_t cuts = dice().below(4); cuts > 0; --cuts) {
    pass(dice().spread(50ms, 2s));
    twin.cut_power(0s);
  }
  if (!eventually(kRecoveryTime, [&] { return twin.serves(); }))
    broken("wrong restore", "{} does not serve on demand", what);
  if (must("reading", rows_of(twin)) != must("reading", rows_of(plain_)))
    broken("wrong restore", "{} has other rows on demand", what);
  const auto is_whole = [&] { return twin.status && twin.status->pages.absent_bytes == 0; };
  if (!read_only && !eventually(kRecoveryTime, is_whole)) broken("stuck", "{} does not become whole", what);
  twin.kill(1000h);
  count(read_only ? "read-only copies compared" : "filled nodes compared");
  if (read_only) return;

  std::vector<PageSource::Digest> filled = pages_of(twin);
  filled.resize(std::max(filled.size(), pages_.size()), blank_page());
  std::vector<PageSource::Digest> replayed;
  for (std::size_t page = 0; page < filled.size(); ++page) {
    // Its node has changed a few since.
    if (filled[page].position > position ||
        filled[page] == (page < pages_.size() ? pages_[page] : blank_page()))
      continue;
    if (replayed.empty()) replayed = pages_after_replay(twin);
    const bool cut_short = filled[page] == blank_page() || filled[page] == kTornPage;
    if (!cut_short || page >= replayed.size() || replayed[page].position <= position)
      broken("wrong restore", "{} has another page {} on demand", what, page);
  }
}

}  // namespace tideline::simulation
