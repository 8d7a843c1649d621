#include "core/keeper/server/trust.h"

#include <utility>

namespace lanternhall::keeper {

Trust::Trust(ServerContext& context, std::deque<Partner>& partners)
    : context_(context), partners_(partners) {}

void Trust::start() {
  const ServerConfig& config = context_.config;
  const Meta::Custodies& stored = context_.journal.meta().custodies;
  context_.is_resuming = config.custody != 0 && stored.of[config.server] == config.custody;
  context_.has_whole_disk = context_.is_lone() && context_.is_resuming;
  // A restore makes up for every loss before it, and so does a run that was trusted.
  Meta& meta = context_.journal.commit_meta();
  if (const bool was_trusted = stored.of[config.server] != 0 && !meta.distrusted;
      !context_.is_lone() && meta.runs.size() > 1 && (config.restore || was_trusted)) {
    const Run forgiven_before = meta.runs[meta.runs.size() - (config.restore ? 1 : 2)].run;
    meta.lost_through = std::max(meta.lost_through, forgiven_before - 1);
  }
  for (Partner& partner : partners_) {
    if (config.restore || (context_.is_resuming && !stored.bound[partner.index()]))
      partner.pledge().annul();
  }
  if (!context_.is_resuming) {
    meta.custodies.of = {};
    meta.leases = {};
  }
  if (config.restore) grant();
}

// Release 0.6.0 does not always say that it holds all. It does if it has seen nothing stored in
// this server's place.
bool Trust::may_be_the_origin(const Partner& partner) const {
  return partner.runs_first_release() && partner.is_sound() && !is_copy() &&
         context_.journal.meta().lost_through == 0;
}

bool Trust::has_proof() const {
  const auto is_enough = [this](const Partner& partner) {
    return (partner.has_copied_all() && partner.serves()) ||
           (partner.has_copied_sound_disk() &&
            (partner.third().has_copied_sound_disk() || may_be_the_origin(partner)));
  };
  return is_caught_up() && (is_sound() || std::ranges::any_of(partners_, is_enough));
}

bool Trust::lacks_proof() const {
  if (context_.is_lone() || !std::ranges::all_of(partners_, &Partner::is_heard)) return false;
  const auto is_origin = [this](const Partner& partner) {
    return partner.holds_all() || (!is_sound() && may_be_the_origin(partner));
  };
  if ((is_sound() && context_.journal.meta().holds_all()) ||
      std::ranges::any_of(partners_, is_origin))
    return false;
  return (is_sound() ? 1 : 0) + std::ranges::count_if(partners_, &Partner::is_sound) < 2;
}

// Three empty servers begin an era of their own, so that calls which come from an earlier group's
// backup must be reopened. The first server does that, as if it had restored nothing. Another of
// its shards may have been quicker.
void Trust::found_group() {
  Journal& journal = context_.journal;
  const auto is_empty = [](const Partner& partner) {
    return partner.posture().is_distrusted && !partner.posture().is_copy;
  };
  if (context_.config.server != 0 || !journal.meta().distrusted || is_copy() || !is_caught_up() ||
      journal.meta().records > 0 || !std::ranges::all_of(partners_, is_empty) ||
      (context_.era() != 0 && context_.era() != context_.commons->own_era))
    return;
  Meta& meta = journal.commit_meta();
  if (meta.era == 0) meta.era = journal.run();
  meta.distrusted = false;
  meta.is_restored = true;
  grant();
}

// A partner that holds all will vouch for any empty disk. So this server confirms nothing with the
// third until that partner has heard it serve, and no longer says so.
void Trust::pledge_to_origin(Partner& partner) {
  if (!partner.holds_all() || (may_answer() && !partner.serves())) return;
  partner.pledge().give();
  has_pledged_to_origin_ = true;
}

// A lone server's calls need no reopening, so it goes on vouching until both partners have copied
// them. A partner of release 0.6.0 would wait for the other's pledge to end.
void Trust::give_up_holding_all() {
  const Meta& meta = context_.journal.meta();
  if (!may_answer() || !meta.holds_all()) return;
  const bool awaits_both =
      meta.began_alone && std::ranges::none_of(partners_, &Partner::runs_first_release);
  if (std::ranges::count_if(partners_, &Partner::serves) < (awaits_both ? 2 : 1)) return;
  Meta& settled = context_.journal.commit_meta();
  settled.is_restored = settled.began_alone = false;
}

bool Trust::counts_with(const Partner& partner) const {
  return partner.posture().counts_you && !partner.third().pledge().binds();
}

// This server and the one partner that it hears both answer, but a pledge to the third keeps them
// from forming a quorum.
bool Trust::is_stranded() const {
  return std::ranges::any_of(partners_, [this](const Partner& partner) {
    return partner.is_heard() && partner.serves() && !counts_with(partner) &&
           partner.third().is_silent();
  });
}

bool Trust::is_in_service() const {
  // The decision to trust this run must be on disk, and its answers wait for that.
  const bool is_stored = context_.journal.durable_batch() >= stored_in_.value_or(0);
  const bool depends_on_origin =
      has_pledged_to_origin_ && std::ranges::none_of(partners_, &Partner::is_silent);
  return may_answer() && is_stored && !depends_on_origin && !is_stranded() && !lacks_proof();
}

bool Trust::has_retired() const {
  return !may_answer() || std::ranges::none_of(partners_, &Partner::is_heard) ||
         std::ranges::any_of(partners_, [](const Partner& one) {
           return one.pledge().is_given() && one.pledge().is_held();
         });
}

// A server with an empty disk ignores a dismissal, since it may be waiting for that lone server to
// grow into a group again.
void Trust::on_dismissal(ByteView datagram) {
  if (partners_.empty() || !context_.notary.accepts_dismissal(partners_[0].own_salt(), datagram))
    return void(++context_.counters.malformed);
  const Meta& meta = context_.journal.meta();
  if (!meta.distrusted && !meta.is_superseded) context_.journal.commit_meta().is_superseded = true;
}

void Trust::end_distrust() {
  if (!context_.journal.meta().distrusted) return;
  Meta& meta = context_.journal.commit_meta();
  meta.distrusted = meta.began_alone = false;
}

// Trusts a partner that the operator has restored. If that partner has restarted since, it may be
// on an old disk itself, and its word then counts only for a server that cannot have answered
// clients beside it.
void Trust::take_operators_word(Partner& partner) {
  Journal& journal = context_.journal;
  if (may_answer() || !partner.has_copied_all() || !partner.posture().is_restored) return;
  if (!partner.serves() && !journal.meta().distrusted) return;
  end_distrust();
  partner.third().pledge().annul();
  grant();
  partner.attest();
}

// The third has time to answer first, since a run that is attested to may be bound by a pledge.
void Trust::take_attestation(Partner& partner) {
  if (context_.is_trusted || !partner.has_attested() || !partner.third().is_silent()) return;
  if (is_copy() && !partner.is_sound()) return;
  partner.third().pledge().annul();
  if (partner.pledge().binds()) partner.pledge().give();
  grant();
}

// A run on another machine has met this partner, unless the third could attest to it.
void Trust::resume_beside(const Partner& partner) {
  const Partner& third = partner.third();
  if (!context_.is_resuming || !partner.is_caught_up() || !partner.knows_custody() ||
      !third.is_silent() || context_.journal.meta().custodies.bound[third.index()])
    return;
  context_.is_resuming = false;
  context_.is_trusted = true;
}

// Receipts have had their time to expose this disk, so the next run on this machine needs none.
void Trust::store_lone_custody(Alarm& alarm) {
  Journal& journal = context_.journal;
  if (journal.meta().custodies.of[0] == context_.config.custody) return;
  const Time due = context_.started + kReceiptsWithin;
  if (context_.now < due && context_.era() != journal.run()) return alarm.no_later_than(due);
  journal.edit_meta().custodies.of[0] = context_.config.custody;
  journal.save_soon();
}

void Trust::store_custody() {
  if (!context_.is_trusted) return;
  Meta::Custodies custodies = context_.journal.meta().custodies;
  custodies.of[context_.config.server] = context_.config.custody;
  for (const Partner& partner : partners_)
    custodies.bound[partner.index()] = partner.pledge().binds();
  if (custodies != context_.journal.meta().custodies)
    context_.journal.commit_meta().custodies = custodies;
  if (!stored_in_) stored_in_ = context_.journal.meta_batch();
}

// The pledges on this disk may have been withdrawn since, unless it holds that of the partner which
// attested to it.
void Trust::grant() {
  context_.is_resuming = false;
  if (std::exchange(context_.is_trusted, true)) return;
  for (Partner& partner : partners_) {
    if (!partner.pledge().is_given()) partner.release();
    if (!partner.is_caught_up()) partner.note_custody(0);
  }
}

// While a pledge is in force, the loss of its holder stops all calls. So none is given merely
// because one link is bad.
void Trust::review_pledge(Partner& partner) {
  if (has_pledged_to_origin_ && partner.holds_all()) return;
  Partner& third = partner.third();
  const bool is_needed =
      (is_retiring_ || third.is_silent()) && partner.is_heard() && partner.posture().takes_pledge;
  const bool third_is_back = third.is_heard() || (partner.is_heard() && partner.serves() &&
                                                  !partner.posture().misses_third);
  if (is_needed && may_answer() && !third.pledge().binds()) {
    partner.pledge().give();
    third.release();
  } else if (!partner.pledge().is_given() || (third_is_back && !is_retiring_)) {
    partner.pledge().withdraw();
  }
}

// A server takes a pledge only after a trial write, since a holder whose disk fails could never
// release it.
bool Trust::takes_pledge_of(const Partner& partner) {
  Journal& journal = context_.journal;
  std::optional<BatchId>& trial = trial_batches_[partner.index()];
  const Posture& theirs = partner.posture();
  const Partner& third = partner.third();
  // A run that has just begun learns from its partner how long the third has been away.
  const bool is_long_gone = context_.now >= third.heard_at() + context_.config.pledge_after ||
                            (theirs.takes_pledge && !is_retiring_);
  if (!partner.is_heard() ||
      !(theirs.is_retiring || (theirs.misses_third && third.is_silent() && is_long_gone))) {
    trial.reset();
  } else if (!trial) {
    journal.hurry();
    trial = journal.open_batch();
  }
  return trial && journal.durable_batch() >= *trial;
}

void Trust::publish(Partner& partner) {
  Partner& third = partner.third();
  const Posture& theirs = partner.posture();
  const bool needs_relay = partner.is_heard() && !theirs.serves && theirs.misses_third;
  third.ask_on_behalf_of(needs_relay ? partner.run() : 0);
  const bool has_what_it_lacks = theirs.is_sound() || (is_sound() && third.has_copied_sound_disk());
  if (needs_relay && third.has_answered_for_third() && has_what_it_lacks) partner.attest();

  const Meta& meta = context_.journal.meta();
  const bool counts = !third.pledge().binds();
  context_.runs.of[partner.index()] = counts ? partner.run() : 0;
  partner.set_own_posture({.serves = may_answer(),
                           .is_restored = meta.is_restored,
                           .is_distrusted = meta.distrusted,
                           .began_alone = meta.began_alone,
                           .misses_third = third.is_silent(),
                           .counts_you = counts,
                           .is_retiring = is_retiring_,
                           .takes_pledge = takes_pledge_of(partner),
                           .is_copy = is_copy()});
}

void Trust::review(Alarm& alarm) {
  Journal& journal = context_.journal;
  if (!context_.is_lone()) found_group();
  for (Partner& partner : partners_) {
    pledge_to_origin(partner);
    take_operators_word(partner);
    take_attestation(partner);
    resume_beside(partner);
    if (!partner.is_silent()) alarm.no_later_than(partner.silent_at());
  }
  if (!is_placed() && is_caught_up() &&
      std::ranges::all_of(partners_, &Partner::knows_our_placement))
    journal.commit_meta().placed = context_.config.placement;
  const bool is_settled = std::ranges::all_of(partners_, [this](const Partner& partner) {
    return partner.is_silent() || counts_with(partner) || partner.third().holds_all();
  });
  if (has_proof() && is_settled) {
    grant();
    end_distrust();
  }
  for (Partner& partner : partners_) {
    if (context_.is_trusted || is_caught_up()) review_pledge(partner);
  }
  if (std::ranges::none_of(partners_, [](const Partner& one) { return one.pledge().binds(); }))
    has_pledged_to_origin_ = false;
  give_up_holding_all();
  context_.is_lone() ? store_lone_custody(alarm) : store_custody();
  for (Partner& partner : partners_) publish(partner);
}

}  // namespace lanternhall::keeper
