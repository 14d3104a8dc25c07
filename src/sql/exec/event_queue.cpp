#include "sql/exec/event_queue.h"

#include <algorithm>

#include "sql/exec/reference.h"
#include "sql/exec/triggers.h"

namespace tideline::sql {
namespace {

constexpr SqlState kObjectInUse = "55006";

KeyAction action_for(const ForeignKey& key, QueuedEvent::Kind kind) {
  if (kind == QueuedEvent::kChildWritten) return KeyAction::kNone;
  return kind == QueuedEvent::kParentErased ? key.on_delete : key.on_update;
}

// As in PostgreSQL, a child is checked in the turn of its last write. A trigger before that may add its
// parent.
class LastChecks {
 public:
  LastChecks(const EventList& events, MemoryAccount* account) : events_(events), memory_(account) {}

  // `superseding` changes whenever the list gains such an event.
  bool has_later(std::uint64_t number, const QueuedEvent& event, std::uint64_t superseding) {
    if (superseding == 0 || event.head.kind != QueuedEvent::kChildWritten) return false;
    if (std::exchange(superseding_, superseding) != superseding) read_from(std::max(number, read_));
    const auto found = last_.find(row_of(event));
    return found != last_.end() && found->second > number;
  }

 private:
  // Only a check of the same values stands in for another: a statement's checks are queued after those of the
  // statements inside it, which may have written the row later.
  using Row = std::tuple<Oid, Oid, Bytes, Bytes>;
  static Row row_of(const QueuedEvent& event) {
    return {event.head.source, event.head.written, Bytes(event.row), Bytes(event.values)};
  }

  void read_from(std::uint64_t first) {
    events_.for_each_so_far(first, [this](std::uint64_t number, const QueuedEvent& event) {
      if (event.head.supersedes && last_.insert_or_assign(row_of(event), number).second)
        memory_.resize(memory_.bytes() + 2 * sizeof(Row) + event.row.size() + event.values.size());
    });
    read_ = events_.size();
  }

  const EventList& events_;
  MemoryCharge memory_;
  std::map<Row, std::uint64_t> last_;
  std::uint64_t read_ = 0;
  std::uint64_t superseding_ = 0;
};

}  // namespace

EventQueue::EventQueue(Runtime& runtime)
    : runtime_(runtime), deferred_(runtime.services.workspace, runtime.account) {}

EventQueue::~EventQueue() = default;

bool EventQueue::Choices::defer(const QueuedEvent::Head& head) const {
  return head.deferrable && of(head.source).value_or(head.initially_deferred);
}

std::optional<bool> EventQueue::Choices::of(Oid source) const {
  const auto found = named.find(name_of(source));
  return found != named.end() ? found->second : all;
}

Oid EventQueue::Choices::name_of(Oid source) const {
  const auto found = std::ranges::find(aliases.rbegin(), aliases.rend(), source, &std::pair<Oid, Oid>::first);
  return found != aliases.rend() ? found->second : source;
}

// What is deferred is decided when the statement ends, and then follows what the statements inside it have
// deferred. Where there can be none of those, that need not wait.
void EventQueue::add(const QueuedEvent& event) {
  used_ = true;
  if (event.head.kind == QueuedEvent::kTrigger && event.head.deferrable) has_deferrable_triggers_ = true;
  StatementFrame& frame = runtime_.frame();
  if (frame.execution == nullptr || frame.execution->runs_statements) {
    frame.has_undecided_events = frame.has_undecided_events || event.head.deferrable;
  } else if (choices_.defer(event.head)) {
    return defer(event);
  }
  frame.events.add(event);
}

void EventQueue::defer(const QueuedEvent& event) {
  open_backlog(event.head);
  deferred_.add(event);
  if (event.head.supersedes) ++superseding_;
}

void EventQueue::open_backlog(const QueuedEvent::Head& head) {
  used_ = true;
  const auto same = [&](const Backlog& backlog) {
    return backlog.source == head.source && backlog.written == head.written;
  };
  if (std::ranges::none_of(backlogs_, same))
    backlogs_.push_back({head.source, head.written, deferred_.size()});
}

// What an action's own writes cause comes after all that was already waiting, as in PostgreSQL.
void EventQueue::run_immediate(const txn::Snapshot& snapshot) {
  StatementFrame& frame = runtime_.frame();
  const Override<const txn::Snapshot*> seen_by_stable_triggers(frame.callers_snapshot, &snapshot);
  const InUse cascaded_to(*this);
  while (frame.events.size() > 0) {
    std::swap(frame.events, frame.running_events);
    std::optional<Choices> chosen;  // A copy, since a trigger may choose anew.
    if (std::exchange(frame.has_undecided_events, false)) {
      chosen = choices_;
      frame.running_events.for_each([this](std::uint64_t, const QueuedEvent& event) {
        if (choices_.defer(event.head)) defer(event);
      });
    }
    frame.running_events.for_each([&](std::uint64_t, const QueuedEvent& event) {
      if (!chosen || !chosen->defer(event.head)) run(event);
    });
    frame.running_events.truncate(0);
  }
  frame.targets.clear();
}

// A trigger may defer more, for the next round. Its own SET CONSTRAINTS does not find those of this one.
void EventQueue::run_deferred(bool commits, std::span<const Oid> also) {
  const auto is_due = [&](const Backlog& backlog) {
    if (commits || std::ranges::count(also, backlog.source) > 0) return true;
    // What a trigger has deferred anew waits for the commit.
    return !choices_.of(backlog.source).value_or(true);
  };
  std::optional<Runtime::SeenByCallees> seen_by_stable_triggers;
  for (std::vector<Backlog> due;; due.clear()) {
    std::ranges::copy_if(backlogs_, std::back_inserter(due), is_due);
    if (std::erase_if(backlogs_, is_due) == 0) return;
    const InUse pending(*this);
    std::ranges::transform(due, std::back_inserter(in_use_), &Backlog::written);
    const std::uint64_t first = std::ranges::min(due, {}, &Backlog::first).first;
    LastChecks checks(deferred_, runtime_.memory);
    deferred_.for_each_so_far(first, [&](std::uint64_t number, const QueuedEvent& event) {
      const auto covers = [&](const Backlog& backlog) {
        return backlog.source == event.head.source && backlog.first <= number;
      };
      if (std::ranges::none_of(due, covers)) return;
      if (event.head.kind == QueuedEvent::kTrigger && !seen_by_stable_triggers)
        seen_by_stable_triggers.emplace(runtime_);
      try {
        run(event);
      } catch (const SqlError& error) {
        // Asked only now, since knowing that takes memory for each row.
        if (error.state != kForeignKeyViolation || !checks.has_later(number, event, superseding_)) throw;
      }
    });
  }
}

void EventQueue::set_deferred(Sources sources, bool deferred) {
  used_ = true;
  earlier_choices_.try_emplace(level_, choices_);
  if (sources) {
    for (const Oid source : *sources) choices_.named[choices_.name_of(source)] = deferred;
  } else {
    choices_.all = deferred;
    choices_.named.clear();
  }
  if (!deferred) run_deferred(false);
}

void EventQueue::run_now(std::span<const Oid> sources) { run_deferred(false, sources); }

bool EventQueue::is_acting_on(const Table& table) const {
  for (const Action* action = action_; action != nullptr; action = action->around) {
    if (is_at_or_under(*runtime_.latest_catalog(), table, action->target)) return true;
  }
  return false;
}

void EventQueue::require_none_pending(const Table& table, std::string_view action) const {
  if (!is_acting_on(table) &&
      std::ranges::count(backlogs_, table.oid, &Backlog::written) + std::ranges::count(in_use_, table.oid) ==
          0)
    return;
  throw SqlError(kObjectInUse, "cannot {} \"{}\" because it has pending trigger events", action, table.name)
      .with_hint("Run SET CONSTRAINTS ALL IMMEDIATE first.");
}

void EventQueue::end_transaction() noexcept {
  if (std::exchange(used_, false) || !runtime_.frame().targets.empty()) [[unlikely]] {
    roll_back_to({});
    choices_ = {};
    has_deferrable_triggers_ = false;
    superseding_ = 0;
  }
}

void EventQueue::roll_back_to(Mark mark) noexcept {
  StatementFrame& frame = runtime_.frame();
  frame.events.truncate(0);
  frame.running_events.truncate(0);
  frame.has_undecided_events = false;
  frame.targets.clear();
  deferred_.truncate(mark.deferred_events);
  const auto undone = earlier_choices_.lower_bound(mark.level);
  if (undone != earlier_choices_.end()) choices_ = std::move(undone->second);
  choices_.aliases.resize(mark.aliases);
  earlier_choices_.erase(undone, earlier_choices_.end());
  level_ = mark.level;
  backlogs_ = std::move(mark.backlogs);
}

void EventQueue::release(const Mark& mark) noexcept {
  earlier_choices_.erase(earlier_choices_.lower_bound(mark.level), earlier_choices_.end());
  level_ = mark.level - 1;
}

void EventQueue::forget_other_catalog() noexcept {
  if (catalog_ == runtime_.shared_catalog()) return;
  references_.clear();
  catalog_ = runtime_.shared_catalog();
}

Reference* EventQueue::find(const QueuedEvent::Head& head) {
  forget_other_catalog();
  if (const auto known = references_.find(head.source); known != references_.end())
    return known->second.get();
  const Table* child = catalog_->find_table(head.table);
  if (child == nullptr) return nullptr;
  const auto key = std::ranges::find(child->foreign_keys, head.source, &ForeignKey::oid);
  if (key == child->foreign_keys.end()) return nullptr;
  return (references_[key->oid] = std::make_unique<Reference>(runtime_, catalog_, *child, *key)).get();
}

void EventQueue::run(const QueuedEvent& event) {
  runtime_.check_interrupts();
  event.head.kind == QueuedEvent::kTrigger ? fire_queued_trigger(runtime_, event) : run_for_key(event);
}

void EventQueue::run_for_key(const QueuedEvent& event) {
  // As for a statement, the snapshot follows the lock on the other table, and decides the catalog.
  for (Reference* reference = find(event.head);; reference = find(event.head)) {
    const KeyAction action =
        reference != nullptr ? action_for(reference->key(), event.head.kind) : KeyAction::kNone;
    if (reference != nullptr) reference->lock_other_table(event.head.kind, action);
    const txn::Snapshot snapshot = runtime_.take_snapshot();
    if (catalog_ != runtime_.shared_catalog()) continue;
    if (reference == nullptr) return;
    if (!changes_children(action)) return reference->handle(event, action, snapshot);
    if (std::ranges::count(in_use_, event.head.table) == 0) in_use_.push_back(event.head.table);
    const Action running{reference->declarer().oid, action_};  // A child may move to any of its partitions.
    const Override innermost(action_, &running);
    // The children's triggers may cause this key's action again, which then needs buffers of its own.
    const Catalog* const bound_to = catalog_.get();
    auto busy = references_.extract(event.head.source);
    reference->handle(event, action, snapshot);
    if (catalog_.get() == bound_to) references_.insert(std::move(busy));
    return;
  }
}

}  // namespace tideline::sql
