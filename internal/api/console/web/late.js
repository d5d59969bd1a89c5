// What is late or stuck, the worst first.
import { get, list } from './api.js';
import { commitmentTable } from './commitments.js';
import { el, empty, heading, row, said, soft, table } from './dom.js';
import { dueBy, labelLinks, labelsIn } from './labels.js';
import { Card, field, filters, paged, poll, tick } from './panel.js';
import { number, subjectLink } from './words.js';

/** A commitment counts as stuck once it has waited so long to start. */
export const usualWaitS = 60;
const mostStuck = 200;
/** No index has those, so the search reads all that is unsettled, and rests for so many times as long as it took. */
const restFactor = 20;

export const lateTable = subjects =>
  table(['Subject', 'Due', 'Labels', 'Owes'], subjects.map(s => row(`late ${s.subject}`,
    subjectLink(s.subject), dueBy(s.due), labelLinks(s, 'late') ?? soft('none'), number(s.owes_count))));

const since = c => Date.parse(c.wait?.since ?? '') || 0;

/** The listing goes by shard, so it is read to its end. Once enough are kept, it asks only for older ones. */
async function longestWaiting(filter, before) {
  let [items, next, token] = [[], false, ''];
  do {
    const page = await get('v1/commitments', { ...filter, waiting: true, opened_before: new Date(before).toISOString(), page_token: token });
    items = [...items, ...(page.commitments ?? []).filter(c => since(c) <= before)].sort((a, b) => since(a) - since(b));
    if (items.length > mostStuck) [items, next, before] = [items.slice(0, mostStuck), true, since(items[mostStuck]) + 1];
    token = page.next_page_token;
  } while (token);
  return { items, next };
}

/** Returns a function that lists the commitments which have waited for some seconds, the longest first. */
export function stuckFinder(filter, seconds) {
  let found;
  let freshUntil = 0;
  return async () => {
    if (performance.now() < freshUntil) return found;
    const began = performance.now();
    found = await longestWaiting(filter, Date.now() - seconds * 1000);
    freshUntil = performance.now() + restFactor * (performance.now() - began);
    return found;
  };
}

/** Reads a page of late subjects, and keeps the sites that any part of it lacks. */
async function lateSubjects(filter, token) {
  const [items, unreached] = [[], new Map()];
  do {
    const page = await get('v1/subjects', { ...filter, late: true, limit: 50 - items.length, page_token: token });
    items.push(...(page.subjects ?? []));
    for (const { site, reason } of page.unreached ?? []) unreached.set(site, reason);
    token = page.next_page_token;
  } while (token && items.length < 50);
  return { items: { subjects: items, unreached: [...unreached] }, next: token };
}

const lateResults = ({ subjects, unreached }) => [
  unreached.map(([site, reason]) => el('p.error', { role: 'alert' }, 'This lacks the subjects of ', said(site), ': ', said(reason), '.')),
  subjects.length ? lateTable(subjects) : empty(unreached.length ? 'No subject of the other sites is late.' : 'No subject is late.'),
];

export function latePage({ query, site, signal, go }) {
  const [kind, labels, everywhere] = [query.kind?.trim(), labelsIn(query.labels), query.all_sites === 'true'];
  const seconds = /^\d{1,8}$/.test(query.waited ?? '') ? Number(query.waited) : usualWaitS;
  const whole = (everywhere || labels.length > 0) && ' Of this site, whatever their subjects’ labels.';
  const late = new Card('Late subjects', 'Past their due times, the most overdue first.');
  const overdue = new Card('Overdue commitments', ['Unsettled and past their deadlines, the most overdue first.', whole]);
  const stuck = new Card('Stuck commitments', [`Not started after ${number(seconds)} s, the longest first.`, whole]);
  paged(late, token => lateSubjects({ ...(everywhere ? { all_sites: true } : { site }), kind, labels }, token), lateResults, signal);
  paged(overdue, token => list('v1/commitments', 'commitments', { site, kind, overdue: true, by_deadline: true }, 50, token),
    found => (found.length ? commitmentTable(found) : empty('No commitment is overdue.')), signal);
  poll(signal, stuckFinder({ site, kind }, seconds), ({ items, next }) => stuck.show(
    items.length ? commitmentTable(items.slice(0, 50)) : empty('No commitment is stuck.'),
    items.length > 50 && el('p.more', `The first 50 of ${number(items.length)}${next ? '+' : ''}.`),
  ), error => stuck.fail(error));
  return [
    heading('Late or stuck', 'What should have gone on by now.'),
    filters(go, field('Kind', 'kind', query, 'any'), field('Labels', 'labels', query, 'vessel=aurora; bay=7'),
      field('Stuck after, in seconds', 'waited', query, String(usualWaitS)), tick('All sites', 'all_sites', query)),
    late.node, overdue.node, stuck.node,
  ];
}
