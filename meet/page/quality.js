// The panel that says how good the user's call is. The room has judged that.

import { request } from "./chat.js";
import { byId, reconcile, say, setText } from "./elements.js";
import { t, told } from "./words.js";

/** @import { Quality, View } from "./types.js" */

/**
 * A member knows the two ends of its path, and its length.
 * @param {NonNullable<Quality["now"]>} now
 */
function stepsOf({ root, parent, hops, direct }) {
  if (!parent) return [{ key: "all", text: t`everyone else` }];
  return [
    ...(root && root !== parent ? [{ key: `of ${root}`, text: root }] : []),
    ...(hops > 2 ? [{ key: "more", text: t`${hops - 2} more` }] : []),
    { key: `of ${parent}`, text: parent },
    ...(direct ? [] : [{ key: "detour", text: t`someone in between` }]),
  ];
}

/** @param {View} view */
export function drawQuality({ poor, quality }) {
  byId("open-quality").classList.toggle("poor", poor);
  say(byId("open-quality"), poor ? t`Poor connection` : t`Connection`);
  say(byId("diagnosis"), told(quality?.verdict ?? "") || t`Nothing has been measured yet.`);
  if (!quality?.now) return;
  const { link, of, now, troubles } = quality;
  byId("diagnosis").dataset.link = link;
  const atFault = { own: ["you"], theirs: [`of ${of}`], between: ["you", `of ${of}`] }[link] ?? [];
  reconcile(byId("path"), "item", [...stepsOf(now), { key: "you", text: t`you` }], (row, { key, text }) => {
    setText(row, "bdi", text);
    row.classList.toggle("at-fault", atFault.includes(key));
  }, { ordered: true });
  reconcile(byId("figures"), "figure", [
    { key: t`Lost on the way to you`, text: `${now.loss_in_percent}%` },
    { key: t`Lost on the way from you`, text: `${now.loss_out_percent}%` },
    { key: t`Delay, there and back`, text: `${now.round_trip_ms} ms` },
    { key: t`Frozen pictures so far`, text: now.freezes ? t`${now.freezes}, for ${now.frozen_s} s` : t`None` },
  ], (row, { key, text }) => {
    setText(row, "dt", key);
    setText(row, "dd", text);
  });
  const history = troubles.map(({ time, seconds, verdict }) => t`${time.slice(11, 16)}, for ${seconds} s: ${told(verdict)}`);
  if (history.length === 0) history.push(t`No trouble has been noticed since you joined.`);
  reconcile(byId("history"), "item", history.map((text, at) => ({ key: String(at), text })),
    (row, { text }) => setText(row, "bdi", text));
}

byId("open-quality").onclick = () => request({ do: "quality", on: true });
byId("quality").onclose = () => request({ do: "quality", on: byId("quality").hasAttribute("open") });
