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
  if (parts.length > 0) download(`recording-${date}.${type.split("/")[1]}`, new Blob(parts, { type }));
}

// A page cannot tell whether a download has succeeded, so only the user deletes the browser's copy.
async function drawKept() {
  const kept = await shelf.list().catch(() => []);
  reconcile(byId("kept"), "recording", kept.map((began) => ({ key: String(began), began })), (row, { began }) => {
    const which = `recording of ${new Date(began).toLocaleString([], { dateStyle: "medium", timeStyle: "short" })}`;
    setText(row, "span", `This browser keeps a copy of your ${which}.`);
    setButton(row, ".save", { label: `Save the ${which}`, onPress: () => save(began) });
    setButton(row, ".later", { label: "Hide this until the next visit", onPress: () => (row.hidden = true) });
    setButton(row, ".discard", { label: `Delete the ${which}`,
      onPress: () => askFirst("Delete this browser's copy? A file that you have saved stays.", () => shelf.discard(began).then(drawKept)) });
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
  if (own.isLost) notify(`The browser has deleted what was recorded${goesOn ? ", so a new file begins" : ""}.`);
  else if (own.unstored.length > 0) notify("The recording has stopped, because this browser will store no more of it.");
  else if (own.brokeOff) notify(`The browser stopped the recording${goesOn ? ", so it goes on in a new file" : ""}.`);
  else if (isFirst && !own.hasParts) notify("Nothing was recorded, so there is no file.");
  if (!own.isLost) await save(own.began, own.unstored);
  await drawKept();
}

/** @param {import("../types.js").View} view */
export function drawRecording(view) {
  latest = view;
  const { recording } = view.meeting;
  const announced = recording.includes(view.name);
  const names = recording.filter((name) => recorder || name !== view.name);
  const who = new Intl.ListFormat("en").format(names.map((name) => (name === view.name ? "you" : `\u2068${name}\u2069`)));
  say(byId("recorded"), [
    who && `This meeting is being recorded by ${who}.`,
    recorder && !announced && "Your recording waits until the others have been told of it.",
    !recorder && announced && "You have stopped, but the others are still told that you record.",
  ].filter(Boolean).join(" "));
  say(byId("record"), !mimeType ? "" : recorder ? "Stop recording and save" : "Record the meeting");
  if (!recorder || view.taken < asked) return;
  tiles = tilesToRecord(view);
  if (view.records) recorder.follow(announced);
  else if (recorder.stop()) notify("The recording has stopped, because the others are no longer told of it.");
}

export const stopRecording = () => recorder?.stop();

byId("record").onclick = () => (recorder ? recorder.stop() : begin());
drawKept();
