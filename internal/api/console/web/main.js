// Chooses the page from the address, which is #/PAGE?QUERY.
import { get } from './api.js';
import { attentionPage } from './attention.js';
import { commitmentsPage } from './commitments.js';
import { el, fill, heading, said } from './dom.js';
import { fleetPage } from './fleet.js';
import { latePage } from './late.js';
import { searchPage } from './search.js';
import { parkedPage } from './stalled.js';
import { subjectPage } from './subject.js';
import { tokenPage } from './token.js';
import { address, refreshTimes } from './words.js';

const pages = new Map(/** @type {[string, (place: any) => unknown][]} */ ([
  ['', attentionPage], ['subjects', searchPage], ['subject', subjectPage], ['commitments', commitmentsPage], ['fleet', fleetPage],
  ['parked', parkedPage], ['late', latePage],
]));
const missingPage = () => heading('There is no such page', 'Choose one above.');

const main = document.querySelector('main');
const sites = /** @type {HTMLSelectElement} */ (document.getElementById('site'));
const find = /** @type {HTMLFormElement} */ (document.getElementById('find'));
let leave = new AbortController();
let searched = false;
/** The subject of the tractor that serves this page, if one does. Only a tractor gives the page to a caller that it refuses. */
const { subject: onBoard, locked } = await get('console/place.json').catch(({ code }) => ({ locked: code === 'unauthenticated' }));

function place() {
  const [, page = '', rest] = location.hash.match(/^#\/([^?]*)\??(.*)$/) ?? [];
  const query = Object.fromEntries(new URLSearchParams(rest));
  return { page, query, site: query.site ?? query.id?.split('/')[0] };
}

function go(page, query) {
  const before = location.hash;
  searched = true;
  location.hash = address(page, { ...query, site: query.site ?? place().site });
  if (location.hash === before) arrive();
}

function arrive() {
  draw();
  const results = /** @type {HTMLElement} */ (main.querySelector('[aria-label=Results]'));
  ((searched && results) || main).focus({ preventScroll: true });
  searched = false;
  scrollTo(0, 0);
}

function draw() {
  // A tractor has only the pages about one subject.
  if (onBoard && place().page !== 'subject' && !place().query.subject) history.replaceState(null, '', address('subject', { id: onBoard }));
  const { page, query, site } = place();
  leave.abort();
  leave = new AbortController();
  main.replaceChildren();
  // What the page does not read would pass for a filter.
  const unread = new Set(Object.keys(query).filter(name => query[name] && name !== 'site'));
  const watched = new Proxy(query, {
    get(fields, name) {
      unread.delete(String(name));
      return Reflect.get(fields, name);
    },
  });
  fill(main, (locked ? tokenPage : (pages.get(page) ?? missingPage))({ query: watched, site, onBoard, signal: leave.signal, go: next => go(page, next) }));
  if (unread.size > 0 && !locked && pages.has(page))
    main.querySelector('header').after(el('p.error', { role: 'alert' }, 'This page ignores these parts of its address: ', said([...unread].join(', ')), '.'));
  document.title = `${main.querySelector('h1').textContent} · Tessel`;
  for (const tab of document.querySelector('nav').querySelectorAll('a')) {
    tab.href = address(tab.dataset.page ?? '', { site });
    tab.ariaCurrent = tab.dataset.page === page ? 'page' : null;
  }
  sites.value = site ?? sites.options[0]?.value;
}

async function offerSites() {
  const { site, other_sites: others = [] } = await get('v1/site');
  fill(sites, [site, ...others].map(name => el('option', name)));
  sites.value = place().site ?? site;
  sites.hidden = false;
}

sites.onchange = () => go(place().page === 'subject' ? '' : place().page, { site: sites.value });
find.onsubmit = event => {
  event.preventDefault();
  go('subjects', Object.fromEntries(new FormData(find)));
  find.reset();
};
addEventListener('keydown', event => {
  const typing = event.target instanceof Element && event.target.closest('input, textarea, select, dialog');
  if (event.key === '/' && !event.ctrlKey && !event.metaKey && !typing) {
    event.preventDefault();
    find.name_contains.focus();
  }
});
addEventListener('hashchange', arrive);
setInterval(refreshTimes, 1000);
if (onBoard || locked) {
  fill(document.querySelector('nav'), el('a', 'This tractor'));
  find.hidden = true;
} else {
  // The pages say why a site cannot be had, and work without the list.
  const offer = () => offerSites().catch(() => setTimeout(offer, 3000));
  offer();
}
draw();
