// Keeps a link to each node, over which it says whether it leads. So a frozen primary needs no timeout here:
// its successor's word is enough.
#pragma once

#include <list>

#include "gateway/gateway.h"
#include "gateway/node_link.h"
#include "runtime/sync.h"
#include "runtime/task.h"

namespace tideline::gateway {

struct Target {
  Address address;
  std::uint64_t timeline = 0;  // That it leads, or zero.
  bool is_old = false;         // Of 0.6.
  Bytes pass;                  // For a link that resumes.
  bool operator==(const Target&) const = default;
};

// Thread-safe.
class Nodes {
 public:
  // Neither is called under a lock of this class.
  struct Events {
    std::function<void(const Target& primary)> on_new_primary;
    std::function<void(const Address& node)> on_silence;
  };

  Nodes(const Options& options, pgwire::MemoryBudget& budget, Events events);
  ~Nodes();

  // These give nothing at the deadline or a stop. The second takes the standbys that serve in turn, and the
  // primary if there is none; but `preferred` before all, if it is one of those.
  [[nodiscard]] std::optional<Target> await_primary(Instant deadline, const std::stop_token& stop);
  [[nodiscard]] std::optional<Target> await_standby(const std::optional<Address>& preferred, Instant deadline,
                                                    const std::stop_token& stop);
  // A pause after a vain attempt, which news of another primary ends.
  void await_other_than(const Target& tried, Instant deadline, const std::stop_token& stop);

  // No reply so far depends on later log.
  [[nodiscard]] std::atomic<Lsn>& seen() { return seen_; }
  [[nodiscard]] std::optional<Target> primary() const;
  [[nodiscard]] std::size_t heard() const;
  // Why there is no primary.
  [[nodiscard]] std::string describe() const;

 private:
  struct Node {
    Address address;
    bool is_given = false;             // By the options, and so watched for ever.
    bool is_dropped = false;           // No member names it any more.
    std::optional<pgwire::Word> word;  // While it is heard.
    bool is_old = false;
    std::string trouble = "not reached yet";
    Task watch;
  };

  void add(const Address& address, bool is_given) REQUIRES(mutex_);
  void watch(Node& node, const std::stop_token& stop);
  [[nodiscard]] Result<> listen_to(Node& node, const std::stop_token& stop);
  void note(Node& node, Result<pgwire::Word> word);
  // The primary, as soon as `is_wanted` takes it, and otherwise at the deadline or a stop.
  const Target* await_news(Instant deadline, const std::stop_token& stop,
                           const std::function<bool(const Target*)>& is_wanted);
  void follow_members() REQUIRES(mutex_);
  [[nodiscard]] std::optional<Target> choose_primary(Lsn& log_end) const REQUIRES(mutex_);

  const Options& options_;
  pgwire::MemoryBudget& budget_;
  const Events events_;
  mutable Mutex mutex_;
  CondVar changed_;
  // Thousands of sessions wake at once for a new primary, and would queue for a mutex. So they read it
  // without.
  std::list<Target> primaries_ GUARDED_BY(mutex_);  // All that there have been.
  std::atomic<const Target*> primary_ = nullptr;
  std::atomic<std::uint32_t> news_ = 0;  // Rises after each change of that.
  std::atomic<Lsn> seen_;
  std::size_t turn_ GUARDED_BY(mutex_) = 0;
  bool is_closing_ GUARDED_BY(mutex_) = false;
  std::list<Node> nodes_ GUARDED_BY(mutex_);
};

}  // namespace tideline::gateway
