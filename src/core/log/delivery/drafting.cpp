#include "core/log/delivery/drafting.h"

#include "core/boundary/deletion_scope.h"
#include "core/membership/names.h"
#include "core/membership/targets.h"

namespace lanternhall::control {
namespace {

constexpr auto kEntryKinds = std::to_array<std::pair<RequestKind, EntryKind>>({
    {RequestKind::kChat, EntryKind::kChat},
    {RequestKind::kMute, EntryKind::kMute},
    {RequestKind::kUnmute, EntryKind::kUnmute},
    {RequestKind::kKick, EntryKind::kKick},
    {RequestKind::kUnban, EntryKind::kUnban},
    {RequestKind::kDeleteChat, EntryKind::kDeleteChat},
    {RequestKind::kPromote, EntryKind::kPromote},
    {RequestKind::kReplaceInvite, EntryKind::kReplaceInvite},
    {RequestKind::kSetCouncil, EntryKind::kSetCouncil},
    {RequestKind::kPost, EntryKind::kPost},
    {RequestKind::kRecording, EntryKind::kRecording},
    {RequestKind::kRaiseHand, EntryKind::kHand},
    {RequestKind::kMuteMicrophone, EntryKind::kMuteMicrophone},
    {RequestKind::kMuteAll, EntryKind::kMuteAll},
    {RequestKind::kWhoMayChat, EntryKind::kWhoMayChat},
    {RequestKind::kWhoMayShare, EntryKind::kWhoMayShare},
    {RequestKind::kEnd, EntryKind::kEnd},
    {RequestKind::kDoor, EntryKind::kDoor},
    {RequestKind::kAdmit, EntryKind::kAdmit},
    {RequestKind::kTurnAway, EntryKind::kTurnAway},
    {RequestKind::kLowerHand, EntryKind::kLowerHand},
    {RequestKind::kDemote, EntryKind::kDemote},
    {RequestKind::kWhoMayJoin, EntryKind::kWhoMayJoin},
    {RequestKind::kWhoMaySpeak, EntryKind::kWhoMaySpeak},
    {RequestKind::kWhoMayRecord, EntryKind::kWhoMayRecord},
    {RequestKind::kGiveFloor, EntryKind::kGiveFloor},
    {RequestKind::kTakeFloor, EntryKind::kTakeFloor},
    {RequestKind::kSetTitle, EntryKind::kSetTitle},
    {RequestKind::kOpenVote, EntryKind::kOpenVote},
    {RequestKind::kCloseVote, EntryKind::kCloseVote},
    {RequestKind::kVote, EntryKind::kBallot},
});

// The words that a request to change a setting may have as its target, and the refusal for any
// other.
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
    case EntryKind::kWhoMayJoin:
      return {kWhoMayJoinWords, "those who may join are `everyone` or `granted`"};
    case EntryKind::kWhoMaySpeak:
    case EntryKind::kWhoMayRecord:
    case EntryKind::kWhoMayChat:
    case EntryKind::kWhoMayShare:
      return {kWhoMayWords, "those who may are `everyone` or `moderators`"};
    default:
      return {};
  }
}

std::optional<Verdict> aim_at_visitor(Entry& order, const Request& request, const Targets& meant,
                                      Knowledge knowledge, const Ledger& ledger) {
  const Lobby& lobby = ledger.lobby();
  const Targets targets = meant.empty() ? targets_of(request, ledger) : meant;
  const MemberId id = targets.empty() ? kNobody : targets[0];
  const Visitor* visitor = lobby.is_admitted(id) ? lobby.admitted(id) : lobby.waiting(id);
  if (visitor && look_alike(visitor->name, request.target)) {
    order.targets.push_back(id);
    order.name = visitor->name;
    return Verdict::kAccepted;
  }
  if (knowledge == Knowledge::kUnsure && meant.empty()) return std::nullopt;
  return Verdict::kNotWaiting;
}

void aim_at_account(Entry& order, std::string_view account, const Ledger& ledger) {
  const Device& device = *ledger.device_of(account);
  order.targets = {};
  order.targets.push_back(device.member.id);
  // Under the rules of release 0.6.0, an unmute also frees whoever is away and has its text as
  // their name.
  const auto is_named_so = [&](const auto& each) { return each.second.member.name == account; };
  order.names_account = order.kind != EntryKind::kUnmute || ledger.rules() >= Rules::kFourth ||
                        std::ranges::none_of(ledger.devices(), is_named_so);
  order.name = order.names_account ? account : std::string_view(device.member.name);
  order.follows_name = false;
}

// The rules of release 0.6.0 would accept some orders that the latest refuse, so their author
// refuses them.
Verdict judge_aim(const Entry& order, const Ledger& ledger) {
  const Device* author = ledger.device(order.author.member);
  const Device* target = ledger.device(order.targets[0]);
  if (!author || !target) return Verdict::kAccepted;
  if (order.kind == EntryKind::kGiveFloor && author->member.moderator &&
      ledger.rules() < Rules::kFourth)
    return Ledger::judge_floor(author->member, *target);
  const bool falls_on_person =
      order.kind == EntryKind::kDemote || (order.kind == EntryKind::kKick && target != author);
  return falls_on_person ? ledger.judge_other_devices(author->member, *target) : Verdict::kAccepted;
}

}  // namespace

std::optional<EntryKind> entry_kind(const Request& request) {
  if (request.kind == RequestKind::kLowerHand && request.target.empty() && request.account.empty())
    return EntryKind::kHand;
  for (const auto& [asked, logged] : kEntryKinds) {
    if (asked == request.kind) return logged;
  }
  return std::nullopt;
}

std::string fault_in(const Request& request) {
  const std::optional<EntryKind> kind = entry_kind(request);
  if (!kind) return "not a request for the log";
  const Choice choice = choice_in(*kind);
  if (!choice.words.empty() && choice.place_of(request.target) == choice.words.size())
    return std::string(choice.refusal);
  if (!request.account.empty() &&
      (!has_target(*kind) || answers_visitor(*kind) || !request.target.empty()))
    return "an account stands in place of the target of an order about a member";
  if (kind == EntryKind::kOpenVote) return voting::read_motion(request.text).why();
  if (kind == EntryKind::kSetTitle && request.text.size() > kMaxTitleBytes)
    return "the title is longer than " + std::to_string(kMaxTitleBytes) + " bytes";
  if (is_order(*kind) || request.text.size() <= kMaxChatBytes) return {};
  const std::string what = kind == EntryKind::kPost ? "the post" : "the chat message";
  return what + " is longer than " + std::to_string(kMaxChatBytes) + " bytes";
}

Entry draft(const Request& request) {
  Entry entry{.kind = entry_kind(request).value_or(EntryKind::kChat), .token = request.token};
  const auto chosen = static_cast<uint8_t>(choice_in(entry.kind).place_of(request.target));
  if (has_text(entry.kind)) entry.text = request.text;
  if (traits_of(entry.kind).content == Content::kPayload) entry.payload = request.text;
  if (entry.kind == EntryKind::kSetCouncil) entry.seating.policy = CouncilPolicy{chosen};
  if (settings_of(entry.kind) > 0)
    entry.setting = request.kind == RequestKind::kRaiseHand ? 1 : chosen;
  if (entry.kind == EntryKind::kDeleteChat && request.target == kOnlyThisMeeting)
    entry.name = kOnlyThisMeeting;
  entry.binds = entry.kind == EntryKind::kMute;
  return entry;
}

Result<std::string> ballot_for(const Request& request, const Replica& replica) {
  const std::optional<voting::Vote>& vote = replica.ledger().vote();
  if (!vote || !vote->is_open || vote->count.vote() != request.vote)
    return Failure{explain(Verdict::kNoVote).text};
  const std::vector<std::string> choices = vote->count.motion().choices;
  const PeerConfig& config = replica.context.config;
  voting::Ballot ballot{
      .vote = request.vote,
      .choice = static_cast<uint32_t>(std::ranges::find(choices, request.target) - choices.begin()),
      .after = vote->count.ballots(),
      .name = config.name,
      .key = replica.transport.self().key,
      .grant = config.grant};
  const std::optional<Bytes> signed_part = vote->count.signed_part(ballot);
  if (!signed_part) return Failure{"that is none of the vote's choices"};
  ballot.signature = replica.transport.sign(*signed_part);
  return encode(ballot);
}

std::optional<Verdict> aim(Entry& order, const Request& request, Targets& meant,
                           Knowledge knowledge, const Ledger& ledger) {
  if (!has_target(order.kind)) return Verdict::kAccepted;
  if (answers_visitor(order.kind)) return aim_at_visitor(order, request, meant, knowledge, ledger);
  if (!request.account.empty()) {
    if (!ledger.device_of(request.account))
      return knowledge == Knowledge::kUnsure ? std::nullopt : std::optional(Verdict::kNoSuchMember);
    aim_at_account(order, request.account, ledger);
    return judge_aim(order, ledger);
  }
  const bool unbans = order.kind == EntryKind::kUnban;
  const Verdict nobody = unbans ? Verdict::kNotBanned : Verdict::kNoSuchMember;
  const Targets targets = targets_of(request, ledger);
  if (!meant.empty() && (targets.empty() || targets[0] != meant[0]))
    return targets.empty() ? nobody : Verdict::kNamePassedOn;
  if (targets.empty()) {
    const bool may_be_new =
        knowledge == Knowledge::kUnsure && request.target.size() <= kMaxNameBytes;
    return may_be_new ? std::nullopt : std::optional(nobody);
  }
  // A target that the ledger lacks is a visitor. The order affects it only if it has joined by the
  // time that the order is applied.
  const Device* target = ledger.device(targets[0]);
  const std::string_view name =
      target ? name_as_held(target->member, request.target, ledger)
             : std::string_view(ledger.lobby().expected(request.target)->name);
  // A name that its holder has given up may be a newcomer's by now, and only a host knows.
  const bool is_former = target && name != target->member.name;
  if (is_former && knowledge == Knowledge::kOfNeighbour) return Verdict::kNamePassedOn;
  if (is_former && knowledge == Knowledge::kUnsure) {
    meant = targets;
    return std::nullopt;
  }
  order.targets = targets;
  order.name = name;
  order.follows_name = is_former;
  if (target && target->is_retired && !unbans)
    aim_at_account(order, target->member.account, ledger);
  return judge_aim(order, ledger);
}

}  // namespace lanternhall::control
