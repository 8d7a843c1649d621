#include "core/media/gallery/ranking.h"

#include "core/media/gallery/notices.h"

namespace lanternhall::media {
namespace {

constexpr Duration kOfferLasts = Notices::kRefresh + 1500ms;
constexpr Duration kInterrupted = 45ms;
constexpr Duration kInheritanceLasts = 1500ms;

}  // namespace

Ranking::Sender* Ranking::sender(MemberId id) {
  const auto known = std::ranges::find(senders_, id, &Sender::id);
  if (known != senders_.end()) return &*known;
  return senders_.size() < kMaxMembers ? &senders_.emplace_back(Sender{id}) : nullptr;
}

void Ranking::inherit(Time now, const Lineup& lineup) {
  senders_.clear();
  for (const Source& source : lineup.sources) {
    Sender* known = sender(source.id.member);
    known->sources.emplace_back(source).cap = kBest;
    known->offer_ends = now + kInheritanceLasts;
    if (source.is(Source::kTalking)) known->talker_until = known->offer_ends;
  }
}

void Ranking::on_offer(Time now, MemberId id, std::span<const Source> sources) {
  Sender* known = sender(id);
  if (known == nullptr) return;
  known->sources.clear();
  known->offer_ends = now + kOfferLasts;
  for (const Source& source : sources) {
    if (source.id.member == id && find_source(known->sources, source.id) == nullptr) {
      known->sources.push_back(source);
    }
  }
}

bool Ranking::hear(Time now, MemberId speaker, uint8_t level) {
  if (!is_talk(level) && std::ranges::find(senders_, speaker, &Sender::id) == senders_.end())
    return false;
  Sender* known = sender(speaker);
  if (known == nullptr) return false;
  if (is_talk(level)) known->heard = now;
  if (!known->speech.hear(now, level)) return false;
  // A member that starts to talk goes ahead of everyone except those whom it interrupts.
  const auto own = senders_.begin() + (known - senders_.data());
  const auto place = std::find_if(senders_.begin(), own, [now](const Sender& other) {
    return now - other.speech.voice().last_spoken() > kInterrupted;
  });
  std::rotate(place, own, own + 1);
  return true;
}

void Ranking::write(Time now, const std::function<bool(MemberId)>& may_be_seen, Lineup& lineup) {
  std::erase_if(senders_, [now](const Sender& old) {
    return now >= old.offer_ends && now - old.heard > kOfferLasts;
  });
  const auto holds_floor = [now](const Sender& one) {
    return one.speech.talk().holds_floor(now) || now < one.talker_until;
  };
  const auto place = [&](const Sender& one) {
    if (const Turn& voice = one.speech.voice(); voice.holds_floor(now)) {
      return voice.active(now) ? 0 : 1;
    }
    return one.speech.active(now) ? 2 : holds_floor(one) ? 3 : 4;
  };
  if (!std::ranges::is_sorted(senders_, {}, place)) std::ranges::stable_sort(senders_, {}, place);

  lineup = {};
  // In a silence, the last to have talked stays on the stage.
  bool stage_is_empty = true;
  for (const Sender& one : senders_) {
    const bool has_talked = std::max(one.speech.talk().last_spoken(), one.talker_until) > kLongAgo;
    const bool talking = holds_floor(one) || (stage_is_empty && has_talked);
    stage_is_empty = false;
    if (now >= one.offer_ends || !may_be_seen(one.id)) continue;
    for (const Source& source : one.sources) {
      if (lineup.sources.size() == kMaxSources) return;
      lineup.sources.emplace_back(source).set(Source::kTalking, talking && !source.is_screen());
    }
  }
}

}  // namespace lanternhall::media
