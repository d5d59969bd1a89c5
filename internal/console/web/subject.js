// One subject: who it is, what it owes and what it did.
import { about, get, list } from './api.js';
import { commitmentTable } from './commitments.js';
import { badge, el, empty, facts, heading, row, said, soft, table } from './dom.js';
import { entryLines } from './entry.js';
import { tractorLink } from './fleet.js';
import { Journal } from './journal.js';
import { Card, paged, poll } from './panel.js';
import { backlog, host, link, moment, named, number, relative, word } from './words.js';

const hex = base64 => [...atob(base64 ?? '')].map(c => c.charCodeAt(0).toString(16).padStart(2, '0')).join('');

const identity = d => facts({
  'Held by': d.holder ? host(d.holder) : soft('No host. Its next request wakes it.'),
  'Pinned to': d.pinned_to && said(d.pinned_to),
  Epoch: number(d.epoch),
  Position: [number(d.position), ' ', d.provisional_count && badge(`${number(d.provisional_count)} provisional`, 'warn')],
  'Last hash': el('code', { title: hex(d.hash) }, hex(d.hash).slice(0, 16)),
  Tractor: d.tractor && said(d.tractor.name),
  Link: d.tractor && tractorLink(d.tractor),
  'Not yet synced, when last heard': d.tractor && backlog(d.tractor),
});

const cutShort = (some = [], count = 0) => some.length < count && el('p.more', `The first ${some.length} of ${number(count)}.`);

function inboxRow({ sequence, answered_at: answeredAt, ...item }) {
  const [[kind, value]] = Object.entries(item);
  const detail = value.command ? named(value.command, value) : said(value.commitment ?? value.name ?? value.reason ?? value.hand_over?.reason ?? value);
  return row(`item ${sequence}`, word(kind), detail, answeredAt ? `has run, at position ${answeredAt}` : value.expires && ['expires ', relative(value.expires)]);
}

const timerRow = ({ timer }) => row(`timer ${timer.name}`, ['timer ', said(timer.name)], named(timer.command, timer), ['due ', relative(timer.due)]);

const rejectedTable = steps => el('div.journal', table(['Position', 'Recorded', 'What it held'], steps.map(({ entry, hash, reason }) =>
  row(hash, number(entry.position), moment(entry.time), [entryLines(entry), el('div', badge('rejected', 'bad'), soft(said(reason)))]))));

export function subjectPage({ query: { id = '' }, signal }) {
  const who = new Card('Who it is', '');
  const owes = new Card('What it owes', '', link('commitments', { subject: id, site: id.split('/')[0] }, 'All its commitments'));
  const waiting = new Card('What waits for it', 'Its inbox and its timers.');
  const rejected = new Card('Rejected work', 'Recorded on its tractor, and never to be in the journal.');
  const journal = new Journal(id, signal);
  waiting.node.hidden = rejected.node.hidden = true;
  let rejectedCount;

  const describe = () => get(about('subjects', id), { provisional: true }).catch(error => {
    if (error.code !== 'not_found') throw error;
    return {};
  });
  poll(signal, describe, d => {
    who.show(d.subject ? identity(d) : empty('There is no such subject yet. It begins with the first request that is sent to it.'));
    owes.show(d.owes ? [commitmentTable(d.owes, { withSubject: false }), cutShort(d.owes, d.owes_count)] : empty('Nothing.'));
    waiting.node.hidden = !d.inbox && !d.timers;
    waiting.show(table(['Item', 'Content', ''], [d.inbox?.map(inboxRow), d.timers?.map(timerRow)]), cutShort(d.inbox, d.inbox_count));
    if (d.rejected_count !== rejectedCount) {
      rejectedCount = d.rejected_count;
      rejected.node.hidden = !rejectedCount;
      paged(rejected, token => list(about('rejected', id), 'steps', {}, 20, token), rejectedTable);
    }
    journal.start(Number(d.position ?? 0) - Number(d.provisional_count ?? 0));
  }, error => [who, owes, !journal.started && journal.card].forEach(card => card && card.fail(error)));

  const [site, kind = '', ...name] = id.split('/');
  return [
    heading(said(name.join('/') || id), ['Kind ', link('subjects', { site, kind }, said(kind)), ' at site ', said(site)]),
    who.node, owes.node, waiting.node, rejected.node, journal.card.node,
  ];
}
