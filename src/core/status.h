#pragma once

#include <string>

#include "core/log/host_role.h"
#include "core/media/late_speech.h"
#include "core/membership/call_view.h"
#include "core/network/links.h"
#include "core/tree/tree.h"

namespace lanternhall {

// Derives the state that the application is told, from what really reaches this peer.
//
// The state is `connected` while all of these hold: a root's packets arrive fresh, that root's tree
// hears this peer, and this peer has the events of a host in the same tree that can acknowledge and
// does answer its chat. Fresh packets alone prove little, because every part of a split call has a
// root.
class Status {
 public:
  Status(Context& context, const Links& links, const CallView& call, const HostTrouble& trouble,
         const tree::Tree& tree, media::LateSpeech& late_speech)
      : context_(context),
        links_(links),
        call_(call),
        trouble_(trouble),
        tree_(tree),
        upstream_(tree.upstream()),
        late_speech_(late_speech) {}

  // Call ten times a second, and after each input while the state is not `connected`.
  void review();
  // Says `joining`, the first time.
  void begin();
  // `last` is kLeft or kKicked.
  void end(PeerState last) { announce(last); }

  PeerState state() const { return state_; }
  bool begun() const { return begun_; }

 private:
  bool is_speech_queued(MemberId speaker) const;
  bool is_speech_overdue() const;
  void note_arrivals();
  void note_host();
  bool hosts_only_give_up() const;
  bool is_overdue(Time last_had) const;
  bool is_inside() const;
  PeerState derive() const;
  Reason why_disconnected() const;
  void announce(PeerState next);

  Context& context_;
  const Links& links_;
  const CallView& call_;
  const HostTrouble& trouble_;
  const tree::Tree& tree_;
  const tree::Upstream& upstream_;
  media::LateSpeech& late_speech_;

  Time started_ = context_.now;  // or it last waited in the lobby
  Time fresh_at_ = kLongAgo;     // the last fresh packet came
  Time fresh_since_ = kLongAgo;  // without a break
  Time fed_at_ = kLongAgo;       // the root sent the last packet of a steady flow
  Time hosted_at_ = kLongAgo;    // it was heard by a tree with an able host, and had its events
  Time in_touch_at_ = started_;  // it heard another member, or had none to hear

  // A host has served once it has answered something, or has lasted.
  Term term_ = 0;
  Time term_since_ = kLongAgo;
  Time host_seen_at_ = kLongAgo;
  Time served_at_ = kLongAgo;
  uint32_t hosts_since_served_ = 0;
  control::Position last_answer_ = 0;

  bool begun_ = false;
  PeerState state_ = PeerState::kJoining;
  std::string why_;
  Time explain_at_ = kLongAgo;
};

}  // namespace lanternhall
