#include "console/webhook.h"

#include <fmt/format.h>
#include <sodium.h>

#include <fstream>
#include <sstream>

#include "core/log/store/seating.h"
#include "json/json_events.h"
#include "runtime/os/entropy.h"
#include "session/text.h"

namespace lanternhall {
namespace {

using keeper::Activity;

constexpr Duration kLookEvery = 500ms;
constexpr Duration kAnswerWithin = 15s;
constexpr Duration kFirstRetryAfter = 1s;
constexpr Duration kLongestWait = 1min;
// About 60 kB, which is within what web frameworks take by default.
constexpr size_t kMostEvents = 300;

void sleep_unless_stopped(Duration length, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, length, [] { return false; });
}

ByteView bytes_of(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

std::string signature_of(const Bytes& secret, std::string_view text) {
  crypto_auth_hmacsha256_state state;
  std::array<uint8_t, crypto_auth_hmacsha256_BYTES> digest{};
  crypto_auth_hmacsha256_init(&state, secret.data(), secret.size());
  crypto_auth_hmacsha256_update(&state, bytes_of(text).data(), text.size());
  crypto_auth_hmacsha256_final(&state, digest.data());
  std::array<char, 2 * sizeof digest> letters{};
  return sodium_bin2base64(letters.data(), letters.size(), digest.data(), digest.size(),
                           sodium_base64_VARIANT_ORIGINAL);
}

// A reopening may use positions again that a lost disk had, so its events count on from the second
// at which its history began. Other calls keep their small numbers. So do all while a server may
// still run release 0.6.0, since the three must agree.
uint64_t sequence_of(const Activity& activity, Release finalised) {
  constexpr Term kLeastTermOfAReopening = 1000;
  constexpr uint64_t kMostEntriesInASecond = 100'000;
  if (finalised < Release::of(0, 6, 1) || activity.reign.term < kLeastTermOfAReopening)
    return activity.at.position;
  return control::start_of(activity.reign.history) * kMostEntriesInASecond + activity.at.position;
}

Json json_of(const Activity& activity, Release finalised) {
  constexpr std::array kTypes{"meeting.started", "member.joined",  "member.left",
                              "meeting.ended",   "meeting.silent", "meeting.resumed"};
  const auto kind = static_cast<size_t>(activity.kind);
  const std::string call = fmt::format("{:02x}", fmt::join(activity.record, ""));
  std::string id = fmt::format("{}-{}-{}-{}", call, activity.at.term, activity.at.position, kind);
  if (activity.heard != Duration{}) id += fmt::format("-{}", activity.heard / 1ms);
  Json event{{"id", id},
             {"type", kTypes.at(kind)},
             {"call", call},
             {"sequence", sequence_of(activity, finalised)}};
  if (activity.kind == Activity::Kind::kJoined || activity.kind == Activity::Kind::kLeft)
    event["member"] = fmt::format("{:016x}", static_cast<uint64_t>(activity.member));
  if (activity.time_ms != 0) event["time_ms"] = activity.time_ms;
  return event;
}

}  // namespace

Webhook::Receiver Webhook::Receiver::read(const std::string& url, const std::string& secret_file) {
  constexpr std::string_view kPrefix = "whsec_";
  constexpr size_t kLeastSecretBytes = 24;
  const std::optional<Url> parsed = Url::parse(url);
  if (!parsed) {
    throw std::runtime_error(
        "--webhook takes an address such as https://app.example/hooks, with no user name");
  }
  std::ostringstream file;
  file << std::ifstream(secret_file).rdbuf();
  const std::string whole = file.str();
  std::string_view text = trimmed(whole);
  if (text.starts_with(kPrefix)) text.remove_prefix(kPrefix.size());
  Bytes secret(text.size() + 1);
  size_t length = 0;
  if (sodium_base642bin(secret.data(), secret.size(), text.data(), text.size(), "\r\n", &length,
                        nullptr, sodium_base64_VARIANT_ORIGINAL) != 0 ||
      length < kLeastSecretBytes) {
    throw std::runtime_error(
        "--webhook-secret-file must be readable, and hold at least 24 bytes in base64, as "
        "`openssl rand -base64 32` prints them");
  }
  secret.resize(length);
  return {*parsed, secret};
}

Webhook::Webhook(Receiver receiver, keeper::Service& service, keeper::Service::Tell tell)
    : receiver_(std::move(receiver)), service_(service), tell_(std::move(tell)) {}

void Webhook::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const auto batches = service_.read_activity();
    Json events = Json::array();
    const auto flush = [&] {
      if (events.empty()) return;
      send_until_taken(Json{{"events", events}}.dump(), stop);
      delivered_ += std::exchange(events, Json::array()).size();
    };
    for (const keeper::ActivityBatch& batch : batches) {
      for (const Activity& activity : batch.activities) {
        events.push_back(json_of(activity, service_.finalised()));
        if (events.size() == kMostEvents) flush();
      }
    }
    flush();
    if (stop.stop_requested()) return;
    service_.acknowledge_activity(batches);
    if (std::ranges::none_of(batches, &keeper::ActivityBatch::more_follow))
      sleep_unless_stopped(kLookEvery, stop);
  }
}

void Webhook::send(const std::string& body, const std::stop_token& stop) const {
  const std::string id = fmt::format(
      "msg_{:02x}", fmt::join(ByteView(real_suite().hash({}, bytes_of(body))).first(16), ""));
  const std::string time = std::to_string(unix_time() / 1s);
  const std::string signature = signature_of(receiver_.secret, id + '.' + time + '.' + body);
  const HttpRequest request{.url = receiver_.url,
                            .headers = {{"Content-Type", "application/json"},
                                        {"webhook-id", id},
                                        {"webhook-timestamp", time},
                                        {"webhook-signature", "v1," + signature}},
                            .body = body,
                            .patience = kAnswerWithin};
  const unsigned status = ask_site(request, stop).status;
  if (status / 100 != 2) throw std::runtime_error(fmt::format("it answers {}", status));
}

void Webhook::send_until_taken(const std::string& body, const std::stop_token& stop) {
  for (Duration wait = kFirstRetryAfter; !stop.stop_requested();
       wait = std::min(2 * wait, kLongestWait)) {
    try {
      send(body, stop);
      if (is_failing_.exchange(false)) tell_("the webhook's receiver takes events again");
      return;
    } catch (const std::runtime_error& error) {
      if (!stop.stop_requested() && !is_failing_.exchange(true))
        tell_(fmt::format("the webhook fails, and is tried again: {}", error.what()));
    }
    // From half of the wait to all of it, so that servers do not come back together.
    sleep_unless_stopped(wait / 2 + wait * random_secret()[0] / 512, stop);
  }
}

}  // namespace lanternhall
