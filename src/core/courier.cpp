#include "core/courier.h"

#include <algorithm>
#include <utility>

#include "core/membership/ledger.h"

namespace lanternhall {
namespace {

constexpr Duration kRound = 50ms;
constexpr size_t kMostHeld = 512;
constexpr size_t kMostSeen = 16'384;
// Each hop adds its delay to a message's life, so a copy may come after the first has expired.
constexpr Duration kRememberedFor = 2 * kLongestMessageLife;
// Control goes ahead of sound, so an author gets 2 kB a second. A link gets 8 kB, or a quarter of
// what it can carry if that is more.
constexpr size_t kBytesAround = 100;
constexpr Duration kAuthorsByteCost = 500us;
constexpr Duration kAuthorsBurst = 4s;
constexpr uint32_t kLeastKbpsOfALink = 64;
constexpr uint32_t kShareOfALink = 4;
constexpr Duration kLinksBurst = 500ms;

enum class Kind : uint8_t { kMessage, kGot };

Duration cost_of(size_t bytes, Duration each) {
  return each * static_cast<int>(bytes + kBytesAround);
}

}  // namespace

Courier::Handing& Courier::Held::handing(MemberId neighbour) {
  const auto found = std::ranges::find(handings, neighbour, &Handing::neighbour);
  return found != handings.end() ? *found : handings.emplace_back(Handing{neighbour});
}

bool Courier::is_in_call(MemberId member) const {
  return call_.roster().find(member) != nullptr &&
         (member == transport_.self().id || !shuts_out_(member));
}

Reason Courier::objection_to(const Request& request, const Member* recipient) {
  if (request.text.size() > kMaxChatBytes) return plainly("the message is longer than 900 bytes");
  if (request.lifetime <= Duration{} || request.lifetime > kLongestMessageLife)
    return plainly("a message lasts for 1 to 30,000 ms");
  if (!call_.may_send || !is_in_call(transport_.self().id))
    return {Cause::kNotInCall, "this peer is not in the call"};
  if (context_.config.relay_only) return control::explain(control::Verdict::kOnlyRelays);
  if (!request.target.empty() || request.meant != kNobody) {
    if (recipient == nullptr || !is_in_call(recipient->id)) return plainly("no such member");
    if (recipient->id == transport_.self().id)
      return plainly("a private message is for another member");
  }
  if (!own_pace_.take(context_.now, cost_of(request.text.size(), kAuthorsByteCost), kAuthorsBurst))
    return plainly(
        "too many messages: a member may send 2 kB a second, and each counts 100 bytes more");
  return {};
}

void Courier::submit(const Request& request) {
  const Member* recipient = request.meant != kNobody ? call_.roster().find(request.meant)
                            : request.target.empty() ? nullptr
                                                     : call_.roster().find_by_sight(request.target);
  if (const Reason why = objection_to(request, recipient); !why.empty())
    return context_.driver.notify(refusal_of(request.id, why));
  const ByteView text = bytes_of_text(request.text);
  Held& message = originate(recipient != nullptr ? recipient->id : kNobody, request.lifetime);
  if (recipient == nullptr) {
    message.body.assign(text.begin(), text.end());
    context_.driver.notify(Acked{request.id});
    take(message);
  } else {
    message.request = request.id;
    message.body.resize(text.size() + kTagBytes);
    if (std::optional<TrafficKey> key = key_for(message.name, message.to))
      context_.config.suite->seal(*key, message.name.number, {}, text, message.body);
  }
}

std::optional<TrafficKey> Courier::key_for(const Name& name, MemberId other) const {
  const CipherSuite& suite = *context_.config.suite;
  const std::optional<Secret> shared =
      suite.agree_as_identity(context_.config.identity, call_.ledger->device(other)->key);
  if (!shared) return std::nullopt;
  const std::array run{static_cast<uint64_t>(name.author), static_cast<uint64_t>(name.boot)};
  return TrafficKey{suite.hash(suite.derive(*shared, "lanternhall private message"),
                               std::bit_cast<std::array<uint8_t, sizeof run>>(run))};
}

bool Courier::is_over(const Held& message) const {
  return message.expires <= context_.now || message.meeting < call_.ledger->meeting_began();
}

Courier::Held& Courier::originate(MemberId to, Duration lifetime) {
  const Contact& self = transport_.self();
  return hold({.name = {self.id, self.boot, ++last_number_},
               .to = to,
               .sent = context_.now,
               .expires = context_.now + lifetime,
               .meeting = call_.ledger->meeting_began()});
}

Courier::Held& Courier::hold(Held message) {
  if (held_.size() == kMostHeld) {
    give_up(held_.front());
    held_.erase(held_.begin());
  }
  auto fresh = std::ranges::find_if(
      seen_until_, [this](const auto& each) { return each.second > context_.now; });
  if (seen_until_.end() - fresh >= std::ptrdiff_t{kMostSeen}) fresh += kMostHeld;
  for (auto old = seen_until_.begin(); old != fresh; ++old) {
    seen_.erase(old->first);
    const auto latest = latest_.find(old->first.author);
    if (latest != latest_.end() && latest->second == old->first) latest_.erase(latest);
  }
  seen_until_.erase(seen_until_.begin(), fresh);
  seen_.insert(message.name);
  seen_until_.emplace_back(message.name, context_.now + kRememberedFor);
  next_round_ = context_.now;
  return held_.emplace_back(std::move(message));
}

void Courier::give_up(Held& message) {
  if (const std::optional<RequestId> request = std::exchange(message.request, std::nullopt))
    context_.driver.notify(Refused{*request, "its recipient did not confirm it in time", true});
}

void Courier::close() {
  for (Held& message : held_) give_up(message);
}

void Courier::on_message(const Contact& from, Reader& body) {
  const auto kind = body.fixed<Kind>();
  Held message{.name = read_as<Name>(body)};
  Duration life{};
  Duration age{};
  ByteView content;
  if (kind == Kind::kMessage) {
    Decoder{body}(message.to, message.is_ack, life, content);
    Decoder{body}.trailing_extensions(extension<1>(message.meeting), extension<2>(age));
  }
  if (!body.ok() || kind > Kind::kGot || life > kLongestMessageLife ||
      content.size() > kMaxChatBytes + kTagBytes)
    return body.fail();
  if (!is_in_call(from.id)) return;
  if (const auto known = std::ranges::find(held_, message.name, &Held::name); known != held_.end())
    known->handing(from.id).again_at = kNever;
  // A message from an unknown author is not acknowledged. Its join may be on its way, and the
  // neighbour then tries again.
  if (kind == Kind::kGot || !is_in_call(message.name.author)) return;
  Message got(Channel::kCourier, Priority::kRoutine);
  Encoder{got}(Kind::kGot, message.name);
  transport_.send(from.id, got);
  // A member of 0.6.0 does not name the meeting.
  const control::Position meeting = call_.ledger->meeting_began();
  if (message.meeting == 0) message.meeting = meeting;
  if (seen_.contains(message.name) || message.meeting < meeting) return;
  message.body.assign(content.begin(), content.end());
  message.sent = context_.now - std::clamp(age, {}, kRememberedFor) - trip_from(from);
  message.expires = context_.now + life;
  message.handing(from.id).again_at = kNever;
  hold(message);
  take(message);
}

// Nothing is stored about messages, so a run cannot know which of these its predecessor has had.
bool Courier::may_have_reached_earlier_run(const Held& message) const {
  return message.sent < started_ && stored_ > 0 && message.meeting <= stored_;
}

// Of an author's two runs, the later is the one that has replaced the other, or has yet to join.
bool Courier::is_overtaken(const Name& name) const {
  const auto found = latest_.find(name.author);
  if (found == latest_.end()) return false;
  const Name& latest = found->second;
  if (latest.boot == name.boot) return latest.number > name.number;
  const control::Ledger& ledger = *call_.ledger;
  return ledger.replaced({name.author, name.boot}) ||
         (ledger.device(name.author)->boot == name.boot &&
          !ledger.replaced({latest.author, latest.boot}));
}

void Courier::take(const Held& message) {
  const bool is_private = message.to != kNobody;
  if (is_private && message.to != transport_.self().id) return;
  if (message.is_ack) {
    Reader in(message.body);
    const auto sent = std::ranges::find(held_, read_as<Name>(in), &Held::name);
    if (sent != held_.end() && sent->request && sent->to == message.name.author)
      context_.driver.notify(Acked{*std::exchange(sent->request, std::nullopt)});
    return;
  }
  const Member& author = *call_.roster().find(message.name.author);
  if (author.relay_only || may_have_reached_earlier_run(message)) return;
  Bytes text = message.body;
  if (is_private) {
    std::optional<TrafficKey> key = key_for(message.name, message.name.author);
    if (!key || text.size() < kTagBytes ||
        !context_.config.suite->open(*key, message.name.number, {}, text))
      return;
    text.resize(text.size() - kTagBytes);
    Held& ack = originate(message.name.author, message.expires - context_.now);
    ack.is_ack = true;
    ack.body.resize(2 * sizeof(Name));
    Writer out(ack.body);
    Encoder{out}(message.name);
    ack.body.resize(out.size());
  }
  // An application that shows the latest, such as a caption, must not go back to an earlier one.
  if (!is_private) {
    if (is_overtaken(message.name)) return;
    latest_[message.name.author] = message.name;
  }
  context_.driver.notify(
      MessageCame{author.name, author.id, author.account, {text.begin(), text.end()}, is_private});
}

void Courier::on_timer() {
  for (Held& message : held_) {
    if (is_over(message)) give_up(message);
  }
  std::erase_if(held_, [this](const Held& message) { return is_over(message); });
  next_round_ = held_.empty() ? kNever : context_.now + kRound;
  if (held_.empty()) return paces_.clear();
  hand_on(context_.place.parent);
  for (const MemberId child : context_.place.children) hand_on(child);
}

Duration Courier::byte_cost_to(const Contact& neighbour) const {
  const Budget budget = transport_.budget();
  const auto links = static_cast<uint32_t>(context_.place.children.size()) + 1;
  const bool is_full = budget.congested || neighbour.congested || neighbour.queued_there;
  const uint32_t room = is_full ? 0 : std::min(budget.kbps / links, neighbour.limit_kbps);
  return Duration(8ms) / std::max(kLeastKbpsOfALink, room / kShareOfALink);
}

void Courier::hand_on(MemberId neighbour) {
  const Contact* contact = transport_.find(neighbour);
  if (contact == nullptr || !is_in_call(neighbour)) return;
  const Duration byte_cost = byte_cost_to(*contact);
  for (Held& held : held_) {
    Handing& handing = held.handing(neighbour);
    if (context_.now < handing.again_at || !is_in_call(held.name.author)) continue;
    if (!paces_[neighbour].take(context_.now, cost_of(held.body.size(), byte_cost), kLinksBurst))
      return;
    handing.again_at = context_.now + contact->round_trip + 2 * contact->round_trip_spread + kRound;
    const Duration age = context_.now - held.sent;
    Message message(Channel::kCourier, Priority::kRoutine);
    Encoder{message}(Kind::kMessage, held.name, held.to, held.is_ack, held.expires - context_.now,
                     ByteView(held.body));
    Encoder{message}.trailing_extensions(extension<1>(held.meeting), extension<2>(age));
    transport_.send(neighbour, message);
  }
}

}  // namespace lanternhall
