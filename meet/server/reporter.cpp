#include "meet/server/reporter.h"

#include "meet/output/printer.h"
#include "room/room.h"

namespace meet {
namespace {

using lanternhall::CallEvent;
using lanternhall::CallState;
using lanternhall::room::word_for;
using nlohmann::json;
using Type = CallEvent::Type;

void emit(const json& event) {
  print_line(event.dump(-1, ' ', true, json::error_handler_t::replace));
}

void emit_for(const CallEvent& event) {
  if (event.type == Type::kState) {
    emit({{"event", "state"}, {"state", word_for(event.state)}, {"why", event.text}});
  } else if (event.type == Type::kInvite) {
    emit({{"event", "invite"}, {"invite", event.text}});
  } else if (event.type == Type::kHost || event.type == Type::kRoot) {
    emit({{"event", event.type == Type::kHost ? "host" : "root"}, {"name", event.name}});
  }
}

}  // namespace

Reporter::Reporter(const lanternhall::Call& call, std::string url, bool json)
    : call_(call), url_(std::move(url)), json_(json) {
  if (json_)
    emit({{"event", "ready"}, {"name", call.name()}, {"invite", call.invite()}, {"url", url_}});
}

void Reporter::on_event(const CallEvent& event) {
  if (event.type == Type::kWarning) {
    print_error(event.text);
  } else if (json_) {
    emit_for(event);
  } else if (event.type == Type::kState) {
    tell_state(event);
  } else if (event.type == Type::kInvite && invite_told_) {
    print_line("The invite is now " + event.text);
  }
}

// The call may yet refuse this member. So the page is offered once there is something to see or to
// wait for, and the invite once it has proved good.
void Reporter::tell_state(const CallEvent& event) {
  const std::string state = word_for(event.state);
  const bool connected = event.state == CallState::kConnected;
  const bool waits =
      event.state == CallState::kWaiting || (!event.text.empty() && event.state < CallState::kLeft);
  print_line(event.text.empty() ? state : state + ": " + event.text);
  if ((connected || waits) && !std::exchange(url_told_, true)) print_line("Open " + url_);
  if (connected && !std::exchange(invite_told_, true)) {
    print_line("Others come in with: lanternhall-meet join " + call_.invite());
  }
}

}  // namespace meet
