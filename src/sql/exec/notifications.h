// LISTEN and NOTIFY: see S24 in README.md.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <map>
#include <set>

#include "runtime/watermark.h"
#include "sql/memory.h"
#include "sql/session.h"

namespace tideline::sql {

class FunctionTable;
class Notifier;
class Runtime;

// What one transaction sent.
struct SentNotifications {
  Lsn commit;
  std::uint32_t sender = 0;
  std::size_t bytes = 0;
  std::vector<std::pair<std::string, std::string>> messages;  // Channel and payload.
  std::size_t readers = 0;                                    // Guarded by the exchange's mutex.
};

// One for each engine. It keeps notifications until their listeners have taken them, up to a limit. Past
// that, the listener that is furthest behind loses its own, so that no commit waits or fails for its sake.
class Exchange {
 public:
  explicit Exchange(std::size_t limit_bytes) : limit_(limit_bytes) {}

  [[nodiscard]] double usage();

 private:
  friend class Notifier;

  struct Queue {
    struct Entry {
      std::shared_ptr<SentNotifications> sent;
      std::uint64_t serial;
    };
    std::deque<Entry> entries;
    std::set<std::string, std::less<>> channels;
    bool overflowed = false;
    CondVar changed;
  };

  void listen(std::uint32_t session, Queue& queue, const std::string& channel) REQUIRES(mutex_);
  void unlisten(std::uint32_t session, Queue& queue, std::string_view channel) REQUIRES(mutex_);
  void unlisten_all(std::uint32_t session, Queue& queue) REQUIRES(mutex_);
  void publish(const std::shared_ptr<SentNotifications>& sent) REQUIRES(mutex_);
  void pop(Queue& queue) REQUIRES(mutex_);
  void drop(Queue& queue) REQUIRES(mutex_);

  const std::size_t limit_;
  Mutex commit_order_;  // Held from a commit until it is published.
  Mutex mutex_;         // Also guards each Queue.
  std::map<std::string, std::map<std::uint32_t, Queue*>, std::less<>> listeners_ GUARDED_BY(mutex_);
  std::map<std::uint32_t, Queue*> queues_ GUARDED_BY(mutex_);  // By session.
  std::size_t bytes_ GUARDED_BY(mutex_) = 0;
  std::uint64_t serial_ GUARDED_BY(mutex_) = 0;
};

// A session's part. It has one from its first LISTEN or NOTIFY on.
class Notifier final : public Mailbox {
 public:
  static Notifier& of(Runtime& runtime);

  explicit Notifier(Runtime& runtime);
  Notifier(const Notifier&) = delete;
  Notifier& operator=(const Notifier&) = delete;
  ~Notifier() override;

  // These take effect at the commit.
  void listen(std::string_view channel);
  void unlisten(std::string_view channel);  // Empty for all.
  void notify(std::string_view channel, std::string_view payload);

  [[nodiscard]] std::size_t mark() const { return pending_.size(); }
  void roll_back_to(std::size_t mark) noexcept;
  // If the first gives true, the session's transaction must commit through the second.
  [[nodiscard]] bool prepare_commit();
  void commit();

  [[nodiscard]] bool has_listened() const { return has_listened_; }
  [[nodiscard]] std::vector<std::string> channels();
  // Now, or once its transaction has committed.
  [[nodiscard]] bool may_listen();

  bool await(const std::stop_token& stop) override;
  void take_saved(const Deliver& deliver) override { take(saved_.get(), deliver); }
  // Those that were committed up to there.
  void take(Lsn through, const Deliver& deliver);

 private:
  enum class Action : char { kListen, kUnlisten, kNotify, kOverflow };

  void require_primary(std::string_view action) const;
  void add(Action action, std::string_view channel, std::string_view payload = {});
  void change_channels() REQUIRES(exchange_.mutex_);

  Runtime& runtime_;
  Exchange& exchange_;
  const Watermark& saved_;
  const std::uint32_t session_;
  std::deque<std::string> pending_;  // Each is an Action, a channel, a zero byte and a payload.
  boost::unordered_flat_set<std::string_view> distinct_;  // The notifications among those.
  MemoryCharge pending_memory_;
  MemoryCharge channel_memory_;
  bool has_listened_ = false;
  Exchange::Queue queue_;
};

void add_notification_functions(FunctionTable& table);

}  // namespace tideline::sql
