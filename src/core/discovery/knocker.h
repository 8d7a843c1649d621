#pragma once

#include <vector>

#include "core/discovery/letters.h"

namespace lanternhall::discovery {

// Asks to be let in through a door that is not open. If a visitor were listed at the rendezvous, it
// would be shown to everyone else who is outside, and a crowd would fill the list. So it is not
// listed. It only looks up who is inside, and knocks at one of them by letter.
class Knocker {
 public:
  Knocker(Context& context, const link::Directory& directory, Letters& letters)
      : context_(context), directory_(directory), letters_(letters) {}

  bool is_outside() const;
  // Call on_listed() for each sealed identity in a reply of the rendezvous, and then on_reply()
  // once.
  void on_listed(const Letters::Envelope& envelope, const LetterBody& sealed_identity);
  void on_reply();
  // Call a few times a second, while this peer hears no member.
  void knock_if_due();
  void on_answer(const LetterBody& letter);
  void on_left();
  // The time from which the members' silence is counted.
  Time informed_at() const;
  // Since when the rendezvous has shown nobody inside, or kNever.
  Time empty_since() const { return empty_since_; }
  bool have_all_gone() const;

 private:
  static constexpr Duration kSlowestKnock = 3500ms;  // the turn in a full lobby

  struct Listed {
    Letters::Envelope envelope;
    BootId run;
  };

  int vain_knocks_at(const Listed& member) const;
  // How much longer than usual the pause between two knocks is, because of the size of the lobby.
  Duration crowding() const;

  Context& context_;
  const link::Directory& directory_;
  Letters& letters_;
  std::vector<Listed> listed_;  // those inside, in the reply that is being read
  std::vector<Listed> inside_;  // in the last reply that had any
  Time found_closed_at_ = kLongAgo;
  Time inside_as_of_ = kLongAgo;
  Time empty_since_ = kNever;
  Time knocked_at_ = kLongAgo;
  std::vector<BootId> unanswered_;  // the latest knocks since any answer
  Duration rest_{};                 // after a knock that was answered
  Duration turn_ = kSlowestKnock;   // the longest wait after one that was not
  Time answered_at_ = kLongAgo;
};

}  // namespace lanternhall::discovery
