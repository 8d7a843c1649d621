/**
 * @template {Element} T
 * @param {ParentNode} parent
 * @param {string} selector
 * @param {new () => T} type
 */
export function find(parent, selector, type) {
  const element = parent.querySelector(selector);
  if (!(element instanceof type)) throw new Error(`the page lacks ${selector}`);
  return element;
}

/** @param {string} id */
export const byId = (id) => find(document, `#${id}`, HTMLElement);

/** @param {string} id */
export const buttonById = (id) => find(document, `#${id}`, HTMLButtonElement);

/** @param {string} selector */
export const all = (selector) => /** @type {HTMLElement[]} */ ([...document.querySelectorAll(selector)]);

/**
 * Shows that text, or hides the element. Screen readers repeat whatever is set, even if it is the same.
 * @param {HTMLElement} element
 * @param {string} text
 */
export function say(element, text) {
  if (element.textContent !== text) element.textContent = text;
  element.hidden = !text;
}

/**
 * Call the result after a change. If that took away what had the focus, the nearest thing around it gets it.
 * @param {HTMLElement} lastResort
 */
export function noteFocus(lastResort) {
  /** @type {Element[]} */
  const around = [];
  for (let each = document.activeElement; each && each !== document.body; each = each.parentElement) around.push(each);
  /** @param {Element} element */
  const isShown = (element) => element.getBoundingClientRect().height > 0;
  return () => {
    const hasMoved = ![around[0], document.body].some((each) => each === document.activeElement);
    if (around.length === 0 || hasMoved || isShown(around[0])) return;
    const heir = /** @type {HTMLElement} */ (around.find(isShown) ?? lastResort);
    if (!heir.hasAttribute("tabindex")) heir.tabIndex = -1;
    heir.focus();
  };
}

/**
 * The call's own texts are clauses, written for a terminal.
 * @param {string} clause
 */
export const sentence = (clause) =>
  clause && `${clause[0].toUpperCase()}${clause.slice(1)}`.replaceAll("`", "").replace(/\.?$/, ".");

/**
 * Gives `parent` one child for each item, and keeps those that it had, with their focus and video.
 * Unless they are `ordered`, new ones come last.
 * @template {{ key: string }} Item
 * @param {HTMLElement} parent
 * @param {string} template its id
 * @param {Item[]} items
 * @param {(child: HTMLElement, item: Item) => void} update
 */
export function reconcile(parent, template, items, update, { ordered = false } = {}) {
  const keys = new Set(items.map((item) => item.key));
  const children = /** @type {HTMLElement[]} */ ([...parent.children]);
  const known = new Map(children.map((child) => [child.dataset.key ?? "", child]));
  for (const [key, child] of known) if (!keys.has(key)) child.remove();
  const { content } = find(document, `#${template}`, HTMLTemplateElement);
  for (const [at, item] of items.entries()) {
    const child = known.get(item.key) ?? parent.appendChild(document.importNode(find(content, "*", HTMLElement), true));
    if (ordered && parent.children[at] !== child) parent.children[at].before(child);
    child.dataset.key = item.key;
    update(child, item);
  }
}

/**
 * @param {HTMLElement} parent
 * @param {string} selector
 * @param {{ shown?: boolean, pressed?: boolean, text?: string, label: string, onPress: () => unknown }} state
 */
export function setButton(parent, selector, { shown = true, pressed, text, label, onPress }) {
  const button = find(parent, selector, HTMLButtonElement);
  Object.assign(button, { hidden: !shown, onclick: onPress, ariaLabel: label });
  if (pressed !== undefined) button.ariaPressed = String(pressed);
  if (text !== undefined && button.textContent !== text) button.textContent = text;
}

/**
 * @param {HTMLElement} parent
 * @param {string} selector
 * @param {string} text
 */
export function setText(parent, selector, text) {
  const element = find(parent, selector, HTMLElement);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * A name has the same colour on everyone's screen.
 * @param {HTMLElement} parent
 * @param {string} name
 */
export function setInitial(parent, name) {
  const hue = [...name].reduce((sum, letter) => (sum * 31 + 137 * (letter.codePointAt(0) ?? 0)) % 360, 0);
  parent.style.setProperty("--hue", String(hue));
  setText(parent, ".initial", [...name][0]?.toUpperCase());
}
