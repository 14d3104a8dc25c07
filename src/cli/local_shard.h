// The folder of a shard that `cluster up` runs on this machine:
//
//   shard.toml, secrets/       what all nodes share
//   n1.toml, n1/, n1.log, n1.pid   one node's settings, data, messages and process
//   etcd/, etcd.log, etcd.pid
//   gateway.toml, gateway.log, gateway.pid   after `cluster up --gateway`
#pragma once

#include <string>
#include <vector>

#include "cli/process.h"
#include "node/config/config.h"

namespace tideline::cli {

class LocalShard {
 public:
  static constexpr std::uint64_t kPortCount = 100;
  static constexpr std::string_view kLockFile = "cluster.lock";

  explicit LocalShard(const Path& dir) : dir_(absolute_path(dir)) {}

  [[nodiscard]] const Path& dir() const { return dir_; }
  [[nodiscard]] bool exists() const;
  // Keeps other commands from starting or stopping processes while the file is open.
  [[nodiscard]] Result<File> lock() const;

  // Writes credentials and each node's file, and last the shared file, which makes exists() true.
  // `settings` are KEY=VALUE for all nodes, or NODE.KEY=VALUE for one.
  [[nodiscard]] Result<> create(std::uint64_t nodes, std::uint16_t first_port,
                                const std::vector<std::string>& settings) const;
  [[nodiscard]] Result<> change_settings(const std::vector<std::string>& settings) const;
  // Writes its file, with the first ports that no other node has.
  [[nodiscard]] Result<> add_node(const std::string& name, const std::vector<std::string>& settings) const;
  // Removes its file, and renames its data folder to the path that it gives.
  [[nodiscard]] Result<Path> retire_node(const std::string& name) const;

  // In the order n1, n2, ..., n10.
  [[nodiscard]] std::vector<std::string> node_names() const;
  [[nodiscard]] Result<> check_node(const std::string& name) const;
  [[nodiscard]] Result<Config> node_config(const std::string& name,
                                           const std::vector<std::string>& overrides = {}) const;
  [[nodiscard]] Result<std::uint16_t> first_port() const;
  // "n6" after n5, past the names of retired nodes too.
  [[nodiscard]] std::string unused_name() const;

  [[nodiscard]] DetachedProcess process(const std::string& name) const { return {dir_, name}; }
  [[nodiscard]] DetachedProcess etcd() const { return process("etcd"); }
  [[nodiscard]] Result<> start_etcd() const;
  [[nodiscard]] DetachedProcess gateway() const { return process("gateway"); }
  [[nodiscard]] Path gateway_file() const;
  [[nodiscard]] bool has_gateway() const { return path_exists(gateway_file()); }
  // Writes its file if there is none, and returns once it listens.
  [[nodiscard]] Result<> start_gateway(const std::vector<std::string>& settings = {}) const;
  // `settings` hold for this run alone.
  [[nodiscard]] Result<> start_node(const std::string& name,
                                    const std::vector<std::string>& settings = {}) const;

 private:
  [[nodiscard]] Path node_file(const std::string& name) const { return dir_ / (name + ".toml"); }
  [[nodiscard]] bool is_node_file(const Path& file) const;
  [[nodiscard]] Result<> write_node(const std::string& name, std::uint64_t client_port,
                                    const std::vector<std::string>& settings) const;

  Path dir_;
};

// Fails if something else listens on a port that a shard of this size would take.
[[nodiscard]] Result<> check_ports_free(std::uint64_t nodes, std::uint16_t first_port);

}  // namespace tideline::cli
