// How the API's values are shown.
import { queryOf } from './api.js';
import { el, said, soft, visible } from './dom.js';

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

export const duration = ms => scaled(Number(ms ?? 0) / 1000, [[1, 's'], [60, 'min'], [3600, 'h'], [86_400, 'd']]);

function fromNow(time) {
  const ms = Date.now() - new Date(time);
  return ms < 0 ? `in ${duration(-ms)}` : `${duration(ms)} ago`;
}

/** A time as a distance from now, which refreshTimes keeps true. */
export const relative = time => time && el('time.relative', { dateTime: time, title: time }, fromNow(time));

export function refreshTimes() {
  for (const node of document.querySelectorAll('time.relative')) {
    const text = fromNow(node.dateTime);
    if (node.textContent !== text) node.textContent = text;
  }
}

const clock = new Intl.DateTimeFormat('en-GB', { month: 'short', day: 'numeric', hour: '2-digit', minute: '2-digit', second: '2-digit' });

export const moment = time => time && el('time', { dateTime: time, title: time }, clock.format(new Date(time)));

const shownInline = 100;

/** The data of an event, promise or reply. A long one is folded, and laid out only when it is opened. */
export function payload(holder) {
  if (holder?.data === undefined && !holder?.data_base64) return null;
  const text = indent => visible(holder.data === undefined ? `base64 ${holder.data_base64}` : JSON.stringify(holder.data, null, indent));
  const line = text();
  if (line.length <= shownInline) return el('code.soft', line);
  const whole = el('pre');
  const ontoggle = () => whole.replaceChildren(text(2));
  return el('details', { ontoggle }, el('summary', el('code.soft', `${line.slice(0, shownInline).toWellFormed()}…`)), whole);
}

/** A command, event or action with its payload. */
export const named = (name, holder) => [said(name), ' ', payload(holder)];

export const backlog = tractor =>
  (tractor.backlog_steps ? [counted(tractor.backlog_steps, 'step'), ' ', soft(bytes(tractor.backlog_bytes))] : soft('none'));
