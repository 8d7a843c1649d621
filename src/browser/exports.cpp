// What the Worker's JavaScript calls, and is called with. meet/page/peer/worker/module.js is the
// other side. Bytes go in through one buffer, and come out as a place in the module's memory.
#include <unistd.h>

#include "browser/page_clock.h"
#include "browser/tab.h"
#include "core/base/wasm_linkage.h"

extern "C" {
double LANTERNHALL_IMPORT(steady_ms)();
double LANTERNHALL_IMPORT(wall_ms)();
void LANTERNHALL_IMPORT(open_connection)(uint32_t id, size_t tracks, const void* servers,
                                         size_t size);
void LANTERNHALL_IMPORT(grow_connection)(uint32_t id, size_t tracks);
void LANTERNHALL_IMPORT(set_answer)(uint32_t id, const void* sdp, size_t size);
void LANTERNHALL_IMPORT(add_candidate)(uint32_t id, const void* line, size_t size);
void LANTERNHALL_IMPORT(send_frame)(uint32_t id, size_t track, const void* payload, size_t size);
void LANTERNHALL_IMPORT(discard_frame)(uint32_t id, size_t track);
void LANTERNHALL_IMPORT(set_resting)(uint32_t id, bool resting);
void LANTERNHALL_IMPORT(close_connection)(uint32_t id);
void LANTERNHALL_IMPORT(open_socket)(size_t server, const void* url, size_t size);
void LANTERNHALL_IMPORT(send_to_socket)(size_t server, const void* message, size_t size);
void LANTERNHALL_IMPORT(close_socket)(size_t server);
void LANTERNHALL_IMPORT(list)(const void* prefix, size_t size);
void LANTERNHALL_IMPORT(load)(const void* key, size_t size);
void LANTERNHALL_IMPORT(store)(const void* entry, size_t size, bool replaces_all);
void LANTERNHALL_IMPORT(started)(const void* failure, size_t size);
void LANTERNHALL_IMPORT(post)(const void* message, size_t size);
void LANTERNHALL_IMPORT(post_media)(const void* message, size_t size);
void LANTERNHALL_IMPORT(report)(const void* line, size_t size);
}

namespace lanternhall::browser {
namespace {

struct JsWebRtc final : WebRtc {
  void open(ConnectionId id, size_t tracks, std::string_view ice_servers) override {
    js_open_connection(id, tracks, ice_servers.data(), ice_servers.size());
  }
  void grow(ConnectionId id, size_t tracks) override { js_grow_connection(id, tracks); }
  void set_answer(ConnectionId id, std::string_view sdp) override {
    js_set_answer(id, sdp.data(), sdp.size());
  }
  void add_candidate(ConnectionId id, std::string_view line) override {
    js_add_candidate(id, line.data(), line.size());
  }
  void send(ConnectionId id, size_t track, ByteView datagram) override {
    js_send_frame(id, track, datagram.data(), datagram.size());
  }
  void discard(ConnectionId id, size_t track) override { js_discard_frame(id, track); }
  void set_resting(ConnectionId id, bool resting) override { js_set_resting(id, resting); }
  void close(ConnectionId id) override { js_close_connection(id); }
};

struct JsWebSocket final : WebSocket {
  void open(size_t server, std::string_view url) override {
    js_open_socket(server, url.data(), url.size());
  }
  void send(size_t server, ByteView message) override {
    js_send_to_socket(server, message.data(), message.size());
  }
  void close(size_t server) override { js_close_socket(server); }
};

Duration from_ms(double ms) { return Duration{static_cast<Duration::rep>(ms * 1e3)}; }

struct JsPage final : Page, Database {
  void list(std::string_view prefix) override { js_list(prefix.data(), prefix.size()); }
  void load(std::string_view key) override { js_load(key.data(), key.size()); }
  void store(ByteView entry, bool replaces_all) override {
    js_store(entry.data(), entry.size(), replaces_all);
  }
  void on_started(std::string_view failure) override { js_started(failure.data(), failure.size()); }
  void post(std::string_view message) override { js_post(message.data(), message.size()); }
  void post_media(ByteView message) override { js_post_media(message.data(), message.size()); }
  void report(std::string_view line) override { js_report(line.data(), line.size()); }
  std::optional<Duration> date() const override { return from_ms(js_wall_ms()); }
};

struct Worker {
  JsWebRtc web_rtc;
  JsWebSocket socket;
  JsPage page;
  PageClock clock;
  std::vector<Bytes> arguments;  // of the coming call
  std::optional<Tab> tab;
  std::optional<Time> began;  // the present call

  Time now() {
    const Time time = clock.read(from_ms(js_steady_ms()), from_ms(js_wall_ms()));
    began = began.value_or(time);
    return time;
  }
  std::string text(size_t index) const {
    return {arguments[index].begin(), arguments[index].end()};
  }
} worker;

}  // namespace

extern "C" {

// Adds room for one argument of bytes to the coming call.
uint8_t* LANTERNHALL_EXPORT(argument)(size_t size) {
  return worker.arguments.emplace_back(size).data();
}

// Ends every call. Gives the milliseconds until `timeout` is due.
double LANTERNHALL_EXPORT(finish)() {
  worker.arguments.clear();
  const Time now = worker.now();
  const Time due = worker.tab->end_turn(std::exchange(worker.began, {}).value_or(now), now);
  // A timer stands still while the machine sleeps, so a long one would end late.
  return to_ms(std::min(due, now + 1s) - now);
}

// With the server's host name, and its list of groups.
void LANTERNHALL_EXPORT(prepare)(bool has_list) {
  Visit visit{worker.text(0), {}, from_ms(js_wall_ms())};
  visit.groups = has_list ? std::optional(worker.text(1)) : std::nullopt;
  LANTERNHALL_REQUIRE(getentropy(visit.entropy.data(), visit.entropy.size()) == 0);
  worker.tab.emplace(Browser{worker.web_rtc, worker.socket, worker.page, worker.page},
                     std::move(visit), worker.now());
}

// With the link.
void LANTERNHALL_EXPORT(look)(bool awaits_grant) {
  worker.tab->look(worker.now(), worker.text(0), awaits_grant);
}
void LANTERNHALL_EXPORT(save_kept_minutes)(size_t number, int utc_offset_minutes) {
  worker.tab->save_kept_minutes(number, utc_offset_minutes);
}

// With the name, the link and the token.
void LANTERNHALL_EXPORT(start)(bool is_someone_else, bool awaits_grant) {
  worker.tab->join(worker.now(), worker.text(0), worker.text(1), worker.text(2), is_someone_else,
                   awaits_grant);
}
void LANTERNHALL_EXPORT(grant)() { worker.tab->on_grant(worker.now(), worker.text(0)); }

// With the key and its entries.
void LANTERNHALL_EXPORT(listed)() {
  worker.tab->on_listed(worker.text(0), std::span(worker.arguments).subspan(1));
}
void LANTERNHALL_EXPORT(all_listed)() { worker.tab->on_all_listed(); }
void LANTERNHALL_EXPORT(loaded)(uint32_t outcome) {
  worker.tab->on_loaded(worker.now(), static_cast<Tab::Loading>(outcome), worker.arguments);
}
void LANTERNHALL_EXPORT(stored)() { worker.tab->on_stored(worker.now(), worker.text(0)); }
void LANTERNHALL_EXPORT(storage_lost)() { worker.tab->on_storage_lost(worker.now()); }
void LANTERNHALL_EXPORT(page_message)() {
  worker.tab->on_page_message(worker.now(), worker.text(0));
}
void LANTERNHALL_EXPORT(view_taken)() { worker.tab->on_view_taken(worker.now()); }
void LANTERNHALL_EXPORT(media_message)() {
  worker.tab->on_media_message(worker.now(), worker.arguments[0]);
}
void LANTERNHALL_EXPORT(device)(bool is_phone, bool is_hidden) {
  worker.tab->on_device(worker.now(), is_phone, is_hidden);
}
void LANTERNHALL_EXPORT(closing)() { worker.tab->on_closing(worker.now()); }
void LANTERNHALL_EXPORT(network_changed)() { worker.tab->on_network_changed(worker.now()); }
void LANTERNHALL_EXPORT(socket_open)(size_t server) { worker.tab->on_socket_open(server); }
void LANTERNHALL_EXPORT(socket_closed)(size_t server) {
  worker.tab->on_socket_closed(worker.now(), server);
}
void LANTERNHALL_EXPORT(socket_message)(size_t server) {
  worker.tab->on_socket_message(worker.now(), server, worker.arguments[0]);
}
void LANTERNHALL_EXPORT(offer)(uint32_t id) {
  worker.tab->on_offer(worker.now(), id, worker.text(0));
}
void LANTERNHALL_EXPORT(connected)(uint32_t id) { worker.tab->on_connected(worker.now(), id); }
void LANTERNHALL_EXPORT(direct)(uint32_t id) { worker.tab->on_direct(worker.now(), id); }
void LANTERNHALL_EXPORT(failed)(uint32_t id) { worker.tab->on_failed(worker.now(), id); }
void LANTERNHALL_EXPORT(blank)(uint32_t id, size_t track) { worker.tab->on_blank(id, track); }
void LANTERNHALL_EXPORT(model)(uint32_t id) { worker.tab->on_model(worker.now(), id); }
void LANTERNHALL_EXPORT(frame)(uint32_t id) {
  worker.tab->on_frame(worker.now(), id, worker.arguments[0]);
}
void LANTERNHALL_EXPORT(timeout)() { worker.tab->handle_timeout(worker.now()); }

}  // extern "C"

}  // namespace lanternhall::browser
