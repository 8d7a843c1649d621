#include "core/log/election/holdup.h"

#include "core/keeper/wire/channel.h"
#include "core/membership/ledger.h"

namespace lanternhall::control {
namespace {

std::string listed(std::span<const std::string> names) {
  constexpr size_t kMostNamed = 8;
  const size_t named = names.size() > kMostNamed + 1 ? kMostNamed : names.size();
  std::string text;
  for (const std::string& name : names.first(named)) {
    if (!text.empty()) text += &name == &names.back() ? " and " : ", ";
    text += name;
  }
  if (named < names.size()) text += " and " + std::to_string(names.size() - named) + " others";
  return text;
}

}  // namespace

Obstacle why_unanswered(const keeper::View& view) {
  if (view.other_keeper) return Obstacle::kOtherKeeper;
  if (view.other_version > keeper::kProtocolVersion) return Obstacle::kKeeperIsNewer;
  return view.other_version != 0 ? Obstacle::kKeeperIsOlder : Obstacle::kKeeperIsSilent;
}

Reason explain(const Holdup& holdup) {
  switch (holdup.obstacle) {
    case Obstacle::kNone:
      break;
    case Obstacle::kHostObjects:
      return "the call has a host, which this peer cannot reach";
    case Obstacle::kShutOut:
      return explain(Verdict::kReplacedInvite);
    case Obstacle::kDoor:
      return explain(Verdict::kMustWait);
    case Obstacle::kKeeperIsSilent:
      return {
          Cause::kServerSilent,
          "the rendezvous, which stores this call's events, does not answer. Sound and video go "
          "on, and events wait until it is back"};
    case Obstacle::kKeeperIsNewer:
      return {Cause::kOtherVersion,
              "the rendezvous runs a newer version of Lanternhall: upgrade to use it"};
    case Obstacle::kKeeperIsOlder:
      return {Cause::kOtherVersion,
              "the rendezvous runs an older version of Lanternhall: its operator must upgrade it"};
    case Obstacle::kKeeperForgot:
      return {Cause::kAwaitsReopening,
              "the rendezvous has lost some or all of this call's events. Its operator can bring "
              "back its state folder, or a moderator can `reopen` the call from the events that "
              "they hold"};
    case Obstacle::kOtherKeeper:
      return "the rendezvous server that stores this call's events does not answer, and those that "
             "do have another key. Events wait until it is back. Only if it is lost for good "
             "should a moderator `reopen` the call";
    case Obstacle::kUnreadable:
      return "the rendezvous cannot give this peer the events that it has missed, so it waits for "
             "a member who has them. To go on without them, leave, delete state.db* from the state "
             "folder, and keep the identity";
    case Obstacle::kFull:
      return "the rendezvous has no room to store this call's events. Try later, or use another";
    case Obstacle::kNeedsToken:
      return "this call is from an earlier release, and the rendezvous takes it in only with its "
             "operator's token, which was missing or wrong. Give the token, or wait for a member "
             "who has it";
    case Obstacle::kForked:
      return "the call has forked: it has gone on without events of this state folder. Nothing was "
             "deleted. To join it, use a new state folder with this one's identity. Or `reopen` "
             "the call from this folder, in place of the other branch";
    case Obstacle::kUsurped:
      return "the call has forked: the rendezvous lost a kick or a demotion, and the call has gone "
             "on without "
             "events of this state folder. Nothing was deleted. A moderator can `reopen` it in "
             "place of the other branch. To join that instead, use a new state folder with this "
             "one's identity";
    case Obstacle::kLostKick:
      return "the call has forked: it has gone on without the removal of " + listed(holdup.absent) +
             ". Nothing was deleted. To keep what has happened since, leave, join again and repeat "
             "that removal. Or `reopen` the call from the events that you hold";
    case Obstacle::kBanned:
      return "you were kicked, and the call has no host who could say whether that was undone";
    case Obstacle::kVotersAbsent:
      return (holdup.absent.empty()
                  ? "the call waits for a voter whose state folder is empty or old, or on a full "
                    "disk, to come with the one that it used last"
                  : "the call waits for " + listed(holdup.absent) +
                        ", since they may hold events that nobody here has") +
             ". A moderator can `reopen` it without them, by forcing that";
    case Obstacle::kReopeningWaits:
      return {
          Cause::kAwaitsReopening,
          "the reopening waits for " + listed(holdup.absent) +
              ", who may hold events that it would lack. " +
              (holdup.being_kicked.empty()
                   ? "Ask them to join from the device that they used last, or force"
                   : listed(holdup.being_kicked) + " cannot answer while a kick waits, so force") +
              " `reopen` to go on without those events"};
  }
  return {};
}

}  // namespace lanternhall::control
