#include <sys/resource.h>
#include <unistd.h>

#include <csignal>

#include "base/logging.h"
#include "cli/commands.h"
#include "cli/own_etcd.h"
#include "cli/process.h"
#include "node/admin/routes.h"

namespace tideline::cli {
namespace {

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

Result<> serve(const Config& config) {
  TRY(config.check_for_serving());
  raise_descriptor_limit();
  // Blocked before any thread starts, so that only sigwait() below sees them.
  sigset_t endings;
  sigemptyset(&endings);
  sigaddset(&endings, SIGTERM);
  sigaddset(&endings, SIGINT);
  pthread_sigmask(SIG_BLOCK, &endings, nullptr);

  report_info("node.starting", "{} of shard {}, Tideline {}, pid {}", config.name, config.shard,
              TIDELINE_VERSION, getpid());
  const auto node = TRY(Node::start(config));
  admin::ServerOptions options{.listen = config.admin_listen,
                               .admin_token = config.admin_token.value,
                               .monitor_token = config.monitor_token.value};
  if (config.uses_tls()) options.tls = TRY(TlsContext::load(config.tls));
  const auto server = TRY(admin::Server::start(std::move(options), admin::routes_for(*node)));

  int ending = 0;
  sigwait(&endings, &ending);
  report_info("node.stopping", "asked to stop by {}", ending == SIGTERM ? "SIGTERM" : "SIGINT");
  node->stop(/*hand_over=*/ending == SIGTERM);
  return {};
}

Result<> serve_etcd(Config config, bool joining) {
  if (joining) config.etcd_newcomer = config.name;
  std::vector<std::string> command =
      TRY(etcd_command(config, config.name, config.data_dir.string() + ".etcd"));
  const std::vector<char*> arguments = argv_of(command);
  execvp(arguments[0], arguments.data());
  return fail(ErrorCode::kNotFound, "{}; install it with: apt-get install etcd-server",
              file_error(errno, "starting", "etcd").message);
}

}  // namespace

void add_serve_command(Command program) {
  struct Flags {
    ShardChoice node;
    bool joining = false;
  };
  auto& flags = program.flags<Flags>();
  program
      .add("serve", "Run one node in the foreground. On SIGTERM, a primary first hands over",
           {"tideline serve --config /etc/tideline/node.toml"})
      .option("--config FILE", flags.node.config, "The node's settings; by default /etc/tideline/node.toml")
      .option("--set KEY=VALUE", flags.node.settings, "Overrides a setting")
      .run([&flags]() -> Result<> { return serve(TRY(flags.node.load())); });
  program
      .add("serve-etcd", "Run this node's member of the etcd that `init` planned, in the foreground",
           {"tideline serve-etcd --config /etc/tideline/node.toml"})
      .option("--config FILE", flags.node.config, "The node's settings; by default /etc/tideline/node.toml")
      .flag("--join", flags.joining, "Join a running etcd, after `etcdctl member add`")
      .run([&flags]() -> Result<> { return serve_etcd(TRY(flags.node.load()), flags.joining); });
}

}  // namespace tideline::cli
