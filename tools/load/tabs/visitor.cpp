#include "visitor.h"

namespace lanternhall::load {
namespace {

using browser::Tab;

constexpr Duration kPreviewTakes = 2s;
constexpr Duration kStorageTakes = 5ms;
constexpr Duration kReloadAfter = 5s;
constexpr int kMostUnanswered = 4;

}  // namespace

Visitor::Visitor(World& world, Plan plan, OnEvent on_event)
    : world_(world),
      plan_(std::move(plan)),
      on_event_(std::move(on_event)),
      connections_(std::make_shared<PeerConnections>(
          world, [this](const PeerConnections::Input& input) { give(input); })) {}

// The page's name leads to any of its addresses.
Route Visitor::route_to(std::string_view url) {
  if (!url.empty()) return {std::string(url), plan_.home};
  const std::vector<Address>& all = world_.page_addresses;
  return {world_.page_url, plan_.home,
          all.empty() ? Address{} : all[world_.random.below(all.size())]};
}

void Visitor::arrive(PageCache& cache) {
  page_load_ = load_page(world_, route_to({}), cache, plan_.is_first_visit, [&](bool has_come) {
    after(world_.agenda, has_come ? 0s : kReloadAfter,
          [&, has_come] { has_come ? open_tab(cache.groups) : arrive(cache); });
  });
}

void Visitor::open_tab(const std::string& groups) {
  page_load_.reset();
  const std::string host(gateway::host_in(world_.page_url).value_or(""));
  tab_.emplace(browser::Browser{*connections_, *this, *this, *this},
               browser::Visit{host, random_secret(), unix_time(), groups}, world_.agenda.now());
  give([this](Tab& tab, Time now) {
    if (!plan_.link.empty()) tab.look(now, plan_.link);
  });
  if (plan_.name.empty()) return;
  later(kPreviewTakes, [this](Tab& tab, Time now) {
    pressed_join_at_ = now;
    tab.join(now, plan_.name, plan_.link);
  });
}

void Visitor::give(const PeerConnections::Input& input) {
  const Time now = world_.agenda.now();
  input(*tab_, now);
  const Time due = std::max(tab_->next_deadline(), now + 1ms);
  if (due >= timer_) return;
  timer_ = due;
  after(world_.agenda, due - now, [this, due] {
    if (timer_ != due) return;
    timer_ = kNever;
    give([](Tab& tab, Time then) { tab.handle_timeout(then); });
  });
}

void Visitor::later(Duration wait, PeerConnections::Input input) {
  after(world_.agenda, wait, [this, input = std::move(input)] { give(input); });
}

void Visitor::ask(const nlohmann::json& request) {
  const nlohmann::json message{{"number", ++requests_}, {"request", request}};
  give([&](Tab& tab, Time now) { tab.on_page_message(now, message.dump()); });
}

void Visitor::open(size_t server, std::string_view url) {
  const auto on_open = [this, server] {
    unanswered_.at(server) = 0;
    give([&](Tab& tab, Time /*now*/) { tab.on_socket_open(server); });
  };
  const auto on_message = [this, server](ByteView bytes) {
    give([&](Tab& tab, Time now) { tab.on_socket_message(now, server, bytes); });
  };
  const auto on_closed = [this, server] {
    give([&](Tab& tab, Time now) { tab.on_socket_closed(now, server); });
  };
  const auto on_head_answered = [this, server] { unanswered_.at(server) = 1; };
  const bool asks_first = unanswered_.at(server)++ >= kMostUnanswered;
  sockets_.at(server) = open_web_socket(world_, route_to(url), asks_first,
                                        {on_head_answered, on_open, on_message, on_closed});
}

void Visitor::store(ByteView entry, bool replaces_all) {
  if (replaces_all) plan_.stored.clear();
  plan_.stored.emplace_back(entry.begin(), entry.end());
  later(kStorageTakes, [](Tab& tab, Time now) { tab.on_stored(now, {}); });
}

void Visitor::list(std::string_view /*prefix*/) {
  later(kStorageTakes, [](Tab& tab, Time /*now*/) { tab.on_all_listed(); });
}

void Visitor::load(std::string_view /*key*/) {
  later(kStorageTakes, [entries = plan_.stored](Tab& tab, Time now) {
    tab.on_loaded(now, Tab::Loading::kRead, entries);
  });
}

void Visitor::on_started(std::string_view failure) {
  if (failure.empty()) return;
  ++world_.tally.counts["joins_failed"];
  std::fprintf(stderr, "%s\n", std::string(failure).c_str());
  if (plan_.is_timed) world_.tally.add_time("join", world_.agenda.now() - pressed_join_at_);
  after(world_.agenda, kReloadAfter, [this] { on_event_(*this, {{"event", "not_started"}}); });
}

// Only the first view comes, since none is ever taken. It tells a founder its meeting's link.
void Visitor::post(std::string_view message) {
  if (!plan_.link.empty() || !message.starts_with(R"({"view")")) return;
  plan_.link = world_.page_url + "/#" + nlohmann::json::parse(message)["view"].value("invite", "");
}

// The tab is in the middle of an input, so the event waits until that has ended.
void Visitor::report(std::string_view line) {
  after(world_.agenda, 0s, [this, event = nlohmann::json::parse(line)] {
    if (event["event"] == "state") state_ = event["state"];
    if (is_connected() && pressed_join_at_ != kNever && plan_.is_timed)
      world_.tally.add_time("join", world_.agenda.now() - std::exchange(pressed_join_at_, kNever));
    on_event_(*this, event);
  });
}

}  // namespace lanternhall::load
