#include "sql/exec/key_checks.h"

#include <algorithm>

#include "sql/exec/reference.h"

namespace tideline::sql {
namespace {

constexpr SqlState kObjectInUse = "55006";

KeyAction action_for(const ForeignKey& key, KeyEvent::Kind kind) {
  if (kind == KeyEvent::kChildWritten) return KeyAction::kNone;
  return kind == KeyEvent::kParentErased ? key.on_delete : key.on_update;
}

}  // namespace

KeyChecks::KeyChecks(Runtime& runtime) : runtime_(runtime), deferred_(runtime.services.workspace) {}

KeyChecks::~KeyChecks() = default;

bool KeyChecks::is_deferred(const ForeignKey& key) const {
  if (!key.deferrable) return false;
  const auto named = deferral_.named.find(key.oid);
  return named != deferral_.named.end() ? named->second : deferral_.all.value_or(key.initially_deferred);
}

void KeyChecks::add(const ForeignKey& key, const KeyEvent& event) {
  used_ = true;
  // Only checks can be put off, not actions.
  if (!is_deferred(key) || action_for(key, event.head.kind) != KeyAction::kNone)
    return runtime_.frame().key_events.add(event);
  open_backlog(key, event.head.kind == KeyEvent::kChildWritten ? event.head.child : key.parent);
  deferred_.add(event);
}

void KeyChecks::open_backlog(const ForeignKey& key, Oid written) {
  used_ = true;
  const auto same = [&](const Backlog& backlog) {
    return backlog.key == key.oid && backlog.written == written;
  };
  if (std::ranges::none_of(deferral_.backlogs, same))
    deferral_.backlogs.push_back({key.oid, written, deferred_.size()});
}

// What an action's own writes cause comes after all that was already waiting, as in PostgreSQL.
void KeyChecks::run_immediate() {
  StatementFrame& frame = runtime_.frame();
  while (frame.key_events.size() > 0) {
    std::swap(frame.key_events, frame.running_key_events);
    frame.running_key_events.for_each(0, [this](std::uint64_t, const KeyEvent& event) { run(event); });
    frame.running_key_events.truncate(0);
  }
}

void KeyChecks::run_all() {
  run_immediate();
  run_deferred(deferral_.backlogs);
}

void KeyChecks::run_deferred(const std::vector<Backlog>& due) {
  if (due.empty()) return;
  const std::uint64_t first = std::ranges::min(due, {}, &Backlog::first).first;
  deferred_.for_each(first, [&](std::uint64_t number, const KeyEvent& event) {
    const auto covers = [&](const Backlog& backlog) {
      return backlog.key == event.head.key && backlog.first <= number;
    };
    if (std::ranges::any_of(due, covers)) run(event);
  });
}

void KeyChecks::set_deferred(std::optional<std::span<const Oid>> keys, bool deferred) {
  used_ = true;
  if (keys) {
    for (const Oid key : *keys) deferral_.named[key] = deferred;
  } else {
    deferral_.named.clear();
    deferral_.all = deferred;
  }
  if (deferred) return;
  const auto is_due = [&](const Backlog& backlog) {
    return !keys || std::ranges::count(*keys, backlog.key) > 0;
  };
  std::vector<Backlog> due;
  std::ranges::copy_if(deferral_.backlogs, std::back_inserter(due), is_due);
  run_deferred(due);
  std::erase_if(deferral_.backlogs, is_due);
}

void KeyChecks::require_none_deferred(const Table& table, std::string_view action) const {
  if (std::ranges::count(deferral_.backlogs, table.oid, &Backlog::written) == 0) return;
  throw SqlError(kObjectInUse, "cannot {} \"{}\" because it has pending trigger events", action, table.name)
      .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first.");
}

void KeyChecks::roll_back_to(Mark mark) noexcept {
  runtime_.frame().key_events.truncate(0);
  runtime_.frame().running_key_events.truncate(0);
  deferred_.truncate(mark.deferred_events);
  deferral_ = std::move(mark.deferral);
}

Reference* KeyChecks::find(const KeyEvent::Head& head) {
  if (catalog_ != runtime_.shared_catalog()) {
    references_.clear();
    catalog_ = runtime_.shared_catalog();
  }
  if (const auto known = references_.find(head.key); known != references_.end()) return known->second.get();
  const Table* child = catalog_->find_table(head.child);
  if (child == nullptr) return nullptr;
  const auto key = std::ranges::find(child->foreign_keys, head.key, &ForeignKey::oid);
  if (key == child->foreign_keys.end()) return nullptr;
  return (references_[key->oid] = std::make_unique<Reference>(runtime_, catalog_, *child, *key)).get();
}

void KeyChecks::run(const KeyEvent& event) {
  runtime_.check_interrupts();
  const Override busy(runtime_.frame().bars_writes, true);
  // As for a statement, the snapshot follows the lock on the other table, and decides the catalog.
  for (Reference* reference = find(event.head);; reference = find(event.head)) {
    const KeyAction action =
        reference != nullptr ? action_for(reference->key(), event.head.kind) : KeyAction::kNone;
    if (reference != nullptr) reference->lock_other_table(event.head.kind, action);
    txn::Snapshot snapshot = runtime_.take_snapshot();
    if (catalog_ != runtime_.shared_catalog()) continue;
    if (reference != nullptr) reference->handle(event, action, snapshot);
    return;
  }
}

}  // namespace tideline::sql
