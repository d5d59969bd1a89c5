// What one journal entry holds, a line for each part.
import { acceptance, settlement, stateBadge, stop, strayReport, unmet } from './commitments.js';
import { badge, el, said, soft } from './dom.js';
import { causeSort, mailContent, mailSort, plainTimers } from './questions.js';
import { discardedMessages } from './stalled.js';
import { host, moment, named, payload, subjectLink, word } from './words.js';

const line = (verb, ...content) => el('div.line', el('span.verb', verb), el('div', content));

function change(c) {
  if (c.open) return ['opened: ', named(c.open.action, c.open)];
  if (c.settle) return [stateBadge(c.settle.state), settlement(c.settle), ' ', payload(c.settle)];
  if (c.contradict) return [badge('contradicted', 'bad'), stateBadge(c.contradict.state), settlement(c.contradict)];
  if ('doubt' in c) return [stateBadge('IN_DOUBT'), said(c.doubt)];
  if (c.overdue) return badge('overdue', 'warn');
  if (c.handler_retried) return 'its handler ran again';
  if (c.fresh_key) return ['never ran, and goes on under the key ', el('code', said(c.fresh_key.new_key)), ': ', said(c.fresh_key.reason)];
  if (c.key_granted) return 'was granted its key';
  if (c.accept) return ['accepted, ', acceptance(c.accept, moment)];
  if (c.stray_report) return ['had a stray report: ', strayReport(c.stray_report)];
  if (c.stop) return stop(c.stop);
  if (c.prior_fulfilled) return 'follows one that is now fulfilled';
  if (c.dated_unix_ms) return 'had its deadline and earliest start moved by its tractor’s time off';
  if (unmet[c.unmet]) return `called off: ${unmet[c.unmet]}`;
  if (c.release) return 'released to this host';
  if (c.hand_back) return ['handed back unstarted', c.failure && [': ', said(c.failure)]];
  if (c.setback) return ['had a call or check that decided nothing: ', said(c.failure)];
  return c.cancel_requested ? ['asked to cancel', c.by && [' by ', said(c.by)]] : 'changed';
}

const refusal = ({ code, reason }) => [badge('refused', 'bad'), said(code), ': ', said(reason)];

const causeLine = ({ command, from, from_position: position, timer, set_at: setAt, question }) => from
  ? line(question ? causeSort(question) : 'message', 'from ', subjectLink(from), ` #${position}: `, said(command))
  : question ? line(causeSort(question), said(command), ' had no answer in time')
    : line('timer', said(timer), Number(setAt) ? ' fired on board: ' : ' fired: ', said(command));

/** @param {Record<string, any>} parked */
const parkedLines = ({ cause = {}, failure }) => [
  cause.from || cause.timer ? causeLine(cause) : line('request', said(cause.command)),
  line('parked', badge('failed', 'bad'), said(failure?.code), ': ', said(failure?.reason)),
];

export const timerCondition = ({ when }) => when && [', once the tractor of ', subjectLink(when.subject), when.silent ? ' is silent' : ' is heard'];

export function entryLines({ begin, epoch, cause, parked, request, events = [], commitments = [], messages = [], timers = [], hand_over: handOver, retires,
  overtaken_rulings: overtaken = [], undated, labels = [], due, discarded }) {
  const lines = [
    begin && !retires?.by && line('began', `epoch ${epoch} on `, host(begin.host), begin.takeover && [', ', said(begin.takeover)]),
    cause && causeLine(cause),
    parked && parkedLines(parked),
    request && line('request', said(request.command), ' ', request.refusal ? refusal(request.refusal) : payload(request) && [soft('→ '), payload(request)]),
    events.map(event => line('event', named(event.type, event))),
    commitments.map(c => line('commitment', el('code.soft', said(c.id)), ' ', change(c),
      c.handler_failure && el('div', badge('handler failed', 'bad'), said(c.handler_failure)))),
    overtaken.map(r => line('ruling', el('code.soft', said(r.commitment)), ' ', badge('overtaken', 'warn'), word(r.settlement?.state), ', ', settlement(r.settlement ?? {}))),
    messages.map(message => line(mailSort(message), 'to ', subjectLink(message.to), ': ', mailContent(message))),
    timers.some(timer => timer.question?.unanswered) && line('question', 'it will answer later'),
    plainTimers(timers, messages, cause).map(timer => line('timer', said(timer.name), timer.due ? [' set for ', moment(timer.due), timerCondition(timer)] : ' cancelled')),
    labels.map(({ name, value }) => line('label', value ? said(`${name}=${value}`) : [said(name), ' removed'])),
    due && line('due', due.by ? ['by ', moment(due.by), due.reason && [': ', said(due.reason)]] : 'cleared'),
    discarded && line('discarded', discardedMessages(discarded), ', by ', said(discarded.by), ': ', said(discarded.reason)),
    handOver && line('handed over', handOver.to && ['to ', said(handOver.to), ': '], said(handOver.reason)),
    retires && line('retired', retires.by ? ['by ', said(retires.by), ': ', said(retires.reason)] : 'by its own decision'),
    undated && line('undated', soft('Its tractor had rebooted with no link, so this was at the time shown or later.')),
  ].flat().filter(Boolean);
  return lines.length ? lines : soft('took an item from its inbox');
}
