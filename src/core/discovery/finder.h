#pragma once

#include "core/discovery/knocker.h"
#include "core/discovery/letters.h"
#include "core/discovery/obstacles.h"
#include "core/discovery/usher.h"
#include "core/link/paths.h"
#include "core/rendezvous/client.h"

namespace lanternhall::discovery {

// A rendezvous sees a member on its own machine, or behind its own router, at an address that is
// useless elsewhere. This corrects such an address. `own` is where the rendezvous sees this peer.
Address as_seen_from_here(Address listed, const Address& server, const Address& own);

// A peer's dealings with the rendezvous: finding the call while it hears no member, and keeping
// the call findable if it is one of the anchors.
class Finder {
 public:
  Finder(Context& context, link::Identity& identity, link::Directory& directory,
         link::Sender& sender, link::Paths& paths, Letters& letters);

  void on_timer();
  Time deadline() const;

  // `alone` says that no member is heard. `settled` says that this peer has been in the call for
  // long enough to know who else is in it.
  void review_role(bool alone, bool settled);
  void set_host(MemberId host) { host_ = host; }
  MemberId host() const { return host_; }
  Usher& usher() { return usher_; }
  bool is_anchor() const { return is_anchor_; }
  // This peer is one of the first two anchors, or hears nobody who could be one.
  bool speaks_for_the_call() const { return role_.seeking || (role_.anchor && role_.rank < 2); }
  // For a peer in the lobby: when it was last told that it still has to wait.
  Time door_heard_at() const;
  // The same by lists that show nobody inside. It is kLongAgo again once one shows somebody.
  Time door_seemed_empty_at() const;
  bool is_behind_door_empty() const { return knocker_.have_all_gone(); }
  bool any_server_answers() const { return client_.any_server_answers(); }
  // This peer is not listed in the room, or in the way, that the log now calls for.
  bool is_misplaced() const {
    return code_ != letters_.code_of_room() || only_looks_ != knocker_.is_outside();
  }
  // Call this when this peer's address has changed, so that the servers' listing is out of date.
  void on_moved() { client_.hurry(); }
  void on_server_moved(size_t server);
  void on_reconnected(const Address& server) { client_.on_reconnected(server); }
  void on_secret_replaced() { move_room(); }
  // Takes this peer off the servers' lists, so that nobody looks or waits for it.
  void on_left();

  std::optional<link::Sighting> on_reply(ByteView datagram);
  void on_introduction(ByteView datagram);
  void on_delivery(const rendezvous::Delivery& delivery);
  // Handles a letter that was sent under this peer's own identity, with any invite.
  void hear_duplicate(const LetterBody& letter);

  // Makes this peer ask the servers often for a while, as it does when it hears no member.
  void seek_members();
  // `had_company` says that this peer has reached members from its present address, so that no NAT
  // is to blame.
  Reason why_alone(bool had_company, const Reason& carriers_trouble) const;

 private:
  // How this peer learned of a member's card.
  struct Meeting {
    Address address;
    bool it_is_looking = false;
    std::optional<Duration> opened_in;  // its NAT, if it is being told of this peer
  };

  void send(const RendezvousClient::Outgoing& outgoing);
  void send_withdrawals(std::span<const RendezvousClient::Outgoing> batch);
  void move_room();
  bool doubts_door() const;
  void follow_code();
  void follow_door();
  bool is_better_anchor(const Contact& contact) const;
  size_t anchor_place() const;
  void check_on_open_anchors();
  link::Standing standing() const;
  bool may_be_small_call() const;
  bool has_use_for(const link::Identity::Note& note, bool it_is_looking) const;
  void meet(const std::optional<link::Identity::Note>& note, const Meeting& meeting);
  // Like meet(), but for a peer that holds another code.
  void hear(size_t server, const rendezvous::Delivery& delivery, bool is_listed);
  bool is_nobody_listed() const;
  void note_who_is_inside();
  bool knows_of_member() const;
  void note_version(uint8_t version, const PublicKey& key);

  Context& context_;
  link::Identity& identity_;
  link::Directory& directory_;
  link::Sender& sender_;
  link::Paths& paths_;
  Letters& letters_;
  std::optional<Secret> code_;  // the code under which this peer is listed
  Knocker knocker_{context_, directory_, letters_};
  Time nobody_inside_since_ = kNever;
  bool only_looks_ = false;
  RendezvousClient client_;
  RendezvousClient::Role role_;
  std::vector<Address> seen_at_;    // where each server sees this peer
  std::vector<bool> shows_nobody_;  // likewise
  Time shown_list_at_ = kLongAgo;
  Time called_pages_at_ = kLongAgo;  // as a newcomer
  bool is_call_young_ = true;        // it has fewer anchors than the list has places
  Time started_ = context_.now;
  Usher usher_{context_, identity_, directory_, sender_, paths_};
  bool is_anchor_ = context_.config.creates_call;  // by rank, and not only as an usher
  MemberId host_ = kNobody;
  Time found_member_at_ = kLongAgo;
  size_t known_ = 0;  // contacts, at the last review
  Time sought_at_ = kLongAgo;
  Time found_own_identity_at_ = kLongAgo;
  Time found_other_code_at_ = kLongAgo;
  Time found_other_version_at_ = kLongAgo;
  bool held_log_ = false;    // as stated in its sealed identity
  bool was_inside_ = false;  // likewise
  bool found_older_ = false;
  Obstacles obstacles_{context_, identity_.details()};
};

}  // namespace lanternhall::discovery
