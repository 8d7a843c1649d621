#include "room/message.h"

#include <array>
#include <charconv>
#include <nlohmann/json.hpp>
#include <set>

#include "core/base/data_use.h"
#include "core/boundary/deletion_scope.h"

namespace lanternhall::room {
namespace {

using nlohmann::json;

constexpr std::array<std::pair<std::string_view, Action>, 10> kOrders{
    {{"mute", Action::kMute},
     {"unmute", Action::kUnmute},
     {"kick", Action::kKick},
     {"promote", Action::kPromote},
     {"demote", Action::kDemote},
     {"give_floor", Action::kGiveFloor},
     {"take_floor", Action::kTakeFloor},
     {"mute_microphone", Action::kMuteMicrophone},
     {"admit", Action::kAdmit},
     {"turn_away", Action::kTurnAway}}};
// Each with the field that holds its argument, if it takes one.
constexpr std::array<std::tuple<std::string_view, Action, const char*>, 15> kByName{
    {{"transfer_host", Action::kTransferHost, "target"},
     {"move", Action::kMove, "target"},
     {"unban", Action::kUnban, "target"},
     {"lower_hand", Action::kLowerHand, "target"},
     {"door", Action::kDoor, "to"},
     {"who_may_chat", Action::kWhoMayChat, "to"},
     {"who_may_share", Action::kWhoMayShare, "to"},
     {"who_may_speak", Action::kWhoMaySpeak, "to"},
     {"who_may_record", Action::kWhoMayRecord, "to"},
     {"title", Action::kSetTitle, "text"},
     {"close_vote", Action::kCloseVote, nullptr},
     {"raise_hand", Action::kRaiseHand, nullptr},
     {"mute_all", Action::kMuteAll, nullptr},
     {"replace_invite", Action::kReplaceInvite, nullptr},
     {"end", Action::kEnd, nullptr}}};
constexpr int kMinutesADay = 24 * 60;
constexpr std::array<std::pair<std::string_view, Track>, 3> kSwitches{
    {{"microphone", Track::kAudio}, {"camera", Track::kVideo}, {"screen", Track::kScreen}}};

// Reads an object's fields. The library throws at one that is missing or of another type, and
// nothing can be caught in a browser. This gives an empty value, and is then no longer good().
class Fields {
 public:
  explicit Fields(const json& object) : object_(object) {}

  bool good() const { return good_; }
  // Its sender would take a line for private, or an order for narrower than it is.
  bool has_stray_addressee() const {
    return std::ranges::any_of(std::array{"target", "to", "account"}, [this](const char* key) {
      const auto field = object_.find(key);
      if (field == object_.end() || field->is_null() || read_.contains(key)) return false;
      return !field->is_string() || !field->get_ref<const std::string&>().empty();
    });
  }
  bool has(const char* key) const { return object_.contains(key); }

  std::string text(const char* key) { return read<std::string>(key, &json::is_string); }
  bool flag(const char* key) { return read<bool>(key, &json::is_boolean); }
  uint64_t number(const char* key, uint64_t most = UINT64_MAX) {
    const auto value = read<uint64_t>(key, &json::is_number_unsigned);
    good_ &= value <= most;
    return value;
  }
  int within(const char* key, int bound) {
    const auto value = read<int64_t>(key, &json::is_number_integer);
    good_ &= -bound <= value && value <= bound;
    return static_cast<int>(value);
  }
  std::vector<std::string> texts(const char* key) {
    const auto list = object_.find(key);
    good_ &= list != object_.end() && list->is_array() &&
             std::all_of(list->begin(), list->end(), std::mem_fn(&json::is_string));
    return good_ ? list->get<std::vector<std::string>>() : std::vector<std::string>{};
  }
  // As text, since JavaScript's numbers cannot hold 64 bits. 0 if there is none.
  uint64_t id(const char* key) {
    if (!has(key)) return 0;
    const std::string digits = text(key);
    uint64_t value = 0;
    const auto [end, error] =
        std::from_chars(digits.data(), digits.data() + digits.size(), value, 16);
    good_ &= error == std::errc() && end == digits.data() + digits.size();
    return value;
  }
  std::string motion() {
    std::string lines = text("question");
    const std::vector<std::string> choices = texts("choices");
    for (const std::string& choice : choices) lines += '\n' + choice;
    good_ &= std::ranges::count(lines, '\n') == std::ssize(choices);
    return lines;
  }
  SendMessage message() {
    SendMessage message{.body = text("body"), .life_ms = number("life_ms", UINT32_MAX)};
    if (!has("target") && !has("id")) return message;
    message.to = {.name = text("target"), .id = id("id")};
    good_ &= !message.to.name.empty();  // or it would go to everyone
    return message;
  }

 private:
  template <class Value>
  Value read(const char* key, bool (json::*has_type)() const) {
    read_.insert(key);
    const auto field = object_.find(key);
    good_ &= field != object_.end() && ((*field).*has_type)();
    return good_ ? field->get<Value>() : Value{};
  }

  const json& object_;
  std::set<std::string_view> read_;
  bool good_ = true;
};

std::optional<PageRequest> request_in(Fields& fields) {
  const std::string verb = fields.text("do");
  for (const auto& [word, action] : kOrders) {
    if (verb == word) return Order{action, {.name = fields.text("target"), .id = fields.id("id")}};
  }
  for (const auto& [word, track] : kSwitches) {
    if (verb == word)
      return Switch{track, fields.flag("on"), fields.has("sound") && fields.flag("sound")};
  }
  for (const auto& [word, action, field] : kByName) {
    if (verb == word) return ByName{action, field != nullptr ? fields.text(field) : ""};
  }
  if (verb == "reopen")
    return ByName{Action::kReopen, fields.has("force") && fields.flag("force") ? "force" : ""};
  if (verb == "post") return ByName{Action::kPost, fields.text("body")};
  if (verb == "chat") return Chat{fields.text("text")};
  if (verb == "open_vote") return ByName{Action::kOpenVote, fields.motion()};
  if (verb == "vote") return CastBallot{fields.number("vote"), fields.text("choice")};
  if (verb == "message") return fields.message();
  if (verb == "doubt") return DoubtedChat{fields.text("text"), fields.number("after")};
  if (verb == "delete_chat" || verb == "delete_all_chat") {
    return DeleteChat{verb == "delete_chat" ? std::string(kOnlyThisMeeting) : "",
                      fields.has("shown") ? fields.number("shown") : UINT64_MAX};
  }
  if (verb == "react") return React{fields.text("with")};
  if (verb == "record") return Record{fields.flag("on")};
  if (verb == "quality") return ShowQuality{fields.flag("on")};
  if (verb == "save")
    return Save{fields.text("what"), fields.has("meeting") ? fields.number("meeting") : 0,
                fields.has("shown") ? fields.number("shown") : 0};
  if (verb == "clock")
    return SetClock{fields.number("unix_ms"), fields.within("utc_offset_minutes", kMinutesADay)};
  if (verb == "leave") return Leave{};
  if (verb != "watch") return std::nullopt;
  const auto tiles = static_cast<uint32_t>(fields.number("tiles", UINT32_MAX));
  Watch watch{{.tiles = tiles, .pins = fields.texts("best")}, fields.texts("pins")};
  if (fields.has("page")) watch.options.page = fields.texts("page");
  for (const auto& [key, height] : {std::pair("stage_height", &watch.options.stage_height),
                                    std::pair("tile_height", &watch.options.tile_height)}) {
    if (fields.has(key)) *height = static_cast<uint32_t>(fields.number(key, UINT16_MAX));
  }
  const auto use = fields.has("data") ? data_use_named(fields.text("data")) : DataUse::kNormal;
  if (!use) return std::nullopt;
  watch.options.data = static_cast<DataMode>(*use);
  return watch;
}

}  // namespace

PageMessage parse_message(std::string_view text) {
  if (text.size() > kMaxMessageBytes) return {};
  const json message = json::parse(text, nullptr, /*allow_exceptions=*/false);
  const uint64_t number = Fields(message).number("number");
  const auto body = message.find("request");
  if (number == 0 || body == message.end()) return {number};
  Fields fields(*body);
  std::optional<PageRequest> request = request_in(fields);
  return {number,
          fields.good() && !fields.has_stray_addressee() ? std::move(request) : std::nullopt};
}

}  // namespace lanternhall::room
