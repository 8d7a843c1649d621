#pragma once

#include <map>

#include "core/keeper/server/partner_link.h"

namespace lanternhall::keeper {

// Asks one partner whether anyone is using some calls, and answers that partner's questions.
//
// A server sees its partners' writes, but not who is connected to them, and a member may for a long
// time be connected only to the other two. So no call is removed until both have been asked.
class UsageCheck {
 public:
  UsageCheck(ServerContext& context, PartnerLink& link) : context_(context), link_(link) {}

  // Whether a server of that release answers.
  static bool is_known_to(Release release) { return release >= Release::of(0, 6, 1); }

  // Repeats the question until the partner has answered, or nobody else holds `inquiry`.
  void ask(const std::shared_ptr<Inquiry>& inquiry);

  void on(const AskUsage& question);
  void on(const Usage& usage);
  void poll(Alarm& alarm);

 private:
  struct Question {
    std::weak_ptr<Inquiry> inquiry;
    Time due = kLongAgo;
  };

  ServerContext& context_;
  PartnerLink& link_;
  std::map<uint64_t, Question> questions_;  // by their numbers
  uint64_t last_number_ = 0;
};

}  // namespace lanternhall::keeper
