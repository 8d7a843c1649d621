#include "console/json_view.h"

#include <fmt/format.h>

#include <cmath>

#include "json/signed_minutes.h"
#include "session/text.h"

namespace lanternhall {
namespace {

using Line = nlohmann::json;  // sorts its keys, so their order does not make a request differ

constexpr size_t kMaxIdBytes = 256;
constexpr int kMaxDepth = 16;

// JSON's grammar allows half of a surrogate pair, but that is no character.
std::string without_half_pairs(std::string_view text) {
  constexpr size_t kEscapeBytes = 6;
  const auto half_at = [&](size_t at, std::string_view second_digits) {
    return at + kEscapeBytes <= text.size() && text.substr(at, 2) == "\\u" &&
           std::tolower(static_cast<unsigned char>(text[at + 2])) == 'd' &&
           second_digits.find(text[at + 3]) != std::string_view::npos;
  };
  std::string whole(text);
  for (size_t at = text.find('\\'); at != std::string_view::npos; at = text.find('\\', at + 2)) {
    if (half_at(at, "89abAB") && half_at(at + kEscapeBytes, "cdefCDEF")) {
      at += kEscapeBytes;
    } else if (half_at(at, "89abcdefABCDEF")) {
      whole.replace(at + 2, 4, "fffd");
    }
  }
  return whole;
}

// A line with a fault is read as far as it can be, so that its refusal carries its id.
std::pair<Line, std::string_view> line_and_fault(std::string_view given) {
  if (given.find('\0') != std::string_view::npos) {  // the parser would take it for the end
    throw std::invalid_argument("the line is not valid JSON: it holds a NUL byte");
  }
  std::string_view fault;
  const std::string text = without_half_pairs(as_utf8(given));
  if (text != given) {
    fault = is_utf8(given) ? "the line holds half of a surrogate pair, such as a cut emoji"
                           : "the line is not valid JSON: it is not UTF-8";
  }
  const auto bound_depth = [&](int depth, Line::parse_event_t, const Line&) {
    if (depth > kMaxDepth) fault = "the line is nested too deeply";
    return depth <= kMaxDepth;
  };
  std::string why = "the line is not a JSON object";
  try {
    Line line = Line::parse(text, bound_depth);
    if (line.is_object()) return {std::move(line), fault};
  } catch (const Line::exception& error) {
    std::string_view cause = error.what();
    cause.remove_prefix(cause.find("] ") + 2);  // the library's own code for the error
    why = fmt::format("the line is not valid JSON: {}", cause.substr(0, cause.find("; last read")));
  }
  throw std::invalid_argument(fault.empty() ? why : std::string(fault));
}

bool comes_back_whole(const Line& id) {
  if (id.is_string()) return id.get_ref<const std::string&>().size() <= kMaxIdBytes;
  // The parser rounds what it cannot read as an integer of 64 bits.
  return id.is_number_float() ? std::abs(id.get<double>()) < 0x1p53 : id.is_number();
}

// As JSON text, which keeps 1 apart from "1".
std::optional<std::string> id_of(const Line& line) {
  const Line id = line.value("request", Line());
  if (id.is_null()) return std::nullopt;
  if (!comes_back_whole(id)) {
    throw std::invalid_argument(fmt::format(
        "'request' must be a 64-bit number or a string of up to {} bytes", kMaxIdBytes));
  }
  return id.dump();
}

std::string text_field(const Line& line, std::string_view name, bool optional = false) {
  const Line value = line.value(std::string(name), Line());
  if (value.is_string()) return value;
  if (value.is_null() && optional) return {};
  throw std::invalid_argument(
      fmt::format("'{}' {}", name, value.is_null() ? "is missing" : "must be a string"));
}

double loss_of(const Line& line) {
  const Line percent = line.value("loss_percent", Line());
  if (!percent.is_number() || percent < 0 || percent > 100) {
    throw std::invalid_argument("'loss_percent' must be a number from 0 to 100");
  }
  return percent.get<double>() / 100;
}

// A field that is left out keeps its value, and null restores the default.
template <class Whole, class Field, class Read>
void update(const Line& line, const char* name, Whole& whole, Field Whole::*field, Read read) {
  const auto value = line.find(name);
  if (value == line.end()) return;
  whole.*field = value->is_null() ? Whole{}.*field : read(*value, name);
}

auto whole_number_up_to(uint32_t most) {
  return [most](const Line& value, const char* name) {
    const double number = value.is_number() ? value.get<double>() : -1;
    if (number >= 0 && number <= most && number == std::floor(number)) {
      return static_cast<uint32_t>(number);
    }
    throw std::invalid_argument(
        fmt::format("'{}' must be a whole number from 0 to {}", name, most));
  };
}

std::vector<std::string> names_in(const Line& value, const char* name) {
  if (value.is_array() && std::all_of(value.begin(), value.end(), std::mem_fn(&Line::is_string))) {
    return value;
  }
  throw std::invalid_argument(fmt::format("'{}' must be a list of names", name));
}

bool flag_in(const Line& value, const char* name) {
  if (value.is_boolean()) return value;
  throw std::invalid_argument(fmt::format("'{}' must be true or false", name));
}

DataUse data_use_in(const Line& value, const char* name) {
  if (const auto use = data_use_named(value.is_string() ? value.get<std::string>() : ""))
    return *use;
  throw std::invalid_argument(fmt::format("'{}' must be normal, saver, sound or none", name));
}

Watching watching_of(const Line& line, Watching watching) {
  update(line, "tiles", watching, &Watching::tiles, whole_number_up_to(kMaxTiles));
  update(line, "pin", watching, &Watching::pins, names_in);
  update(line, "max_kbps", watching, &Watching::max_kbps, whole_number_up_to(UINT32_MAX));
  update(line, "data", watching, &Watching::data, data_use_in);
  update(line, "stage_height", watching, &Watching::stage_height, whole_number_up_to(UINT16_MAX));
  update(line, "tile_height", watching, &Watching::tile_height, whole_number_up_to(UINT16_MAX));
  return watching;
}

// Many serialisers write null for a field that was not set, so that switches nothing.
Devices devices_of(const Line& line, Devices devices) {
  bool any = false;
  for (const auto& [name, device] :
       {std::pair("microphone", &Devices::microphone), std::pair("camera", &Devices::camera),
        std::pair("screen", &Devices::screen)}) {
    const Line value = line.value(name, Line());
    if (value.is_null()) continue;
    devices.*device = flag_in(value, name);
    any = true;
  }
  if (!any) throw std::invalid_argument("'devices' takes 'microphone', 'camera' or 'screen'");
  return devices;
}

// A field can make another request of these two.
const Verb* verb_of(const Line& line, std::string_view name) {
  if (name == "hand") {
    const Line raised = line.value("raised", Line());
    if (!raised.is_null() && !flag_in(raised, "raised")) return find_verb("lower_hand");
    if (!text_field(line, "target", true).empty())
      throw std::invalid_argument("another's hand can only be lowered, with 'raised': false");
  }
  const Line tracks = line.value("tracks", Line());
  if (name == "unmute" && !tracks.is_null())
    throw std::invalid_argument(
        "'unmute' takes no 'tracks': only its owner can switch a microphone on");
  if (name == "mute" && !tracks.is_null()) {
    if (tracks == Line::array({"microphone"})) return find_verb("mute_microphone");
    throw std::invalid_argument(R"('tracks' must be ["microphone"], or left out for all media)");
  }
  return find_verb(name);
}

// Its sender would take a line for private, or an order for narrower than it is.
void refuse_stray_addressee(const Line& line, std::string_view name, const Verb& verb) {
  for (const std::string_view field : {"to", "target"}) {
    if (field == verb.argument || line.value(field, Line()).is_null()) continue;
    if (verb.kind == RequestKind::kMessage && field == "target") continue;
    if (verb.kind == RequestKind::kMessage)
      throw std::invalid_argument("a private 'message' takes 'target', not 'to'");
    if (has_text(verb.kind)) {
      throw std::invalid_argument(
          fmt::format("'{}' goes to everyone, and takes no '{}'", name, field));
    }
    if (verb.kind == RequestKind::kReopen) {
      throw std::invalid_argument(
          fmt::format("'{}' falls on everyone, and takes no {}", name, field));
    }
    if (!verb.argument.empty()) {
      throw std::invalid_argument(
          fmt::format("'{}' takes '{}', not '{}'", name, verb.argument, field));
    }
    if (field == "to") throw std::invalid_argument(fmt::format("'{}' takes no 'to'", name));
  }
}

std::string motion_in(const Line& line) {
  std::vector<std::string> lines{text_field(line, "question")};
  if (const Line choices = line.value("choices", Line()); !choices.is_null()) {
    if (choices.empty()) throw std::invalid_argument("'choices' is empty");
    std::ranges::copy(names_in(choices, "choices"), std::back_inserter(lines));
  }
  if (std::ranges::any_of(lines, [](auto& one) { return one.find('\n') != std::string::npos; }))
    throw std::invalid_argument("the question and each choice must be one line");
  return fmt::to_string(fmt::join(lines, "\n"));
}

// Those beside its argument.
void take_further_fields(const Line& line, Request& request) {
  request.account = text_field(line, "account", true);
  if (request.kind == RequestKind::kVote) {
    const Line vote = line.value("vote", Line());
    if (!vote.is_number_unsigned())
      throw std::invalid_argument("'vote' must be the index of the event that opened it");
    request.vote = vote;
  }
  if (request.kind != RequestKind::kMessage) return;
  // It would go to everyone.
  if (!request.account.empty() ||
      (line.contains("target") && trimmed(text_field(line, "target")).empty()))
    throw std::invalid_argument("a private 'message' takes a member's name as its 'target'");
  request.target = text_field(line, "target", true);
  if (const Line life = line.value("life_ms", Line()); !life.is_null())
    request.lifetime = 1ms * whole_number_up_to(kLongestMessageLife / 1ms)(life, "life_ms");
}

std::string argument_of(const Line& line, const Verb& verb) {
  // The session refuses a target where none can be.
  if (verb.argument.empty()) return text_field(line, "target", true);
  if (verb.kind == RequestKind::kOpenVote) return motion_in(line);
  if (verb.kind != RequestKind::kReopen) {
    const bool has_account =
        verb.argument == "target" && !text_field(line, "account", true).empty();
    return text_field(line, verb.argument, verb.argument_optional || has_account);
  }
  const Line force = line.value("force", Line());
  return std::string(!force.is_null() && flag_in(force, "force") ? kForce : "");
}

Json id_value(const std::optional<std::string>& id) { return id ? Json::parse(*id) : Json(); }

}  // namespace

JsonView::JsonView(NativeSession& native, Output& out, Output& log,
                   std::optional<Resumption> resumption)
    : native_(native),
      out_(out),
      log_(log),
      lines_([this](std::optional<std::string_view> line) {
        if (line) return on_line(trimmed(*line));
        reject(fmt::format("the line is too long: the limit is {} bytes",
                           LineSplitter::kMaxLineBytes));
      }),
      resumption_(std::move(resumption)),
      readers_index_(resumption_ ? resumption_->after : 0) {}

void JsonView::on_line(std::string_view text) {
  if (text.empty()) return;
  Line line;
  std::string_view fault;
  std::optional<std::string> id;
  try {
    std::tie(line, fault) = line_and_fault(text);
    id = id_of(line);
  } catch (const std::invalid_argument& error) {
    return reject(error.what());
  }
  // Many programs count their requests from the start in each run, and those are no retries.
  if ((id == "0" || id == "1") && !std::exchange(counts_anew_, true))
    session_.begin_series(boot_time());
  if (!fault.empty()) {
    const std::string why(fault);
    const bool id_is_whole = id && id->find("\ufffd") == std::string::npos;
    return id_is_whole ? print(json_of(Refused{0, why}, id_value(id))) : reject(why);
  }

  // These three are answered by their events, and asking twice does no harm.
  const Line verb = line.value("do", Line());
  if (verb == "leave") return session_.leave(boot_time());
  if (verb == "sleep") return session_.prepare_to_sleep(boot_time());
  if (verb == "stats") {
    Json stats = json_of(session_.peer().stats(), session_.peer().state(), session_.figures());
    if (id) stats["request"] = id_value(id);
    return print(stats);
  }

  const size_t content = std::hash<Line>{}(line);
  if (const RequestBook::Fate* fate = id ? book_.find(*id, content) : nullptr) {
    // A repeat of a request that is still open shares the one answer to come.
    if (*fate)
      std::visit([&](const auto& answer) { print(json_of(answer, id_value(id))); }, **fate);
    return;
  }
  const RequestId number = book_.open(id, content);
  try {
    carry_out(line, number);
  } catch (const std::invalid_argument& error) {
    id ? show(Refused{number, error.what()}) : reject(error.what());
  }
}

void JsonView::carry_out(const Line& line, RequestId number) {
  const std::string name = text_field(line, "do");
  const bool has_id = !line.value("request", Line()).is_null();
  if (const Verb* verb = verb_of(line, name)) {
    refuse_stray_addressee(line, name, *verb);
    Request request = request_for(*verb, number, argument_of(line, *verb));
    take_further_fields(line, request);
    if (has_id) request.token = session_.token_for(line.dump(), line["request"].is_number());
    request.may_be_retry = has_id && !(counts_anew_ && line["request"].is_number());
    return session_.submit(boot_time(), std::move(request));
  }
  if (name == "network_changed") {
    native_.network_changed();
  } else if (name == "moderator_link") {
    const std::string link = session_.moderator_link();
    if (link.empty()) throw std::invalid_argument(session_.why_no_moderator_link());
    print({{"event", "moderator_link"}, {"link", link}});
  } else if (name == "impair") {
    native_.impair(loss_of(line));
  } else if (name == "watch") {
    const std::string why = session_.watch(boot_time(), watching_of(line, session_.watching()));
    if (!why.empty()) throw std::invalid_argument(why);
  } else if (name == "devices") {
    return session_.set_devices(boot_time(), devices_of(line, session_.devices()),
                                has_id ? std::optional(number) : std::nullopt);
  } else if (name == "keyframe") {
    if (!session_.request_keyframe(boot_time(), trimmed(text_field(line, "target")))) {
      throw std::invalid_argument("nobody of that name sends video");
    }
  } else {
    throw std::invalid_argument(
        fmt::format("unknown request '{}' in 'do'", name.substr(0, kMaxNameBytes)));
  }
  if (has_id) show(Acked{number});
}

void JsonView::reject(const std::string& why) {
  print({{"event", "error"}, {"why", why}});
  log_.write(log_line(why));
}

void JsonView::on_ready(const Addresses& addresses) {
  native_.when_link_is_known([this] { show_link(); });
  Json line{{"event", "ready"},
            {"name", session_.name()},
            {"invite", to_string(session_.invite())},
            {"state_dir", native_.state_dir().native()}};
  if (const std::string call = call_id_of(session_.invite()); !call.empty()) line["call"] = call;
  if (const auto council = session_.peer().stats().council) line["council"] = word_for(*council);
  for (const auto& [port, each] : addresses) {
    line[port] = to_string(each.front());
    if (each.size() == 1) continue;
    for (const Address& address : each) line[port + "_layers"].push_back(to_string(address));
  }
  print(line);
}

void JsonView::on_event(const Event& event) {
  std::visit([this](const auto& each) { show(each); }, event);
}

// The peer itself goes through the log only from its snapshot on.
void JsonView::show_stored(uint64_t before) {
  if (!resumption_) return;
  uint64_t reached = 0;
  for (Json& line : std::exchange(resumption_->stored, {})) {
    if (line.contains("unconfirmed")) return;
    if (is_deletion(line)) {
      // It has no index, so the reader may lack it unless it has a later event.
      if (reached >= resumption_->after) print(line);
      resumption_->deleted_through = line["through"];
      continue;
    }
    const bool is_gap = line.contains("first");
    reached = line[is_gap ? "last" : "index"];
    const uint64_t last = std::min(reached, before - 1);
    if (line[is_gap ? "first" : "index"] >= before) return;
    if (last <= readers_index_) continue;
    if (is_gap) {
      line["first"] = std::max(line["first"].get<uint64_t>(), readers_index_ + 1);
      line["last"] = last;
    }
    readers_index_ = last;
    print(line);
  }
}

// A reader that names an index is told of every later one, even of those that a new identity may
// not have.
void JsonView::show_gap(uint64_t before) {
  if (resumption_ && readers_index_ != 0 && before > readers_index_ + 1)
    print(json_of(Forgotten{readers_index_ + 1, before - 1}));
}

void JsonView::show(const Applied& event) {
  show_stored(event.index);
  if (event.index <= readers_index_) return;
  show_gap(event.index);
  if (resumption_) readers_index_ = event.index;
  print(json_of(event));
}

void JsonView::show(Forgotten event) {
  show_stored(event.first);
  if (readers_index_ != 0 && event.last <= readers_index_) return;
  show_gap(event.first);
  event.first = std::max(event.first, readers_index_ + 1);
  if (resumption_) readers_index_ = event.last;
  print(json_of(event));
}

// The stored lines come first, or the reader would keep those that this deletes.
void JsonView::show(const ChatDeleted& event) {
  show_stored(UINT64_MAX);
  if (!resumption_ || event.through > resumption_->deleted_through) print(json_of(event));
}

void JsonView::show(const StateChanged& event) {
  if (event.state == PeerState::kConnected && resumption_) {
    show_stored(UINT64_MAX);
    resumption_.reset();
    print({{"event", "live"}, {"index", readers_index_}});
  }
  print(json_of(event));
}

void JsonView::show(const Acked& event) {
  print(json_of(event, id_value(book_.close(event.request, event))));
  out_.note_answer();
}

void JsonView::show(const Refused& event) {
  print(json_of(event, id_value(book_.close(event.request, event))));
  out_.note_answer();
}

void JsonView::show(const InviteReplaced& /*event*/) {
  print({{"event", "invite"}, {"invite", to_string(session_.invite())}});
  show_link();
}

void JsonView::show_link() {
  const std::string link = native_.meeting_link();
  if (!link.empty()) print({{"event", "link"}, {"link", link}});
}

void JsonView::show(const HistoryBegan& event) {
  print({{"event", "history"}, {"id", session_.id_of(event)}});
}

void JsonView::on_sdp(const std::string& speaker, VideoTrack track,
                      const std::filesystem::path& file) {
  const char* event = track == VideoTrack::kScreen ? "screen_sdp" : "sdp";
  print({{"event", event}, {"name", speaker}, {"path", file.native()}});
}

void JsonView::on_warning(const std::string& text) {
  print({{"event", "warning"}, {"why", text}});
  log_.write(log_line(text));
}

void JsonView::on_ready_to_sleep() { print({{"event", "ready_to_sleep"}}); }

}  // namespace lanternhall
