#include "log/transcript.h"

#include <sstream>

#include "core/log/replica/delivery_messages.h"
#include "core/log/replica/election_messages.h"

namespace lanternhall::log_test {
namespace {

using namespace control;

struct Printer {
  void flags(const auto&... values) { (*this)(values...); }
  void operator()(const auto&... values) { ((out << ' ', put(values)), ...); }

  void put(Duration value) { out << to_ms(value) << "ms"; }
  void put(std::string_view value) { out << value; }
  void put(ByteView value) { out << value.size() << 'B'; }
  void put(const LogEnd& value) { out << value.term << ':' << value.position; }
  void put(const MemberList& members) {
    out << '[';
    for (const MemberId member : members) (*this)(member);
    out << " ]";
  }
  void put(MemberId member) { out << 'm' << static_cast<int64_t>(member) - 1; }
  void put(const RunId& run) { put(run.member); }
  template <class T>
  void put(const std::optional<T>& value) {
    if (value) put(*value);
  }
  void put(const std::optional<Secret>& pass) { out << (pass ? "pass" : "-"); }
  void put(const Secret& /*pass*/) { out << "pass"; }
  void put(const InAnswer& answer) { out << '#' << answer.question << (answer.last ? "." : ""); }
  void put(const Stretches& wanted) {
    for (const Stretch& stretch : wanted) out << stretch.after << '-' << stretch.through << ',';
  }
  void put(const std::optional<Absences>& absences) {
    for (const Absence& run : absences.value_or(Absences{})) out << "absent:" << run.incarnation;
  }
  void put(const Rejoin& rejoin) { Rejoin::fields(rejoin, *this); }
  void put(const Tenants& /*runs*/) {}
  void require(bool /*holds*/) {}
  void extensions(const auto&... /*extensions*/) {}
  void put(const control::UnnamedServers& servers) { out << servers.size() << " servers"; }
  void put(const control::LogMark& mark) { put(mark.position); }
  void put(auto value) { out << static_cast<uint64_t>(value); }

  std::ostringstream out;
};

template <class Body>
std::string spell_as(std::string_view name, Reader& in) {
  Printer printer;
  printer.out << name;
  const auto body = read_as<Body>(in);
  Body::fields(body, printer);
  return printer.out.str();
}

}  // namespace

std::string spell(ByteView message) {
  if (message.empty()) return "greeting";
  Reader in(message);
  switch (in.fixed<MessageType>()) {
    case MessageType::kAppend:
      return spell_as<Append>("append", in);
    case MessageType::kAppendReply:
      return spell_as<AppendReply>("reply", in);
    case MessageType::kSuspicion:
      return spell_as<Suspicion>("suspicion", in);
    case MessageType::kBallot:
      return spell_as<Ballot>("ballot", in);
    case MessageType::kVote:
      return spell_as<Vote>("vote", in);
    case MessageType::kDistances:
      return "Distances";
    case MessageType::kKnock:
      return spell_as<Knock>("knock", in);
    case MessageType::kDirections:
      return spell_as<Directions>("directions", in);
    case MessageType::kTurnedAway:
      return spell_as<TurnedAway>("turned away", in);
    case MessageType::kSubmit:
      return spell_as<Submit>("submit", in);
    case MessageType::kFetch:
      return spell_as<Fetch>("fetch", in);
    case MessageType::kNews:
      return spell_as<News>("news", in);
    case MessageType::kSnapshotPart:
      return spell_as<SnapshotPart>("snapshot", in);
    case MessageType::kSignedOrders:
      return "signed orders";
    case MessageType::kOrdersHeld:
      return "orders held";
    case MessageType::kSignedLine:
      return "signed line";
    case MessageType::kTestimony:
      return "testimony";
    case MessageType::kCanvass:
      return "canvass";
    case MessageType::kHoldings:
      return "holdings";
    case MessageType::kSalvage:
      return "salvage";
    case MessageType::kClosing:
      return "closing";
    case MessageType::kDeferral:
      return "deferral";
    case MessageType::kLinesHeld:
      return "lines held";
    case MessageType::kUnmuted:
      return spell_as<Unmuted>("unmuted", in);
    case MessageType::kErrand:
      return "errand";
  }
  return "malformed";
}

}  // namespace lanternhall::log_test
