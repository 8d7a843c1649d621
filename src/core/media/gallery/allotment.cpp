#include "core/media/gallery/allotment.h"

#include <utility>

namespace lanternhall::media {
namespace {

// Pictures keep their size while they take up to this share of the rate. The rest is for light
// repair.
constexpr double kKeepShare = 0.85;
// A cap on the rate is an average, and has no queue behind it.
constexpr double kCapKeepShare = 0.95;
constexpr double kCapGrowShare = 0.87;
// A pinned picture that has lost its size to a talker waits this long to regain it, since it would
// only lose it to the next talker.
constexpr Duration kRegrowAfter = 15s;
constexpr ptrdiff_t kFewLeftOut = 10;
constexpr size_t kTilesBeforeTheTalker = 21;
constexpr Duration kLowWaterSpan = 1500ms;

uint32_t less(double kbps, double taken) {
  return static_cast<uint32_t>(std::max(kbps - taken, 0.));
}

enum class Rank : uint8_t { kScreen, kTalker, kPin, kTile };

class Filling {
 public:
  Filling(Time now, std::span<const Source> sources, Allowance shared)
      : now_(now), sources_(sources), shared_(shared) {
    const auto moving = std::ranges::find_if(sources, [](const Source& source) {
      return !source.is_screen() && !source.is(Source::kStill);
    });
    first_camera_ = static_cast<size_t>(moving - sources.begin());
  }

  // Raises the sources of that rank, each for all of the claims before the next.
  void raise(Rank rank, Level level, std::span<Claim* const> claims) {
    for (size_t index = 0; index < sources_.size(); ++index) {
      for (Claim* claim : claims) {
        Share& share = claim->shares[index];
        if (share.want.lanes == 0 || rank_of(index, share) != rank) continue;
        share.on_stage = rank <= Rank::kTalker;
        while (share.cap < level) {
          // A talker's face is better small and smooth than medium and jerky.
          const Level next =
              rank == Rank::kTalker && share.cap == kSmallest ? kFair : share.cap + 1;
          if (next > level || !step_up(sources_[index], *claim, share, next, rank)) break;
          share.cap = next;
        }
      }
    }
  }

  // If a view leaves some cameras out anyway, a larger talker is worth more than its last few
  // tiles.
  void raise_first_tiles(std::span<Claim* const> claims) {
    std::vector<size_t> left;
    for (const Claim* claim : claims) {
      const auto unwanted =
          std::ranges::count(claim->shares, 0, [](const Share& share) { return share.want.lanes; });
      left.push_back(unwanted > kFewLeftOut ? kTilesBeforeTheTalker : kMaxSources);
    }
    for (size_t index = 0; index < sources_.size(); ++index) {
      for (size_t at = 0; at < claims.size(); ++at) {
        Share& share = claims[at]->shares[index];
        if (share.want.lanes == 0 || rank_of(index, share) != Rank::kTile || left[at] == 0)
          continue;
        --left[at];
        if (step_up(sources_[index], *claims[at], share, kLowest, Rank::kTile)) share.cap = kLowest;
      }
    }
  }

  // Those who pass a picture on get their best first, and the rest share alike.
  void upgrade(Rank rank, std::span<Claim* const> claims) {
    for (Claim* const& claim : claims) {
      if (claim->serves_others) raise(rank, kBest, {&claim, 1});
    }
    for (Level level = kSmallest; level <= kBest; ++level) raise(rank, level, claims);
  }

  uint32_t essential_kbps() const { return essential_kbps_; }

 private:
  Rank rank_of(size_t index, const Share& share) const {
    const Source& source = sources_[index];
    if (source.is_screen()) return Rank::kScreen;
    if (source.is(Source::kTalking) || index == first_camera_) return Rank::kTalker;
    return share.want.pinned ? Rank::kPin : Rank::kTile;
  }

  bool step_up(const Source& source, Claim& claim, Share& share, Level next, Rank rank) {
    if (source.id.member == claim.to) return true;
    const Lanes had = fit(share.want.lanes, share.cap, source.offered);
    const uint32_t old_kbps = source.kbps(had);
    const uint32_t kbps = source.kbps(fit(share.want.lanes, next, source.offered));
    if (kbps > old_kbps) {
      const bool resizes = size_of(next - 1) > size_of(std::max(share.before, kLowest) - 1);
      const bool held = shared_.settling || (rank == Rank::kPin && now_ - share.cut < kRegrowAfter);
      if (resizes && held && had != 0) return false;
      const bool essential = share.on_stage && had == 0;
      const auto limit = [&](const Allowance& allowance) {
        if (essential) return allowance.essential + (share.before > 0 ? allowance.overdraft : 0);
        return next <= share.before ? allowance.keep : allowance.grow;
      };
      if (claim.kbps + kbps - old_kbps > limit(claim.own)) {
        claim.narrow = share.narrow = true;
        return false;
      }
      if (essential) essential_kbps_ += kbps;
      if (used_kbps_ + kbps - old_kbps > limit(shared_)) return false;
    }
    claim.kbps += kbps - old_kbps;
    used_kbps_ += kbps - old_kbps;
    return true;
  }

  Time now_;
  std::span<const Source> sources_;
  Allowance shared_;
  size_t first_camera_;  // is taken for the talker where nobody's audio tells
  uint32_t used_kbps_ = 0;
  uint32_t essential_kbps_ = 0;
};

}  // namespace

Allowance Allowance::capped(uint32_t max_kbps, uint32_t audio_kbps) {
  if (max_kbps == 0) return {};
  return {.essential = less(max_kbps, audio_kbps),
          .keep = less(max_kbps * kCapKeepShare, audio_kbps),
          .grow = less(max_kbps * kCapGrowShare, audio_kbps)};
}

// A frame has time for one resend on its whole way, so parity must cover several times the mean
// loss. Pictures that leave it no room are all late, however large.
Allowance Allowance::less_repair(double loss) const {
  const double with_repair = 1 + kRepairPerLoss * std::max(loss - kLightLoss, 0.);
  Allowance left = *this;
  left.keep = static_cast<uint32_t>(keep / with_repair);
  left.grow = static_cast<uint32_t>(grow / with_repair);
  return left;
}

Allowance Headroom::update(Time now, uint32_t link_kbps, uint32_t audio_kbps, LinkUse use) {
  if (now >= span_ends_) {
    lowest_ = {link_kbps, lowest_[0]};
    span_ends_ = now + kLowWaterSpan;
  }
  lowest_[0] = std::min(lowest_[0], link_kbps);
  const auto for_video = [&](double kbps, double share) {
    return less(steady_kbps(kbps, share, use), audio_kbps);
  };
  return {.essential = less(link_kbps, audio_kbps),
          .keep = for_video(link_kbps, kKeepShare),
          .grow = for_video(std::ranges::min(lowest_), kGrowShare)};
}

uint32_t allot(Time now, std::span<const Source> sources, std::span<Claim* const> claims,
               Allowance shared) {
  for (Claim* claim : claims) {
    claim->kbps = claim->wanted_kbps = 0;
    claim->narrow = false;
    for (size_t index = 0; index < sources.size(); ++index) {
      const Source& source = sources[index];
      Share& share = claim->shares[index];
      share.before = std::exchange(share.cap, 0);
      share.on_stage = source.is_on_stage();
      share.narrow = false;
      if (source.id.member == claim->to) continue;
      claim->wanted_kbps += source.kbps(fit(share.want.lanes, kBest, source.offered));
    }
  }
  Filling filling(now, sources, shared);
  filling.raise(Rank::kScreen, kLowest, claims);
  filling.raise(Rank::kTalker, kLowest, claims);
  const uint32_t essential_kbps = filling.essential_kbps();
  filling.raise(Rank::kTalker, kSmallest, claims);
  filling.raise(Rank::kPin, kLowest, claims);
  filling.raise_first_tiles(claims);
  filling.upgrade(Rank::kScreen, claims);
  filling.raise(Rank::kTalker, kFair, claims);
  filling.raise(Rank::kTile, kLowest, claims);
  filling.upgrade(Rank::kTalker, claims);
  filling.raise(Rank::kPin, kSmallest, claims);
  if (!shared.few_datagrams) filling.raise(Rank::kTile, kSmallest, claims);
  filling.upgrade(Rank::kPin, claims);
  // A large tile, or a talker's past until the wishes have caught up.
  if (!shared.few_datagrams) filling.raise(Rank::kTile, kBest, claims);
  for (Claim* claim : claims) {
    for (Share& share : claim->shares) {
      const bool cut = share.cap < std::min(share.before, level_of(share.want.lanes));
      if (cut) share.cut = now;
    }
  }
  return essential_kbps;
}

}  // namespace lanternhall::media
