// An operator's ruling on a commitment in doubt: first the finding, and then a confirmation.
import { post } from './api.js';
import { announce, button, el, facts, fill, said, soft } from './dom.js';
import { changed } from './panel.js';
import { named, word } from './words.js';

const summary = (c, more) =>
  facts({ Subject: said(c.subject), Action: named(c.promise?.action, c.promise), Key: el('code', said(c.idempotency_key)), ...more });

function form(submit, ...content) {
  const onsubmit = event => {
    event.preventDefault();
    submit(Object.fromEntries(new FormData(event.target)));
  };
  return el('form', { onsubmit }, content);
}

function findingForm(c, close, review) {
  const choice = (value, label, meaning) =>
    el('label.choice', el('input', { type: 'radio', name: 'state', value, required: true }), el('span', label, ' ', soft(meaning)));
  const text = (name, value) => el('input', { name, value, required: true, pattern: '.*\\S.*', autocomplete: 'off' });
  return form(review,
    el('h2', 'Resolve a commitment'), summary(c, { 'In doubt because': said(c.doubt) }),
    el('fieldset', el('legend', 'What did you find?'),
      choice('FULFILLED', 'Fulfilled', 'The action happened.'), choice('CANCELLED', 'Cancelled', 'It did not happen, and will not.')),
    el('label', 'How do you know?', text('reason', '')),
    el('label', el('span', 'Your name ', soft('If you gave a certificate, its name is recorded instead.')), text('by', localStorage.getItem('by') ?? '')),
    el('div.buttons', button('Close', close), el('button.primary', 'Review')));
}

function confirmationForm(c, finding, back, close) {
  const failure = el('p.error', { role: 'alert' });
  const confirm = el('button.primary', `Record as ${word(finding.state)}`);
  async function rule() {
    confirm.disabled = true;
    try {
      const { pending } = await post('/v1/commitments/resolve', { subject: c.subject, id: c.id, idempotency_key: c.idempotency_key, ...finding });
      announce(pending ? 'The ruling is saved, and waits for the subject’s host to apply it.' : `The commitment is ${word(finding.state)}.`);
      close();
    } catch (error) {
      const unsure = ['unreachable', 'unknown'].includes(error.code);
      fill(failure, unsure ? 'The ruling may or may not be saved, and is safe to repeat: ' : 'The ruling was refused: ', said(error.message), '.');
    }
    confirm.disabled = false;
    changed();
  }
  return form(rule,
    el('h2', `Record it as ${word(finding.state)}?`), el('p', 'This is final. The journal keeps your name and your reason.'),
    summary(c, { Reason: said(finding.reason), By: said(finding.by) }), failure,
    el('div.buttons', button('Back', back), confirm));
}

export function askForRuling(c) {
  const dialog = el('dialog', { ariaLabel: 'Resolve a commitment', onclose: () => dialog.remove() });
  const close = () => dialog.close();
  // Focus never lands on the final button, so a second Enter cannot confirm by accident.
  const step = (content, first) => {
    dialog.replaceChildren(content);
    content.querySelector(first).focus();
  };
  const finding = findingForm(c, close, found => {
    localStorage.setItem('by', found.by);
    step(confirmationForm(c, found, () => step(finding, 'input'), close), '.buttons button');
  });
  document.querySelector('main').append(dialog);
  dialog.showModal();
  step(finding, 'input');
}
