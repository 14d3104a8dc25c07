#include "node/parts/standing.h"

#include "base/logging.h"

namespace tideline {
namespace {

bool is_leading(Standing::Activity activity) {
  return activity == Standing::Activity::kCampaigning || activity == Standing::Activity::kLeading;
}

}  // namespace

Turn Standing::next_turn_locked() {
  turn_.request_stop();
  turn_ = {};
  return {.timeline = allegiance_.promised(), .leader = view_.leader, .stop = turn_.get_token()};
}

std::optional<Turn> Standing::begin_turn() {
  const std::scoped_lock lock(mutex_);
  if (closed_) return std::nullopt;
  Turn turn = next_turn_locked();
  turn.order = std::move(order_);
  if (turn.order) drop_reservation_locked();
  if (reservation_) {
    turn.reserved_for = [reserved = *std::move(reservation_)](const Turn& begun) {
      reserved.work(begun);
      reserved.done.keep(true);
    };
    reservation_.reset();
  }
  return turn;
}

Result<Promise<bool>> Standing::reserve_next_turn(std::function<void(const Turn&)> work) {
  const std::scoped_lock lock(mutex_);
  if (closed_ || reservation_ || !view_.serving())
    return fail(ErrorCode::kConflict, "{} is busy or stopping", name_);
  reservation_ = Reservation{std::move(work), {}};
  return reservation_->done;
}

void Standing::end_turn_if_reserved() {
  const std::scoped_lock lock(mutex_);
  if (reservation_) turn_.request_stop();
}

void Standing::drop_reservation_locked() {
  if (reservation_) reservation_->done.keep(false);
  reservation_.reset();
}

Result<Turn> Standing::begin_own_turn(Timeline claimed) {
  const std::scoped_lock lock(mutex_);
  if (closed_) return fail(ErrorCode::kStopped, "the node is stopping");
  promise_locked(claimed, name_);
  if (allegiance_.promised() != claimed) {
    return fail(ErrorCode::kConflict, "{} claimed timeline {}", view_.leader, allegiance_.promised().number);
  }
  drop_reservation_locked();
  if (order_)
    std::exchange(order_, nullptr)->answer(fail(ErrorCode::kConflict, "{} is already campaigning", name_));
  return next_turn_locked();
}

void Standing::end_turn() {
  const std::scoped_lock lock(mutex_);
  turn_.request_stop();
}

bool Standing::end_turn_unless_leading() {
  const std::scoped_lock lock(mutex_);
  if (is_leading(view_.activity)) return false;
  turn_.request_stop();
  return true;
}

Result<Promise<Result<>>> Standing::order(Mandate mandate, const Losses& losses) {
  const std::scoped_lock lock(mutex_);
  if (closed_) return fail(ErrorCode::kStopped, "{} is stopping", name_);
  // One that cannot rule out a rival may be the only node left to take the order.
  if (view_.state == NodeState::kPrimary && mandate != Mandate::kAcceptDataLoss)
    return fail(ErrorCode::kInvalid, "{} is already the primary", name_);
  // It may be waiting for the very thing that is now given up.
  const bool gives_up = mandate == Mandate::kAcceptDataLoss || losses.repository || losses.second_repository;
  const bool starts_over = !losses.members.empty() || (view_.activity == Activity::kCampaigning && gives_up);
  if ((is_leading(view_.activity) && !starts_over) || order_)
    return fail(ErrorCode::kConflict, "{} is already campaigning", name_);
  order_ = std::make_shared<Order>(mandate, losses);
  turn_.request_stop();
  return order_->outcome();
}

void Standing::close() {
  stopping_.request_stop();
  const std::scoped_lock lock(mutex_);
  closed_ = true;
  drop_reservation_locked();
  turn_.request_stop();
  if (order_) std::exchange(order_, nullptr)->answer(fail(ErrorCode::kStopped, "{} is stopping", name_));
  changed_.notify_all();
}

void Standing::promise_locked(Timeline timeline, const std::string& leader) {
  if (timeline == allegiance_.promised() || !allegiance_.promise(timeline)) return;
  view_.leader = leader;
  turn_.request_stop();
  changed_.notify_all();
}

void Standing::promise(Timeline timeline, const std::string& leader) {
  const std::scoped_lock lock(mutex_);
  promise_locked(timeline, leader);
}

void Standing::read_from_etcd(const ShardRecord& record) {
  const std::scoped_lock lock(mutex_);
  promise_locked(record.claimed, record.claimant);
  allegiance_.read_from_etcd(record.claimed);
  record_generation_ = std::max(record_generation_, record.generation);
}

void Standing::remember(const ShardRecord& record) {
  const std::scoped_lock lock(mutex_);
  record_generation_ = std::max(record_generation_, record.generation);
}

void Standing::led_under(std::uint64_t generation) {
  const std::scoped_lock lock(mutex_);
  led_generation_ = std::max(led_generation_, generation);
}

void Standing::recall_members_mark(std::uint64_t epoch) {
  led_under(epoch);
  const std::scoped_lock lock(mutex_);
  members_mark_ = epoch;
}

bool Standing::informed() const {
  const std::scoped_lock lock(mutex_);
  return allegiance_.may_follow(allegiance_.promised());
}

bool Standing::may_follow(Timeline timeline) const {
  const std::scoped_lock lock(mutex_);
  return allegiance_.may_follow(timeline);
}

NodeReport Standing::report() {
  const std::scoped_lock lock(mutex_);
  if (flushed_ != nullptr) allegiance_.flushed(flushed_->get());
  const bool in_turn = !turn_.stop_requested();
  NodeReport report{
      .name = name_,
      .incarnation = incarnation_,
      .promised = allegiance_.promised(),
      .trusted = allegiance_.trusted(),
      .leading =
          view_.activity == Activity::kCampaigning || (view_.activity == Activity::kLeading && in_turn),
      .hears_primary = view_.activity == Activity::kFollowing && in_turn && now() < hears_until_.load(),
      .serving = view_.state == NodeState::kStandby,
      .starved = view_.activity == Activity::kLeading && starved_,
      .strain_percent = steering_.strain_percent,
      .behind = steering_.behind,
      .vitals = vitals_,
      .record_generation = record_generation_,
      .led_generation = led_generation_,
      .members_mark = members_mark_};
  report.preparing = preparing_ && in_turn;
  report.withdrawn = withdrawn_;
  report.inheritance = allegiance_.inheritance();
  if (bequest_ != nullptr) report.bequest = bequest_->inherited();
  describe_log_(report);
  if (view_.state == NodeState::kResyncing && report.hears_primary) report.copying = true;  // Even if sound.
  if (closed_) report.sound = false;  // Nobody should wait for it to lead.
  return report;
}

void Standing::set_activity_locked(Activity activity) {
  if (flushed_ != nullptr) allegiance_.flushed(std::exchange(flushed_, nullptr)->get());
  allegiance_.disconnected();
  view_.activity = activity;
  starved_ = false;
  steering_ = {};
  withdrawn_.clear();
  progress_due_ = kNever;
  changed_.notify_all();
}

void Standing::set_following(const Watermark& flushed, Lsn primary_log_end, Inheritance offered) {
  const std::scoped_lock lock(mutex_);
  set_activity_locked(Activity::kFollowing);
  flushed_ = &flushed;
  if (bequest_ != nullptr) bequest_->begin(incarnation_, offered.timeline, primary_log_end, flushed.get());
  allegiance_.connected(primary_log_end, std::move(offered));
}

void Standing::set_activity(Activity activity) {
  const std::scoped_lock lock(mutex_);
  set_activity_locked(activity);
}

void Standing::set_primary_clock(const PrimaryClock& clock) {
  const MutexLock lock(clock_mutex_);
  primary_clock_ = clock;
}

PrimaryClock Standing::primary_clock() const {
  const MutexLock lock(clock_mutex_);
  return primary_clock_;
}

Vitals Standing::set_vitals(const Vitals& vitals) {
  const std::scoped_lock lock(mutex_);
  return std::exchange(vitals_, vitals);
}

Vitals Standing::vitals() const {
  const std::scoped_lock lock(mutex_);
  return vitals_;
}

void Standing::set_withdrawn(const std::string& successor, bool withdrawn) {
  const std::scoped_lock lock(mutex_);
  std::erase(withdrawn_, successor);
  if (withdrawn) withdrawn_.push_back(successor);
}

void Standing::set_steering(Steering steering) {
  const std::scoped_lock lock(mutex_);
  steering_ = std::move(steering);
}

Steering Standing::steering() const {
  const std::scoped_lock lock(mutex_);
  return steering_;
}

void Standing::announce_giving_way(std::string reason) {
  const std::scoped_lock lock(mutex_);
  vitals_.gave_way = vitals_.convalescent = true;
  giving_way_ = std::move(reason);
}

std::string Standing::take_reason_for_giving_way() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(giving_way_, {});
}

void Standing::resign(Timeline timeline) {
  const std::scoped_lock lock(mutex_);
  if (allegiance_.promised() == timeline) turn_.request_stop();
}

bool Standing::campaign_overdue() const {
  return view().activity == Activity::kCampaigning && now() > progress_due_.load();
}

void Standing::give_up_claim() {
  const std::scoped_lock lock(mutex_);
  if (!is_leading(view_.activity) || view_.state == NodeState::kPrimary) return;
  turn_.request_stop();
  view_.activity = Activity::kIdle;
  changed_.notify_all();
}

void Standing::became_primary(Timeline timeline, Lsn flushed) {
  const std::scoped_lock lock(mutex_);
  if (bequest_ != nullptr) bequest_->begin(incarnation_, timeline, {}, flushed);
  allegiance_.became_primary();
}

void Standing::giving_up_log() {
  const std::scoped_lock lock(mutex_);
  if (bequest_ != nullptr) bequest_->withdraw();
  allegiance_.giving_up_log();
}

void Standing::set_state(NodeState state, std::string reason) {
  std::unique_lock lock(mutex_);
  const NodeState before = std::exchange(view_.state, state);
  if (before == state && view_.reason == reason) return;
  view_.reason = reason;
  if (before != state) ++view_.role_changes;
  changed_.notify_all();
  lock.unlock();

  if (before == state) {
    report_info("role.note", "{}: {}", name_of(state), reason);
  } else {
    tideline::report(state == NodeState::kUnusable ? Severity::kError : Severity::kInfo, "role.changed",
                     fmt::format("{} -> {}: {}", name_of(before), name_of(state), reason));
  }
}

void Standing::set_reason(std::string reason, bool worth_logging) {
  if (worth_logging) return set_state(view().state, std::move(reason));
  const std::scoped_lock lock(mutex_);
  view_.reason = std::move(reason);
}

void Standing::rejoined(const Rejoin& rejoin) {
  const std::scoped_lock lock(mutex_);
  view_.last_rejoin = rejoin;
}

Standing::View Standing::view() const {
  const std::scoped_lock lock(mutex_);
  return view_;
}

Standing::View Standing::wait(const std::function<bool(const View&)>& holds, Instant deadline,
                              const std::stop_token& stop) const {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, stop, deadline, [&] { return closed_ || holds(view_); });
  return view_;
}

}  // namespace tideline
