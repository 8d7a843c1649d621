#include "core/keeper/wire/types.h"

namespace lanternhall::keeper {

std::string_view explain(Refusal refusal) {
  switch (refusal) {
    case Refusal::kNone:
      return "";
    case Refusal::kNotAdmitted:
      return "the server does not admit this identity with this invite";
    case Refusal::kHostObjects:
      return "the call has a host";
    case Refusal::kTermTaken:
      return "another member has stood for this term";
    case Refusal::kTermTooHigh:
      return "the term is too far ahead of the server's";
    case Refusal::kOtherHistory:
      return "the server holds another history of the call";
    case Refusal::kMustReopen:
      return "the server may have lost events, so the call must be reopened";
    case Refusal::kMayNotReopen:
      return "only a moderator may reopen the call";
    case Refusal::kExists:
      return "the server already holds this call";
    case Refusal::kServerFull:
      return "the server is full, and takes no new calls";
    case Refusal::kTooManyNewCalls:
      return "too many calls have been started from this address; try again in a minute";
    case Refusal::kNeedsToken:
      return "the server takes new calls only with its operator's token";
    case Refusal::kRecordFull:
      return "the call has used all its room on the server";
  }
  return "";
}

}  // namespace lanternhall::keeper
