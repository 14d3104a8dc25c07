// Scripted scenarios of elections and changes of members.
#include <fmt/ranges.h>

#include "simulation/play_script.h"

namespace tideline::simulation {
namespace {

constexpr const char* kCreate = "CREATE TABLE payments (id int PRIMARY KEY)";
constexpr const char* kPay = "INSERT INTO payments VALUES (1)";

void require_the_payment(Script& script) {
  if (const Client::Rows rows = script.sql("TABLE payments"); rows != Client::Rows{{"1"}})
    broken("lost write", "{} leads with the payments {}", script.shard.record().primary, rows);
}

TEST(Roles, AStandbyTakesOverWithWhatWasSaved) {
  play_script({}, [](Script& script) {
    script.sql(kCreate);
    script.sql(kPay);
    Script::power_off(script.node("n1"));
    require_the_payment(script);
    script.start(script.node("n1"));
    script.await_health();
    script.watch.check_pages();
  });
}

}  // namespace
}  // namespace tideline::simulation
