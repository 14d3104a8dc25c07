#include "runtime/folder_identity.h"

#include "support/support.h"

namespace tideline {
namespace {

TEST(FolderIdentity, DiffersOnceNoRealNetworkCardIsLeft) {
  const ScratchDir folder;
  const ScratchDir interfaces;
  const auto plug = [&](const std::string& name, ByteView address, bool real = true,
                        ByteView assigned = "0\n") {
    must(make_directories(interfaces.path() / name / (real ? "device" : "queues")));
    must(replace_file(interfaces.path() / name / "address", address));
    must(replace_file(interfaces.path() / name / "addr_assign_type", assigned));
  };
  const auto identity = [&] {
    return FolderIdentity::of(folder.path(), interfaces.path()).value_or(FolderIdentity());
  };

  plug("veth0", "a", false);
  plug("drawn0", "b", true, "1\n");
  const FolderIdentity container = identity();
  plug("veth0", "c", false);
  plug("drawn0", "d", true, "1\n");
  EXPECT_FALSE(identity().differs_from(container));

  plug("eth0", "e");
  plug("eth1", "f");
  const FolderIdentity machine = identity();
  EXPECT_FALSE(machine.differs_from(container));
  plug("eth0", "g");
  EXPECT_FALSE(identity().differs_from(machine));
  plug("eth1", "h");
  EXPECT_TRUE(identity().differs_from(machine));
}

}  // namespace
}  // namespace tideline
