#include "meet/media/gateway.h"

#include <algorithm>
#include <array>
#include <utility>

namespace meet {
namespace {

using lanternhall::CallEvent;
using lanternhall::Track;

constexpr size_t kCameraSizes = 3;
constexpr size_t kScreenLine = 1 + kCameraSizes;
constexpr std::array kTracksOfPlace{Track::kAudio, Track::kVideo, Track::kScreen};
constexpr size_t kLinesPerPlace = kTracksOfPlace.size();
constexpr size_t kMaxPacketBytes = 1500;
// The longest that a browser keeps a frame before it shows it.
constexpr std::chrono::seconds kPlayedOutAfter{10};

bool is_screen(size_t line) { return kTracksOfPlace[line % kLinesPerPlace] == Track::kScreen; }

std::vector<Line> expect_lines(const Description& offer, size_t count, bool page_sends) {
  std::vector<Line> lines = lines_of(offer);
  if (lines.size() != count || std::ranges::count(lines, !page_sends, &Line::page_sends) > 0) {
    throw std::invalid_argument("the offer does not have the lines of this link");
  }
  return lines;
}

}  // namespace

Gateway::Gateway(lanternhall::Call& call) : call_(call) { call_.set_camera_layers(kCameraSizes); }

std::string Gateway::connect_sender(const std::string& offer) {
  const Description parsed = parse_offer(offer);
  std::vector<Line> lines = expect_lines(parsed, kScreenLine + 1, true);
  call_.declare_extensions(Track::kAudio, lines.front().extensions);
  auto link = std::make_unique<PageLink>(
      parsed, std::move(lines),
      PageLink::Handlers{.on_rtp = [this](size_t line, auto packet) { on_rtp(line, packet); }});
  const std::lock_guard lock(links_mutex_);
  sender_.swap(link);
  return sender_->answer();
}

std::string Gateway::connect_bank(size_t bank, const std::string& offer) {
  if (bank >= kMaxBanks) throw std::invalid_argument("there is no such bank");
  const Description parsed = parse_offer(offer);
  std::vector<Line> lines = expect_lines(parsed, kPlacesPerBank * kLinesPerPlace, false);
  call_.accept_extensions(lines[1].extensions);  // one browser gives all its video the same ids
  for (size_t index = 0; index < lines.size(); ++index) {
    lines[index].ssrc = index + 2;  // a browser that only receives reports as 1
    lines[index].stream =
        (is_screen(index) ? "screen" : "place") + std::to_string(index / kLinesPerPlace);
  }
  const auto ask_for_keyframe = [this, bank](size_t line) {
    call_.request_keyframe(holder_of(bank, line));
  };
  const auto start_picture = [this, bank, ask_for_keyframe](size_t line) {
    ask_for_keyframe(line);
    if (is_screen(line)) call_.replay_screen(holder_of(bank, line));
  };
  Bank made;
  for (size_t index = 0; index < lines.size(); ++index) {
    made.splicers.emplace_back(kTracksOfPlace[index % kLinesPerPlace], lines[index].ssrc,
                               lines[index].payload_types);
  }
  made.link = std::make_unique<PageLink>(
      parsed, std::move(lines),
      PageLink::Handlers{.on_keyframe_wanted = ask_for_keyframe, .on_line_opened = start_picture});
  const std::lock_guard lock(links_mutex_);
  std::swap(banks_[bank], made);
  return banks_[bank].link->answer();
}

std::string Gateway::holder_of(size_t bank, size_t line) {
  const size_t place = bank * kPlacesPerBank + line / kLinesPerPlace;
  const std::lock_guard lock(places_mutex_);
  return place < places_.size() ? places_[place] : "";
}

std::vector<std::string> Gateway::broken_links() {
  std::vector<std::string> sessions;
  const std::lock_guard lock(links_mutex_);
  if (sender_ && sender_->broken()) sessions.push_back(sender_->session());
  for (const Bank& bank : banks_) {
    if (bank.link && bank.link->broken()) sessions.push_back(bank.link->session());
  }
  return sessions;
}

std::vector<std::string> Gateway::place(const std::vector<std::string>& others) {
  const std::lock_guard lock(places_mutex_);
  const Clock::time_point now = Clock::now();
  for (size_t place = 0; place < places_.size(); ++place) {
    if (places_[place].empty() || std::ranges::count(others, places_[place]) > 0) continue;
    places_[place].clear();
    freed_at_[place] = now;
  }
  for (const std::string& name : others) {
    if (std::ranges::count(places_, name) > 0) continue;
    const size_t place = free_place(now);
    places_[place] = name;
    freed_at_[place] = Clock::time_point::max();
  }
  return places_;
}

// A leaver's place rests until the page has played it out, or that would go under another name.
size_t Gateway::free_place(Clock::time_point now) {
  const auto longest_free = std::ranges::min_element(freed_at_);
  const bool last_resort = places_.size() + 1 == kMaxBanks * kPlacesPerBank;
  if (longest_free != freed_at_.end() && (last_resort || *longest_free < now - kPlayedOutAfter)) {
    return longest_free - freed_at_.begin();
  }
  places_.emplace_back();
  freed_at_.emplace_back();
  return places_.size() - 1;
}

void Gateway::on_rtp(size_t line, std::span<const uint8_t> packet) {
  if (packet.size() > kMaxPacketBytes) return;
  if (line == 0 || line == kScreenLine) {
    call_.send_rtp(line == 0 ? Track::kAudio : Track::kScreen, packet);
  } else {
    call_.send_camera_rtp(line - 1, packet);
  }
}

void Gateway::on_event(CallEvent& event) {
  using Type = CallEvent::Type;
  const std::lock_guard lock(links_mutex_);
  if (event.type == Type::kAudio) play(event, 0);
  if (event.type == Type::kVideo) play(event, 1);
  if (event.type == Type::kScreen) play(event, 2);
  if (!sender_) return;
  if (event.type == Type::kKeyframeWanted) sender_->request_keyframe(1 + event.index);
  if (event.type == Type::kScreenKeyframeWanted) sender_->request_keyframe(kScreenLine);
}

void Gateway::play(CallEvent& event, size_t track) {
  const std::lock_guard lock(places_mutex_);
  const size_t place = std::ranges::find(places_, event.name) - places_.begin();
  if (place == places_.size()) return;
  Bank& bank = banks_.at(place / kPlacesPerBank);
  if (!bank.link) return;
  const size_t index = place % kPlacesPerBank * kLinesPerPlace + track;
  bank.splicers[index].splice(event, [&](auto packet) { bank.link->send(index, packet); });
}

}  // namespace meet
