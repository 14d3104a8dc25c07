// Serves the protocol over an engine that does nothing, for pgbench to measure the protocol's own cost.
// Usage: pgwire_floor PORT SECONDS; the user is "ann" and the password "secret".
#include "pgwire/fake_engine.h"
#include "pgwire/server.h"
#include "support/support.h"

int main(int count, char** arguments) {
  using namespace tideline;
  CHECK(count == 3);
  pgwire::FakeEngine engine;
  const auto server = must(
      pgwire::Server::start({.listen = must(Address::parse(fmt::format("127.0.0.1:{}", arguments[1])))}));
  server->attach(engine);
  sleep_for(std::chrono::seconds(std::stoi(arguments[2])));
}
