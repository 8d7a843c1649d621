#pragma once

#include "console/input.h"
#include "console/output.h"
#include "console/request_book.h"
#include "console/view.h"
#include "json/json_events.h"

namespace lanternhall {

// Requests and events as JSON lines. Every line that is wrong is told why.
class JsonView final : public View {
 public:
  // For a reader that has the events up to an index.
  struct Resumption {
    uint64_t after = 0;
    std::vector<Json> stored;      // see logged_lines()
    uint64_t deleted_through = 0;  // as the reader has been told
  };

  JsonView(NativeSession& native, Output& out, Output& log,
           std::optional<Resumption> resumption = {});

  void on_ready(const Addresses& addresses) override;
  void on_event(const Event& event) override;
  void on_sdp(const std::string& speaker, VideoTrack track,
              const std::filesystem::path& file) override;
  void on_warning(const std::string& text) override;
  void on_ready_to_sleep() override;
  void on_input(std::string_view chunk) override { lines_.feed(chunk); }

 private:
  void on_line(std::string_view line);
  // Throws std::invalid_argument with the reason for a refusal.
  void carry_out(const nlohmann::json& line, RequestId number);
  void reject(const std::string& why);

  void show(const Applied& event);
  void show(Forgotten event);
  void show(const ChatDeleted& event);
  void show(const StateChanged& event);
  void show_stored(uint64_t before);
  void show_gap(uint64_t before);
  void show(const Acked& event);
  void show(const Refused& event);
  void show(const InviteReplaced& event);
  void show_link();
  void show(const HistoryBegan& event);
  void show(const OrderApplied& /*event*/) {}
  template <class Other>
  void show(const Other& event) {
    print(json_of(event));
  }
  void print(const Json& line) { out_.write(line_of(line)); }

  NativeSession& native_;
  CallSession& session_ = native_.session();
  Output& out_;
  Output& log_;
  LineSplitter lines_;
  RequestBook book_;
  bool counts_anew_ = false;
  std::optional<Resumption> resumption_;  // until this peer is connected
  uint64_t readers_index_ = 0;            // it has the events up to here already
};

}  // namespace lanternhall
