#include "sql/exec/notifications.h"

#include "pages/pages.h"
#include "sql/exec/runtime.h"
#include "sql/expr/function.h"
#include "sql/types/array.h"

namespace tideline::sql {
namespace {

// PostgreSQL's limits.
constexpr std::size_t kMaxChannelBytes = 63;
constexpr std::size_t kMaxPayloadBytes = 7999;

constexpr std::size_t kOverheadBytes = 96;  // Of a message or a channel.

std::pair<std::string_view, std::string_view> parts_of(std::string_view pending) {
  const std::size_t end = pending.find('\0', 1);
  return {pending.substr(1, end - 1), pending.substr(end + 1)};
}

Value notify(const Call& call) {
  const auto text = [&](std::size_t i) { return call[i].is_null() ? "" : call.text(i); };
  Notifier::of(call.environment().session()).notify(text(0), text(1));
  return Value::bytes({});
}

std::unique_ptr<ValueSet> listening_channels(const Call& call) {
  const std::vector<std::string> names = Notifier::of(call.environment().session()).channels();
  std::vector<Value> values;
  values.reserve(names.size());
  for (const std::string& name : names) values.push_back(Value::bytes(name));
  return set_of_copied_elements(call, make_array(values, call.arena()));
}

Value queue_usage(const Call& call) {
  return Value::real(call.environment().session().services.exchange->usage());
}

}  // namespace

std::shared_ptr<Exchange> make_exchange(const MemoryBudget& budget) {
  return std::make_shared<Exchange>(budget.limit() / 8);
}

double Exchange::usage() {
  const MutexLock lock(mutex_);
  return static_cast<double>(bytes_) / static_cast<double>(limit_);
}

void Exchange::listen(std::uint32_t session, Queue& queue, const std::string& channel) {
  queues_[session] = &queue;
  queue.channels.insert(channel);
  listeners_[channel][session] = &queue;
}

void Exchange::unlisten(std::uint32_t session, Queue& queue, std::string_view channel) {
  if (const auto all = listeners_.find(channel); all != listeners_.end()) {
    all->second.erase(session);
    if (all->second.empty()) listeners_.erase(all);
  }
  if (const auto own = queue.channels.find(channel); own != queue.channels.end()) queue.channels.erase(own);
}

void Exchange::unlisten_all(std::uint32_t session, Queue& queue) {
  while (!queue.channels.empty()) unlisten(session, queue, *queue.channels.begin());
  while (!queue.entries.empty()) pop(queue);
  queues_.erase(session);
}

void Exchange::publish(const std::shared_ptr<SentNotifications>& sent) {
  ++serial_;
  std::set<std::string_view> done;
  for (const auto& [channel, payload] : sent->messages) {
    const auto listening = listeners_.find(channel);
    if (listening == listeners_.end() || !done.insert(channel).second) continue;
    for (const auto& [session, queue] : listening->second) {
      if (queue->overflowed || (!queue->entries.empty() && queue->entries.back().serial == serial_)) continue;
      queue->entries.push_back({sent, serial_});
      bytes_ += sizeof(Queue::Entry) + (sent->readers++ == 0 ? sent->bytes : 0);
      queue->changed.notify_all();
    }
  }
  const auto oldest = [](const auto& each) {
    return each.second->entries.empty() ? UINT64_MAX : each.second->entries.front().serial;
  };
  while (bytes_ > limit_) drop(*std::ranges::min_element(queues_, {}, oldest)->second);
}

void Exchange::pop(Queue& queue) {
  SentNotifications& sent = *queue.entries.front().sent;
  bytes_ -= sizeof(Queue::Entry) + (--sent.readers == 0 ? sent.bytes : 0);
  queue.entries.pop_front();
}

void Exchange::drop(Queue& queue) {
  while (!queue.entries.empty()) pop(queue);
  queue.overflowed = true;
  queue.changed.notify_all();
}

Notifier& Notifier::of(Runtime& runtime) {
  if (!runtime.notifier) runtime.notifier = std::make_shared<Notifier>(runtime);
  return *runtime.notifier;
}

Notifier::Notifier(Runtime& runtime)
    : runtime_(runtime),
      exchange_(*runtime.services.exchange),
      saved_(runtime.services.database.cache().log().saved()),
      session_(runtime.backend_id()),
      pending_memory_(&runtime.account),
      channel_memory_(&runtime.account) {}

Notifier::~Notifier() {
  const MutexLock lock(exchange_.mutex_);
  exchange_.unlisten_all(session_, queue_);
}

// As in PostgreSQL, a transaction that is merely read-only may do both.
void Notifier::require_primary(std::string_view action) const {
  if (runtime_.in_recovery() || runtime_.reads_past() || runtime_.services.read_only)
    runtime_.require_writable(action);
}

void Notifier::add(Action action, std::string_view channel, std::string_view payload) {
  std::string entry(1, static_cast<char>(action));
  entry.append(channel).append(1, '\0').append(payload);
  if (distinct_.contains(entry)) return;
  if (pending_memory_.bytes() + entry.size() > exchange_.limit_ / 2) {
    // A subscription cannot split its transaction. So the listeners are closed, which tells them of the gap.
    if (action != Action::kNotify || !runtime_.is_replica())
      throw SqlError(sqlstate::kLimitExceeded, "too many notifications in one transaction");
    entry = {static_cast<char>(Action::kOverflow), '\0'};
    if (distinct_.contains(entry)) return;
  }
  pending_memory_.add(entry.size() + kOverheadBytes);
  pending_.push_back(std::move(entry));
  if (action == Action::kNotify) distinct_.insert(pending_.back());
}

void Notifier::listen(std::string_view channel) {
  require_primary("LISTEN");
  add(Action::kListen, channel);
}

void Notifier::unlisten(std::string_view channel) { add(Action::kUnlisten, channel); }

void Notifier::notify(std::string_view channel, std::string_view payload) {
  require_primary("NOTIFY");
  if (channel.empty()) throw SqlError(sqlstate::kInvalidParameterValue, "channel name cannot be empty");
  if (channel.size() > kMaxChannelBytes)
    throw SqlError(sqlstate::kInvalidParameterValue, "channel name too long");
  if (payload.size() > kMaxPayloadBytes)
    throw SqlError(sqlstate::kInvalidParameterValue, "payload string too long");
  add(Action::kNotify, channel, payload);
}

void Notifier::roll_back_to(std::size_t mark) noexcept {
  for (; pending_.size() > mark; pending_.pop_back()) {
    distinct_.erase(std::string_view(pending_.back()));
    pending_memory_.force(pending_memory_.bytes() - pending_.back().size() - kOverheadBytes);
  }
  if (mark == 0 && distinct_.bucket_count() > kKiB) decltype(distinct_)().swap(distinct_);
}

// What is queued stays until all changes are made, since a later one may listen again.
void Notifier::change_channels() {
  for (const std::string& entry : pending_) {
    const std::string_view channel = parts_of(entry).first;
    if (Action{entry[0]} == Action::kListen) {
      exchange_.listen(session_, queue_, std::string(channel));
      has_listened_ = true;
    } else if (Action{entry[0]} == Action::kUnlisten) {
      exchange_.unlisten(session_, queue_, channel);
      while (channel.empty() && !queue_.channels.empty())
        exchange_.unlisten(session_, queue_, *queue_.channels.begin());
    }
  }
  if (queue_.channels.empty()) exchange_.unlisten_all(session_, queue_);
  channel_memory_.force(queue_.channels.size() * 2 * (kMaxChannelBytes + kOverheadBytes));
}

bool Notifier::may_listen() {
  if (has_listened_ && !channels().empty()) return true;
  return pending_.size() > distinct_.size() && std::ranges::any_of(pending_, [](const std::string& entry) {
           return Action{entry[0]} == Action::kListen;
         });
}

bool Notifier::prepare_commit() {
  if (distinct_.empty()) return !pending_.empty();
  require_primary("NOTIFY");
  // So even a transaction that wrote nothing has a commit, which a deposed primary cannot save.
  if (!runtime_.transaction.has_written()) must(runtime_.transaction.claim_id());
  return true;
}

void Notifier::commit() {
  if (pending_memory_.bytes() > kMiB) step_aside();
  const auto sent = std::make_shared<SentNotifications>(Lsn(), session_, pending_memory_.bytes());
  sent->messages.reserve(distinct_.size());
  bool overflowed = false;
  for (const std::string& entry : pending_) {
    if (Action{entry[0]} == Action::kNotify) sent->messages.emplace_back(parts_of(entry));
    overflowed = overflowed || Action{entry[0]} == Action::kOverflow;
  }
  must(runtime_.transaction.prepare_commit());  // It may wait for one that needs the mutex.
  {
    const MutexLock in_order(exchange_.commit_order_);
    sent->commit = must(runtime_.transaction.commit());
    const MutexLock lock(exchange_.mutex_);
    try {
      change_channels();
      if (!overflowed) exchange_.publish(sent);
    } catch (const std::bad_alloc&) {  // The commit stands, so any listener may have missed something.
      has_listened_ = true;
      exchange_.drop(queue_);
      overflowed = true;
    }
    if (overflowed) {
      for (const auto& [session, queue] : exchange_.queues_) exchange_.drop(*queue);
    }
  }
  roll_back_to(0);
}

std::vector<std::string> Notifier::channels() {
  const MutexLock lock(exchange_.mutex_);
  return {queue_.channels.begin(), queue_.channels.end()};
}

bool Notifier::await(const std::stop_token& stop) {
  MutexLock lock(exchange_.mutex_);
  if (!queue_.changed.wait(lock, stop, [&] { return queue_.overflowed || !queue_.entries.empty(); }))
    return false;
  if (queue_.overflowed) return false;
  const Lsn first = queue_.entries.front().sent->commit;
  lock.unlock();
  return saved_.wait(first, kNever, stop);
}

void Notifier::take(Lsn through, const Deliver& deliver) {
  MutexLock lock(exchange_.mutex_);
  std::uint64_t serial = 0;
  std::size_t next = 0;
  while (!queue_.entries.empty() && queue_.entries.front().sent->commit <= through) {
    const Exchange::Queue::Entry& first = queue_.entries.front();
    if (std::exchange(serial, first.serial) != first.serial) next = 0;
    // A copy, since a client that does not read must keep nothing else in memory.
    const auto [channel, payload] = first.sent->messages[next];
    const std::uint32_t sender = first.sent->sender;
    if (++next == first.sent->messages.size()) exchange_.pop(queue_);
    const bool wanted = queue_.channels.contains(channel);
    lock.unlock();
    count_step();
    if (wanted) deliver({sender, channel, payload});
    lock.lock();
  }
}

void add_notification_functions(FunctionTable& table) {
  using enum TypeId;
  table.add("pg_notify", {kText, kText}, kVoid, notify).taking_nulls().with_effect();
  table.add("pg_listening_channels", {}, kText).changing().open = listening_channels;
  table.add("pg_notification_queue_usage", {}, kFloat8, queue_usage).changing();
}

}  // namespace tideline::sql
