#include "pgwire/handshake_queue.h"

#include <gtest/gtest.h>

#include <atomic>
#include <vector>

#include "pgwire/fake_engine.h"

namespace tideline::pgwire {
namespace {

TEST(HandshakeQueue, LoginsDoNotWaitForBusyWorkersOneAfterAnother) {
  constexpr int kLogins = 10;
  const Promise<bool> workers_are_free;
  std::atomic<int> lined_up = 0;
  HandshakeQueue queue([&] {
    ++lined_up;
    (void)workers_are_free.get();
  });
  std::vector<Task> logins(kLogins);
  for (Task& login : logins) login = start_task("login", [&](const std::stop_token&) { queue.await_turn(); });
  EXPECT_TRUE(eventually([&] { return lined_up == kLogins; }));
  workers_are_free.keep(true);
}

}  // namespace
}  // namespace tideline::pgwire
