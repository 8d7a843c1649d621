// What the preview says of this browser's earlier visits to the meeting, and their minutes.

import { backend, call } from "./backend.js";
import { byId, find, say } from "./elements.js";
import { downloadAll } from "./saving.js";
import { locales, t } from "./words.js";

const WHEN = new Intl.DateTimeFormat(locales, { dateStyle: "medium", timeStyle: "short" });
const OWN_LINK = t`This is a moderator's link, so give the name that you had in the meeting.`;

const nameBox = find(document, "#name", HTMLInputElement);
const meetings = find(document, "#which-minutes", HTMLSelectElement);

/** @param {import("./types.js").Visits} visits */
function draw({ members = [], moderators_link }) {
  const typed = nameBox.value.trim();
  const own = members.find(({ name }) => name === typed) ?? members.find(({ name }) => name.toLowerCase() === typed.toLowerCase());
  const chair = own?.moderator ? undefined : members.find(({ moderator }) => moderator);
  say(byId("name-hint"), backend.fixedName || (moderators_link ? OWN_LINK
    : chair ? t`This browser is a moderator here as ${chair.name}. Under another name, you join as a guest.` : ""));
  meetings.replaceChildren(...(own?.meetings ?? []).map(({ number, began_ms, set_aside }) => {
    const when = began_ms ? WHEN.format(began_ms) : t`Undated`;
    return new Option(set_aside ? t`${when}, from before the reopening` : when, String(number));
  }));
  byId("earlier").hidden = meetings.length === 0;
}

export async function showEarlierVisits() {
  const visits = await call.visits(backend.grant);
  if (!visits) return;
  if (visits.fault) say(byId("entry-error"), visits.fault);
  nameBox.oninput = () => draw(visits);
  draw(visits);
}

byId("save-kept").onclick = () => call.keptMinutes(Number(meetings.value)).then(downloadAll);
