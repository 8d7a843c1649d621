#include "demo/call/call.h"

#include <fmt/format.h>

namespace lanternhall::demo {
namespace {

constexpr const char* kAnyLoopbackPort = "127.0.0.1:0";
constexpr Duration kStartPatience = 30s;
constexpr Duration kStatsInterval = 250ms;
constexpr Duration kWaitStep = 10ms;
constexpr Duration kHeardLately = 150ms;

constexpr std::array kRegions{"north", "south", "west"};
constexpr const char* kCreator = "ada";
constexpr std::array kCableGuests{"bo", "cy", "dee", "eli", "fay", "gus", "hal"};
constexpr std::array kPhoneGuests{"ivy", "jo", "kit", "lou"};

Member& named(std::list<Member>& members, std::string_view name) {
  const auto found = std::ranges::find_if(
      members, [&](const Member& member) { return member.record.name == name; });
  LANTERNHALL_REQUIRE(found != members.end());
  return *found;
}

bool has_seen_join(const Records& records, const std::string& name) {
  return std::ranges::any_of(records, [&](const Record* record) {
    return std::ranges::any_of(record->applied,
                               [&](const Json& event) { return event.at("from") == name; });
  });
}

Json impairment(int loss_percent) { return {{"do", "impair"}, {"loss_percent", loss_percent}}; }

}  // namespace

Call::TemporaryFolder::TemporaryFolder() {
  std::string pattern = std::filesystem::temp_directory_path() / "lanternhall-demo-XXXXXX";
  checked(mkdtemp(pattern.data()) == nullptr ? -1 : 0, "cannot create a temporary folder");
  path = pattern;
}

Call::TemporaryFolder::~TemporaryFolder() {
  std::error_code ignored;
  std::filesystem::remove_all(path, ignored);
}

Call::Call()
    : signals_(loop_, [] { throw Interrupted(); }),
      microphone_(buffers_, parse_address(kAnyLoopbackPort), [](const Address&, ByteView) {}),
      floor_(loop_.now(), [this](const SentPacket& packet) { speak(packet); }),
      capture_(loop_, [this] { capture(); }),
      poll_stats_(loop_, [this] {
        for (const Member& member : members_) send(member.record.name, {{"do", "stats"}});
        poll_stats_.set(loop_.now() + kStatsInterval);
      }) {}

void Call::open() {
  // What its peers keep outside their state folders goes with those.
  setenv("XDG_STATE_HOME", folder_.path.c_str(), 1);
  const auto address = std::make_shared<std::string>();
  rendezvous_.emplace(
      loop_, std::vector<std::string>{"rendezvous", "--json", "--listen", kAnyLoopbackPort},
      folder_.path / "rendezvous.log",
      [address](const Json& event) { *address = event.value("address", *address); });
  require([&] { return !address->empty(); }, "the rendezvous did not start");

  const Record& creator = add(kCreator, kCable, {"start", "--rendezvous", *address}).record;
  require([&] { return creator.hosts(); }, "the call did not start");
  for (const char* name : kCableGuests) add(name, kCable, {"join", invite_});
  for (const char* name : kPhoneGuests) speaker_ = &add(name, kPhone, {"join", invite_});
  capture_due_ = loop_.now();
  capture();
  poll_stats_.set(loop_.now());
  require([this] { return settled(); }, "not everyone joined and heard the speaker");
}

const Record& Call::add_fibre_peer() {
  const auto next_name = [this] {
    return ++fibre_peers_ == 1 ? "fibre" : fmt::format("fibre{}", fibre_peers_);
  };
  std::string name = next_name();
  while (has_seen_join(records(), name)) name = next_name();  // a visitor may have taken it
  return add(name, kFibre, {"join", invite_}).record;
}

Member& Call::add(const std::string& name, Access access, std::vector<std::string> arguments) {
  Member& member = members_.emplace_back();
  member.record.name = name;
  member.access = access;
  member.region = kRegions[members_.size() % kRegions.size()];
  const UdpSocket& out =
      member.media_out.emplace(buffers_, parse_address(kAnyLoopbackPort),
                               [this, &member](const Address&, ByteView datagram) {
                                 member.record.reception.add(floor_, datagram, loop_.now());
                               });
  const std::map<std::string, std::string> options{
      {"--name", name},
      {"--region", member.region},
      {"--state-dir", folder_.path / name},
      {"--uplink-kbps", std::to_string(access.uplink_kbps)},
      {"--max-children", std::to_string(access.max_children)},
      {"--listen", kAnyLoopbackPort},
      {"--audio-in", kAnyLoopbackPort},
      {"--video-in", kAnyLoopbackPort},
      {"--audio-out", lanternhall::to_string(out.address())},
      {"--video-out", lanternhall::to_string(out.address())}};
  arguments.emplace_back("--json");
  for (const auto& [option, value] : options) arguments.insert(arguments.end(), {option, value});
  member.process.emplace(loop_, std::move(arguments), folder_.path / (name + ".log"),
                         [this, &member](const Json& event) { on_event(member, event); });
  if (loss_percent_ > 0) send(name, impairment(loss_percent_));
  return member;
}

void Call::on_event(Member& member, const Json& event) {
  member.record.add(event, loop_.now());
  if (event.at("event") == "ready") {
    if (invite_.empty()) invite_ = event.at("invite");
    member.audio_in = parse_address(event.at("audio_in").get<std::string>());
    member.video_in = parse_address(event.at("video_in").get<std::string>());
  } else if (event.at("event") == "keyframe_wanted") {
    floor_.force_keyframe();
  }
}

void Call::capture() {
  longest_stall_ = std::max(longest_stall_, loop_.now() - capture_due_);
  capture_due_ = floor_.capture(loop_.now());
  capture_.set(capture_due_);
}

void Call::speak(const SentPacket& packet) {
  if (speaker_ == nullptr || speaker_->audio_in.port == 0) return;
  const bool audio = packet.kind == MediaKind::kAudio;
  microphone_.send(audio ? speaker_->audio_in : speaker_->video_in, packet.datagram);
}

void Call::kill(std::string_view name) {
  Member& victim = named(members_, name);
  victim.process.reset();
  victim.media_out.reset();
  victim.record.alive = false;
  if (speaker_ != &victim) return;
  const auto heir = std::ranges::find_if(members_, [](const Member& m) { return m.record.alive; });
  speaker_ = heir == members_.end() ? nullptr : &*heir;
  floor_.force_keyframe();
}

void Call::signal(std::string_view name, int number) {
  if (const auto& process = named(members_, name).process) process->signal(number);
}

void Call::set_loss(int percent) {
  loss_percent_ = percent;
  for (const Member& member : members_) send(member.record.name, impairment(percent));
}

void Call::chat(std::string_view from) {
  const std::string text = fmt::format("chat {}", ++requests_);
  named(members_, from).record.chats.push_back(text);
  send(from, {{"do", "chat"}, {"request", text}, {"text", text}});
}

std::string Call::move(std::string_view name, std::string_view to) {
  std::string request = fmt::format("move {}", ++requests_);
  send(name, {{"do", "move"}, {"request", request}, {"to", to}});
  return request;
}

void Call::send(std::string_view name, const Json& request) {
  if (auto& process = named(members_, name).process) process->send(request);
}

void Call::wait(Duration duration) {
  Timer end(loop_, [this] { loop_.stop(); });
  end.set(boot_time() + duration);
  loop_.run();
}

bool Call::wait_until(const std::function<bool()>& done, Duration patience) {
  for (const Time end = boot_time() + patience; !done(); wait(kWaitStep)) {
    if (loop_.now() >= end) return false;
  }
  return true;
}

void Call::require(const std::function<bool()>& done, std::string_view what) {
  if (!wait_until(done, kStartPatience)) throw std::runtime_error(std::string(what));
}

bool Call::settled() const {
  const Records all = records();
  const Record* host = find_host(all);
  return host != nullptr && std::ranges::all_of(all, [&](const Record* record) {
           if (!record->alive) return true;
           const bool heard = loop_.now() - record->reception.last_heard() < kHeardLately;
           return record->state == "connected" && (heard || record == speaker()) &&
                  (record == host || is_below(all, *record, host->name));
         });
}

Records Call::records() const {
  Records all;
  for (const Member& member : members_) all.push_back(&member.record);
  return all;
}

const Record* Call::speaker() const { return speaker_ == nullptr ? nullptr : &speaker_->record; }

}  // namespace lanternhall::demo
