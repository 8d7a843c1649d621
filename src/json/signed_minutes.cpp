#include "json/signed_minutes.h"

#include <fmt/format.h>

#include "core/crypto/spelling.h"
#include "core/keeper/wire/encoding.h"
#include "core/log/replay.h"
#include "core/log/replica/access_list.h"
#include "json/logged_meetings.h"
#include "session/text.h"

namespace lanternhall {
namespace {

// Its keys are sorted, so that a tool which reorders or respaces a line changes nothing.
using Line = nlohmann::json;

constexpr int kMostDepth = 4;
// Of the digest after each line, the signature's line has this many bytes. They prove nothing, and
// only tell which line was changed.
constexpr size_t kMarkBytes = 3;

std::string text_in(const Line& line, const char* key) {
  const auto field = line.find(key);
  return field != line.end() && field->is_string() ? field->get<std::string>() : "";
}

uint64_t number_in(const Line& line, const char* key) {
  const auto field = line.find(key);
  return field != line.end() && field->is_number_unsigned() ? field->get<uint64_t>() : 0;
}

// An empty line unless every reader of JSON would read the text alike. Some take the first of a
// repeated key and some the last, and this parser stops at a NUL while a terminal goes on.
Line parsed(std::string_view text) {
  bool is_plain = text.find('\0') == std::string_view::npos;
  std::vector<std::set<std::string>> keys;  // of each object that is open
  const auto watch = [&](int depth, Line::parse_event_t event, const Line& value) {
    is_plain &= depth <= kMostDepth;
    if (!is_plain) return false;
    if (event == Line::parse_event_t::object_start) keys.emplace_back();
    if (event == Line::parse_event_t::object_end) keys.pop_back();
    if (event == Line::parse_event_t::key)
      is_plain = keys.back().insert(value.get<std::string>()).second;
    return true;
  };
  Line line = Line::parse(text, watch, /*allow_exceptions=*/false);
  return line.is_object() && is_plain ? line : Line();
}

Secret chained(const Secret& so_far, const Line& line) {
  return real_suite().hash(so_far,
                           bytes_of_text(line.dump(-1, ' ', true, Line::error_handler_t::replace)));
}

ByteView mark_of(const Secret& digest) { return ByteView(digest).first(kMarkBytes); }

Bytes signed_part(const Secret& digest) {
  return keeper::encode(std::string_view("lanternhall minutes"), digest);
}

struct Replayed {
  std::vector<Json> lines;
  std::string grant;  // the holder's latest that made it a moderator
};

Replayed replayed(const StoredState& stored, MemberId member, uint64_t known_through,
                  std::function<void(const control::Ledger&)> on_end = {}) {
  Replayed log;
  bool is_in_doubt = false;
  const auto on_event = [&](const Event& event) {
    if (const auto* applied = std::get_if<Applied>(&event)) {
      log.lines.push_back(json_of(*applied));
      if (is_in_doubt && applied->index > known_through) log.lines.back()["unconfirmed"] = true;
    } else if (const auto* gap = std::get_if<Forgotten>(&event)) {
      if (gap->first <= gap->last) log.lines.push_back(json_of(*gap));
    } else if (const auto* deletion = std::get_if<ChatDeleted>(&event)) {
      for (Json& line : log.lines) {
        if (!line.contains("kind") || (line["kind"] != "chat" && line["kind"] != "post")) continue;
        if (line["index"] <= deletion->through)
          line = json_of(Forgotten{line["index"], line["index"]});
      }
      log.lines.push_back(json_of(*deletion));
      if (is_in_doubt) log.lines.back()["unconfirmed"] = true;
    }
  };
  const control::Replay replay{.on_event = on_event,
                               .on_present = [](const std::string& /*name*/) {},
                               .on_foreign = [&] { log.lines.clear(); },
                               .on_doubt = [&] { is_in_doubt = true; },
                               .on_grant = [&](std::string_view grant) { log.grant = grant; },
                               .on_end = std::move(on_end)};
  replay.run(stored, stored.starts, UINT64_MAX, member);
  return log;
}

// Checks a file's lines in their order.
class Auditor {
 public:
  // Each returns what is wrong, or nothing.
  std::string take_signer(const Line& line);
  std::string take(const Line& line);

  VerifiedMinutes minutes;

 private:
  std::optional<Grant> grant_of(std::string_view token, const PublicKey& key,
                                std::string_view name) const;
  std::string open_vote(const Line& line);
  std::string count_ballot(const Line& line);
  std::string close_vote(const Line& line);

  CallId call_{};
  PublicKey owner_{};
  uint64_t next_index_ = 0;
  std::optional<voting::Count> count_;
  std::set<voting::Vote::Voter> voters_;
};

std::optional<Grant> Auditor::grant_of(std::string_view token, const PublicKey& key,
                                       std::string_view name) const {
  Result<Grant> grant = read_grant(token);
  const bool holds = grant && grant->is_for(call_, key, name) &&
                     real_suite().verify(owner_, grant->signed_part(), grant->signature);
  return holds ? std::optional(std::move(*grant)) : std::nullopt;
}

std::string Auditor::take_signer(const Line& line) {
  const CipherSuite& suite = real_suite();
  PublicKey key{};
  const auto authority = keeper::decode<keeper::Authority>(
      from_base64url(text_in(line, "authority")).value_or(Bytes{}));
  const bool is_whole = authority && fill(call_, from_hex(text_in(line, "call"))) &&
                        fill(key, from_base64url(text_in(line, "key")));
  const auto title =
      is_whole ? keeper::title_of(suite, call_, suite.member_id(key), *authority) : std::nullopt;
  if (!title) return "the signature is not of the call that it names";
  owner_ = authority->deed.owner;
  minutes.call = to_hex(call_);
  minutes.signer = text_in(line, "name");
  const std::optional<Grant> grant = grant_of(text_in(line, "grant"), key, minutes.signer);
  if (grant) minutes.signers_account = grant->account;
  return title->is_moderator() || (grant && grant->moderates)
             ? ""
             : "nothing shows that its signer has been a moderator of the call";
}

std::string Auditor::take(const Line& line) {
  const bool is_gap = text_in(line, "event") == "forgotten";
  const uint64_t first = number_in(line, is_gap ? "first" : "index");
  const uint64_t last = is_gap ? number_in(line, "last") : first;
  if (first == 0 || last < first) return "it is no event";
  // A reopening skips indexes, and the stored log has no line for that.
  constexpr uint64_t kLeastSkip = 1'000'000;
  if (next_index_ != 0 && first != next_index_ &&
      (first < next_index_ || first - next_index_ < kLeastSkip))
    return fmt::format("event {} was left out, or is out of place", next_index_);
  next_index_ = last + 1;
  (is_gap ? minutes.forgotten : minutes.events) += last - first + 1;
  const std::string kind = is_gap ? "" : text_in(line, "kind");
  if (kind == "vote_opened") return open_vote(line);
  if (kind == "ballot" && count_) return count_ballot(line);
  if (kind != "vote_closed") return {};
  if (count_) return close_vote(line);
  ++minutes.partial_votes;
  return {};
}

std::string Auditor::open_vote(const Line& line) {
  std::string text = text_in(line, "question");
  for (const Line& choice : line.value("choices", Line()))
    text += '\n' + (choice.is_string() ? choice.get<std::string>() : "");
  const Result<voting::Motion> motion = voting::read_motion(text);
  if (!motion) return motion.why();
  count_.emplace(call_, number_in(line, "index"), text);
  voters_.clear();
  minutes.votes.push_back({{.index = count_->vote(),
                            .question = motion->question,
                            .choices = motion->choices,
                            .totals = count_->totals(),
                            .fingerprint = count_->fingerprint()}});
  return {};
}

std::string Auditor::count_ballot(const Line& line) {
  const Bytes proof = from_base64url(text_in(line, "proof")).value_or(Bytes{});
  const std::string bytes(proof.begin(), proof.end());
  const std::optional<voting::Ballot> ballot = voting::decode_ballot(bytes);
  const std::optional<Bytes> part = ballot ? count_->signed_part(*ballot) : std::nullopt;
  if (!part || !real_suite().verify(ballot->key, *part, ballot->signature))
    return "this ballot, an earlier one or the question was changed, or a ballot was left out";
  RecountedVote& vote = minutes.votes.back();
  const std::optional<Grant> grant = grant_of(ballot->grant, ballot->key, ballot->name);
  const RecountedVote::Ballot cast{std::string(ballot->name), grant ? grant->account : "",
                                   vote.result.choices[ballot->choice]};
  if (grant.has_value() == ballot->grant.empty() || cast.name != text_in(line, "from") ||
      cast.account != text_in(line, "account") || cast.choice != text_in(line, "choice"))
    return "the ballot does not say what its voter signed";
  if (!voters_.insert(voting::Vote::voter(real_suite().member_id(ballot->key), cast.account))
           .second)
    return "its voter has voted before";
  count_->add(*ballot);
  vote.ballots.push_back(cast);
  vote.result.totals = count_->totals();
  vote.result.fingerprint = count_->fingerprint();
  return {};
}

std::string Auditor::close_vote(const Line& line) {
  const voting::Count count = *std::exchange(count_, std::nullopt);
  RecountedVote& vote = minutes.votes.back();
  VoteState& result = vote.result;
  result.is_open = false;
  result.electorate = static_cast<uint32_t>(number_in(line, "electorate"));
  result.fingerprint = text_in(line, "fingerprint");
  vote.is_electorate_checked = result.fingerprint == count.fingerprint(result.electorate);
  if ((!vote.is_electorate_checked && result.fingerprint != count.fingerprint()) ||
      line.value("totals", Line()) != Line(count.totals()))
    return "the result is not that of the ballots above, so it or one of them was changed or left "
           "out";
  return {};
}

}  // namespace

std::vector<Json> logged_lines(const StoredState& stored, MemberId member, uint64_t known_through) {
  return replayed(stored, member, known_through).lines;
}

bool is_deletion(const Json& line) { return line["event"] == "chat_deleted"; }

std::string signed_lines(std::span<const Json> lines, const SigningKey& key, const Signer& signer) {
  std::string file;
  Secret digest{};
  Bytes marks;
  for (const Json& line : lines) {
    const std::string text = line_of(line);
    digest = chained(digest, parsed(text));
    std::ranges::copy(mark_of(digest), std::back_inserter(marks));
    file += text;
  }
  Json last{{"event", "signature"},        {"call", signer.call},
            {"name", signer.name},         {"key", to_base64url(key.key)},
            {"grant", signer.grant},       {"authority", to_base64url(signer.authority)},
            {"marks", to_base64url(marks)}};
  digest = chained(digest, parsed(line_of(last)));
  last["signature"] = to_base64url(real_suite().sign(key, signed_part(digest)));
  file += line_of(last);
  return file;
}

Result<std::vector<SignedMinutes>> sign_minutes(const StoredState& stored,
                                                const StoredProfile& profile,
                                                const Secret& identity, WhichMeetings which,
                                                uint64_t known_through) {
  const CipherSuite& suite = real_suite();
  const SigningKey key = suite.signing_key(identity);
  const PeerConfig config{.suite = &suite, .beacon = beacon_of(profile.invite)};
  std::optional<keeper::Authority> authority;
  std::optional<Member> own;
  Replayed log = replayed(stored, profile.member, known_through, [&](const auto& ledger) {
    authority = control::authority_of(profile.member, ledger, config);
    if (const control::Device* device = ledger.device(profile.member)) own = device->member;
  });
  // Neither stands for an event, and a verifier would count a reopening's gap as missing ones.
  std::erase_if(log.lines, [](const Json& line) {
    return is_deletion(line) || line.contains("by_reopening");
  });
  if (suite.member_id(key.key) != profile.member) return Failure{"that is another member's key"};
  if (!own || !own->chairs()) return Failure{"only a moderator can sign the minutes"};
  if (!authority) return Failure{control::explain(control::Verdict::kNoOwner).text};
  const Signer signer{call_id_of(profile.invite), own->name, log.grant, keeper::encode(*authority)};
  std::vector<SignedMinutes> all;
  const std::vector<LoggedMeeting> meetings = meetings_in(log.lines);
  // What the storage lacks may be the rest of the last meeting, or a later one.
  const uint64_t stored_through = meetings.empty() ? 0 : meetings.back().last_index();
  if (stored_through < which.shown && !which.earlier &&
      (which.holding == 0 || meetings.empty() || which.holding > stored_through ||
       meetings.back().holds(which.holding)))
    return all;
  for (const LoggedMeeting& meeting : chosen(meetings, which)) {
    Result<std::string> file = signed_lines(meeting.lines, key, signer);
    // As when this member has missed ballots.
    if (const Result<VerifiedMinutes> check = verify_minutes(*file); !check)
      file = Failure{"this member's minutes would not pass: " + check.why()};
    all.push_back({meeting.began_ms(), std::move(file)});
  }
  if (!all.empty()) return all;
  if (which.holding != 0)
    return Failure{fmt::format("this member holds no event with the index {}", which.holding)};
  return Failure{which.earlier ? "this member holds no earlier meeting"
                               : "nothing has happened yet that the minutes could hold"};
}

Result<VerifiedMinutes> verify_minutes(std::string_view file) {
  file = trimmed(file);
  const size_t last_begins = file.rfind('\n') + 1;
  Line last = parsed(file.substr(last_begins));
  PublicKey key{};
  Signature signature{};
  if (text_in(last, "event") != "signature" || !fill(key, from_base64url(text_in(last, "key"))) ||
      !fill(signature, from_base64url(text_in(last, "signature"))))
    return Failure{"the file does not end with a signature, so it is no export or was cut short"};
  Auditor auditor;
  if (std::string fault = auditor.take_signer(last); !fault.empty()) return Failure{fault};
  Secret digest{};
  const Bytes marks = from_base64url(text_in(last, "marks")).value_or(Bytes{});
  size_t marked = 0;
  size_t first_changed = 0;
  file = file.substr(0, last_begins);
  for (size_t number = 1; !file.empty(); ++number) {
    const std::string_view text = file.substr(0, file.find('\n') + 1);
    file.remove_prefix(text.size());
    if (trimmed(text).empty()) continue;
    const Line line = parsed(text);
    if (const std::string fault = auditor.take(line); !fault.empty())
      return Failure{fmt::format("line {}: {}", number, fault)};
    digest = chained(digest, line);
    const size_t at = std::exchange(marked, marked + kMarkBytes);
    if (first_changed == 0 && marked <= marks.size() &&
        !std::ranges::equal(mark_of(digest), ByteView(marks).subspan(at, kMarkBytes)))
      first_changed = number;
  }
  last.erase("signature");
  if (real_suite().verify(key, signed_part(chained(digest, last)), signature))
    return std::move(auditor.minutes);
  const std::string fault = "a line was changed, added or left out after the minutes were signed";
  return Failure{first_changed == 0 ? fault : fmt::format("line {}: {}", first_changed, fault)};
}

}  // namespace lanternhall
