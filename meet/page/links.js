// Finds the web addresses in a line of chat.

// Invisible characters end one, so that a link leads where it seems to.
const ADDRESS = /(?<![\w@./])(?:https?:\/\/|www\.)[^\s<>"“”«»。，、）\p{C}]+/giu;

/**
 * Without the punctuation of the sentence around it.
 * @param {string} address
 */
function trimmed(address) {
  let surplus = address.split(/[)\]]/).length - address.split(/[([]/).length;
  let end = address.length;
  while (".,;:!?'’…".includes(address[end - 1]) || (")]".includes(address[end - 1]) && surplus-- > 0)) --end;
  return address.slice(0, end);
}

/** @param {string} address */
function targetOf(address) {
  try {
    const url = new URL(/^www/i.test(address) ? `https://${address}` : address);
    return url.username || url.password ? "" : url.href; // https://bank.example@thief.example
  } catch {
    return "";
  }
}

/**
 * A link opens in another tab, which learns nothing of this one.
 * @param {string} text
 */
export function withLinks(text) {
  const pieces = [];
  let done = 0;
  for (const { 0: found, index } of text.matchAll(ADDRESS)) {
    const textContent = trimmed(found);
    const href = targetOf(textContent);
    if (!href) continue;
    pieces.push(text.slice(done, index),
      Object.assign(document.createElement("a"), { href, textContent, dir: "ltr", target: "_blank", rel: "noopener noreferrer" }));
    done = index + textContent.length;
  }
  return [...pieces, text.slice(done)];
}
