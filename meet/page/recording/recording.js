// The Record button, the notice that everyone gets, and the recordings that this browser keeps.

import { addLine, complain, request } from "../chat.js";
import { askFirst } from "../dialogs.js";
import { byId, reconcile, say, setButton, setText } from "../elements.js";
import { act } from "../requests.js";
import { download } from "../saving.js";
import { askToPersist } from "../storage.js";
import { tilesToRecord } from "../tiles.js";
import { mimeType, Recorder } from "./recorder.js";
import { shelf } from "./shelf.js";
import { listed, locales, t } from "../words.js";

/** @type {Recorder | null} */
let recorder = null;
let asked = 0; // the number of the request that announces it
/** @type {import("../tiles.js").Tile[]} */
let tiles = [];
/** @type {import("../types.js").View | undefined} */
let latest;

/**
 * @param {number} began
 * @param {Blob[]} unstored
 */
async function save(began, unstored = []) {
  const parts = [...await shelf.read(began).catch(() => []), ...unstored];
  const type = mimeType?.split(";")[0] ?? "";
  const date = new Date(began).toLocaleString("sv").replace(/\D/g, "-"); // Sweden's order sorts
  if (parts.length === 0) return;
  const file = new Blob(parts, { type });
  const indexed = await import("./seekable.js").then(({ seekable }) => seekable(file)).catch(() => file);
  download(`recording-${date}.${type.split("/")[1]}`, indexed);
}

// A page cannot tell whether a download has succeeded, so only the user deletes the browser's copy.
async function drawKept() {
  const kept = await shelf.list().catch(() => []);
  reconcile(byId("kept"), "recording", kept.map((began) => ({ key: String(began), began })), (row, { began }) => {
    const when = new Date(began).toLocaleString(locales, { dateStyle: "medium", timeStyle: "short" });
    setText(row, "span", t`This browser keeps a copy of your recording of ${when}.`);
    setButton(row, ".save", { label: t`Save the recording of ${when}`, onPress: () => save(began) });
    setButton(row, ".later", { label: t`Hide this until the next visit`, onPress: () => (row.hidden = true) });
    setButton(row, ".discard", { label: t`Delete the recording of ${when}`,
      onPress: () => askFirst(t`Delete this browser's copy? A file that you have saved stays.`, () => shelf.discard(began).then(drawKept)) });
  });
}

/** @param {string} text */
const notify = (text) => addLine({ kind: "notice", text });

function begin() {
  askToPersist();
  const announcing = act({ do: "record", on: true });
  asked = announcing.number;
  announcing.catch(complain);
  record().catch(complain);
}

// One file. The next is not announced again, since the room may have ended the recording meanwhile.
async function record({ isFirst = true } = {}) {
  const own = (recorder = new Recorder(() => tiles));
  onbeforeunload = (event) => event.preventDefault();
  await own.finished;
  onbeforeunload = null;
  recorder = null;
  const goesOn = own.isWanted && own.hasParts;
  if (goesOn) record({ isFirst: false }).catch(complain);
  else request({ do: "record", on: false });
  if (goesOn && latest) drawRecording(latest);
  if (own.isLost && goesOn) notify(t`The browser has deleted what was recorded, so a new file begins.`);
  else if (own.isLost) notify(t`The browser has deleted what was recorded.`);
  else if (own.unstored.length > 0) notify(t`The recording has stopped, because this browser will store no more of it.`);
  else if (own.brokeOff && goesOn) notify(t`The browser stopped the recording, so it goes on in a new file.`);
  else if (own.brokeOff) notify(t`The browser stopped the recording.`);
  else if (isFirst && !own.hasParts) notify(t`Nothing was recorded, so there is no file.`);
  if (!own.isLost) await save(own.began, own.unstored);
  await drawKept();
}

/** @param {import("../types.js").View} view */
export function drawRecording(view) {
  latest = view;
  const { recording } = view.meeting;
  const announced = recording.includes(view.name);
  const names = recording.filter((name) => recorder || name !== view.name);
  const who = listed(names.map((name) => (name === view.name ? t`you` : `\u2068${name}\u2069`)));
  say(byId("recorded"), [
    who && t`This meeting is being recorded by ${who}.`,
    recorder && !announced && t`Your recording waits until the others have been told of it.`,
    !recorder && announced && t`You have stopped, but the others are still told that you record.`,
  ].filter(Boolean).join(" "));
  say(byId("record"), !mimeType || !(view.may.record || recorder) ? "" : recorder ? t`Stop recording and save` : t`Record the meeting`);
  if (!recorder || view.taken < asked) return;
  tiles = tilesToRecord(view);
  if (view.records) recorder.follow(announced);
  else if (!view.may.record && recorder.stop()) notify(t`The recording has stopped, because only moderators may record now.`);
  else if (recorder.stop()) notify(t`The recording has stopped, because the others are no longer told of it.`);
}

export const stopRecording = () => recorder?.stop();

byId("record").onclick = () => (recorder ? recorder.stop() : begin());
drawKept();
