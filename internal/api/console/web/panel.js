// Cards that load, fail and refresh in one way.
import { button, el, empty, fill, keepFocus, said, soft } from './dom.js';

const refreshMS = 3000;

/** How long a button that cannot be undone ignores a click or a tap that was meant for the one that was there before. */
export const armingMS = 600;

/** Resolves after a time, or as soon as the page is looked at again or has changed something. */
export function rest(ms) {
  return new Promise(resolve => {
    const over = new AbortController();
    const wake = () => {
      over.abort();
      resolve(undefined);
    };
    setTimeout(wake, ms);
    for (const event of ['visibilitychange', 'changed']) document.addEventListener(event, wake, { signal: over.signal });
  });
}

/** Has every card load again now. */
export const changed = () => document.dispatchEvent(new Event('changed'));

/** Loads again and again while the page is in view, one call at a time, and shows what differs. */
export async function poll(signal, load, show, fail) {
  // A change during a call may have come too late for it.
  let outdated = false;
  document.addEventListener('changed', () => (outdated = true), { signal });
  for (let shown; !signal.aborted; await rest(outdated ? 0 : refreshMS)) {
    outdated = false;
    if (document.hidden && shown) continue;
    const slow = shown && shown !== 'failed' && setTimeout(() => {
      shown = 'failed';
      fail(new Error('the server is slow to answer'));
    }, refreshMS);
    try {
      const value = await load().finally(() => clearTimeout(slow));
      const print = JSON.stringify(value);
      if (print !== shown && !signal.aborted) show(value);
      shown = print;
    } catch (error) {
      shown = 'failed';
      fail(error);
    }
  }
}

export class Card {
  #loaded = false;
  #error = el('p.error', { role: 'alert' });
  #body = el('div.body', empty('Loading…'));

  constructor(title, about, ...controls) {
    const header = el('header', el('h2', title), soft(about), el('div.end', controls));
    this.node = el('section.card', { ariaLabel: title, ariaBusy: 'true', tabIndex: -1 }, header, this.#error, this.#body);
  }

  show(...content) {
    this.#loaded = true;
    this.node.ariaBusy = 'false';
    this.#error.replaceChildren();
    fill(this.#body, content);
  }

  /** Brings the top of a new page into view, since its button is at the bottom. The keyboard follows, unless that button is still in view. */
  reveal() {
    if (this.node.getBoundingClientRect().top >= 0) return;
    this.node.scrollIntoView();
    if (this.node.contains(document.activeElement) && document.activeElement.getBoundingClientRect().top > innerHeight) this.node.focus({ preventScroll: true });
  }

  setHidden(hidden) {
    const focused = this.node.contains(document.activeElement);
    this.node.hidden = hidden;
    if (focused) keepFocus(this.node);
  }

  /** Keeps what was shown, and says that it is old. */
  fail(error) {
    this.node.ariaBusy = 'false';
    if (!this.#loaded) this.#body.replaceChildren();
    const message = el('span', this.#loaded ? 'This may be out of date: ' : 'This cannot be shown: ', said(error.message), '.');
    if (message.textContent !== this.#error.textContent) fill(this.#error, message);
  }
}

/**
 * Shows a listing a page at a time. load(token) gives {items, next}. It returns a function that loads the page again.
 * With a signal, the page is also kept fresh until that aborts.
 */
export function paged(card, load, draw, signal) {
  // The browser's history keeps the page, for Back and for a reload.
  const name = card.node.ariaLabel;
  const tokens = [...(history.state?.[name] ?? [''])];
  const read = async () => ({ trail: [...tokens], ...(await load(tokens.at(-1))) });
  const fail = error => card.fail(error);
  const turn = () => read().then(show).catch(fail);
  function show({ trail, items, next }) {
    if (trail.at(-1) !== tokens.at(-1)) return;
    const goTo = number => () => {
      tokens.splice(0, Infinity, ...[...trail, next].slice(0, number));
      history.replaceState({ ...history.state, [name]: tokens }, '');
      turn().then(() => card.reveal());
    };
    const back = trail.length > 1 && button('Previous', goTo(trail.length - 1));
    card.show(draw(items), (back || next) && el('p.more', `Page ${trail.length} `, back, ' ', next && button('Next', goTo(trail.length + 1))));
  }
  if (signal) poll(signal, read, show, fail);
  else turn();
  return turn;
}

/** A form whose fields become the page's address. */
export function filters(go, ...fields) {
  const onsubmit = event => {
    event.preventDefault();
    go(Object.fromEntries(new FormData(event.target)));
  };
  return el('form.filters', { onsubmit }, fields, el('button.primary', 'Search'));
}

export const field = (label, name, query, placeholder = '') =>
  el('label', label, el('input', { name, value: query[name] ?? '', placeholder, autocomplete: 'off', spellcheck: false }));

export const tick = (label, name, query) =>
  el('label.choice', el('input', { type: 'checkbox', name, value: 'true', checked: query[name] === 'true' }), label);
