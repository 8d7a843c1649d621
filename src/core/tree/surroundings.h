#pragma once

#include "core/boundary/context.h"
#include "core/log/host_role.h"
#include "core/media/media.h"
#include "core/membership/call_view.h"
#include "core/tree/messages.h"

namespace lanternhall::tree {

// What every mechanism of the tree uses: the peer's other parts, and one alarm for them all.
struct Surroundings {
  Context& context;
  Transport& transport;
  const CallView& call;
  HostRole& host_role;
  Media& media;
  Alarm alarm;

  Time now() const { return context.now; }
  MemberId self() const { return transport.self().id; }
  Intent intent() const { return call.intent(context.now); }
  void run_soon() { alarm.no_later_than(context.now); }
  // Whether that time has come. If it has not, this sets the alarm for it.
  bool has_come(Time due) {
    if (now() < due) alarm.no_later_than(due);
    return now() >= due;
  }
  void trace(const Trace& step) { context.driver.trace(step); }

  void send(MemberId to, const TreeMessage& body, Priority priority = Priority::kControl) {
    Message message(Channel::kTree, priority);
    encode(message, body);
    transport.send(to, message);
  }

  // Acknowledges the application's request, or refuses it if there is a failure to name.
  void answer(RequestId request, const char* failure) {
    context.driver.notify(failure != nullptr ? Event(Refused{request, failure})
                                             : Event(Acked{request, std::nullopt}));
  }

  Path path_to(MemberId member) const {
    const Contact* contact = transport.find(member);
    return contact != nullptr ? contact->path : Path::kNone;
  }

  // This peer has a direct path to the member, or could soon have one if it were needed.
  bool is_in_reach(MemberId member) const {
    const Contact* contact = transport.find(member);
    return contact != nullptr && (contact->path == Path::kDirect || contact->connectable);
  }

  // Opens the direct link if it has not been opened, and returns whether it is worth waiting for.
  bool is_connecting_to(MemberId member) {
    transport.need_direct(member);
    return path_to(member) != Path::kDirect && is_in_reach(member);
  }

  // Whether that downlink is enough for a root, which receives every camera and not just one
  // listener's view.
  bool can_take_in_the_call(const Profile& profile) const {
    return profile.downlink_kbps == 0 || profile.downlink_kbps >= 2 * media.feed_kbps();
  }

  Duration round_trip(MemberId member) const {
    const Contact* contact = transport.find(member);
    return contact != nullptr ? contact->round_trip : Contact{}.round_trip;
  }

  // How long to wait for the answer to a repeated message, allowing for one or two lost copies.
  Duration answer_time(MemberId member) const {
    return round_trip(member) + 2 * kHeartbeatInterval;
  }
};

}  // namespace lanternhall::tree
