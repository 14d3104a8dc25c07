#include <unistd.h>

#include <csignal>
#include <regex>

#include "base/certificates.h"
#include "base/logging.h"
#include "cli/commands.h"
#include "cli/etcd_start.h"
#include "cli/own_etcd.h"
#include "cli/process.h"
#include "node/admin/audit_outbox.h"
#include "node/admin/operators.h"
#include "node/admin/revocations.h"
#include "node/admin/routes.h"
#include "node/config/etcd_files.h"
#include "runtime/background_log.h"
#include "runtime/crash_report.h"
#include "runtime/fault.h"
#include "runtime/heap.h"
#include "runtime/ownership.h"
#include "runtime/promise.h"
#include "runtime/task.h"
#include "shard/etcd_tls.h"

namespace tideline::cli {
namespace {

Result<> give_etcd_its_identity(const Config& config, const EtcdTls::Texts& texts) {
  const Path copy = etcd_identity_copy(config);
  const std::string identity = texts.certificate + "\n" + texts.key;
  return read_file(copy) == identity ? Result<>() : replace_file(copy, identity);  // The disk may be full.
}

Result<EtcdTls::Texts> accept_etcd_tls(const Config& config) {
  EtcdTls::Texts texts = TRY(EtcdTls::read(config.etcd_tls));
  if (texts.certificate.empty()) return texts;
  if (const Result<> checked = check_client_certificate(texts.certificate, texts.key); !checked)
    return fail(checked.error().context("etcd_cert_file"));
  const auto member = config.etcd_peers.find(config.name);
  if (member != config.etcd_peers.end() && read_file(etcd_identity_copy(config))) {
    TRY(check_certificate(texts.certificate, texts.authority, member->second.host));
    TRY(give_etcd_its_identity(config, texts));
  }
  return texts;
}

// A header is one short line, and the server trims it and decodes its escapes.
Result<> check_tokens_fit_a_header(const Config& config) {
  constexpr std::size_t kLongestToken = 8000;
  const std::regex altered(R"([\x00\r]|\n.*\n|[ \t](\n|$)|%[[:xdigit:]]{2}|%u[[:xdigit:]]{4})");
  for (const Secret* token : {&config.admin_token, &config.monitor_token}) {
    // The short tail of one token that was wrapped must not become a token of its own.
    constexpr std::size_t kShortestOfTwo = 32;
    const std::size_t first = token->value.find('\n');
    const bool is_wrapped =
        first != std::string::npos && std::min(first, token->value.size() - first - 1) < kShortestOfTwo;
    if (token->value.size() <= kLongestToken && !is_wrapped && !std::regex_search(token->value, altered))
      continue;
    return fail(ErrorCode::kInvalid,
                "nobody can send the token in {}. It must be one short line, or during a change two of "
                "32 characters or more, without a final blank or an escape such as %20; `openssl rand -hex "
                "32` makes one",
                token->file.string());
  }
  return {};
}

// Nothing changes unless all of it is sound.
Result<> reload(const ShardChoice& choice, const Config& running, Node& node, admin::Server& server) {
  const Config config = TRY(choice.load());
  TRY(config.check_for_serving());
  TRY(check_tokens_fit_a_header(config));
  if (config.uses_tls() != running.uses_tls())
    return fail(ErrorCode::kInvalid, "turning TLS on or off needs a restart");
  if (config.uses_tls()) {
    TRY(check_certificate(TRY(read_file(config.tls.certificate)), TRY(read_file(config.tls.authority)),
                          config.peer_address.host));
    TRY(TlsContext::load(config.tls));
  }
  EtcdTls::Texts for_etcd = TRY(accept_etcd_tls(config));
  if (config.uses_tls()) TRY(running.loaded_tls->reload(config.tls));
  running.loaded_etcd_tls->replace(std::move(for_etcd));
  node.reload(config);
  server.set_tokens(config.admin_token.value, config.monitor_token.value);
  return {};
}

// A node must start while its repository hangs. The look at that then ends as soon as it answers.
Result<> keep_owners_unless_hung(const Config& config) {
  constexpr Duration kPatience = 3s;
  const Promise<Result<>> kept;
  start_task("repo-owner", [kept, repo = config.repo](const std::stop_token&) {
    (void)fault_point("start.repository_owner");
    kept.keep(keep_owners({.repo = repo}));
  }).detach();
  TRY(keep_owner_of(config.data_dir, config.admin_token.file));
  if (!config.second_repo.empty()) TRY(keep_owners_unless_hung(config.for_second()));
  return kept.wait_until(now() + kPatience) ? kept.get() : Result<>();
}

Result<> serve(const ShardChoice& choice) {
  const sigset_t awaited = block_stop_signals();
  Config config = TRY(choice.load());
  TRY(config.check_for_serving());
  if (config.uses_tls()) config.loaded_tls = TRY(TlsContext::load(config.tls));
  config.loaded_etcd_tls = std::make_shared<EtcdTls>(config.etcd_tls);
  TRY(keep_owners_unless_hung(config));
  TRY(admin::recall_revocations(config));
  // A restart takes new files as a reload does. With bad ones it can still serve, and etcd keeps the old.
  if (const auto accepted = accept_etcd_tls(config); !accepted)
    report_error("node.bad_certificate", "{}", accepted.error().message);
  if (const Result<> fit = check_tokens_fit_a_header(config); !fit)
    report_error("node.bad_token", "{}", fit.error().message);
  raise_descriptor_limit();
  keep_heaps_small();
  report_crashes();
  report_in_background();

  report_info("node.starting", "{} of shard {}, Tideline {}, pid {}", config.name, config.shard,
              TIDELINE_VERSION, getpid());
  const auto node = TRY(Node::start(config));
  // The token is read anew, since a reload may have replaced it.
  const auto credentials = [&config] {
    return admin::Credentials{Secret::read(config.admin_token.file).value_or(config.admin_token).value,
                              config.loaded_tls};
  };
  admin::AuditOutbox outbox(*node, config.data_dir, credentials);
  const Task revocations = admin::watch_revocations(*node, config, credentials, [](const Error& why) {
    report_error("node.revoked", "{}", why.message);
    kill(getpid(), SIGINT);
  });
  admin::ServerOptions options{.listen = config.admin_listen,
                               .tls = config.loaded_tls,
                               .admin_token = config.admin_token.value,
                               .monitor_token = config.monitor_token.value,
                               .operators_file = admin::operators_file(config.admin_token.file)};
  const auto server = TRY(admin::Server::start(std::move(options), admin::routes_for(*node, outbox)));

  int ending = 0;
  while (sigwait(&awaited, &ending) == 0 && ending == SIGHUP) {
    if (const Result<> reloaded = reload(choice, config, *node, *server)) {
      report_info("node.reloaded",
                  "read its certificates and credentials again; other settings need a restart");
    } else {
      report_error("node.reload_failed", "the old credentials stay: {}", reloaded.error().message);
    }
  }
  report_info("node.stopping", "asked to stop by {}", ending == SIGTERM ? "SIGTERM" : "SIGINT");
  node->stop(/*hand_over=*/ending == SIGTERM);
  return {};
}

Result<> serve_etcd(const Config& config, bool joining) {
  TRY(move_etcd_out_of_data_dir(config));
  const Path data_dir = etcd_data_dir(config);
  if (config.etcd_peers.contains(config.name) && TRY(await_etcd_start(config, data_dir))) joining = true;
  Config with_copy = config;
  with_copy.etcd_tls.certificate = with_copy.etcd_tls.key = etcd_identity_copy(config);
  std::vector<std::string> command = TRY(etcd_command(with_copy, config.name, data_dir, joining));
  TRY(make_directories(data_dir.parent_path()));
  const EtcdTls::Texts texts = TRY(EtcdTls::read(config.etcd_tls));
  TRY(replace_file(etcd_authority_copy(config), texts.authority));
  TRY(give_etcd_its_identity(config, texts));
  TRY(admin::give_etcd_a_revocation_list(config));
  for (const std::string option : {"--client-crl-file=", "--peer-crl-file="})
    command.push_back(option + revocation_list(config).string());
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
      .add("serve",
           "Run one node in the foreground. On SIGTERM, a primary first hands over; SIGHUP reloads "
           "credentials",
           {"tideline serve --config /etc/tideline/node.toml"})
      .option("--config FILE", flags.node.config, "The node's settings; by default /etc/tideline/node.toml")
      .option("--set KEY=VALUE", flags.node.settings, "Overrides a setting")
      .run([&flags] { return serve(flags.node); });
  program
      .add("serve-etcd", "Run this node's member of the etcd that `init` planned, in the foreground",
           {"tideline serve-etcd --config /etc/tideline/node.toml"})
      .option("--config FILE", flags.node.config, "The node's settings; by default /etc/tideline/node.toml")
      .flag("--join", flags.joining, "Join a running etcd, after `etcdctl member add`")
      .run([&flags]() -> Result<> { return serve_etcd(TRY(flags.node.load()), flags.joining); });
}

}  // namespace tideline::cli
