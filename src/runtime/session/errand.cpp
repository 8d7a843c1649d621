#include "runtime/session/errand.h"

#include <fmt/format.h>

#include <filesystem>
#include <thread>

#include "core/base/deed.h"
#include "core/crypto/cipher_suite.h"
#include "core/crypto/spelling.h"
#include "runtime/os/entropy.h"
#include "runtime/os/or_throw.h"
#include "runtime/os/turn_lock.h"
#include "runtime/session/native_session.h"
#include "runtime/state/identity.h"
#include "session/text.h"

namespace lanternhall {
namespace {

namespace fs = std::filesystem;

constexpr Duration kPatience = 30s;
constexpr Duration kLongestPause = 2s;
// Visitors knock every second, and in a full lobby every 3.5 s.
constexpr Duration kVisitorsKnockWithin = 5s;

// The owner has joined from another machine, which ends this run, and the order has not taken
// effect.
struct Displaced : std::runtime_error {
  using runtime_error::runtime_error;
};

struct LobbyWatch {
  std::vector<MeetingState::Visitor> waiting;
  bool has_changed = false;
  MemberId expected = kNobody;  // was admitted last, and has yet to join

  void on_event(const Event& event) {
    if (const auto* meeting = std::get_if<MeetingState>(&event))
      has_changed |= std::exchange(waiting, meeting->waiting) != meeting->waiting;
    const auto* applied = std::get_if<Applied>(&event);
    if (applied == nullptr) return;
    if (applied->kind == EventKind::kAdmit) expected = applied->subject;
    if (applied->author == expected && applied->kind == EventKind::kJoin) expected = kNobody;
  }
};

class Errand final : CallSession::Listener {
 public:
  Errand(CallOptions options, const Secret& identity, std::vector<Request> requests)
      : requests_(std::move(requests)),
        wants_link_(!options.rendezvous.empty() || asks(RequestKind::kReplaceInvite)),
        native_(loop_, completed(std::move(options)), identity, *this) {}

  OwnedCall run(Time deadline) {
    session_.set_devices(boot_time(), {false, false, false});
    std::ignore = session_.watch(boot_time(), {.tiles = 0});
    native_.when_link_is_known([this] { leave_if_done(); });
    patience_.set(deadline_ = deadline);
    loop_.run();
    if (is_done())
      return {call_id_of(session_.invite()), to_string(session_.invite()), native_.meeting_link()};
    if (has_asked_ && refusal_.empty())
      throw std::runtime_error("it is not known whether that took effect: " + trouble_);
    if (is_displaced_) throw Displaced("refused: " + trouble_);
    if (is_stopped_) throw std::runtime_error("refused: " + trouble_);
    if (!refusal_.empty()) throw std::runtime_error("refused: " + refusal_);
    throw std::runtime_error("the call was not reached: " + trouble_);
  }

 private:
  static CallOptions completed(CallOptions options) {
    options.name = kOwnersName;
    options.max_children = 0;
    options.service = true;
    return options;
  }
  bool asks(RequestKind kind) const { return !requests_.empty() && requests_[0].kind == kind; }
  bool is_done() const { return has_asked_ && answered_ == requests_.size(); }

  void on_event(const Event& event) override {
    if (const auto* change = std::get_if<StateChanged>(&event)) on_state(*change);
    if (const auto* stop = std::get_if<JoinRefused>(&event)) {
      is_stopped_ = true;
      is_displaced_ = stop->cause == Cause::kJoinedElsewhere;
      trouble_ = stop->why;
    }
    if (std::holds_alternative<Acked>(event)) ++answered_;
    const auto* refusal = std::get_if<Refused>(&event);
    if (refusal != nullptr && !refusal->may_have_applied) refusal_ = refusal->why;
    lobby_.on_event(event);
    if (!refusal_.empty() && boot_time() < visitors_due_ && !is_leaving_) return await_knock();
    refusal != nullptr ? leave() : leave_if_done();
  }

  void on_state(const StateChanged& change) {
    if (!change.why.empty() && !is_stopped_) trouble_ = change.why;
    if (change.state == PeerState::kWaiting) {
      refusal_ =
          "the door is closed to that key. Either it is not the owner's, or the host runs release "
          "0.6.0 and a moderator must first admit it";
      return leave();
    }
    const bool reopens = asks(RequestKind::kReopen);
    if (change.state != PeerState::kConnected && !(reopens && change.needs_reopening)) return;
    if (std::exchange(has_asked_, true)) return;
    if (answers_visitor()) visitors_due_ = boot_time() + kVisitorsKnockWithin;
    ask();
  }

  bool answers_visitor() const { return asks(RequestKind::kAdmit) || asks(RequestKind::kTurnAway); }

  // If this run has only just become the host, those who wait have yet to knock at it.
  void await_knock() {
    patience_.set(lobby_.has_changed ? deadline_ : std::min(deadline_, visitors_due_));
    if (lobby_.has_changed) ask();
  }

  void ask() {
    refusal_.clear();
    lobby_.has_changed = false;
    for (Request request : requests_) {
      request.id = ++last_id_;
      session_.submit(boot_time(), std::move(request));
    }
  }

  void leave_if_done() {
    if (!is_done() || (wants_link_ && !native_.is_link_known())) return;
    // Only a host can let the visitor in, and this run may be the only member.
    if (!asks(RequestKind::kAdmit) || lobby_.expected == kNobody) return leave();
    patience_.set(std::min(patience_.due(), boot_time() + kVisitorsKnockWithin));
  }
  void leave() {
    if (!std::exchange(is_leaving_, true)) session_.leave(boot_time());
  }
  uint64_t taken_through() const override { return UINT64_MAX; }
  void on_media(std::string_view /*speaker*/, const rtp::Delivery& /*delivery*/) override {}
  void on_warning(const Reason& /*what*/) override {}
  void on_ended() override { loop_.stop(); }

  std::vector<Request> requests_;
  RequestId last_id_ = 0;
  size_t answered_ = 0;
  Time deadline_;
  bool wants_link_;  // the invite is new, and no later command gives its link
  bool has_asked_ = false;
  bool is_leaving_ = false;
  bool is_displaced_ = false;
  bool is_stopped_ = false;
  std::string refusal_;
  std::string trouble_ = "no answer came in time";
  LobbyWatch lobby_;
  Time visitors_due_ = kLongAgo;
  EventLoop loop_;
  NativeSession native_;
  CallSession& session_ = native_.session();
  Timer patience_{loop_, [this] { leave(); }};
};

void require_key(const std::string& file) {
  if (!fs::exists(file)) throw std::runtime_error("there is no key file " + printable(file));
}

}  // namespace

OwnedCall create_as_owner(const NewCall& wishes) {
  if (wishes.owner.empty()) throw std::runtime_error("the owner's key file is not given");
  if (wishes.title.size() > kMaxTitleBytes)
    throw std::runtime_error(fmt::format("the title is longer than {} bytes", kMaxTitleBytes));
  std::vector<Request> orders;
  if (wishes.demands_grants)
    orders.push_back({.kind = RequestKind::kWhoMayJoin, .target = "granted"});
  if (!wishes.title.empty())
    orders.push_back({.kind = RequestKind::kSetTitle, .text = wishes.title});
  // The backend could sign no grant with a key that is made here, so nobody could ever join.
  if (wishes.demands_grants) require_key(wishes.owner);
  const CallOptions options{.rendezvous = wishes.rendezvous, .token = wishes.token};
  return Errand(options, load_identity(wishes.owner), std::move(orders))
      .run(boot_time() + kPatience);
}

OwnedCall order_as_owner(const std::string& owner, const std::string& invite,
                         const Request& order) {
  const Time deadline = boot_time() + kPatience;
  require_key(owner);
  const Invite call = or_throw(read_invite(invite));
  const Secret identity = load_identity(owner);
  // Other users of the machine cannot guess this name, and so cannot take the turn first.
  const TurnLock turn(
      "lanternhall-order-" + to_hex(real_suite().derive(identity, call_id_of(call))), deadline);
  if (!turn) throw std::runtime_error("refused: earlier orders for that call have not finished");
  for (;;) {
    try {
      return Errand({.invite = to_string(call)}, identity, {order}).run(deadline);
    } catch (const Displaced&) {
      if (boot_time() + 2 * kLongestPause > deadline) throw;
      std::this_thread::sleep_for(kLongestPause * random_secret()[0] / 256);
    }
  }
}

}  // namespace lanternhall
