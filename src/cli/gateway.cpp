// `tideline gateway`.
#include <unistd.h>

#include "base/certificates.h"
#include "base/logging.h"
#include "cli/commands.h"
#include "cli/gateway_file.h"
#include "cli/process.h"
#include "node/admin/metric_list.h"
#include "node/admin/server.h"
#include "runtime/background_log.h"
#include "runtime/crash_report.h"
#include "runtime/heap.h"
#include "runtime/task.h"

namespace tideline::cli {
namespace {

struct GatewayFlags {
  std::string config;
  std::string dir;
  std::vector<std::string> settings;

  [[nodiscard]] Result<GatewayFile> load() const {
    if (!config.empty() && !dir.empty())
      return fail(ErrorCode::kInvalid, "give --config or --dir, and not both");
    const Path folder = dir.empty() ? "/etc/tideline/gateway" : dir;
    return GatewayFile::load(absolute_path(config.empty() ? folder / kGatewayFile : Path(config)), settings);
  }
};

admin::Page gateway_metrics(const gateway::Stats& stats, const GatewayFile& file) {
  admin::Metrics metrics({});
  metrics.add("gateway_version", "1, labelled with the program's version.", 1,
              admin::Label{"version", TIDELINE_VERSION});
  metrics.add("gateway_has_primary", "1 while a node says that it leads.", stats.primary.has_value());
  metrics.add("gateway_timeline", "The timeline of that node.", stats.timeline);
  metrics.add("gateway_nodes_heard", "Nodes that report to the gateway.", stats.nodes_heard);
  metrics.add("gateway_connections", "Open connections of clients.", stats.connections);
  metrics.add("gateway_max_connections", "The limit on sessions.", file.options.max_connections);
  metrics.add("gateway_waiting_sessions", "Sessions that are waiting for a primary.", stats.waiting);
  metrics.add("gateway_memory_bytes", "What large buffers take.", stats.memory_bytes);
  metrics.add("gateway_memory_limit_bytes", "The limit on that.", file.options.memory_bytes);
  metrics.add("gateway_logins_total", "Logins that succeeded.", stats.logins);
  metrics.add("gateway_refused_total", "Clients turned away for a limit, or for lack of a primary.",
              stats.refused);
  metrics.add("gateway_relayed_total", "Connections that were only relayed, to a primary of 0.6.",
              stats.relayed);
  metrics.add("gateway_moves_total", "Sessions that resumed over a new link.", stats.moves);
  metrics.add("gateway_moves_with_receipt_total", "Those whose commit was answered from its receipt.",
              stats.moves_with_receipt);
  metrics.add("gateway_move_seconds_total", "For how long they were paused, together.",
              to_seconds(stats.paused));
  metrics.add("gateway_unmoved_total", "Sessions that ended with their link, or for lack of memory.",
              stats.unmoved);
  const auto ends = certificate_ends(file.uses_tls() ? read_file(file.tls.certificate).value_or("") : "");
  if (!ends.empty()) {
    metrics.add("gateway_certificate_end_seconds", "When its certificate ends, in Unix time.",
                ends.front().time_since_epoch().count());
  }
  return {.content_type = "text/plain; version=0.0.4", .body = metrics.text()};
}

Result<std::string> read_gateway_token(const GatewayFile& file) {
  if (file.monitor_token_file.empty()) return "";
  std::string token = TRY(read_file(file.monitor_token_file));
  token.erase(token.find_last_not_of("\r\n") + 1);
  return token;
}

Result<std::unique_ptr<admin::Server>> start_gateway_pages(const GatewayFile& file,
                                                           const gateway::Gateway& running) {
  if (!file.admin_listen) return nullptr;
  admin::Routes routes;
  routes.pages["/metrics"] = [&] { return gateway_metrics(running.stats(), file); };
  routes.pages["/health/alive"] = [] { return admin::Page{.body = "alive\n"}; };
  // A short election must not take it out of a balancer, so /health/serving asks for no primary.
  routes.pages["/health/serving"] = [&] {
    const bool hears = running.stats().nodes_heard > 0;
    return admin::Page{.status = hears ? 200 : 503, .body = hears ? "serving\n" : "hears no node\n"};
  };
  routes.pages["/health/primary"] = [&] {
    const bool knows = running.stats().primary.has_value();
    return admin::Page{.status = knows ? 200 : 503, .body = knows ? "primary\n" : "no primary\n"};
  };
  return admin::Server::start(
      {.listen = *file.admin_listen, .tls = file.options.tls, .monitor_token = TRY(read_gateway_token(file))},
      std::move(routes));
}

Result<> reload_gateway(const GatewayFile& file, admin::Server* pages) {
  const std::string token = TRY(read_gateway_token(file));
  if (file.uses_tls()) TRY(file.options.tls->reload(file.tls));
  if (pages != nullptr) pages->set_tokens("", token);
  return {};
}

Result<> run_gateway(const GatewayFlags& flags) {
  const sigset_t awaited = block_stop_signals();
  GatewayFile file = TRY(flags.load());
  if (file.uses_tls()) file.options.tls = TRY(TlsContext::load(file.tls));
  raise_descriptor_limit();
  keep_heaps_small();
  report_crashes();
  report_in_background();

  const auto running = TRY(gateway::Gateway::start(file.options));
  auto pages = TRY(start_gateway_pages(file, *running));
  report_info("gateway.started", "on {}, Tideline {}, pid {}", running->address().to_string(),
              TIDELINE_VERSION, getpid());
  int ending = 0;
  while (sigwait(&awaited, &ending) == 0 && ending == SIGHUP) {
    if (const Result<> reloaded = reload_gateway(file, pages.get())) {
      report_info("gateway.reloaded", "read its certificates and token again; other settings need a restart");
    } else {
      report_error("gateway.reload_failed", "the old credentials stay: {}", reloaded.error().message);
    }
  }
  pages.reset();  // A successor can have every port at once.
  if (ending != SIGTERM) return {};
  report_info("gateway.draining", "{} connections are open", running->stats().connections);
  if (!running->drain(deadline_in(file.drain_time)))
    report_warning("gateway.cut_off", "{} connections were still busy after drain_time",
                   running->stats().connections);
  return {};
}

}  // namespace

void add_gateway_command(Command program) {
  auto& flags = program.flags<GatewayFlags>();
  program
      .add("gateway",
           "Give clients one address, whose sessions outlast a change of primary. On SIGTERM it drains; "
           "SIGHUP "
           "reloads credentials",
           {"tideline gateway --config /etc/tideline/gateway/gateway.toml"})
      .option("--config FILE", flags.config, "Its settings; by default /etc/tideline/gateway/gateway.toml")
      .option("--dir D", flags.dir, "A local shard that was made with `cluster up --gateway`")
      .option("--set KEY=VALUE", flags.settings, "Overrides a setting")
      .run([&flags] { return run_gateway(flags); });
}

}  // namespace tideline::cli
