// The inside of a PageCache, for this folder alone.
#pragma once

#include "pages/checkpointer.h"
#include "pages/evictor.h"
#include "pages/local_source.h"
#include "pages/prefaulter.h"
#include "pages/warmer.h"
#include "runtime/allowance.h"

namespace tideline {

struct PageCache::Parts {
  Parts(Control& control, Log& the_log, std::unique_ptr<PageFiles> the_files, const PageOptions& options)
      : log(the_log),
        files(std::move(the_files)),
        base(*files),
        position(log, control.state()),
        pending(options.pending_bytes()),
        table(
            FrameTable::capacity_within(options.cache_bytes),
            [this, quarter = options.cache_bytes / 4,
             most = PageOptions{options.cache_bytes}.pending_bytes()] {
              return std::min(std::min(files->positions().memory(), quarter) + pending.reserved(), most);
            },
            [this](const PagePin& pin) { return pending.shelve(pin); }),
        prefaulter(table),
        loader(base, pending, position),
        writer(control, log, *files, loader, position),
        evictor(table, writer, position),
        merger(table, pending, loader, writer, position),
        warmer(table, pending, loader),
        checkpointer(control, log, table, *files, writer, loader, merger, position, options),
        source(*this) {}

  void note_caught_up(EditBudget::Role role) {
    pending.assume(role);
    warmer.start();
  }

  [[nodiscard]] Result<> take_room(PageId page) {
    TRY(files->take_room(page));
    PageVersion version;
    TRY(files->positions().read(page, {&version, 1}));
    if (version.hole || version.position == Lsn()) log.note_new_page(kPageBytes);
    return {};
  }

  Log& log;
  std::unique_ptr<PageFiles> files;
  BasePages base;
  std::stop_source interruption;
  CachePosition position;
  PendingEdits pending;
  FrameTable table;
  Allowance prefetch_pins{table.capacity() / 8};
  Prefaulter prefaulter;
  Loader loader;
  PageWriter writer;
  Evictor evictor;
  Merger merger;
  Warmer warmer;
  Checkpointer checkpointer;
  LocalSource source;
};

}  // namespace tideline
