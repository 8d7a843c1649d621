#pragma once

#include <lanternhall/call.h>
#include <lanternhall/splicer.h>

#include <mutex>

#include "meet/media/page_link.h"

namespace meet {

// Passes RTP between the call and the page. The page sends on one link: its microphone, its camera
// in three sizes and its screen. It receives on one link for each bank of places, and each other
// member has a place, with lines for audio, camera and screen. So nothing is ever renegotiated.
class Gateway {
 public:
  static constexpr size_t kPlacesPerBank = 6;
  static constexpr size_t kMaxBanks = 27;

  explicit Gateway(lanternhall::Call& call);

  // Each replaces the link that it had, and returns the answer. Throws std::exception.
  std::string connect_sender(const std::string& offer);
  std::string connect_bank(size_t bank, const std::string& offer);
  // The session ids of the links that the page must replace.
  std::vector<std::string> broken_links();

  // Members keep their places while they stay. Returns who has each; a free one is empty.
  std::vector<std::string> place(const std::vector<std::string>& others);
  // Media, and requests for keyframes.
  void on_event(lanternhall::CallEvent& event);

 private:
  using Clock = std::chrono::steady_clock;
  struct Bank {
    std::unique_ptr<PageLink> link;
    std::vector<lanternhall::Splicer> splicers;
  };

  // Empty if it is free.
  std::string holder_of(size_t bank, size_t line);
  size_t free_place(Clock::time_point now);
  void on_rtp(size_t line, std::span<const uint8_t> packet);
  void play(lanternhall::CallEvent& event, size_t track);

  lanternhall::Call& call_;
  std::mutex places_mutex_;  // GStreamer's threads take this one, and never the other
  std::vector<std::string> places_;
  std::vector<Clock::time_point> freed_at_;  // of each place; the end of time while it is held
  std::mutex links_mutex_;
  std::unique_ptr<PageLink> sender_;
  std::vector<Bank> banks_{kMaxBanks};
};

}  // namespace meet
