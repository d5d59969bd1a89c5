// Accepted work that is not going on: parked items, undelivered messages and failing targets.
import { list, post } from './api.js';
import { askForDecision } from './dialog.js';
import { announce, badge, button, el, empty, heading, row, said, soft, table } from './dom.js';
import { Card, changed, paged } from './panel.js';
import { mailContent, mailSort } from './questions.js';
import { counted, duration, link, moment, named, number, relative, subjectLink } from './words.js';

/**
 * What a parked item, or one in the inbox, is.
 * @param {Record<string, any>} parked
 */
function content({ item = {}, command, set_aside: setAside }) {
  if (setAside) return 'the whole subject';
  if (item.message) return [mailSort(item.message), ' from ', subjectLink(item.message.from), ': ', mailContent(item.message)];
  if (item.request) return ['request ', said(item.request.id?.name), ': ', named(item.request.command, item.request)];
  if (item.timer) return ['timer ', said(item.timer.name), command && [': ', said(command)]];
  return ['the handler of commitment ', el('code', said(item.handler_retry?.commitment))];
}

const failure = p => p.failure && [said(p.failure.code), ': ', said(p.failure.reason)];

function standing(p) {
  if (p.failure?.code === 'retired') return [badge('its subject has retired', 'bad'), el('div.soft', 'since ', relative(p.since))];
  const next = p.inbox_sequence ? 'is being tried' : p.retry_in_ms && `next try in ${duration(p.retry_in_ms)}`;
  return [
    p.set_aside ? badge('set aside', 'bad') : p.failure ? badge(`failed ${counted(p.failures, 'time')}`, 'bad') : badge('waits', 'warn'),
    p.behind && soft(`behind item ${p.behind}, from the same sender`), next && soft(next),
    el('div', failure(p)), p.since && el('div.soft', 'since ', relative(p.since)),
  ];
}

const retry = subject => async () => {
  try {
    await post('v1/parked/retry', { subject });
    announce('Its parked work is being tried again.');
  } catch (error) {
    announce(`It cannot be tried now: ${error.message}.`);
  }
  changed();
};

export const discardButton = p => button('Discard…', () => askForDecision(() => ({
  title: 'Discard an item',
  noun: 'discard',
  about: { Subject: said(p.subject), Item: content(p) },
  cause: { 'It failed with': failure(p) },
  question: 'Why should it never run?',
  confirmation: () => ({ heading: 'Discard it for good?', label: 'Discard for good' }),
  async send(answers) {
    const { pending } = await post('v1/parked/discard', { subject: p.subject, id: p.id, ...answers });
    return pending ? 'The discard is saved, and waits for the subject’s host to record it.' : 'The item is discarded.';
  },
})));

export function parkedTable(parked, { withSubject = true } = {}) {
  const skipped = withSubject ? 0 : 1;
  const cells = p => [
    subjectLink(p.subject), [p.id && soft(`${p.id} `), content(p)], standing(p),
    [!['may_repeat', 'retired'].includes(p.failure?.code) && button('Retry now', retry(p.subject)), ' ', p.id && discardButton(p)],
  ];
  return table(['Subject', 'Item', 'State', ''].slice(skipped),
    parked.map(p => row(`parked ${p.subject} ${p.id ?? p.item?.handler_retry?.commitment}`, ...cells(p).slice(skipped))));
}

export const undeliveredTable = queues =>
  table(['Destination', 'Waiting', 'State'], queues.map(q => row(`queue ${q.to ?? q.key}`,
    q.to ? subjectLink(q.to) : ['the claim of key ', el('code', said(q.key))],
    [number(q.count), ' ', soft('from entry ', number(q.position), q.command && [': ', said(q.command)])],
    q.reason ? [badge(`stuck for ${duration(q.stuck_ms)}`, 'bad'), said(q.reason)] : soft('on its way'))));

export const refusedTable = refused =>
  table(['Message', 'Receiver', 'Refusal'], refused.toReversed().map(r => row(`refused ${r.to} ${r.to_position}`,
    [said(r.command), ' ', soft('from entry ', number(r.from_position))], link('subject', { id: r.to, at: r.to_position }, said(r.to)),
    [failure({ failure: r.refusal }), el('div.soft', moment(r.time))])));

export const discardedMessages = d => [counted(d.count, 'message'), ' to ', said(d.to), d.may_have_arrived && soft(', which may have arrived')];

export const discardedTable = ({ discarded_messages: messages = [], discarded_parked: parked = [] }) => table(['What', 'Why'], [
  messages.map(d => row(`discarded ${d.to} ${d.first_position}`, discardedMessages(d), ['by ', said(d.by), ': ', said(d.reason)])),
  parked.map(p => row(`discarded ${p.id}`, content(p), said(p.failure?.reason))),
]);

/** The hosts that report some of one count of Stalled, each with its example. */
export const reporting = (status, count, example) =>
  (status.hosts ?? []).filter(h => h.stalled?.[count]).map(h => ({ host: h.name, count: Number(h.stalled[count]), example: h.stalled[example] }));

export const exampleTable = reports =>
  table(['Host', 'How many', 'For example'], reports.map(r => row(r.host, said(r.host), number(r.count), said(r.example))));

const troubleKey = b => JSON.stringify([b.kind, b.action, b.destination, b.trouble]);

/** What each sort of trouble is called, and the state of its commitments. */
const troubles = {
  CALLS_FAIL: ['some calls keep failing', 'OPEN'], CHECKS_FAIL: ['some checks keep failing', 'IN_DOUBT'],
  CANCELS: ['many were refused for good', 'CANCELLED'], SLOW: ['slow', 'OPEN'],
};

/** The destinations that any host has trouble with, each with the reports of all the hosts that do. */
export const failingActions = status =>
  [...Map.groupBy((status.hosts ?? []).flatMap(h => (h.breakers ?? []).map(b => ({ ...b, host: h.name }))), troubleKey).values()];

export const breakerTable = site => actions =>
  table(['Action', 'On', 'Its last call'], actions.map(([b, ...others]) => row(`breaker ${troubleKey(b)}`,
    [link('commitments', { site, states: troubles[b.trouble]?.[1] ?? 'OPEN', kind: b.kind, action: b.action, destination: b.destination }, said(b.action)), ' ',
      soft('of ', said(b.kind), b.destination && [', to ', said(b.destination)])],
    said([b, ...others].map(({ host }) => host).join(', ')),
    [said(b.reason), el('div.soft', 'since ', relative(b.since), `: ${troubles[b.trouble]?.[0] ?? `held back, with ${counted(b.failed_probes, 'failed probe')}`}`)])));

export function parkedPage({ site, signal }) {
  const card = new Card('Results', 'By shard, not by time.');
  paged(card, token => list('v1/parked', 'parked', { site }, 50, token), found => (found.length ? parkedTable(found) : empty('Nothing is parked.')), signal);
  return [heading('Parked work', 'Accepted, and kept for another try.'), card.node];
}
