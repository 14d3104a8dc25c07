#include "gateway/nodes.h"

#include <fmt/format.h>

#include "base/logging.h"
#include "runtime/backoff.h"

namespace tideline::gateway {
namespace {

constexpr Duration kSilence = 3 * pgwire::kWordInterval;
constexpr std::size_t kMostNodes = 256;

}  // namespace

Nodes::Nodes(const Options& options, pgwire::MemoryBudget& budget, Events events)
    : options_(options), budget_(budget), events_(std::move(events)) {
  const MutexLock lock(mutex_);
  for (const Address& address : options.nodes) add(address, true);
}

Nodes::~Nodes() {
  std::vector<Task> watches;
  const MutexLock lock(mutex_);  // They are joined after it is let go.
  is_closing_ = true;
  for (Node& node : nodes_) {
    node.watch.request_stop();
    watches.push_back(std::move(node.watch));
  }
}

void Nodes::add(const Address& address, bool is_given) {
  if (is_closing_ || nodes_.size() >= kMostNodes || std::ranges::count(nodes_, address, &Node::address) > 0)
    return;
  Node& node = nodes_.emplace_back(Node{.address = address, .is_given = is_given});
  node.watch = start_task("gateway-watch", [this, &node](const std::stop_token& stop) { watch(node, stop); });
}

void Nodes::watch(Node& node, const std::stop_token& stop) {
  for (Backoff pauses(10ms, 200ms); !stop.stop_requested(); sleep_for(pauses.next(), stop)) {
    {
      MutexLock lock(mutex_);
      if (!changed_.wait(lock, stop, [&] { return !node.is_dropped; })) return;
    }
    const Instant began = now();
    note(node, fail(listen_to(node, stop).error()));
    if (now() - began > pgwire::kWordInterval) pauses.reset();
  }
}

// Only ever fails.
Result<> Nodes::listen_to(Node& node, const std::stop_token& stop) {
  const std::shared_ptr<NodeLink> link = TRY(NodeLink::connect(node.address, budget_));
  const OnStop hang_up(stop, [&link] { link->stream().shutdown(); });
  TRY(link->greet(options_.tls.get(), {.purpose = pgwire::Hello::Purpose::kWatch}, now() + kSilence));
  while (true) {
    const Frame frame = TRY(link->read(now() + kSilence));
    if (frame.head.kind != pgwire::FrameHead::kWord) {
      constexpr std::size_t kMessageHeadBytes = 5;
      return fail(ErrorCode::kUnavailable, "{}",
                  error_field(frame.body.substr(std::min(kMessageHeadBytes, frame.body.size())), 'M'));
    }
    note(node, TRY(decode_fields<pgwire::Word>(frame.body)));
  }
}

void Nodes::follow_members() {
  std::vector<Address> named;
  for (const Node& node : nodes_) {
    for (const Bytes& member : node.word ? node.word->members : std::vector<Bytes>()) {
      if (const Result<Address> address = Address::parse(member)) named.push_back(*address);
    }
  }
  if (named.empty()) return;
  for (const Address& address : named) add(address, false);
  for (Node& node : nodes_) node.is_dropped = !node.is_given && std::ranges::count(named, node.address) == 0;
}

std::optional<Target> Nodes::choose_primary(Lsn& log_end) const {
  std::optional<Target> best;
  const auto offer = [&](const Target& target, Lsn its_end) {
    if (target.timeline <= (best ? best->timeline : 0)) return;
    best = target;
    log_end = its_end;
  };
  for (const Node& node : nodes_) {
    if (!node.word) continue;
    offer({node.address, node.word->timeline_led, false, node.word->pass}, node.word->log_end);
    for (const Node& other : nodes_) {
      if (other.is_old && other.address.to_string() == node.word->primary)
        offer({other.address, node.word->timeline, true}, Lsn());
    }
  }
  return best;
}

void Nodes::note(Node& node, Result<pgwire::Word> word) {
  MutexLock lock(mutex_);
  if (is_closing_) return;
  const bool fell_silent = node.word && !word && word.error().code == ErrorCode::kTimeout;
  if (!word && std::exchange(node.trouble, word.error().message) != word.error().message)
    report_warning("gateway.node_unheard", "{}: {}", node.address.to_string(), word.error().message);
  if (word) node.trouble = word->serves ? "it is a standby" : "it takes no clients now";
  node.is_old = !word && word.error().code == ErrorCode::kUnsupported;
  node.word = word ? std::optional(*std::move(word)) : std::nullopt;
  follow_members();
  Lsn log_end;
  const std::optional<Target> primary = choose_primary(log_end);
  if (primary && std::ranges::count(primaries_, *primary) == 0) {
    // After a rollback, standbys would be awaited at positions that are gone. No session uses it yet, so its
    // log has every write that was answered and still counts.
    if (log_end != Lsn() && std::ranges::count(primaries_, primary->timeline, &Target::timeline) == 0)
      seen_ = std::min(seen_.load(), log_end);
    // No frame has told of the writes that were relayed.
    if (!primaries_.empty() && primaries_.back().is_old) raise_to(seen_, log_end);
    primaries_.push_back(*primary);
  }
  const Target* kept = primary ? &*std::ranges::find(primaries_, *primary) : nullptr;
  const bool is_new = primary_.exchange(kept) != kept && primary;
  changed_.notify_all();
  lock.unlock();
  if (is_new) {
    ++news_;
    futex_wake(&news_);
  }
  if (fell_silent) events_.on_silence(node.address);
  if (!is_new) return;
  report_info("gateway.primary", "{} leads timeline {}", primary->address.to_string(), primary->timeline);
  events_.on_new_primary(*primary);
}

const Target* Nodes::await_news(Instant deadline, const std::stop_token& stop,
                                const std::function<bool(const Target*)>& is_wanted) {
  // A stop is noticed late, since waking for it would wake all the others too.
  constexpr Duration kStopCheckInterval = 500ms;
  while (true) {
    const std::uint32_t seen = news_;
    const Target* primary = primary_;
    if (is_wanted(primary) || stop.stop_requested() || now() >= deadline) return primary;
    futex_wait(news_, seen, std::min(deadline, now() + kStopCheckInterval));
  }
}

std::optional<Target> Nodes::await_primary(Instant deadline, const std::stop_token& stop) {
  const Target* primary = await_news(deadline, stop, [](const Target* found) { return found != nullptr; });
  return primary == nullptr || stop.stop_requested() ? std::nullopt : std::optional(*primary);
}

std::optional<Target> Nodes::await_standby(const std::optional<Address>& preferred, Instant deadline,
                                           const std::stop_token& stop) {
  std::vector<Target> serving;
  MutexLock lock(mutex_);
  changed_.wait_until(lock, stop, deadline, [&]() REQUIRES(mutex_) {
    // Only the next primary can tell how far the relayed writes go, so no standby could wait for them.
    if (primary_ == nullptr && !primaries_.empty() && primaries_.back().is_old) return false;
    if (primary_ != nullptr && primary_.load()->is_old) return true;
    for (const Node& node : nodes_) {
      if (node.word && node.word->serves && node.word->timeline_led == 0)
        serving.push_back({.address = node.address, .pass = node.word->pass});
    }
    return !serving.empty() || primary_ != nullptr;
  });
  if (stop.stop_requested()) return std::nullopt;
  std::optional<Target> leader = primary();
  if (serving.empty() || (leader && leader->address == preferred)) return leader;
  const auto same =
      std::ranges::find_if(serving, [&](const Target& one) { return one.address == preferred; });
  return same != serving.end() ? *same : serving[turn_++ % serving.size()];
}

void Nodes::await_other_than(const Target& tried, Instant deadline, const std::stop_token& stop) {
  await_news(deadline, stop,
             [&](const Target* found) { return tried.timeline != 0 && found != nullptr && *found != tried; });
}

std::optional<Target> Nodes::primary() const {
  const Target* primary = primary_;
  return primary != nullptr ? std::optional(*primary) : std::nullopt;
}

std::size_t Nodes::heard() const {
  const MutexLock lock(mutex_);
  return static_cast<std::size_t>(
      std::ranges::count_if(nodes_, [](const Node& node) { return node.word.has_value(); }));
}

std::string Nodes::describe() const {
  std::vector<std::string> all;
  const MutexLock lock(mutex_);
  for (const Node& node : nodes_) {
    if (!node.is_dropped) all.push_back(fmt::format("{}: {}", node.address.to_string(), node.trouble));
  }
  return fmt::format("{}", fmt::join(all, "; "));
}

}  // namespace tideline::gateway
