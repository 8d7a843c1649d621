export const byId = (id) => document.getElementById(id);

// Gives `parent` one child for each item, and keeps those that it had, with their focus and video.
export function reconcile(parent, template, items, update) {
  const keys = new Set(items.map((item) => item.key));
  const known = new Map([...parent.children].map((child) => [child.dataset.key, child]));
  for (const [key, child] of known) if (!keys.has(key)) child.remove();
  for (const item of items) {
    const child = known.get(item.key) ??
      parent.appendChild(byId(template).content.firstElementChild.cloneNode(true));
    child.dataset.key = item.key;
    update(child, item);
  }
}

export function setButton(button, { shown = true, pressed, label, onPress }) {
  Object.assign(button, { hidden: !shown, onclick: onPress, ariaLabel: label });
  if (pressed !== undefined) button.ariaPressed = String(pressed);
}
