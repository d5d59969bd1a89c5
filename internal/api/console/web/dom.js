// Builds elements. Text only ever becomes text nodes, and the page's policy forbids parsing markup.

/** Makes an element from 'tag.class', optional properties, and children. False, null and undefined are skipped. */
export function el(spec, ...rest) {
  const [tag, ...classes] = spec.split('.');
  const node = document.createElement(tag);
  node.classList.add(...classes.filter(Boolean));
  if (rest[0]?.constructor === Object) Object.assign(node, rest.shift());
  node.append(...present(rest));
  return node;
}

const present = children => children.flat(Infinity).filter(child => child != null && child !== false);

const focusable = 'a, button, summary';
const identity = node => `${node.closest('tr')?.id} ${node.href} ${node.textContent}`;

/** Returns a function that selects again what is selected in a row of a node, if the row's successor has the same text there. */
function keepSelection(node) {
  const selection = getSelection();
  const { anchorNode, anchorOffset, focusNode, focusOffset } = selection;
  const old = [...node.querySelectorAll('tr[id]')].find(tr => !selection.isCollapsed && tr.contains(anchorNode) && tr.contains(focusNode));
  const twin = (part, tr) => (part === old ? tr : twin(part.parentNode, tr)?.childNodes[[...part.parentNode.childNodes].indexOf(part)]);
  return () => {
    const tr = old && [...node.querySelectorAll('tr[id]')].find(({ id }) => id === old.id);
    const [from, to] = tr ? [twin(anchorNode, tr), twin(focusNode, tr)] : [];
    if (from?.isEqualNode(anchorNode) && to?.isEqualNode(focusNode)) selection.setBaseAndExtent(from, anchorOffset, to, focusOffset);
  };
}

/** Replaces an element's content, keeping the keyboard's place, the selection and what was unfolded. */
export function fill(node, ...children) {
  const focused = node.contains(document.activeElement) && identity(document.activeElement);
  const unfolded = new Set([...node.querySelectorAll('details[open] > summary')].map(identity));
  const content = present(children);
  if (content.length === node.childNodes.length && content.every((child, i) => child === node.childNodes[i])) return;
  const reselect = keepSelection(node);
  node.replaceChildren(...content);
  reselect();
  for (const control of node.querySelectorAll(focusable)) {
    if (control.matches('summary') && unfolded.has(identity(control))) control.parentNode.open = true;
    if (identity(control) === focused) control.focus({ preventScroll: true });
  }
  if (focused) keepFocus(node.closest('section'));
}

/** Gives the keyboard to a card, or else the nearest one in view, if what had it has gone. */
export function keepFocus(card) {
  if (document.activeElement !== document.body && document.activeElement.checkVisibility()) return;
  const cards = [card, ...document.querySelectorAll('main section'), document.querySelector('main')];
  cards.find(node => node?.checkVisibility()).focus({ preventScroll: true });
}

/** Spells out what could hide or reorder text, as the command line does. */
export const visible = text =>
  String(text).replace(/(?![\n\t])[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, c => `\\u{${c.codePointAt(0).toString(16)}}`);

/** Shows text that came from a user. */
export const said = text => el('bdi', visible(text ?? ''));

export const soft = (...children) => el('span.soft', children);
export const badge = (text, tone = '') => el(`span.badge.${tone}`, text);
export const empty = (...children) => el('p.empty', children);
export const button = (label, onclick, style = '') => el(`button.${style}`, { type: 'button', onclick }, label);
export const heading = (title, about) => el('header', el('h1', title), el('p.soft', about));
export const row = (id, ...cells) => el('tr', { id }, cells.map(cell => el('td', [cell])));

/** Each cell also gets its column's title, which a narrow screen shows beside it. */
export function table(titles, rows) {
  const body = el('tbody', rows);
  for (const { cells } of body.rows) for (const cell of cells) cell.dataset.title = titles[cell.cellIndex];
  return el('table', el('thead', el('tr', titles.map(title => el('th', { scope: 'col' }, title)))), body);
}

/** Lays out labelled values, leaving out those that are missing. */
export const facts = values =>
  el('dl.facts', Object.entries(values).map(([label, value]) => (value ? el('div', el('dt', label), el('dd', [value])) : null)));

let noticeTimer;

/** Says something briefly, to a screen reader too. */
export function announce(text) {
  const notice = document.getElementById('notice');
  notice.textContent = text;
  clearTimeout(noticeTimer);
  noticeTimer = setTimeout(() => notice.replaceChildren(), 8000);
}
