// The folder that `init` writes, and the operator keeps:
//
//   shard.toml, secrets/   settings and credentials for commands, with the authority's key
//   nodes/n1/              what goes into /etc/tideline on n1: node.toml, shard.toml and secrets/
//   former-certificates    the serial numbers of nodes' certificates that were overwritten
//   gateways/app1/         what goes into /etc/tideline/gateway on app1: gateway.toml and secrets/
#pragma once

#include <string>
#include <vector>

#include "cli/provision.h"
#include "cli/shard_link.h"
#include "shard/record.h"

namespace tideline::cli {

// A node takes five ports in a row: clients, peers, admin, and two if it runs a member of etcd.
struct NodePlace {
  std::string name;
  Address client;  // Without a host if only a name was given.
  std::string zone;

  static Result<NodePlace> parse(std::string_view text);  // NAME[=HOST[:PORT]][@ZONE]
  [[nodiscard]] Address address_after(std::uint16_t ports) const;
  [[nodiscard]] Address etcd_peer() const;
};

class ShardKit {
 public:
  explicit ShardKit(const Path& dir) : dir_(absolute_path(dir)) {}

  // Unless `settings` name an etcd, three nodes will run one.
  [[nodiscard]] Result<> create(const std::vector<NodePlace>& nodes, const Settings& settings,
                                bool make_repo_key) const;
  [[nodiscard]] bool has_authority() const;
  // Writes the node's folder, with a new certificate. It starts from the settings of `predecessor`, if any.
  [[nodiscard]] Result<Member> write_node(const NodePlace& node, const Settings& settings,
                                          const std::string& predecessor = "") const;
  // Writes a gateway's folder, and gives its path. Its clients know it by `hosts`.
  [[nodiscard]] Result<Path> write_gateway(const std::string& name, const std::vector<std::string>& hosts,
                                           const Address& listen) const;
  // Those of the authority, the operator, each gateway, and each node, whose names it gives. No key changes.
  [[nodiscard]] Result<Names> renew_certificates() const;
  // Each node's, each gateway's, and last the operator's.
  [[nodiscard]] Result<std::vector<Path>> secrets_folders() const;

  // The nodes that the shard starts with. kNotFound once forget_founders() has said that etcd has them.
  [[nodiscard]] Result<std::vector<Member>> founders() const;
  [[nodiscard]] Result<> forget_founders() const;
  // Keeps `admin_seeds` in step with the members.
  [[nodiscard]] Result<> remember_members(const std::vector<Member>& members) const;
  // In every copy of shard.toml in this folder.
  [[nodiscard]] Result<> change_settings(const Settings& settings) const;

  [[nodiscard]] Path shard_file() const;
  [[nodiscard]] Path node_folder(const std::string& name) const { return dir_ / "nodes" / name; }
  [[nodiscard]] Result<Names> node_names() const;  // Of removed ones too.
  [[nodiscard]] Result<Address> address_of(const std::string& node) const;

 private:
  Path dir_;
};

// After a change of members: updates the kit that `shard` names, if it names one.
[[nodiscard]] Result<> remember_members(const ShardChoice& shard, const ShardLink& link);

}  // namespace tideline::cli
