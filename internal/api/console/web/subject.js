// One subject: who it is, what it owes and what it did.
import { about, get, list } from './api.js';
import { commitmentTable } from './commitments.js';
import { badge, el, empty, facts, heading, row, said, soft, table } from './dom.js';
import { entryLines, timerCondition } from './entry.js';
import { tractorLink } from './fleet.js';
import { Journal } from './journal.js';
import { dueBy, labelLinks } from './labels.js';
import { Card, paged, poll } from './panel.js';
import { mailContent, mailSort, questionTable } from './questions.js';
import { discardButton, discardedTable, parkedTable, refusedTable, reporting, undeliveredTable } from './stalled.js';
import { backlog, host, link, moment, named, number, payload, relative, word } from './words.js';

const hex = base64 => [...atob(base64 ?? '')].map(c => c.charCodeAt(0).toString(16).padStart(2, '0')).join('');

const identity = d => facts({
  'Held by': d.holder ? host(d.holder) : !d.retired && soft('No host. Its next request wakes it.'),
  State: d.retired && [badge('retired'), soft('It refuses requests, and parks or drops messages.')],
  Due: dueBy(d.due),
  Labels: labelLinks(d),
  'Late messages dropped': d.dropped_messages && number(d.dropped_messages),
  'Pinned to': d.pinned_to && said(d.pinned_to),
  'Its site': d.offline && [badge('offline', 'warn'), soft('This tractor does not reach it. What only the site knows may be out of date.')],
  Epoch: number(d.epoch),
  Position: [number(d.position), ' ', d.provisional_count && badge(`${number(d.provisional_count)} provisional`, 'warn')],
  'Last hash': el('code', { title: hex(d.hash) }, hex(d.hash).slice(0, 16)),
  Tractor: d.tractor && said(d.tractor.name),
  Link: d.tractor && tractorLink(d.tractor),
  'Not yet synced, when last heard': d.tractor && backlog(d.tractor),
  'Its actions wait': d.action_wait && [said(d.action_wait.cause), el('div.soft', 'This ends ', relative(d.action_wait.until), '.')],
});

const stateFacts = s => facts({
  'As of position': [number(s.position), ' ', s.provisional_count && badge('provisional', 'warn')],
  State: payload(s),
});

/** A state that the site cannot give just now is no failure of the page. */
const stateReader = (id, provisional) => () => get(about('state', id), { provisional }).catch(error => {
  if (['not_found', 'no_host', 'wrong_state', 'subject_stopped', 'too_large'].includes(error.code)) return { lacking: error.message };
  throw error;
});

const cutShort = (some = [], count = 0) => some.length < count && el('p.more', `The first ${some.length} of ${number(count)}.`);

const inboxRow = d => item => {
  const { sequence, answered_at: answeredAt, ...rest } = item;
  const [[kind, value]] = Object.entries(rest);
  const detail = item.message ? mailContent(value) : value.command ? named(value.command, value) : said(value.commitment ?? value.name ?? value.reason ?? value.hand_over?.reason ?? value);
  // What keeps killing the process of a subject that is set aside is in its inbox.
  const mayDiscard = d.parked?.some(p => p.set_aside) && ['request', 'message', 'timer'].includes(kind);
  return row(`item ${sequence}`, item.message ? mailSort(value) : word(kind), detail,
    item.discard ? badge('discarded') : mayDiscard ? discardButton({ subject: d.subject, id: sequence, item })
      : answeredAt ? `has run, at position ${answeredAt}` : value.expires && ['expires ', relative(value.expires)]);
};

const timerRow = ({ timer }) =>
  row(`timer ${timer.name}`, ['timer ', said(timer.name)], named(timer.command, timer), ['due ', relative(timer.due), timerCondition(timer)]);

const rejectedTable = steps => el('div.journal', table(['Position', 'Recorded', 'What it held'], steps.map(({ entry, hash, reason }) =>
  row(hash, number(entry.position), moment(entry.time), [entryLines(entry), el('div', badge('rejected', 'bad'), soft(said(reason)))]))));

/** A tractor describes its subject as it has it. Only the site knows the rest, which is kept while the tractor is offline. */
function describer(id, onBoard) {
  const ask = provisional => get(about('subjects', id), { provisional }).catch(error => {
    if (error.code !== 'not_found') throw error;
    return {};
  });
  if (!onBoard) return ask;
  let atSite = {};
  return async () => {
    const [own, saved] = await Promise.all([ask(true), ask().catch(() => ({ ...atSite, offline: true }))]);
    atSite = saved;
    const { offline, rejected_count, parked, parked_count, undelivered, undelivered_count, refused_messages, discarded_messages, owes = [] } = saved;
    const explained = c => {
      const { wait, pending_ruling } = owes.find(({ id, state }) => id === c.id && state === c.state) ?? {};
      return { wait, pending_ruling, provisional: Number(c.opened_at) > own.position - (own.provisional_count ?? 0), ...c };
    };
    return { offline, rejected_count, parked, parked_count, undelivered, undelivered_count, refused_messages, discarded_messages, ...own, owes: own.owes?.map(explained) };
  };
}

export function subjectPage({ query: { id = '', at }, signal, onBoard }) {
  const [site, kind = '', ...name] = id.split('/');
  const who = new Card('Who it is', '');
  const state = new Card('Its state', 'What its events add up to.');
  const owes = new Card('What it owes', '', link('commitments', { subject: id, site }, 'All its commitments'));
  const contradicted = new Card('Contradicted', 'Evidence against how these were settled, or a report that matched no call. It may be in no journal.');
  const parked = new Card('Parked work', 'Its code could not decide these. They are kept, and tried again unless it has retired.');
  const undelivered = new Card('Undelivered messages', 'Saved, and not yet taken by their receivers.');
  const refused = new Card('Refused messages', 'The latest that it sent, and that their receivers refused. Its code was not told.');
  const discarded = new Card('Discarded', 'What operators gave up.');
  const questions = new Card('Open questions', 'It cannot retire until these are answered, or its own time out.');
  const waiting = new Card('What waits for it', 'Its inbox and its timers.');
  const rejected = new Card('Rejected work', 'Recorded on its tractor, and never to be in the journal.');
  const journal = new Journal(id, signal, at);
  const hung = new Card('Its handler hangs', '');
  const extras = [hung, contradicted, parked, undelivered, refused, discarded, questions, waiting, rejected];
  for (const card of extras) card.setHidden(true);
  let rejectedCount, wasRetired;
  const findContradicted = token => list('v1/commitments', 'commitments', { subject: id, contradicted: true }, 50, token).then(page => {
    contradicted.setHidden(page.items.length === 0 && !token);
    return page;
  }, error => {
    contradicted.setHidden(false);
    throw error;
  });

  poll(signal, describer(id, onBoard), d => {
    who.show(d.subject ? identity(d) : empty('There is no such subject yet. It begins with the first request that is sent to it.'));
    for (const card of [state, owes, journal.card]) card.setHidden(!d.subject);
    owes.show(d.owes ? [commitmentTable(d.owes, { withSubject: false, mayRule: !d.offline }), cutShort(d.owes, d.owes_count)] : empty('No commitment is unsettled.'));
    parked.setHidden(!d.parked);
    parked.show(parkedTable(d.parked ?? [], { withSubject: false }), cutShort(d.parked, d.parked_count));
    undelivered.setHidden(!d.undelivered);
    undelivered.show(undeliveredTable(d.undelivered ?? []), el('p.more', `${number(d.undelivered_count)} in all.`));
    refused.setHidden(!d.refused_messages);
    refused.show(refusedTable(d.refused_messages ?? []));
    discarded.setHidden(!d.discarded_messages && !d.discarded_parked);
    discarded.show(discardedTable(d));
    questions.setHidden(!d.questions_count);
    questions.show(questionTable(d), cutShort([...(d.asked ?? []), ...(d.unanswered ?? [])], d.questions_count));
    waiting.setHidden(!d.inbox && !d.timers);
    waiting.show(table(['Item', 'Content', ''], [d.inbox?.map(inboxRow(d)), d.timers?.map(timerRow)]), cutShort(d.inbox, d.inbox_count));
    // The search reads each of the subject's rows, so it is repeated only once the journal can show no more.
    if (d.subject && !onBoard && wasRetired !== Boolean(d.retired)) {
      wasRetired = Boolean(d.retired);
      paged(contradicted, findContradicted, found => commitmentTable(found, { withSubject: false, mayRule: false }), wasRetired ? signal : undefined);
    }
    if (d.rejected_count !== rejectedCount) {
      rejectedCount = d.rejected_count;
      rejected.setHidden(!rejectedCount);
      paged(rejected, token => list(about('rejected', id), 'steps', {}, 20, token), rejectedTable);
    }
    if (d.subject) journal.reaches(Number(d.position ?? 0), Number(d.provisional_count ?? 0), d.offline, Number(d.history_begins?.after ?? 0));
  }, error => {
    rejectedCount = NaN; // It is loaded again when the server is back.
    wasRetired ||= undefined;
    for (const part of [who, owes, parked, undelivered, refused, discarded, questions, waiting, rejected, journal]) part.fail(error);
  });

  poll(signal, stateReader(id, Boolean(onBoard)), s => state.show(s.lacking ? empty(said(s.lacking)) : stateFacts(s)), error => state.fail(error));

  // Only its host knows of a hung handler, and each host names one.
  const hungOn = async () => reporting(await get('v1/site', { site }), 'hung_handlers', 'hung_handler_example').filter(r => r.example === `${id}, on ${r.host}`);
  if (!onBoard) {
    poll(signal, hungOn, ([report]) => {
      hung.setHidden(!report);
      hung.show(empty('It has not returned, so this subject does nothing else. The log of ', said(report?.host), ' has its stack.'));
    }, error => hung.fail(error));
  }

  return [
    heading(said(name.join('/') || id), ['Kind ', onBoard ? said(kind) : link('subjects', { site, kind }, said(kind)), ' at site ', said(site)]),
    [who, owes, ...extras, state, journal.card].map(card => card.node),
  ];
}
