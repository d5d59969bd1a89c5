// What needs a person.
import { get, list } from './api.js';
import { commitmentTable } from './commitments.js';
import { button, el, empty, fill, heading, row, said, soft, table } from './dom.js';
import { saving, tractorTable } from './fleet.js';
import { lateTable, stuckFinder, usualWaitS } from './late.js';
import { Card, armingMS, changed, poll } from './panel.js';
import { breakerTable, exampleTable, failingActions, parkedTable, reporting } from './stalled.js';
import { counted, host, link, number, subjectLink } from './words.js';

const shown = 10;
const counting = 200;

/** One kind of trouble: a tile with its count, and a card that is there only while it has something to say. */
class Concern {
  constructor(title, about, tone, draw, seeAll) {
    this.title = title;
    this.tone = tone;
    this.draw = draw;
    this.seeAll = seeAll;
    this.card = new Card(title, about);
    this.tile = button('', () => this.card.node.focus());
    this.#set('…', '', true);
  }

  #set(count, tone, quiet) {
    this.tile.className = `tile ${tone}`;
    fill(this.tile, el('strong', count), this.title);
    this.tile.disabled = quiet;
    this.card.setHidden(quiet);
  }

  /** total is the count, if each item stands for several. */
  show({ items, next, total = items.length, ...rest }) {
    const count = number(total) + (next ? '+' : '');
    this.clear = items.length === 0 && !next;
    this.#set(count, this.clear ? '' : this.tone, this.clear);
    const most = this.seeAll ? shown : Infinity;
    this.card.show(this.clear ? empty('There were none.') : this.draw(items.slice(0, most), rest),
      (next || items.length > most) && el('p.more', link(...this.seeAll, `See all ${count}`)));
  }

  fail(error) {
    this.clear = false;
    this.#set('?', 'bad', false);
    this.card.fail(error);
  }
}

// Rejected steps are kept for good, so this browser remembers how many of a subject's have been looked into.
const seenKey = subject => `seen ${subject}`;
const unseen = ({ subject, rejected_count: count }) => localStorage.getItem(seenKey(subject)) !== count;

async function unseenRejections(site) {
  const items = [];
  let next;
  do {
    const page = await get('v1/subjects', { site, rejected: true, page_token: next });
    items.push(...(page.subjects ?? []).filter(unseen));
    next = page.next_page_token;
  } while (next && items.length < counting);
  return { items, next };
}

let markedAt = -Infinity;

function rejectionTable(subjects) {
  const markSeen = s => event => {
    // The next row moves under the pointer.
    if (event.detail > 1 || (event.detail === 1 && event.timeStamp - markedAt < armingMS)) return;
    markedAt = event.timeStamp;
    localStorage.setItem(seenKey(s.subject), s.rejected_count);
    changed();
  };
  return table(['Subject', 'Rejected', 'Now held by', ''], subjects.map(s =>
    row(s.subject, subjectLink(s.subject), counted(s.rejected_count, 'step'), s.holder ? host(s.holder) : soft('no host'), button('Mark as seen', markSeen(s)))));
}

const lines = texts => table([''], texts.map(text => row('', said(text))));
const problemTable = (problems, { shards }) => [saving({ shards, problems }), lines(problems)];

export function attentionPage({ site, signal }) {
  const doubtQuery = { site, states: 'IN_DOUBT' };
  const lateQuery = { site, overdue: true, by_deadline: true };
  const problems = new Concern('Site problems', 'Unwell shards and servers.', 'bad', problemTable);
  const doubt = new Concern('In doubt', 'The action may or may not have happened.', 'bad', commitmentTable, ['commitments', doubtQuery]);
  const late = new Concern('Overdue', 'Unsettled, and past the deadline. The worst first.', 'warn', commitmentTable, ['commitments', { site, overdue: true }]);
  const lateSubjects = new Concern('Late subjects', 'Past their due times. The worst first.', 'warn', lateTable, ['late', { site }]);
  const unstarted = new Concern('Stuck', 'Commitments that have not started after a minute. The longest first.', 'warn', commitmentTable, ['late', { site }]);
  const silent = new Concern('Silent tractors', 'Longest first. They work on, and sync when they return.', 'warn', tractorTable, ['fleet', { site }]);
  const rejected = new Concern('Rejected work', 'Recorded on a tractor, and never to be in the journal.', 'warn', rejectionTable, ['subjects', { site, rejected: true }]);
  const parked = new Concern('Parked work', 'Its subject’s code could not decide it. It is kept, and tried again.', 'bad', parkedTable, ['parked', { site }]);
  const aside = new Concern('Set aside', 'Subjects whose handlers kept killing their process. They wait for new code, or for you.', 'bad', parkedTable, ['parked', { site }]);
  const hung = new Concern('Hung handlers', 'They have not returned, so their subjects do nothing else.', 'bad', exampleTable);
  const stuck = new Concern('Undelivered messages', 'Queues from one subject to one receiver that do not move. Nothing in them is lost.', 'warn', exampleTable);
  const failing = new Concern('Failing targets', 'Their calls or checks keep failing, are slow, or were refused for good.', 'warn', breakerTable(site));
  const warnings = new Concern('Warnings', 'As tessel status gives them.', 'warn', lines);
  const tiled = [problems, doubt, lateSubjects, late, unstarted, parked, aside, hung, stuck, failing, silent, rejected];
  const concerns = [...tiled, warnings];
  const calm = el('section.card', { hidden: true }, el('header', el('h2', 'Nothing needs you')),
    empty('No commitment is in doubt or overdue, no subject is late, no work is held up, every tractor is heard, and every shard is well. This page keeps watching.'));

  const watch = (load, ...parts) => {
    const each = act => value => {
      for (const [i, concern] of parts.entries()) act(concern, value, i);
      calm.hidden = !concerns.every(concern => concern.clear);
    };
    poll(signal, load, each((concern, lists, i) => concern.show(lists[i])), each((concern, error) => concern.fail(error)));
  };
  const commitments = query => async () => [await list('v1/commitments', 'commitments', query, counting)];
  watch(commitments(doubtQuery), doubt);
  watch(commitments(lateQuery), late);
  watch(async () => [await list('v1/subjects', 'subjects', { site, late: true }, counting)], lateSubjects);
  const findStuck = stuckFinder({ site }, usualWaitS);
  watch(async () => [await findStuck()], unstarted);
  watch(async () => [await unseenRejections(site)], rejected);
  watch(async () => {
    const { items, next } = await list('v1/parked', 'parked', { site }, counting);
    const subjects = items.filter(p => p.set_aside);
    return [{ items: items.filter(p => !p.set_aside), next }, { items: subjects, next: subjects.length > 0 && next }];
  }, parked, aside);
  watch(async () => {
    const status = await get('v1/site', { site });
    const away = (status.tractors ?? []).filter(t => !t.server).sort((a, b) => Date.parse(a.silent_since) - Date.parse(b.silent_since));
    const reported = (...fields) => ({ items: reporting(status, ...fields), total: Number(status.stalled?.[fields[0]] ?? 0) });
    return [
      { items: status.problems ?? [], shards: status.shards }, { items: away }, { items: failingActions(status) },
      reported('hung_handlers', 'hung_handler_example'), reported('stuck_queues', 'stuck_queue_example'), { items: status.warnings ?? [] },
    ];
  }, problems, silent, failing, hung, stuck, warnings);

  return [heading('Attention', 'What needs a person now.'), el('div.tiles', tiled.map(c => c.tile)), calm, concerns.map(c => c.card.node)];
}
