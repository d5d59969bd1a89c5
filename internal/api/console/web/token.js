// A tractor's API takes calls only with its token. The browser keeps that for the tractor's address.
import { el, heading } from './dom.js';

const stored = 'api-token';

// A link may bring it after the #, which no server or proxy sees.
const [, linked] = location.hash.match(/^#api-token=(.+)$/) ?? [];
if (linked) {
  localStorage.setItem(stored, linked);
  history.replaceState(null, '', '#/');
}
addEventListener('hashchange', () => location.hash.startsWith('#api-token=') && location.reload());

/** The headers of each call. A header can hold only plain characters, and so can a token. */
export function authorization() {
  const token = localStorage.getItem(stored);
  return /^[!-~]+$/.test(token ?? '') ? { Authorization: `Bearer ${token}` } : {};
}

export function tokenPage() {
  const token = el('input', { type: 'password', required: true, autocomplete: 'off' });
  const onsubmit = event => {
    event.preventDefault();
    localStorage.setItem(stored, token.value.trim());
    location.reload();
  };
  return [
    heading('This tractor needs its API token', "It is in the file api-token, in the tractor's data folder."),
    el('form', { onsubmit }, el('label', 'API token', token), el('button.primary', 'Open')),
    localStorage.getItem(stored) === null ? null : el('p.error', { role: 'alert' }, 'The token that was given is not this tractor’s.'),
  ];
}
