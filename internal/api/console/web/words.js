// How the API's values are shown.
import { queryOf } from './api.js';
import { badge, el, said, soft, visible } from './dom.js';
import { indented, tokens } from './json.js';

export const address = (page, query = {}) => `#/${page}?${queryOf(query)}`;
export const link = (page, query, ...children) => el('a', { href: address(page, query) }, children);
export const subjectLink = id => link('subject', { id }, said(id));

export const number = value => Number(value ?? 0).toLocaleString('en');
export const counted = (value, noun) => `${number(value)} ${noun}${Number(value) === 1 ? '' : 's'}`;
export const word = constant => (constant ?? '').toLowerCase().replaceAll('_', ' ');
export const host = ({ name, class: kind }) => [said(name), ' ', soft(word(kind))];

function scaled(value, units) {
  const [size, name] = units.findLast(([size]) => value >= size) ?? units[0];
  return `${Math.floor(value / size)} ${name}`;
}

export const bytes = value => scaled(Number(value ?? 0), [[1, 'B'], [2 ** 10, 'KiB'], [2 ** 20, 'MiB']]);

const [hour, day] = [3600, 86_400];
const timeUnits = [[1, 's'], [60, 'min'], [hour, 'h'], [day, 'd']];

/** Hours and days come with the next unit, since much may be left of them. */
export function duration(ms) {
  const seconds = Number(ms ?? 0) / 1000;
  const [unit, next] = seconds >= day ? [day, hour] : [hour, 60];
  const rest = seconds >= hour && seconds % unit >= next ? ` ${scaled(seconds % unit, timeUnits)}` : '';
  return scaled(seconds, timeUnits) + rest;
}

function fromNow(time) {
  const ms = Date.now() - new Date(time).getTime();
  return ms < 0 ? `in ${duration(-ms)}` : `${duration(ms)} ago`;
}

/** A time as a distance from now, which refreshTimes keeps true. */
export const relative = time => time && el('time.relative', { dateTime: time, title: time }, fromNow(time));

const isAhead = time => new Date(time) >= new Date();

/** A mark that refreshTimes shows once a deadline has passed. */
export function overdueAfter(deadline, text = 'overdue') {
  const mark = Object.assign(badge(text, 'warn'), { hidden: isAhead(deadline) });
  mark.dataset.after = deadline;
  return mark;
}

export function refreshTimes() {
  const marks = /** @type {NodeListOf<HTMLElement>} */ (document.querySelectorAll('[data-after][hidden]'));
  for (const mark of marks) mark.hidden = isAhead(mark.dataset.after);
  for (const node of /** @type {NodeListOf<HTMLTimeElement>} */ (document.querySelectorAll('time.relative'))) {
    const text = fromNow(node.dateTime);
    if (node.textContent !== text) node.textContent = text;
  }
}

const clock = new Intl.DateTimeFormat('en-GB', { year: 'numeric', month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit' });

export const moment = time => time && el('time', { dateTime: time, title: time }, clock.format(new Date(time)));

/** An idempotency key as an HTTP target gets it. */
export const keyInHeader = key =>
  encodeURIComponent(key).replaceAll('%2F', '/').replace(/[!'()*]/g, c => `%${c.charCodeAt(0).toString(16).toUpperCase()}`);

const shownInline = 100;

/** Sets apart each string that may run from right to left, or its neighbours would change places with it. */
const inOrder = json => tokens(json).map(token => (/[^\0-\x7f]/.test(token) ? said(token) : visible(token)));

/** Data that is not JSON comes as base64, though it may well be text. */
function textOf(base64) {
  const text = new TextDecoder('utf-8', { ignoreBOM: true }).decode(Uint8Array.from(atob(base64), c => c.charCodeAt(0)));
  // biome-ignore lint/suspicious/noControlCharactersInRegex: they are what marks data as binary
  return /[\0-\x08\x0e-\x1f\ufffd]/.test(text) ? `base64 ${base64}` : text;
}

/** The data of an event, promise or reply. A long one is folded, and laid out only when it is opened. */
export function payload(holder) {
  const text = holder?.data ?? (holder?.data_base64 && textOf(holder.data_base64));
  if (!text) return null;
  if (text.length <= shownInline) return el('code.soft', inOrder(text));
  const whole = el('pre');
  const ontoggle = () => {
    whole.replaceChildren();
    for (const part of inOrder(holder.data ? indented(text) : text)) whole.append(part);
    whole.normalize();
  };
  return el('details', { ontoggle }, el('summary', el('code.soft', inOrder(text.slice(0, shownInline).toWellFormed()), '…')), whole);
}

/** A command, event or action with its payload. */
export const named = (name, holder) => [said(name), ' ', payload(holder)];

export const backlog = tractor =>
  (tractor.backlog_steps ? [counted(tractor.backlog_steps, 'step'), ' ', soft(bytes(tractor.backlog_bytes))] : soft('none'));
