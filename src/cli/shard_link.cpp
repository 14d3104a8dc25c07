#include "cli/shard_link.h"

#include <fmt/format.h>
#include <unistd.h>

#include <map>

#include "base/error_cause.h"
#include "cli/output.h"
#include "node/node.h"
#include "repo/archive/fence.h"
#include "runtime/promise.h"
#include "runtime/task.h"

namespace tideline::cli {
namespace {

constexpr Duration kNodePatience = 2s;
constexpr Duration kStartPatience = 500ms;
constexpr Duration kEtcdPatience = 2s;

// Each node is asked once, on a thread of its own, as soon as its address is known.
class Inquiry {
 public:
  explicit Inquiry(const ShardLink& link) : link_(link) {}

  void ask(const std::vector<Member>& members) {
    for (const Member& member : members) {
      const auto [place, fresh] = answers_.try_emplace(key_of(member));
      if (!fresh) continue;
      askers_.push_back(start_task("inquiry", [this, member, answer = place->second](const std::stop_token&) {
        answer.keep(link_.look_at(member));
      }));
    }
  }

  [[nodiscard]] NodeView view_of(const Member& member) const {
    NodeView view = answers_.at(key_of(member)).get();
    view.member = member;
    return view;
  }

 private:
  static std::string key_of(const Member& member) { return member.name + " " + member.admin.to_string(); }

  const ShardLink& link_;
  std::map<std::string, Promise<NodeView>> answers_;
  std::vector<Task> askers_;
};

void show_waiting(ProgressLine& progress, const NodeView& node, Lsn& first_seen, Lsn goal) {
  if (node.answers() && node.status.at("copy").is_object()) {
    const Json& copy = node.status.at("copy");
    progress.show(node.describe(), copy.at("bytes_done"), copy.at("bytes_total"));
  } else if (const Lsn replayed = node.position("replayed_lsn"); Lsn() < replayed && replayed < goal) {
    first_seen = std::min(first_seen, replayed);
    progress.show(node.describe(), replayed.bytes_since(first_seen), goal.bytes_since(first_seen));
  } else {
    progress.show(node.describe(), 0, 0);
  }
}

// Such a node would carry out commands without the checks that they rely on.
bool is_too_old(std::string_view version) {
  return std::ranges::any_of(std::array{"0.2.", "0.3.", "0.4.", "0.5."},
                             [&](const char* release) { return version.starts_with(release); });
}

}  // namespace

const std::string& caller() {
  static const std::string name = [] {
    std::array<char, 256> host{};
    gethostname(host.data(), host.size() - 1);
    for (const char* variable : {"SUDO_USER", "USER"}) {
      if (const char* user = secure_getenv(variable)) return fmt::format("{}@{}", user, host.data());
    }
    return fmt::format("user {}@{}", getuid(), host.data());
  }();
  return name;
}

Member member_of(const Config& node) {
  return {node.name, node.zone, node.peer_address, node.client_address, node.admin_address};
}

Lsn NodeView::position(const char* field) const {
  return answers() ? Lsn::parse(status.value(field, "")).value_or(Lsn()) : Lsn();
}

std::optional<ShardRecord> NodeView::remembered_record() const {
  if (!answers() || !status.at("record").is_string()) return std::nullopt;
  auto record = ShardRecord::decode(status.at("record").get<std::string>());
  return record ? std::optional(*std::move(record)) : std::nullopt;
}

std::string NodeView::describe() const {
  if (mistrust) return fmt::format("{} runs, but cannot be asked: {}", member.name, silence);
  const std::string why = answers() ? status.value("reason", "") : silence;
  return fmt::format("{} is {}{}{}", member.name, state(), why.empty() ? "" : ": ", why);
}

const NodeView* Survey::primary() const {
  // One that is cut off may not know yet that it was replaced.
  std::uint64_t newest = record ? record->timeline.number : 0;
  const NodeView* found = nullptr;
  for (const NodeView& node : nodes) {
    if (node.state() != "primary" || node.status.at("timeline") < newest) continue;
    newest = node.status.at("timeline");
    found = &node;
  }
  return found;
}

bool Survey::primary_is_hidden() const {
  return primary() == nullptr && std::ranges::any_of(nodes, [&](const NodeView& node) {
           return node.mistrust && (!record || record->primary == node.member.name);
         });
}

Result<const NodeView*> Survey::require_primary() const {
  if (const NodeView* found = primary()) return found;
  if (follows()) return fail(only_follows());
  if (primary_is_hidden())
    return require_answering(record ? record->primary
                                    : std::ranges::find_if(nodes, &NodeView::mistrust)->member.name);
  return fail(ErrorCode::kUnavailable,
              "the shard has no primary now; `tideline status` says what it waits for");
}

Result<const NodeView*> Survey::require_member(std::string_view name) const {
  std::vector<std::string> names;
  for (const NodeView& node : nodes) {
    if (node.member.name == name) return &node;
    names.push_back(node.member.name);
  }
  if (!record && etcd_error) return fail(etcd_error->context("finding the shard's nodes"));
  return fail(ErrorCode::kNotFound, "the shard has no node {}; its nodes are {}", name,
              fmt::join(names, ", "));
}

Result<const NodeView*> Survey::require_answering(std::string_view name) const {
  const NodeView* node = TRY(require_member(name));
  if (node->answers()) return node;
  if (node->mistrust) return fail(ErrorCode::kDenied, "{}", node->describe());
  return fail(ErrorCode::kUnavailable, "{}; start it first", node->describe());
}

Result<Member> Survey::best_to_ask() const {
  if (const NodeView* leader = primary()) return leader->member;
  TRY(require_no_old_release());
  const auto answering = std::ranges::find_if(nodes, &NodeView::answers);
  if (answering != nodes.end()) return answering->member;
  return fail(ErrorCode::kUnavailable, "no node answers; start the shard first");
}

Result<> Survey::require_no_old_release() const {
  const auto old = std::ranges::find_if(nodes, &NodeView::too_old);
  if (old == nodes.end()) return {};
  return fail(ErrorCode::kUnsupported, "{}", old->describe());
}

Result<ShardLink> ShardLink::open(const ShardChoice& choice) {
  auto link = TRY(open(TRY(choice.load())));
  if (!choice.dir.empty() && LocalShard(choice.dir).exists()) link.local_.emplace(choice.dir);
  return link;
}

Result<ShardLink> ShardLink::open(Config config) {
  if (config.etcd_endpoints.empty() || config.admin_token.value.empty()) {
    return fail(
        ErrorCode::kInvalid,
        "the settings lack etcd_endpoints or admin_token_file; use a file that `tideline init` wrote");
  }
  ShardLink link;
  link.credentials_.token = config.admin_token.value;
  if (config.uses_tls()) link.credentials_.tls = TRY(TlsContext::load(config.tls));
  link.store_ = std::make_shared<ShardStore>(etcd_options(config));
  link.config_ = std::move(config);
  return link;
}

std::vector<Member> ShardLink::known_members() const {
  std::vector<Member> members;
  if (local_) {
    for (const std::string& name : local_->node_names()) {
      if (const auto node = local_->node_config(name)) members.push_back(member_of(*node));
    }
    return members;
  }
  if (!config_.name.empty()) members.push_back(member_of(config_));
  for (const auto& [name, address] : config_.admin_seeds) {
    if (name != config_.name) members.push_back({.name = name, .admin = address});
  }
  return members;
}

NodeView ShardLink::look_at(const Member& member) const {
  const bool is_local = local_ && local_->check_node(member.name);
  Result<Json> status;
  // A process that has only just been started does not listen yet.
  for (const Instant deadline = now() + kStartPatience;; sleep_for(5ms)) {
    if (is_local && !local_->process(member.name).pid())
      return {.member = member, .silence = "its process is not running", .stopped = true};
    if (is_local && local_->process(member.name).frozen())
      return {.member = member, .silence = "its process is frozen"};
    status = call(member, "status", Json::object(), {.silence_limit = kNodePatience});
    if (status || status.error().code != ErrorCode::kUnavailable || !is_local || now() > deadline) break;
  }
  if (!status) {
    return {.member = member,
            .silence = status.error().message,
            .mistrust = status.error().code == ErrorCode::kDenied,
            .stopped = !is_local && failed_for(ErrorCause::kConnectionRefused, status)};
  }
  if (status->value("name", "") != member.name)
    return {.member = member, .silence = "another node has its address"};
  if (const std::string version = status->value("version", ""); is_too_old(version)) {
    return {.member = member,
            .silence = fmt::format("it runs {}; upgrade every node to 0.6.0 first", version),
            .mistrust = true,
            .too_old = true};
  }
  return {.member = member, .status = *std::move(status)};
}

Result<ShardRecord> ShardLink::read_record_briefly() const {
  if (local_ && local_->etcd().frozen()) return fail(ErrorCode::kUnavailable, "etcd's process is frozen");
  const Promise<Result<ShardRecord>> record;
  const Task reader = start_task(
      "etcd-read", [&](const std::stop_token& stop) { record.keep(store_->read(config_.shard, stop)); });
  const auto endpoints = static_cast<std::int64_t>(std::min<std::size_t>(config_.etcd_endpoints.size(), 2));
  if (record.wait_until(deadline_in(kEtcdPatience * endpoints))) return record.get();
  return fail(ErrorCode::kTimeout, "etcd at {} did not answer", fmt::join(config_.etcd_endpoints, ", "));
}

Survey ShardLink::survey() const {
  Survey survey;
  Inquiry inquiry(*this);
  const std::vector<Member> known = known_members();
  if (local_) inquiry.ask(known);

  if (auto record = read_record_briefly()) {
    survey.record = *std::move(record);
  } else {
    survey.etcd_error = record.error();
    inquiry.ask(known);
    for (const Member& member : known) {
      auto remembered = inquiry.view_of(member).remembered_record();
      if (remembered && (!survey.record || remembered->generation > survey.record->generation)) {
        survey.record = std::move(remembered);
      }
    }
  }
  const std::vector<Member>& members = survey.record ? survey.record->members : known;
  inquiry.ask(members);
  for (const Member& member : members) survey.nodes.push_back(inquiry.view_of(member));
  return survey;
}

std::vector<NodeView> ShardLink::roll_call() const {
  Inquiry inquiry(*this);
  std::vector<Member> called;
  const auto call_on = [&](const std::vector<Member>& members) {
    inquiry.ask(members);
    for (const Member& member : members) {
      const auto same = [&](const Member& other) {
        return other.name == member.name && other.admin == member.admin;
      };
      if (std::ranges::none_of(called, same)) called.push_back(member);
    }
  };
  call_on(known_members());
  if (const auto record = read_record_briefly()) call_on(record->members);
  std::map<std::string, NodeView> views;
  std::uint64_t newest = 0;
  for (std::size_t next = 0; next < called.size(); ++next) {
    const NodeView view = inquiry.view_of(called[next]);
    if (view.remembered_generation() > newest) {
      newest = view.remembered_generation();
      call_on(view.remembered_record().value_or(ShardRecord()).members);
    }
    if (NodeView& kept = views[view.member.name]; !kept.answers()) kept = view;
  }
  std::vector<NodeView> nodes;
  for (auto& [name, view] : views) nodes.push_back(std::move(view));
  return nodes;
}

Result<Json> ShardLink::call(const Member& node, std::string_view operation, const Json& arguments,
                             const admin::CallOptions& options) const {
  if (!credentials_.tls && !node.admin.is_loopback()) {
    return fail(ErrorCode::kInvalid,
                "{} is off loopback, so it needs TLS; set tls_ca_file, tls_cert_file and tls_key_file",
                node.admin.to_string());
  }
  Json named = arguments;
  named[admin::kCallerField] = caller();
  return admin::call(node.admin, credentials_, operation, named, options);
}

void ShardLink::record_command(const Json& what) const {
  const auto takes_it = [&](const NodeView& node) {
    return node.answers() && call(node.member, "command", what);
  };
  if (std::ranges::none_of(survey().nodes, takes_it))
    note("No node could record this command in the audit trail.");
}

Result<Json> ShardLink::call_with_progress(const Member& node, std::string_view operation,
                                           const Json& arguments) const {
  ProgressLine progress;
  return call(node, operation, arguments, {.on_progress = std::bind_front(&ProgressLine::show, &progress)});
}

Result<Survey> ShardLink::await_serving(const std::vector<std::string>& names, Instant deadline) const {
  ProgressLine progress;
  const Instant began = now();
  std::map<std::string, Lsn> first_seen;  // How far each node had replayed.
  while (true) {
    Survey seen = survey();
    if (seen.record && !seen.record->fenced_in.empty())
      return fail(ErrorCode::kDenied, "{}", repo::describe_fence(seen.record->fenced_in));
    const NodeView* awaited = nullptr;
    for (const std::string& name : names) {
      const NodeView* node = TRY(seen.require_member(name));
      if (local_ && !local_->process(name).pid()) return fail(local_->process(name).obituary());
      if (node->mistrust) TRY(seen.require_answering(name));
      if (node->state() == "unusable") {
        return fail(ErrorCode::kCorrupt, "{}; repair it with: tideline resync {}", node->describe(), name);
      }
      if (!node->serves() && awaited == nullptr) awaited = node;
    }
    if (awaited == nullptr) return seen;
    if (now() > deadline) return fail(ErrorCode::kTimeout, "gave up waiting: {}", awaited->describe());
    show_waiting(progress, *awaited, first_seen.try_emplace(awaited->member.name, Lsn::max()).first->second,
                 seen.primary() != nullptr ? seen.primary()->position("saved_lsn") : Lsn());
    sleep_for(std::clamp<Duration>((now() - began) / 20, 10ms, 500ms));
  }
}

}  // namespace tideline::cli
