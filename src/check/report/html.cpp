#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "check/report/figures.h"

namespace lanternhall::check {
namespace {

constexpr std::string_view kStyle = R"(
body{font:15px/1.45 system-ui,sans-serif;margin:2rem auto;max-width:70rem;padding:0 1rem;color:#1c2330}
pre{background:#f3f5f8;padding:1rem;overflow:auto}
.charts{display:grid;grid-template-columns:repeat(auto-fit,minmax(26rem,1fr));gap:1rem}
figure{margin:0}figcaption{font-weight:600}
svg text{font-size:11px;fill:#556}svg line{stroke:#dde}svg polyline{fill:none;stroke-width:2}
.a{stroke:#0b6bcb;color:#0b6bcb}.b{stroke:#c2570c;color:#c2570c})";

// The plotted area, in the units of each chart's viewBox.
constexpr double kLeft = 56;
constexpr double kTop = 10;
constexpr double kWidth = 430;
constexpr double kHeight = 170;

std::string escaped(std::string_view text) {
  std::string safe;
  for (const char c : text) {
    const bool markup = std::string_view{"<>&\"'"}.find(c) != std::string_view::npos;
    safe += markup ? fmt::format("&#{};", static_cast<int>(c)) : std::string(1, c);
  }
  return safe;
}

// Positions run from 0 to 1 on both axes, from the bottom left.
class Chart {
 public:
  void x_tick(double x, std::string_view label) {
    svg_ += fmt::format(R"(<line x1="{0:.1f}" x2="{0:.1f}" y1="{1}" y2="{2}"/>)"
                        R"(<text x="{0:.1f}" y="{3}" text-anchor="middle">{4}</text>)",
                        left(x), top(1), top(0), top(0) + 16, label);
  }
  void y_tick(double y, std::string_view label) {
    svg_ += fmt::format(R"(<line x1="{1}" x2="{2}" y1="{0:.1f}" y2="{0:.1f}"/>)"
                        R"(<text x="{3}" y="{0:.1f}" dy="4" text-anchor="end">{4}</text>)",
                        top(y), left(0), left(1), left(0) - 6, label);
  }
  void point(double x, double y) { points_ += fmt::format("{:.1f},{:.1f} ", left(x), top(y)); }
  void end_line(std::string_view style) {
    svg_ += fmt::format(R"(<polyline class="{}" points="{}"/>)", style, points_);
    points_.clear();
  }
  std::string figure(std::string_view caption) const {
    return fmt::format(R"(<figure><figcaption>{}</figcaption>)"
                       R"(<svg viewBox="0 0 510 205" role="img">{}</svg></figure>)"
                       "\n",
                       caption, svg_);
  }

 private:
  static double left(double x) { return kLeft + kWidth * std::clamp(x, 0.0, 1.0); }
  static double top(double y) { return kTop + kHeight * (1 - std::clamp(y, 0.0, 1.0)); }

  std::string svg_;
  std::string points_;
};

// Both axes are logarithmic, because the tail is what matters.
std::string gap_chart(const EventResults& event) {
  constexpr double kShortestMs = 10;
  constexpr int kGapDecades = 3;
  constexpr int kShareDecades = 4;
  const auto x_of = [](double ms) {
    return std::log10(std::max(ms / kShortestMs, 1.0)) / kGapDecades;
  };
  const auto y_of = [](double share) {
    return share > 0 ? 1 + std::log10(share) / kShareDecades : 0;
  };
  Chart chart;
  for (const int ms : {10, 30, 100, 300, 1000, 3000, 10000}) {
    chart.x_tick(x_of(ms), ms < 1000 ? fmt::format("{} ms", ms) : fmt::format("{} s", ms / 1000));
  }
  for (const double percent : {100.0, 10.0, 1.0, 0.1, 0.01}) {
    chart.y_tick(y_of(percent / 100), fmt::format("{}%", percent));
  }
  for (const auto& [gaps, style] : {std::pair{&event.gap_us, "a"}, {&event.video_gap_us, "b"}}) {
    const auto total = static_cast<double>(gaps->count());
    double longer = total;
    for (size_t bucket = 0; bucket < gaps->buckets.size(); ++bucket) {
      if (gaps->buckets[bucket] == 0) continue;
      const double x = x_of(to_millis(Histogram::top_of(bucket)));
      if (longer == total) chart.point(0, 1);
      chart.point(x, y_of(longer / total));
      longer -= static_cast<double>(gaps->buckets[bucket]);
      chart.point(x, y_of(longer / total));
    }
    chart.end_line(style);
  }
  return chart.figure(
      R"(Share of peers with a longer gap: <span class="a">audio</span>, <span class="b">video</span>)");
}

std::string timeline(const Series& series, size_t steps, double factor, std::string_view caption) {
  constexpr int kStepsPerSecond = 1s / EventResults::kStep;
  constexpr int kLeadSteps = EventResults::kLead / EventResults::kStep;
  const double peak = series.values.empty() ? 0 : std::ranges::max(series.values) * factor;
  const double unit = std::pow(10, std::floor(std::log10(std::max(peak, 1.0))));
  const double ceiling = std::max(std::ceil(peak / unit), 1.0) * unit;
  Chart chart;
  for (int step = 0; step <= static_cast<int>(steps); step += kStepsPerSecond) {
    chart.x_tick(1.0 * step / steps, fmt::format("{} s", (step - kLeadSteps) / kStepsPerSecond));
  }
  for (const double y : {0.0, 0.5, 1.0}) chart.y_tick(y, fmt::format("{:.9g}", y * ceiling));
  for (size_t step = 0; step < steps; ++step) {
    chart.point(1.0 * step / steps, series.at(step) * factor / ceiling);
    chart.point((step + 1.0) / steps, series.at(step) * factor / ceiling);
  }
  chart.end_line("a");
  return chart.figure(caption);
}

std::string event_section(const std::string& label, const EventResults& event) {
  const std::string heading = fmt::format("<h2>{}</h2>\n", escaped(label));
  if (event.affected == 0) return heading + "<p>No peer was affected.</p>\n";
  const size_t steps = std::max<size_t>(event.control.values.size(),
                                        (EventResults::kLead + 1s) / EventResults::kStep);
  const double per_second = 1s / EventResults::kStep;
  return fmt::format(
      "{}<p>{} victims and {} affected peers. Each call's first strike is at 0 s.</p>\n"
      "<div class=\"charts\">\n{}{}{}{}</div>\n",
      heading, event.victims, event.affected, gap_chart(event),
      timeline(event.silent, steps, 1, "Affected peers in a gap of over 100 ms"),
      timeline(event.swaps, steps, per_second, "Parent changes a second"),
      timeline(event.control, steps, per_second, "Control datagrams a second, at all survivors"));
}

}  // namespace

std::string report_html(const Run& run) {
  std::string sections;
  for (size_t i = 0; i < run.plan.events.size(); ++i) {
    sections += event_section(run.plan.events[i], event_at(run, i));
  }
  return fmt::format(
      "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n"
      "<meta name=\"viewport\" content=\"width=device-width\">\n"
      "<title>Lanternhall: {0}</title>\n<style>{1}</style>\n<h1>{0}</h1>\n<pre>{2}</pre>\n"
      "{3}</html>\n",
      escaped(run.plan.scenario), kStyle, escaped(report_table(run)), sections);
}

}  // namespace lanternhall::check
