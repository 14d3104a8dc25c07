// The inside of a PageCache, for this folder alone.
#pragma once

#include "pages/checkpointer.h"
#include "pages/evictor.h"
#include "pages/fetcher.h"
#include "pages/filler.h"
#include "pages/gap_copies.h"
#include "pages/local_source.h"
#include "pages/place_return.h"
#include "pages/prefaulter.h"
#include "pages/stub_maker.h"
#include "pages/stubs.h"
#include "pages/warmer.h"
#include "runtime/allowance.h"

namespace tideline {

struct PageCache::Parts {
  Parts(Control& control, Log& the_log, std::unique_ptr<PageFiles> the_files, const PageOptions& options)
      : cache_bytes(options.cache_bytes),
        log(the_log),
        files(std::move(the_files)),
        stubs(*this, options),
        base(
            *files, control.state().gap_from, FrameTable::capacity_within(cache_bytes) * kPageBytes,
            options.read_time, [this] { return edits_and_versions(); }, [this] { pending.call_merger(); }),
        fetcher(files->absent() != nullptr && options.origin != nullptr
                    ? Fetcher::of_absent_pages(*files->absent(), *options.origin, interruption.get_token())
                    : nullptr),
        position(log, control.state()),
        pending(cache_bytes, options.pending_bytes(),
                {[this] { return stubs.memory(); }, [this](std::size_t bytes) { stubs.set_limit(bytes); }}),
        table(
            FrameTable::capacity_within(options.cache_bytes),
            [this] { return edits_and_versions() + base.packed_bytes(); },
            [this](const PagePin& pin) { return logged.clean(pin) || pending.shelve(pin); },
            [this](std::span<Frame* const> frames) { pending.warm_for_shelving(frames); },
            [this](const PagePin& pin) { stubs.note_leaving(pin); }),
        prefaulter(table),
        loader(base, pending, log, position),
        gap_copies(base.gap() != nullptr
                       ? std::make_unique<GapCopies>(*base.gap(), control, *files, table, loader, position,
                                                     interruption.get_token())
                       : nullptr),
        logged(control.kept(), log, *files, base, table, pending, position),
        writer(control, log, *files, loader, logged, position),
        evictor(table, writer, position),
        merger(table, pending, loader, writer, position),
        warmer(table, pending, loader),
        stub_maker(*this),
        checkpointer(control, log, table, *files, writer, loader, merger, position, options),
        place_return(start_returning_places(*files, log, checkpointer.redo())),
        filler(fetcher ? start_filling(control, *files, *options.origin) : Task()),
        source(*this) {}

  void note_caught_up(EditBudget::Role role) {
    position.caught_up = true;
    pending.assume(role);
    warmer.start();
  }

  [[nodiscard]] Result<> take_room(PageId page, bool will_be_logged) {
    TRY(will_be_logged ? files->expect_logged(page) : files->take_room(page));
    const PageVersion version = TRY(files->version_of(page));
    if (version.hole || version.position == Lsn() || (version.logged && !will_be_logged))
      log.note_new_page(kPageBytes);
    return {};
  }

  // What those take from the frames.
  [[nodiscard]] std::size_t edits_and_versions() const {
    return std::min(
        std::min(files->positions().memory(), cache_bytes / 4) + pending.reserved() + stubs.memory(),
        PageOptions{cache_bytes}.pending_bytes());
  }

  const std::uint64_t cache_bytes;
  Log& log;
  std::unique_ptr<PageFiles> files;
  Stubs stubs;
  BasePages base;
  std::stop_source interruption;
  std::unique_ptr<Fetcher> fetcher;
  CachePosition position;
  PendingEdits pending;
  FrameTable table;
  Allowance prefetch_pins{table.capacity() / 8};
  Prefaulter prefaulter;
  Loader loader;
  std::unique_ptr<GapCopies> gap_copies;
  LoggedPages logged;
  PageWriter writer;
  Evictor evictor;
  Merger merger;
  Warmer warmer;
  StubMaker stub_maker;
  Checkpointer checkpointer;
  Task place_return;
  Task filler;
  LocalSource source;
};

}  // namespace tideline
