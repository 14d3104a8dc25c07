// What SQL needs of publishers, and of the workers of subscriptions. src/changes implements this.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/ids.h"
#include "sql/client.h"

namespace tideline::sql {

class Runtime;
struct PublisherPosition;
struct Subscription;

// Kept in the primary's memory. Times are SQL's timestamps, and zero for never.
struct SubscriptionActivity {
  // "disabled", "failing", "starting", "copying" or "streaming".
  [[nodiscard]] std::string_view state() const {
    if (!enabled) return "disabled";
    if (error) return "failing";
    if (!copying.empty()) return "copying";
    return streams ? "streaming" : "starting";
  }

  std::uint32_t oid = 0;
  std::string name;
  bool enabled = false;
  bool streams = false;
  std::uint32_t session = 0;
  std::multiset<std::uint32_t> copying;  // A table for each part that is under way.
  std::size_t tables_to_copy = 0;
  Lsn received;
  Lsn saved;  // Here, and so confirmed to the publisher.
  std::int64_t sent_at = 0;
  std::int64_t received_at = 0;
  std::int64_t saved_at = 0;
  Duration lag{};  // The age of the last commit when it was applied, or zero if no more has come.
  std::uint64_t apply_errors = 0;
  std::uint64_t copy_errors = 0;
  std::optional<Diagnostic> error;  // Until it gets further. Its detail may show rows.
  Lsn failed_before;                // What stopped the stream lies before this position of the publisher.
};

// Thread-safe. Throws SqlError. Nothing here is part of the session's transaction.
class Subscriber {
 public:
  using TableName = std::pair<std::string, std::string>;

  virtual ~Subscriber() = default;

  virtual void check_conninfo(const std::string& conninfo) const = 0;
  [[nodiscard]] virtual std::vector<TableName> published_tables(Runtime& session,
                                                                const Subscription& subscription) = 0;
  [[nodiscard]] virtual PublisherPosition create_slot(Runtime& session, const Subscription& subscription) = 0;
  [[nodiscard]] virtual PublisherPosition locate_slot(Runtime& session, const Subscription& subscription) = 0;
  virtual void drop_slot(Runtime& session, const Subscription& subscription) = 0;

  // From now on, workers follow the catalog.
  virtual void expect_subscriptions() = 0;
  // The subscription has no worker while the result lives.
  [[nodiscard]] virtual std::shared_ptr<void> hold_back(std::uint32_t subscription) = 0;
  [[nodiscard]] virtual std::vector<SubscriptionActivity> activities() const = 0;
};

}  // namespace tideline::sql
