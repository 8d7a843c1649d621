#include "core/log/delivery/request_queue.h"

#include <utility>

#include "core/crypto/cipher_suite.h"
#include "core/log/replica/access_list.h"
#include "core/membership/names.h"
#include "core/membership/targets.h"

namespace lanternhall::control {
namespace {

constexpr Duration kFastestRepeat = 40ms;
constexpr Duration kSlowestRepeat = 500ms;
constexpr Duration kDetourAfter = 1s;
constexpr Duration kUnheardFor = 3s;
constexpr size_t kLengthBytes = 2;
constexpr size_t kWindowBytes = 4 * kEntriesBudget;
constexpr Duration kRepeatAllAfter = 150ms;  // and a round trip

std::optional<EntryKind> entry_kind(const Request& request) {
  switch (request.kind) {
    case RequestKind::kChat:
      return EntryKind::kChat;
    case RequestKind::kMute:
      return EntryKind::kMute;
    case RequestKind::kUnmute:
      return EntryKind::kUnmute;
    case RequestKind::kKick:
      return EntryKind::kKick;
    case RequestKind::kUnban:
      return EntryKind::kUnban;
    case RequestKind::kDeleteChat:
      return EntryKind::kDeleteChat;
    case RequestKind::kPromote:
      return EntryKind::kPromote;
    case RequestKind::kReplaceInvite:
      return EntryKind::kReplaceInvite;
    case RequestKind::kSetCouncil:
      return EntryKind::kSetCouncil;
    case RequestKind::kPost:
      return EntryKind::kPost;
    case RequestKind::kRecording:
      return EntryKind::kRecording;
    case RequestKind::kRaiseHand:
      return EntryKind::kHand;
    case RequestKind::kLowerHand:
      return request.target.empty() ? EntryKind::kHand : EntryKind::kLowerHand;
    case RequestKind::kMuteMicrophone:
      return EntryKind::kMuteMicrophone;
    case RequestKind::kMuteAll:
      return EntryKind::kMuteAll;
    case RequestKind::kWhoMayChat:
      return EntryKind::kWhoMayChat;
    case RequestKind::kWhoMayShare:
      return EntryKind::kWhoMayShare;
    case RequestKind::kEnd:
      return EntryKind::kEnd;
    case RequestKind::kDoor:
      return EntryKind::kDoor;
    case RequestKind::kAdmit:
      return EntryKind::kAdmit;
    case RequestKind::kTurnAway:
      return EntryKind::kTurnAway;
    default:
      return std::nullopt;
  }
}

bool is_obeyed_unsaved(EntryKind kind) {
  using enum EntryKind;
  return kind == kMute || kind == kUnmute || kind == kKick || kind == kUnban ||
         kind == kMuteMicrophone || kind == kMuteAll;
}

bool passes_no_chat(RequestKind kind) {
  return kind == RequestKind::kDeleteChat || kind == RequestKind::kEnd;
}

// One of these orders is a kick, and stands behind another that waits for that line.
bool kick_waits_for(const auto& line, const auto& orders) {
  const auto barrier = std::ranges::find_if(orders, [&](const auto& order) {
    return order.serial > line.serial && passes_no_chat(order.request.kind);
  });
  return std::any_of(barrier, orders.end(),
                     [](const auto& order) { return order.request.kind == RequestKind::kKick; });
}

// What a request that sets something may have as its target.
struct Choice {
  std::span<const std::string_view> words;
  std::string_view refusal;

  size_t place_of(std::string_view word) const {
    return std::ranges::find(words, word) - words.begin();
  }
};

Choice choice_in(EntryKind kind) {
  switch (kind) {
    case EntryKind::kSetCouncil:
      return {kCouncilPolicyWords, "the council is `members` or `servers`"};
    case EntryKind::kDoor:
      return {kDoorWords, "the door is `open`, `lobby` or `locked`"};
    case EntryKind::kRecording:
      return {kSwitchWords, "recording is `on` or `off`"};
    case EntryKind::kWhoMayChat:
    case EntryKind::kWhoMayShare:
      return {kWhoMayWords, "those who may are `everyone` or `moderators`"};
    default:
      return {};
  }
}

// An order with these targets falls on nobody, and keeps a note of whom its author had in mind.
Targets enquiry_about(MemberId member) {
  Targets targets;
  targets.push_back(kNobody);
  targets.push_back(member);
  return targets;
}

Targets subject_of_enquiry(const Entry& order) {
  Targets subject;
  if (order.targets.size() == 2) subject.push_back(order.targets[1]);
  return subject;
}

}  // namespace

void RequestQueue::refuse(RequestId id, std::string_view why, bool may_have_applied) {
  if (answer_if_retry(id)) return;
  may_have_applied |= tokens_.erase(id) > 0 && !has_applied_own_join();
  replica_.context.driver.notify(Refused{id, std::string(why), may_have_applied});
}

// Other orders that were obeyed while they waited end by themselves.
void RequestQueue::refuse(RequestId id, const Entry& entry, std::string_view why,
                          bool may_have_applied) {
  const bool switches_off =
      entry.kind == EntryKind::kMuteAll || (entry.kind == EntryKind::kMuteMicrophone &&
                                            !entry.targets.empty() && entry.targets[0] != kNobody);
  if (switches_off && entry.number <= spread_through_ && !may_have_applied)
    return refuse(id, kMayHaveBeenObeyed, true);
  refuse(id, why, may_have_applied);
}

void RequestQueue::acknowledge(RequestId id, uint64_t index) {
  tokens_.erase(id);
  replica_.context.driver.notify(Acked{id, index != 0 ? std::optional(index) : std::nullopt});
}

bool RequestQueue::answer_if_retry(RequestId id) {
  const auto token = tokens_.find(id);
  const auto* effect = token == tokens_.end() ? nullptr : applied_.find(token->second);
  if (effect) acknowledge(id, effect->index);
  return effect != nullptr;
}

void RequestQueue::keep_token(const Request& request) {
  if (request.may_be_retry && replica_.context.config.may_retry && request.token != 0)
    tokens_[request.id] = request.token;
}

void RequestQueue::turn_down(const Request& request, std::string_view why) {
  keep_token(request);
  refuse(request.id, why);
}

void RequestQueue::submit(const Request& request) {
  const std::optional<EntryKind> kind = entry_kind(request);
  if (!kind) return refuse(request.id, "not a request for the log");
  const Choice choice = choice_in(*kind);
  if (!choice.words.empty() && choice.place_of(request.target) == choice.words.size())
    return refuse(request.id, choice.refusal);
  const bool chat = !is_order(*kind);
  std::list<Unnumbered>& queue = chat ? chats_ : orders_;
  if (chat && request.text.size() > kMaxChatBytes) {
    const std::string what = kind == EntryKind::kPost ? "the post" : "the chat message";
    return refuse(request.id, what + " is longer than " + std::to_string(kMaxChatBytes) + " bytes");
  }
  keep_token(request);
  if (answer_if_retry(request.id)) return;
  if (waiting_.size() + queue.size() >= kMostWaitingRequests) {
    return refuse(request.id, "too many requests are waiting for an answer");
  }
  if (chat && !chat_waits()) chat_moved_at_ = replica_.now();
  Targets targets;
  if (request.meant != kNobody) {
    targets.push_back(request.meant);
  } else if (!chat && has_target(*kind) && has_caught_up()) {
    targets = targets_of(request, replica_.ledger());
  }
  kicks_someone_unseen_ |= kind == EntryKind::kKick && targets.empty();
  queue.push_back({.request = request, .targets = targets, .made_at = replica_.now()});
  queue.back().serial = ++submitted_;
  number_more();
}

bool RequestQueue::has_applied_own_join() const {
  const Account* own = replica_.ledger().account(replica_.id());
  return own && own->boot == replica_.seat().boot;
}

// Until then the ledger tells of people who may be long gone.
bool RequestQueue::has_caught_up() const {
  return has_applied_own_join() || replica_.attendance.is_vouched_for();
}

bool RequestQueue::is_in_outage() const {
  return replica_.store.is_kept() && replica_.host.age() > kHostIsGoneAfter;
}

bool RequestQueue::may_number(const std::list<Unnumbered>& queue) const {
  if (!tokens_.empty() && !has_caught_up()) return false;
  if (queue.empty() || (&queue == &orders_ && (by_name_ || !has_caught_up()))) return false;
  if (&queue == &chats_ && (by_name_ || hold_ == Hold::kAll)) return false;
  if (&queue == &chats_ && hold_ != Hold::kNone && !kick_waits_for(chats_.front(), orders_))
    return false;
  const std::list<Unnumbered>& other = &queue == &chats_ ? orders_ : chats_;
  const bool passes = !other.empty() && other.front().serial < queue.front().serial;
  if (passes && (&queue == &chats_ || passes_no_chat(queue.front().request.kind))) return false;
  // An order that is obeyed while it waits needs a number, by which its target knows it in the log.
  if (&queue == &orders_ && is_in_outage()) return true;
  size_t bytes = 0;
  for (const Waiting& request : waiting_) {
    if (request.order || &queue == &chats_) bytes += request.body.size() + kLengthBytes;
  }
  return bytes < (&queue == &chats_ && has_room_for_window() ? kWindowBytes : kEntriesBudget);
}

// More than a datagram at a time helps only while nothing but the round trip holds lines up.
bool RequestQueue::has_room_for_window() const {
  const Time now = replica_.now();
  return now - answered_at_ < kSlowestRepeat && now > deferred_until_ + kSlowestRepeat &&
         !replica_.post.uplink_is_thin();
}

void RequestQueue::on_deferral(Duration wait) {
  const Time now = replica_.now();
  // A leader that defers but cannot commit is of no use.
  chat_moved_at_ = std::max(chat_moved_at_, replica_.host.current_at());
  // Its share grows as others fall silent, which in a short rush is soon.
  deferred_until_ = now + std::min(wait, (now - unanswered_since_) / 2);
  if (!order_waits()) repeat_at_ = std::max(repeat_at_, deferred_until_);
}

void RequestQueue::number_more() {
  while (may_number(chats_) || may_number(orders_)) {
    std::list<Unnumbered>& queue = may_number(chats_) ? chats_ : orders_;
    number(queue.front());
    queue.pop_front();
  }
  if (orders_.empty() && !by_name_) kicks_someone_unseen_ = false;
  if (orders_.empty() && chats_.empty() && !by_name_ && awaiting_keeper_.empty() &&
      std::exchange(leave_waits_, false)) {
    enqueue(std::nullopt, {.kind = EntryKind::kLeave});
  }
}

void RequestQueue::number(const Unnumbered& next) {
  const Request& request = next.request;
  Entry entry{.kind = entry_kind(request).value_or(EntryKind::kChat), .token = request.token};
  // Others count a run's lines of chat, and may have been shown this one.
  if (entry.kind != EntryKind::kChat && answer_if_retry(request.id)) return;
  const auto chosen = static_cast<uint8_t>(choice_in(entry.kind).place_of(request.target));
  if (has_text(entry.kind)) {
    entry.text = request.text;
  } else if (entry.kind == EntryKind::kReplaceInvite) {
    entry.secret = fresh_secret();
    if (!replica_.ledger().secret()) entry.first_secret = replica_.context.config.call_secret;
  } else if (entry.kind == EntryKind::kSetCouncil) {
    entry.seating.policy = CouncilPolicy{chosen};
  } else if (settings_of(entry.kind) > 0) {
    entry.setting = request.kind == RequestKind::kRaiseHand ? 1 : chosen;
  } else if (answers_visitor(entry.kind)) {
    if (!aim_at_visitor(entry, next)) return;
  } else if (has_target(entry.kind) && !aim(entry, next)) {
    return;
  }
  entry.binds = entry.kind == EntryKind::kMute;
  enqueue(request.id, entry, next.made_at);
  void_if_retry(waiting_.back());
}

void RequestQueue::void_if_retry(Waiting& request) const {
  Entry entry = decode_trusted(request.body);
  if (!applied_.find(entry.token)) return;
  entry.token = Entry::kRetry;
  entry.targets = {};
  entry.consent.reset();
  request.body = encode(entry);
}

void RequestQueue::note_effect(const AppliedRequests::Effect& effect) {
  applied_.note(effect);
  if (effect.is_of_this_run) return;
  for (Waiting& request : waiting_) void_if_retry(request);
  const auto is_answered = [&](const Unnumbered& each) {
    return each.request.token == effect.token && answer_if_retry(each.request.id);
  };
  orders_.remove_if(is_answered);
  // A run that was ever vouched for may have shown the line, and others count its lines.
  if (!has_caught_up() && !replica_.attendance.has_reentered()) chats_.remove_if(is_answered);
}

// False if the order is refused. An unknown or former name may be a newcomer's. A first entry
// then goes ahead, which falls on nobody, and whose verdict brings the ledger up to date. Later
// requests wait for that. No order goes by name alone, since the keeper needs a signed identity.
bool RequestQueue::aim(Entry& order, const Unnumbered& given) {
  const Ledger& ledger = replica_.ledger();
  const Request& request = given.request;
  const auto give_up = [&](Verdict why) {
    refuse(request.id, explain(why));
    return false;
  };
  const Verdict nobody =
      request.kind == RequestKind::kUnban ? Verdict::kNotBanned : Verdict::kNoSuchMember;
  const Targets targets = targets_of(request, ledger);
  const Account* target = targets.empty() ? nullptr : ledger.account(targets[0]);
  if (!given.targets.empty() && (targets.empty() || targets[0] != given.targets[0]))
    return give_up(targets.empty() ? nobody : Verdict::kNamePassedOn);
  // It falls on a visitor only if that has joined by then.
  if (!targets.empty() && !target) {
    order.targets = targets;
    order.name = ledger.lobby().expected(request.target)->name;
    return true;
  }
  if (target) {
    const std::string_view name = name_as_held(target->member, request.target, ledger);
    const bool former = name != target->member.name;
    if (!former || given.is_informed) {
      order.targets = targets;
      order.name = name;
      order.follows_name = former;
      return true;
    }
    order.targets = enquiry_about(targets[0]);
  } else if (given.is_informed || request.target.size() > kMaxNameBytes) {
    return give_up(nobody);
  }
  await_verdict_on(request);
  return true;
}

bool RequestQueue::aim_at_visitor(Entry& order, const Unnumbered& given) {
  const Lobby& lobby = replica_.ledger().lobby();
  const Targets targets =
      given.targets.empty() ? targets_of(given.request, replica_.ledger()) : given.targets;
  const MemberId meant = targets.empty() ? kNobody : targets[0];
  const Visitor* visitor = lobby.is_admitted(meant) ? lobby.admitted(meant) : lobby.waiting(meant);
  if (visitor && look_alike(visitor->name, given.request.target)) {
    order.targets.push_back(visitor->run.member);
    order.name = visitor->name;
  } else if (given.is_informed || !given.targets.empty()) {
    refuse(given.request.id, explain(Verdict::kNotWaiting));
    return false;
  } else {
    await_verdict_on(given.request);
  }
  return true;
}

void RequestQueue::await_verdict_on(const Request& order) {
  by_name_ = order;
  for (Unnumbered& later : orders_) later.is_informed = true;
}

// Of the first request that waits.
bool RequestQueue::asks_again(RequestId id, Verdict verdict) {
  if (!by_name_ || by_name_->id != id) return false;
  const Request order = *std::exchange(by_name_, std::nullopt);
  if (verdict != Verdict::kNoSuchMember && verdict != Verdict::kNotBanned &&
      verdict != Verdict::kNotWaiting)
    return false;
  orders_.push_front({order, subject_of_enquiry(decode_trusted(waiting_.front().body)), true});
  return true;
}

// No verdict can come while there is no host, and the neighbours know all that has been applied.
void RequestQueue::on_level_with_neighbour() {
  kicks_someone_unseen_ = false;
  if (!is_in_outage()) return;
  if (const auto order = std::exchange(by_name_, std::nullopt)) give_up_enquiry(*order);
  number_more();
}

void RequestQueue::give_up_enquiry(const Request& order) {
  for (Waiting& enquiry : waiting_) {
    if (enquiry.id == order.id) enquiry.id.reset();
  }
  for (Unnumbered& later : orders_) later.is_informed = false;
  const Ledger& ledger = replica_.ledger();
  const Member* member = ledger.roster().find_by_sight(order.target);
  const Targets targets = targets_of(order, ledger);
  if (order.kind == RequestKind::kUnban && member && targets.empty()) {  // its kick may wait
    Entry unban{.kind = EntryKind::kUnban, .name = member->name};
    unban.targets.push_back(member->id);
    enqueue(order.id, unban, replica_.now());
  } else if (const Account* last = targets.empty() ? nullptr : ledger.account(targets[0]);
             last && !look_alike(last->member.name, order.target)) {
    refuse(order.id, explain(Verdict::kNamePassedOn));
  } else {
    orders_.push_front({order, {}, true});
  }
}

void RequestQueue::submit_leave() {
  leave_waits_ = true;
  number_more();
}

void RequestQueue::refuse_queued(std::string_view why) {
  for (std::list<Unnumbered>* queue : {&orders_, &chats_}) {
    for (const Unnumbered& each : std::exchange(*queue, {})) refuse(each.request.id, why);
  }
  for (const RequestId id : std::exchange(awaiting_keeper_, {})) refuse(id, why, true);
  number_more();
}

void RequestQueue::give_up_for_next_meeting(Time since, Rejoin& rejoin) {
  const std::string_view why = explain(Verdict::kMeetingOver);
  rejoin.last_request = last_number_;
  by_name_.reset();
  for (const Waiting& request : std::exchange(waiting_, {})) {
    const Entry entry = decode_trusted(request.body);
    if (!request.leaves && (request.order || request.made_at < since)) {
      if (request.id) refuse(*request.id, entry, why);
      rejoin.lines += entry.kind == EntryKind::kChat;
    } else {
      enqueue(request.id, entry, request.made_at);
    }
  }
  for (const Unnumbered& order : std::exchange(orders_, {})) refuse(order.request.id, why);
  for (; !chats_.empty() && chats_.front().made_at < since; chats_.pop_front()) {
    refuse(chats_.front().request.id, why);
    rejoin.lines += chats_.front().request.kind == RequestKind::kChat;
  }
  number_more();
}

void RequestQueue::enqueue(std::optional<RequestId> id, Entry entry, Time made_at) {
  entry.author = replica_.seat();
  entry.number = ++last_number_;
  endorse_order(entry, replica_.context.config);
  if (is_order(entry.kind)) entry.signature = replica_.transport.sign(signed_part(entry));
  if (waiting_.empty()) unanswered_since_ = replica_.now();
  waiting_.push_back(
      {id, entry.number, encode(entry), is_order(entry.kind), made_at,
       entry.kind == EntryKind::kLeave,
       entry.kind == EntryKind::kHand ? std::optional(entry.raises_hand()) : std::nullopt});
}

Secret RequestQueue::fresh_secret() const {
  const PeerConfig& config = replica_.context.config;
  return config.suite->derive(config.entropy, "invite " + std::to_string(last_number_));
}

void RequestQueue::on_applied(const Entry& entry, const Outcome& outcome) {
  log_moved_at_ = replica_.now();
  const bool is_under_way =
      entry.kind == EntryKind::kSetCouncil && outcome.verdict == Verdict::kAccepted &&
      entry.seating.policy == CouncilPolicy::kServers && !replica_.ledger().seating().is_kept();
  if (entry.token != 0 && entry.author.member == replica_.id() &&
      outcome.verdict == Verdict::kAccepted) {
    const AppliedRequests::Effect effect{entry.token, outcome.event ? outcome.event->index : 0,
                                         entry.author == replica_.seat()};
    is_under_way ? effects_under_way_.push_back(effect) : note_effect(effect);
  }
  if (entry.kind == EntryKind::kCouncil || entry.kind == EntryKind::kSetCouncil)
    answer_changes_of_council();
  if (entry.kind == EntryKind::kJoin && entry.author == replica_.seat()) return number_more();
  if (waiting_.empty() || !is_request(entry.kind) || entry.author != replica_.seat() ||
      entry.number != waiting_.front().number || outcome.verdict == Verdict::kOutOfTurn) {
    return;
  }
  const std::optional<RequestId> id = waiting_.front().id;
  const bool again = id && asks_again(*id, outcome.verdict);
  waiting_.pop_front();
  answered_at_ = unanswered_since_ = replica_.now();
  if (!is_order(entry.kind)) chat_moved_at_ = replica_.now();
  if (id && is_under_way) awaiting_keeper_.push_back(*id);
  number_more();
  if (!id || again || is_under_way) return;
  if (outcome.verdict == Verdict::kNoSuchMember && replica_.ledger().lobby().expected(entry.name))
    return refuse(*id, "that visitor has not joined, and can only be admitted or turned away");
  if (outcome.verdict != Verdict::kAccepted) return refuse(*id, entry, explain(outcome.verdict));
  acknowledge(*id, outcome.event ? outcome.event->index : 0);
}

void RequestQueue::answer_changes_of_council() {
  const Seating& seating = replica_.ledger().seating();
  const bool is_undone = seating.policy != CouncilPolicy::kServers;
  if (!is_undone && !seating.is_kept()) return;
  for (const AppliedRequests::Effect& effect : std::exchange(effects_under_way_, {})) {
    if (!is_undone) note_effect(effect);
  }
  if (awaiting_keeper_.empty()) return;
  for (const RequestId id : std::exchange(awaiting_keeper_, {})) {
    is_undone ? refuse(id, "a later order changed the council before the servers took over")
              : acknowledge(id, 0);
  }
  number_more();
}

void RequestQueue::on_passed(uint64_t last_request) {
  while (!waiting_.empty() && waiting_.front().number <= last_request) {
    const std::optional<RequestId> id = waiting_.front().id;
    if (id && !asks_again(*id, Verdict::kNoSuchMember))
      refuse(*id, "its answer is among events that are no longer kept", true);
    waiting_.pop_front();
    number_more();
  }
}

void RequestQueue::refuse_after(uint64_t last_request, std::string_view why) {
  for (Waiting& request : waiting_) {
    if (request.id && request.number > last_request)
      refuse(*request.id, decode_trusted(request.body), why);
  }
  waiting_.remove_if([&](const Waiting& request) { return request.number > last_request; });
}

void RequestQueue::close(std::string_view why, bool saw_departure) {
  for (const Waiting& request : waiting_) {
    if (!request.id) continue;
    const bool only_enquires = by_name_ && by_name_->id == *request.id;
    const Entry entry = decode_trusted(request.body);
    // An order that members obey while it waits goes on without its author.
    const bool is_out =
        request.number <= last_offered_ || (is_in_outage() && is_obeyed_unsaved(entry.kind));
    refuse(*request.id, entry, why, !saw_departure && is_out && !only_enquires);
  }
  waiting_.clear();
  by_name_.reset();
  leave_waits_ = false;
  refuse_queued(why);
}

bool RequestQueue::chat_waits() const {
  const auto is_chat = [](const Waiting& request) { return request.id && !request.order; };
  return !chats_.empty() || std::ranges::any_of(waiting_, is_chat);
}

std::vector<Unsaved::Order> RequestQueue::waiting_orders() const {
  std::vector<Unsaved::Order> orders;
  const auto add = [&](std::optional<EntryKind> kind, const Targets& targets, uint64_t number) {
    const bool kicks = kind == EntryKind::kKick || kind == EntryKind::kUnban;
    const bool lifts = kind == EntryKind::kUnmute || kind == EntryKind::kUnban;
    if (targets.empty() || targets[0] == kNobody || !(kicks || lifts || kind == EntryKind::kMute))
      return;
    std::erase_if(orders, [&](const Unsaved::Order& earlier) {
      return earlier.target == targets[0] && earlier.kicks == kicks;
    });
    orders.push_back({targets[0], kicks, static_cast<uint32_t>(number), lifts});
  };
  for (const Waiting& request : waiting_) {
    if (!request.order) continue;
    const Entry order = decode_trusted(request.body);
    add(order.kind, order.targets, order.number);
  }
  const auto add_unnumbered = [&](const Request& order, const Targets& seen) {
    const bool looks_again = seen.empty() && has_caught_up();
    add(entry_kind(order), looks_again ? targets_of(order, replica_.ledger()) : seen, 0);
  };
  if (by_name_) add_unnumbered(*by_name_, {});
  for (const Unnumbered& order : orders_) add_unnumbered(order.request, order.targets);
  return orders;
}

std::vector<Unsaved::MicrophoneMute> RequestQueue::waiting_microphone_mutes() const {
  std::vector<Unsaved::MicrophoneMute> mutes;
  for (const Waiting& request : waiting_) {
    if (!request.order) continue;
    const Entry order = decode_trusted(request.body);
    const MemberId target = order.targets.empty() ? kNobody : order.targets[0];
    if (order.kind != (target == kNobody ? EntryKind::kMuteAll : EntryKind::kMuteMicrophone))
      continue;
    std::erase_if(mutes, [&](const auto& earlier) { return earlier.target == target; });
    mutes.push_back({target, static_cast<uint32_t>(order.number)});
  }
  return mutes;
}

std::optional<std::pair<std::string_view, RequestToken>> RequestQueue::waiting_line(
    size_t ahead) const {
  for (const Waiting& request : waiting_) {
    if (request.order) continue;
    const Entry entry = decode_trusted(request.body);
    if (entry.kind == EntryKind::kChat && ahead-- == 0) return {{entry.text, entry.token}};
  }
  if (kicks_someone_unseen_) return std::nullopt;
  for (const Unnumbered& line : chats_) {
    if (line.request.kind == RequestKind::kChat && ahead-- == 0)
      return {{line.request.text, line.request.token}};
  }
  return std::nullopt;
}

void RequestQueue::refuse_for_want_of_room(size_t shown) {
  size_t ahead = std::ranges::count_if(waiting_, [](const Waiting& request) {
    return decode_trusted(request.body).kind == EntryKind::kChat;
  });
  const size_t refused = chats_.remove_if([&](const Unnumbered& each) {
    const RequestKind kind = each.request.kind;
    if (!has_text(kind) || (kind == RequestKind::kChat && ahead++ < shown)) return false;
    refuse(each.request.id, kNoRoomForChat);
    return true;
  });
  if (refused > 0) number_more();
}

void RequestQueue::hold_chat(Hold hold) {
  if (std::exchange(hold_, hold) > hold) number_more();
}

Submit::Hand RequestQueue::raised_hand() const {
  Submit::Hand hand;
  for (const Waiting& request : waiting_) {
    if (request.raises_hand == false) hand = {};
    if (request.raises_hand == true && hand.number == 0)
      hand = {request.number, replica_.now() - request.made_at};
  }
  return hand;
}

uint64_t RequestQueue::last_order() const {
  uint64_t last = 0;
  size_t bytes = 0;
  for (auto next = waiting_.begin(); next != waiting_.end() && bytes < kEntriesBudget; ++next) {
    if (!next->order) continue;
    last = next->number;
    bytes += next->body.size() + kLengthBytes;
  }
  return last;
}

bool RequestQueue::wants_another_way() const {
  const Time now = replica_.now();
  // While the log moves on, a request most likely only waits for its share.
  const bool stuck = now - std::max(unanswered_since_, log_moved_at_) >= kDetourAfter;
  return (stuck || now - replica_.leader.unheard_at() < kUnheardFor) && offers_ % 2 == 1;
}

uint64_t RequestQueue::pack(uint64_t after, Writer& out) const {
  for (const Waiting& request : waiting_) {
    if (request.number <= after) continue;
    const bool leaves_too_soon = request.leaves && &request != &waiting_.front();
    if (request.body.size() + kLengthBytes > out.room() || leaves_too_soon) break;
    out.blob(request.body);
    after = request.number;
  }
  return after;
}

ByteView RequestQueue::rest_of_offer(std::span<uint8_t> buffer) {
  Writer out(buffer);
  if (offered_through_ < offer_ends_at_) offered_through_ = pack(offered_through_, out);
  last_offered_ = std::max(last_offered_, offered_through_);
  return out.written();
}

ByteView RequestQueue::poll(std::span<uint8_t> buffer, Alarm& alarm) {
  if (waiting_.empty() || !replica_.attendance.has_joined()) return {};
  // The snapshot that an empty log starts from could cover a request, and hide its answer.
  if (replica_.store.last() == 0 && waiting_.front().id) return {};
  // Up to that join, an earlier run's request may yet turn out to have taken effect.
  if (!tokens_.empty() && !has_applied_own_join()) return {};
  if (replica_.leader.id() == kNobody && replica_.tree.parent() == kNobody) return {};
  const Time now = replica_.now();
  Writer out(buffer);
  const uint64_t packed = pack(0, out);
  const bool pipelines = has_room_for_window() && !held_back_ && !waiting_.back().leaves;
  const uint64_t newest = pipelines ? waiting_.back().number : std::max(packed, last_order());
  if (order_waits()) held_back_ = 0;
  const bool fresh = offered_to_ != std::pair(replica_.store.term(), replica_.leader.id()) ||
                     (held_back_ ? waiting_.front().number > held_back_ : newest > last_offered_);
  const bool due = fresh || now >= repeat_at_;
  if (due) {
    // Beyond the first datagram, lines that are on their way go again only now and then.
    const bool repeats_all = order_waits() || now >= repeat_all_at_ || replica_.leader.is_self();
    if (repeats_all)
      repeat_all_at_ = now + kRepeatAllAfter + replica_.post.round_trip(replica_.leader.id());
    offered_through_ = repeats_all ? packed : std::max(packed, last_offered_);
    offer_ends_at_ = newest;
    last_offered_ = std::max(last_offered_, newest);
    offered_to_ = {replica_.store.term(), replica_.leader.id()};
    ++offers_;
    // Others are being served and this peer is not, so the leader would take one request at most.
    const bool passed_over = !fresh && log_moved_at_ > unanswered_since_ && !order_waits();
    held_back_ = passed_over ? waiting_.front().number : 0;
    if (held_back_) {
      out = Writer(buffer);
      out.blob(waiting_.front().body);
    }
    const Duration trip = replica_.leader.is_self() ? Duration{}
                          : held_back_ && replica_.post.uplink_is_thin()
                              ? kSlowestRepeat
                              : replica_.post.round_trip(replica_.leader.id()) / 2;
    repeat_at_ = now + std::clamp(std::max(trip, (now - unanswered_since_) / 8), kFastestRepeat,
                                  kSlowestRepeat);
  }
  alarm.no_later_than(repeat_at_);
  return due ? out.written() : ByteView{};
}

}  // namespace lanternhall::control
