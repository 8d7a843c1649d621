// The page's dealings with lanternhall-meet, which is in the call on its behalf.

export class Replaced extends Error {}

// The browser drops its connections, even on loopback, whenever a network comes or goes.
const TRIES = 6;
const RETRY_MS = 200;

async function exchange(address, options) {
  for (let tries = 1; ; ++tries) {
    try {
      const response = await fetch(address, options);
      return { status: response.status, text: await response.text() };
    } catch (error) {
      if (tries === TRIES) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}

const page = (await exchange("open", { method: "POST" })).text;

// The program sees this connection end, however the tab goes.
export const attendance = {
  source: null,

  // The browser's Stop closes it for good, and tells nobody.
  keepUp() {
    if (this.source && this.source.readyState !== EventSource.CLOSED) return;
    this.source = new EventSource(`attend?page=${page}`);
  },

  close() {
    this.source.close();
  },
};
attendance.keepUp();

// Rejects with a TypeError if the program is not there.
export async function ask(path, parameters = {}, body = undefined) {
  const query = new URLSearchParams({ page, ...parameters });
  const { status, text } = await exchange(`${path}?${query}`, { method: body ? "POST" : "GET", body });
  if (status === 409) throw new Replaced();
  if (status !== 200) throw new Error(text || "lanternhall-meet refused this page");
  return text;
}

let last = Promise.resolve();
let requests = 0;

// Requests that the user would miss are written down until they are answered, for a reload to take up.
const LASTING = ["chat", "leave", "mute", "unmute", "kick"];
const run = location.pathname;
let unanswered = JSON.parse(withStorage((storage) => storage.getItem("unanswered")) ?? "[]");

// A browser may be set to keep nothing, and then throws.
function withStorage(use) {
  try {
    return use(sessionStorage);
  } catch {
    return null;
  }
}

function writeDown(entries) {
  unanswered = entries;
  withStorage((storage) => storage.setItem("unanswered", JSON.stringify(entries)));
}

// Requests take effect once each, in the order in which they are made. A view's `taken` is the
// `number` of the last that it reflects.
export function act(request) {
  const number = ++requests;
  const send = () => ask("do", { number }, JSON.stringify(request));
  last = last.then(send, send);
  if (LASTING.includes(request.do)) {
    const entry = { run, page, number, request };
    writeDown([...unanswered, entry]);
    const strikeOut = () => writeDown(unanswered.filter((other) => other !== entry));
    last.then(strikeOut, (error) => error instanceof TypeError || strikeOut());
  }
  return Object.assign(last, { number });
}

// What earlier pages in this tab asked for, and the program never took. Of `doubtful` ones it cannot say.
export function takeLeftovers(view) {
  const earlier = unanswered.filter((entry) => entry.run !== run || entry.page !== page);
  writeDown(unanswered.filter((entry) => !earlier.includes(entry)));
  return earlier.flatMap((entry) => {
    const taken = entry.run === run ? view.taken_before[entry.page] : undefined;
    return entry.number <= taken ? [] : [{ request: entry.request, doubtful: taken === undefined }];
  });
}

// The user has been told of them.
export function forgetUnanswered() {
  writeDown([]);
}
