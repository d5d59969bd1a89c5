// An operator's ruling on a commitment in doubt.
import { post } from './api.js';
import { askForDecision } from './dialog.js';
import { el, said, soft } from './dom.js';
import { keyInHeader, named, word } from './words.js';

const notStarted = 'NOT_STARTED';

const choice = (value, label, meaning) =>
  el('label.choice', el('input', { type: 'radio', name: 'state', value, required: true }), el('span', label, ' ', soft(meaning)));

export const askForRuling = c => askForDecision(() => ({
  title: 'Resolve a commitment',
  noun: 'ruling',
  about: {
    Subject: said(c.subject), Action: named(c.promise?.action, c.promise), Key: el('code', said(c.idempotency_key)), Id: el('code', said(c.id)),
    'Key in an HTTP header': keyInHeader(c.idempotency_key) !== c.idempotency_key && el('code', keyInHeader(c.idempotency_key)),
  },
  cause: { 'In doubt because': said(c.doubt) },
  choices: el('fieldset', el('legend', 'What did you find?'),
    choice('FULFILLED', 'Fulfilled', 'The action happened.'), choice('CANCELLED', 'Cancelled', 'It did not happen, and will not.'),
    !c.acceptance && !c.stray_report && !c.promise?.starts_offline &&
      choice(notStarted, 'Not started', 'The outside system never got it. It is cancelled, and its subject may owe the work again.'),
    Number(c.echo_ms ?? 0) > 0 && el('p', 'Lost steps may have dealt with this. If it failed, and they may have acted on that, as by paying a refund, do not cancel it here. ',
      'Use ', el('code', 'tessel commitment resolve'), ' with ', el('code', '--keep-echo'), ', or that may be done twice.')),
  question: 'How do you know?',
  confirmation: ({ state }) => ({ heading: `Record it as ${word(state)}?`, label: `Record as ${word(state)}` }),
  async send(finding) {
    const seen = { idempotency_key: c.idempotency_key, released_at: c.release?.position ?? c.opened_at, echo_ms: c.echo_ms, abandonments: c.abandonments ?? 0, report_by: c.acceptance?.report_by };
    const ruling = finding.state === notStarted ? { ...finding, state: 'CANCELLED', not_started: true } : finding;
    const { pending, commitment } = await post('v1/commitments/resolve', { subject: c.subject, id: c.id, ...seen, ...ruling });
    if (pending) return 'The ruling is saved, and waits for the subject’s host to apply it.';
    const { state, basis } = commitment.settlement;
    return basis === 'RULING' ? `The commitment is ${word(state)}.` : `Your ruling had no effect: the commitment was ${word(state)} already, on the basis “${word(basis)}”.`;
  },
}));
