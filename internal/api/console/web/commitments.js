// Commitments in a table, and the page that searches them.
import { get, list } from './api.js';
import { badge, button, el, empty, heading, row, said, soft, table } from './dom.js';
import { Card, field, filters, paged, tick } from './panel.js';
import { askForRuling } from './ruling.js';
import { link, moment, named, number, overdueAfter, relative, subjectLink, word } from './words.js';

const tones = { OPEN: '', IN_DOUBT: 'bad', FULFILLED: 'good', CANCELLED: '' };

export const stateBadge = state => badge(word(state), tones[state]);

export const settlement = s => [soft(`${word(s.basis)}${s.not_started ? ' that it never started' : ''}${s.by ? ' by ' : ''}`, said(s.by)), s.reason && [': ', said(s.reason)]];

/** Only a wait that goes on is told as a distance from now. */
export const acceptance = (a, when = relative) => [soft('report due ', when(a.report_by)), a.reason && [': ', said(a.reason)]];

const reported = { OPEN: 'working', FULFILLED: 'done', CANCELLED: 'failed' };

export const strayReport = r => [reported[r.state], soft(', by ', said(r.by)), r.reason && [': ', said(r.reason)]];

const stopTones = { HEARD: '', REFUSED: 'bad', UNANSWERED: 'warn' };

export const stop = ({ answer = 'UNANSWERED', by, reason }) => [badge(`stop ${word(answer)}`, stopTones[answer]), soft('sent by ', said(by)), reason && [': ', said(reason)]];

export const unmet = { AFTER: 'follows one that was cancelled', LATEST_START: 'past its latest start' };

const isReported = c => c.wait?.cause === 'REPORTED';

/** A settled commitment's times are dates, since nothing is still to come. */
const timeOf = c => (c.settlement ? moment : relative);

/** @param {Record<string, any>} terms */
const terms = ({ after, earliest_start: earliest, latest_start: latest, starts_offline: offline } = {}, when) => [
  after && el('div', soft('after ', el('code', said(after)))),
  earliest && el('div', soft('earliest start ', when(earliest))),
  latest && el('div', soft('latest start ', when(latest))),
  offline && el('div', soft('starts offline')),
];

const destinationLink = ({ subject, promise: { destination } }) => link('commitments', { site: subject.split('/')[0], destination }, said(destination));

function standing(c) {
  const deadline = c.promise?.deadline;
  const late = !c.settlement && (c.overdue ? badge('overdue', 'warn') : deadline && overdueAfter(deadline));
  const waits = (c.wait?.cause === 'TIME' ? 'waits for its earliest start' : c.wait?.reason) ?? (c.awaiting_key && !c.release ? 'waits for its key' : c.acceptance ? 'accepted by the outside system' : c.release ? 'released to its host' : 'not yet released');
  return [
    stateBadge(c.state), c.provisional && badge('provisional', 'warn'), late, !c.settlement && c.cancel_requested && badge(unmet[c.unmet] ?? 'cancel requested'),
    el('div', c.settlement ? settlement(c.settlement) : soft(said(c.state === 'IN_DOUBT' ? c.doubt : waits))),
    c.state === 'IN_DOUBT' && isReported(c) && el('div', badge('report waits', 'warn'), said(c.wait.reason)),
    c.wait?.since && c.wait.cause !== 'TIME' && !isReported(c) && el('div', soft('since ', relative(c.wait.since))),
    c.promise?.destination && el('div', soft('to ', destinationLink(c))),
    ...terms(c.promise, timeOf(c)),
    !c.settlement && !isReported(c) && c.acceptance && el('div', acceptance(c.acceptance)),
    c.stop && (!c.settlement || c.stop.answer) && el('div', stop(c.stop)),
    c.last_failure && el('div', badge('last try', 'warn'), said(c.last_failure)),
    c.pending_ruling && el('div', badge('ruling pending', 'warn'), word(c.pending_ruling.state), ', ', settlement(c.pending_ruling)),
    c.contradiction && el('div', badge('contradicted', 'bad'), word(c.contradiction.state), ', ', settlement(c.contradiction)),
    c.stray_report && el('div', badge('stray report', 'bad'), strayReport(c.stray_report)),
    c.handler_failure && el('div', badge('handler failed', 'bad'), said(c.handler_failure)),
  ];
}

export function commitmentTable(commitments, { withSubject = true, mayRule = true } = {}) {
  const skipped = withSubject ? 0 : 1;
  const cells = c => [
    subjectLink(c.subject),
    [named(c.promise?.action, c.promise), el('div.soft', el('code', said(c.idempotency_key))), el('div.soft', 'id ', el('code', said(c.id)))],
    standing(c),
    timeOf(c)(c.promise?.deadline) ?? soft('none'),
    mayRule && c.state === 'IN_DOUBT' && !c.pending_ruling && !isReported(c) && button('Resolve…', () => askForRuling(c)),
  ];
  const titles = ['Subject', 'Action and key', 'State', 'Deadline', ''];
  return table(titles.slice(skipped), commitments.map(c => row(c.id, ...cells(c).slice(skipped))));
}

function decoded(key) {
  try {
    return decodeURIComponent(key);
  } catch {
    return key;
  }
}

/** The key as it stands comes first. It may end in a space, but a pasted one more often has one too many. It may also be an id, or another site's. */
async function* readings(filter) {
  yield filter;
  const [key, subject] = [filter.key?.trim(), filter.subject?.trim()];
  if (key !== filter.key || subject !== filter.subject) yield { ...filter, key, subject };
  if (!key) return;
  const { site, other_sites: others = [] } = await get('v1/site', { site: filter.site ?? subject?.split('/')[0] });
  const [, itsSite] = decoded(key).match(/^([^/]+)\/[ck]\//) ?? [];
  if (!itsSite) yield { ...filter, subject, key: `${site}/c/${key}` };
  else if (others.includes(itsSite) && !subject) yield { ...filter, site: itsSite, key };
}

/** A key from a target's log is percent-encoded, and may also be another commitment's as it stands, so the first page has both. */
async function search(asked, token) {
  const find = filter => list('v1/commitments', 'commitments', filter, 50, token);
  let found;
  for await (const filter of readings(asked)) {
    found = await find(filter);
    if (filter.key && !token && decoded(filter.key) !== filter.key) found.items.push(...(await find({ ...filter, key: decoded(filter.key) })).items);
    if (found.items.length > 0) return found;
  }
  return asked.key && !token ? { items: await withID(asked) } : found;
}

const idForm = /^[0-9a-f]+-\d/;
const mostScanned = 10_000;

/** An id from before version 5 is no part of a chosen key, and does not lead to its subject. So without that, only unsettled commitments are looked through. */
async function withID({ key, ...filter }) {
  const [id, subject] = [key.trim(), filter.subject?.trim()];
  if (!idForm.test(id)) return [];
  for (const states of subject || filter.states ? [filter.states] : ['IN_DOUBT', 'OPEN']) {
    const { items } = await list('v1/commitments', 'commitments', { ...filter, subject, states }, mostScanned);
    const found = items.filter(c => c.id === id);
    if (found.length > 0) return found;
  }
  return [];
}

const mostSorted = 1000;
const stages = ['in doubt', 'under way', 'waiting'];
const stageOf = c => (c.state === 'IN_DOUBT' ? 0 : c.release ? 1 : 2);
const timeOrLast = time => Date.parse(time ?? '') || Number.MAX_SAFE_INTEGER;
const byUrgency = (a, b) =>
  stageOf(a) - stageOf(b) || timeOrLast(a.promise?.deadline) - timeOrLast(b.promise?.deadline) || timeOrLast(a.wait?.since) - timeOrLast(b.wait?.since);

/** What one destination still has to do is little, so it is all read and sorted. A token is the number of rows before its page. */
async function stillToDo(filter, token) {
  const { items, next } = await list('v1/commitments', 'commitments', filter, mostSorted);
  const from = Number(token) < items.length ? Number(token) : 0;
  const counts = stages.map((stage, i) => `${number(items.filter(c => stageOf(c) === i).length)} ${stage}`).join(', ');
  const summary = next ? `Only the first ${number(mostSorted)} that were found are sorted and shown: ${counts}.` : `${counts}.`;
  return { items: { found: items.sort(byUrgency).slice(from, from + 50), summary }, next: from + 50 < items.length && String(from + 50) };
}

function stillToDoCard(filter, signal) {
  const card = new Card('Results', ['What ', said(filter.destination), ' still has to do: in doubt, under way, and then waiting, each by deadline.']);
  paged(card, token => stillToDo(filter, token),
    ({ found, summary }) => (found.length ? [commitmentTable(found), el('p.more', summary)] : empty('Nothing is unsettled for it. Its name must be given whole.')), signal);
  return card;
}

function searchCard(filter, signal) {
  const card = new Card('Results', filter.by_deadline ? 'The most overdue first.' : 'By shard, not by time.');
  paged(card, token => search(filter, token), found => (found.length ? commitmentTable(found) : empty('No commitment matches. A key or an id must be given whole.')), signal);
  return card;
}

const [unsettled, anyState] = ['UNSETTLED', 'ALL'];

export function commitmentsPage({ query, site, signal, go }) {
  const { overdue, key, kind, action, destination } = query;
  // Text that is no whole id is the start of a name.
  const whose = /^\s*[\w.-]+\/[\w.-]+\/./.test(query.subject ?? '') ? { subject: query.subject } : { name_prefix: query.subject?.trim() };
  const chosen = query.states || (destination && !whose.subject && !key ? unsettled : '');
  const states = { [unsettled]: ['OPEN', 'IN_DOUBT'], [anyState]: Object.keys(tones) }[chosen] ?? chosen;
  const byDeadline = overdue && !whose.subject && !key;
  const filter = { site, ...whose, states, overdue, by_deadline: byDeadline, key, kind, action, destination };
  const card = (destination && chosen === unsettled && !overdue && !key ? stillToDoCard : searchCard)(filter, signal);
  const option = value => el('option', { value, selected: value === (query.states ?? '') }, word(value) || 'any, or unsettled for a destination');
  return [
    heading('Commitments', 'What subjects owe the outside world, or owed.'),
    filters(go, el('label', 'State', el('select', { name: 'states' }, ['', unsettled, ...Object.keys(tones), anyState].map(option))),
      field('Key', 'key', query, 'idempotency key, or id'), field('Subject', 'subject', query, 'site/kind/name, or a name’s start'),
      kind && field('Kind', 'kind', query), field('Action', 'action', query, 'any'),
      field('Destination', 'destination', query, 'any'), tick('Overdue', 'overdue', query)),
    card.node,
  ];
}
