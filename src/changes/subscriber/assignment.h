#pragma once

#include <functional>

#include "changes/subscriber/publisher_link.h"
#include "sql/catalog/subscriptions.h"
#include "sql/engine.h"
#include "sql/subscriber.h"

namespace tideline::changes {

// What all work for one revision of a subscription shares.
struct Assignment {
  using Update = std::function<void(sql::SubscriptionActivity&)>;

  [[nodiscard]] PublisherLink connect(PublisherLink::Kind kind, const std::stop_token& stop) const {
    return {subscription.conninfo, subscription.name, kind, stop, host};
  }
  // Another host may let a plain connection in, and answer from an older catalog.
  [[nodiscard]] Assignment at_host_of(const PublisherLink& link) const {
    return {engine, subscription, owner, show, link.host()};
  }

  sql::Engine& engine;
  sql::Subscription subscription;
  std::string owner;
  std::function<void(const Update&)> show;  // Thread-safe.
  PublisherLink::Host host;
};

}  // namespace tideline::changes
