// A node's subscriptions: on the primary, one worker for each that is enabled.
#pragma once

#include "changes/subscriber/assignment.h"
#include "sql/catalog/store.h"

namespace tideline::changes {

// Thread-safe. Pause it before the engine goes.
class SubscriptionService final : public sql::Subscriber {
 public:
  // Workers write just while clients may.
  void resume(sql::Engine& engine);
  void pause();  // Returns once they have ended.

  void check_conninfo(const std::string& conninfo) const override { check_conninfo_syntax(conninfo); }
  std::vector<TableName> published_tables(sql::Runtime& session,
                                          const sql::Subscription& subscription) override;
  sql::PublisherPosition create_slot(sql::Runtime& session, const sql::Subscription& subscription) override;
  sql::PublisherPosition locate_slot(sql::Runtime& session, const sql::Subscription& subscription) override;
  void drop_slot(sql::Runtime& session, const sql::Subscription& subscription) override;
  void expect_subscriptions() override { expected_.request_stop(); }
  std::shared_ptr<void> hold_back(std::uint32_t subscription) override;
  [[nodiscard]] std::vector<sql::SubscriptionActivity> activities() const override;

 private:
  struct Worker {
    std::uint64_t revision = 0;
    Task task;
  };
  using Workers = std::map<sql::Oid, Worker>;

  void supervise(sql::Engine& engine, const std::stop_token& stop);
  void follow_catalog(sql::Engine& engine, const sql::Catalog& catalog, Workers& workers);
  [[nodiscard]] Task start_worker(sql::Engine& engine, const sql::Subscription& subscription,
                                  std::string owner);

  std::stop_source expected_;  // Ends the supervisor's sleep.

  mutable Mutex mutex_;
  std::multiset<sql::Oid> held_back_ GUARDED_BY(mutex_);
  std::map<sql::Oid, sql::SubscriptionActivity> activities_ GUARDED_BY(mutex_);

  Mutex turn_;
  Task supervisor_ GUARDED_BY(turn_);
};

}  // namespace tideline::changes
