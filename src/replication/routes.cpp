#include "replication/routes.h"

#include <algorithm>
#include <tuple>

namespace tideline {
namespace {

constexpr std::size_t kFewestRelays = 2;  // A single one would send more than a tree's primary.
constexpr std::size_t kFewestShares = 6;  // One connection carries only a part of what a link does.
// More than a standby asks for beyond what it has, and than it gains between two plans.
constexpr std::uint64_t kLeadToHelp = 4 * kOldBytes;

bool can_help(const Place& helper, const Place& place) {
  if (helper.fit && helper.has_old_log) return &helper != &place;
  return place.starved && helper.sound && helper.flushed >= place.flushed + kLeadToHelp;
}

}  // namespace

Bytes Route::encode() const {
  Bytes bytes;
  Encoder out(bytes);
  out.put(static_cast<std::uint8_t>(awaited)).put_sized(feeder);
  out.put(static_cast<std::uint16_t>(helpers.size()));
  for (const std::string& name : helpers) out.put_sized(name);
  out.put<std::uint16_t>(0);  // A second list of names, which no node reads.
  if (shares.empty()) return bytes;
  out.put(stripe_bytes);
  for (const std::string& name : shares) out.put_sized(name);
  return bytes;
}

Result<Route> Route::decode(ByteView bytes) {
  Decoder in(bytes);
  Route route{.awaited = in.get<std::uint8_t>() != 0};
  route.feeder = in.get_sized();
  for (auto left = in.get<std::uint16_t>(); left > 0 && in.ok(); --left)
    route.helpers.emplace_back(in.get_sized());
  for (auto left = in.get<std::uint16_t>(); left > 0 && in.ok(); --left) in.get_sized();
  if (in.ok() && !in.finished()) route.stripe_bytes = in.get<std::uint64_t>();
  while (route.stripe_bytes > 0 && in.ok() && !in.finished()) route.shares.emplace_back(in.get_sized());
  if (!in.finished()) return fail(ErrorCode::kCorrupt, "the primary sent a malformed route");
  return route;
}

std::map<std::string, Route> plan_routes(const std::string& primary_zone, std::span<const Place> standbys) {
  struct Feeder {
    const Place* place;
    std::size_t depth = 0;
    std::size_t feeds = 0;
  };
  std::map<std::string, Route> routes;
  std::vector<Feeder> feeders;
  std::vector<const Place*> waiting;
  std::size_t copies = 0;
  const auto feed_directly = [&](const Place& place) {
    routes[place.name] = {.awaited = place.awaited};
    copies += place.fit ? 1 : 0;
    if (place.fit) feeders.push_back({&place});
  };
  for (const Place& place : standbys) {
    if (place.awaited) {
      feed_directly(place);
    } else {
      waiting.push_back(&place);
    }
  }
  // Those that are behind come last, so that they are leaves and move nobody.
  std::ranges::sort(waiting, {}, [](const Place* place) { return std::pair(!place->fit, place->name); });

  // The likeliest next member of the sync set takes the place of one that fails.
  while (copies < kDirectCopies && !waiting.empty() && waiting.front()->fit) {
    const auto best = std::ranges::min_element(waiting, {}, [&](const Place* place) {
      const auto neighbour = [&](const Feeder& feeder) { return feeder.place->zone == place->zone; };
      return std::tuple(!place->fit, place->zone == primary_zone, std::ranges::any_of(feeders, neighbour));
    });
    feed_directly(**best);
    waiting.erase(best);
  }

  // Those with a feeder in their zone choose first, since they have less choice.
  std::ranges::stable_partition(waiting, [&](const Place* place) {
    const auto neighbour = [&](const Feeder& feeder) { return feeder.place->zone == place->zone; };
    return place->fit && std::ranges::any_of(feeders, neighbour);
  });
  for (const Place* place : waiting) {
    Route& route = routes[place->name];
    const auto best = std::ranges::min_element(feeders, {}, [&](const Feeder& feeder) {
      return std::tuple(feeder.place->zone != place->zone, feeder.feeds, feeder.depth);
    });
    if (best == feeders.end()) continue;
    route.feeder = best->place->name;
    ++best->feeds;
    if (place->fit) feeders.push_back({place, best->depth + 1});
  }

  for (const Place& place : standbys) {
    Route& route = routes[place.name];
    for (const Place& other : standbys) {
      if (can_help(other, place)) route.helpers.push_back(other.name);
    }
    if (place.starved) route.helpers.emplace_back();
  }
  return routes;
}

void weave_mesh(std::map<std::string, Route>& routes, std::span<const Place> standbys,
                std::uint64_t stripe_bytes) {
  std::vector<const Place*> relays;
  for (const Place& place : standbys) {
    if (place.may_relay) relays.push_back(&place);
  }
  if (relays.size() < kFewestRelays) return;
  const std::size_t count = (kFewestShares + relays.size() - 1) / relays.size() * relays.size();
  for (const Place& place : standbys) {
    Route& route = routes.at(place.name);
    route.stripe_bytes = stripe_bytes;
    for (std::size_t share = 0; share < count; ++share) {
      const Place* relay = relays[share % relays.size()];
      route.shares.push_back(relay == &place ? "" : relay->name);
    }
  }
}

}  // namespace tideline
