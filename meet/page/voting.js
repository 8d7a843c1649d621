// The vote that is open or has just been closed, and the chair's form for the next.

import { complain, request } from "./chat.js";
import { byId, find, reconcile, say, setButton } from "./elements.js";
import { act } from "./requests.js";
import { t } from "./words.js";

let dismissed = 0; // these two are votes' indexes
let castIn = 0;

/** @param {import("./types.js").View} view */
export function drawVote({ meeting: { vote }, may, name }) {
  byId("open-motion").hidden = !may.chair || Boolean(vote?.open);
  byId("vote").hidden = !vote || vote.vote === dismissed;
  if (!vote) return;
  const mayVote = vote.yet_to_vote.includes(name);
  const cast = vote.totals.reduce((sum, total) => sum + total, 0);
  say(byId("vote-title"), vote.question);
  const choices = vote.choices.map((choice, at) => ({ key: `${vote.vote} ${choice}`, choice, total: vote.totals[at] }));
  reconcile(byId("choices-of-vote"), "choice", choices, (row, { choice, total }) => {
    setButton(row, "button", { text: choice, label: t`Vote ${choice}`, onPress() {
      castIn = vote.vote;
      request({ do: "vote", vote: vote.vote, choice });
    } });
    find(row, "button", HTMLButtonElement).disabled = !mayVote;
    say(find(row, "span", HTMLElement), String(total));
  }, { ordered: true });
  const own = !vote.open ? t`Closed. Fingerprint ${vote.fingerprint}`
    : !mayVote ? "" : castIn === vote.vote ? t`Your ballot is not yet saved.` : t`Everyone can see how you vote.`;
  say(byId("turnout"), t`${cast} of ${vote.electorate} have voted.`);
  say(byId("vote-note"), own);
  byId("close-vote").hidden = !may.chair || !vote.open;
  byId("hide-vote").hidden = vote.open;
  byId("hide-vote").onclick = () => {
    dismissed = vote.vote;
    byId("vote").hidden = true;
  };
}

byId("close-vote").onclick = () => request({ do: "close_vote" });
byId("put-motion").onclick = () => {
  const question = find(document, "#motion-question", HTMLInputElement);
  const choices = find(document, "#motion-choices", HTMLTextAreaElement).value.split("\n").map((line) => line.trim()).filter(Boolean);
  if (question.value.trim()) act({ do: "open_vote", question: question.value.trim(), choices }).catch(complain);
};
