// The page's language. English is in the sources, and languages/ has a catalogue for each other one, whose keys are
// the English phrases. What a catalogue lacks stays English.

import { keep, recall } from "./storage.js";

const LANGUAGES = { en: "ltr", es: "ltr", ar: "rtl" };
const ATTRIBUTES = ["aria-label", "title", "placeholder"];

const wanted = [recall("localStorage", "language", ""), ...navigator.languages].map((tag) => tag.split("-")[0])
  .find((tag) => Object.hasOwn(LANGUAGES, tag)) ?? "en";
/** @type {Record<string, string> | undefined} */
const loaded = wanted === "en" ? undefined
  : await import(new URL(`languages/${wanted}.js`, document.baseURI).href).then((file) => file.default, () => undefined);
const catalogue = new Map(Object.entries(loaded ?? {}));
export const language = /** @type {keyof typeof LANGUAGES} */ (loaded ? wanted : "en");
/** For dates, so that a translated sentence has none in another language. Empty means the browser's own. */
export const locales = loaded ? [...navigator.languages.filter((tag) => tag.split("-")[0] === language), language] : [];

// Of two that fit, the longer is the more exact.
const patterns = [...catalogue.keys()].filter((key) => key.includes("{}")).sort((a, b) => b.length - a.length).map((key) =>
  ({ key, shape: new RegExp(`^${key.replace(/[.?*+()]/g, "\\$&").replaceAll("{}", "(.+)")}$`, "s") }));

/**
 * Each value is isolated, so that a name in another direction cannot reorder the sentence.
 * @param {string} phrase with {} for the next value, or {1} for the first
 * @param {unknown[]} values
 */
function filled(phrase, values) {
  let next = 0;
  return phrase.replace(/\{(\d?)\}/g, (_, place) => `\u2068${values[place ? place - 1 : next++]}\u2069`);
}

/**
 * The page's own phrases, as in t`Pin ${name}`.
 * @param {TemplateStringsArray} pieces
 * @param {unknown[]} values
 */
export function t(pieces, ...values) {
  const phrase = catalogue.get(pieces.join("{}"));
  return phrase ? filled(phrase, values) : String.raw({ raw: pieces }, ...values);
}

/**
 * A finished sentence from the SDK or the room. Never give it what a member wrote.
 * @param {string} english
 * @returns {string}
 */
export function told(english) {
  if (!english || !loaded) return english;
  const whole = catalogue.get(english);
  if (whole) return whole;
  const [, what, why] = english.match(/^(.*?:) (.*)$/s) ?? [];
  if (catalogue.has(what)) return `${told(what)} ${told(why)}`;
  const { key = "", shape } = patterns.find((each) => each.shape.test(english)) ?? {};
  return shape ? filled(catalogue.get(key) ?? key, shape.exec(english)?.slice(1) ?? []) : english;
}

/**
 * What follows a name in the chat. Its key begins with an ellipsis, since "muted" there is not the "muted" of a list.
 * @param {string} words
 */
export const narrated = (words) => catalogue.get(`… ${words}`) ?? words;

/** @type {(names: string[]) => string} */
export const listed = (names) => new Intl.ListFormat(language).format(names);

/** @param {Node} node */
function translate(node) {
  if (node instanceof Text) {
    const english = node.data.trim();
    const phrase = catalogue.get(english.replace(/\s+/g, " "));
    if (phrase) node.data = node.data.replace(english, () => phrase);
  } else if (node instanceof Element) {
    for (const { name, value } of node.attributes) if (ATTRIBUTES.includes(name)) node.setAttribute(name, catalogue.get(value) ?? value);
  }
  (node instanceof HTMLTemplateElement ? node.content : node).childNodes.forEach(translate);
}

if (loaded) translate(document.body);
Object.assign(document.documentElement, { lang: language, dir: LANGUAGES[language] });
const choice = /** @type {HTMLSelectElement} */ (document.getElementById("language"));
choice.value = language;
choice.onchange = () => {
  keep("localStorage", "language", choice.value);
  location.reload();
};
