// A final decision by an operator: first a form with a name and a reason, and then a confirmation.
import { announce, button, el, facts, fill, keepFocus, said, soft } from './dom.js';
import { armingMS, changed } from './panel.js';

function form(submit, ...content) {
  const onsubmit = event => {
    event.preventDefault();
    submit(Object.fromEntries(new FormData(event.target)));
  };
  return el('form', { onsubmit }, content);
}

function firstForm({ title, about, cause, choices, question }, close, review) {
  const text = (name, value) => el('input', { name, value, required: true, pattern: '.*\\S.*', autocomplete: 'off' });
  return form(review,
    el('h2', title), facts({ ...about, ...cause }), choices, el('label', question, text('reason', '')),
    el('label', el('span', 'Your name ', soft('If you gave a certificate, its name is recorded instead.')), text('by', localStorage.getItem('by') ?? '')),
    el('div.buttons', button('Close', close), el('button.primary', 'Review')));
}

function confirmationForm({ noun, about, confirmation, send }, answers, attempts, back, close) {
  const { heading, label } = confirmation(answers);
  const failure = el('p.error', { role: 'alert' });
  const confirm = el('button.primary', { disabled: true }, label);
  const leave = button('Back', back);
  setTimeout(() => (confirm.disabled = false), armingMS);
  async function decide() {
    confirm.disabled = true;
    announce(''); // An earlier decision's success must not stand beside this one's failure.
    try {
      announce(await send(answers));
      close();
    } catch (error) {
      attempts.unsure = ['unreachable', 'unknown'].includes(error.code) || (attempts.unsure && error.code !== 'wrong_state');
      fill(failure, attempts.unsure ? `The ${noun} may or may not be saved, and is safe to repeat: ` : `Your ${noun} was not saved: `, said(error.message), '.');
      if (failure.isConnected) leave.focus();
      else announce(failure.textContent); // The form was left before the answer came.
    }
    confirm.disabled = false;
    changed();
  }
  return form(decide,
    el('h2', heading), el('p', 'This is final. The journal keeps your name and your reason.'),
    facts({ ...about, Reason: said(answers.reason), By: said(answers.by) }), failure,
    el('div.buttons', leave, confirm));
}

/**
 * describe() gives the decision's title, noun, facts (about, and cause on the first form), choices and question.
 * Its confirmation(answers) gives a heading and a label, and its send(answers) resolves to what to announce.
 */
export function askForDecision(describe) {
  const card = document.activeElement?.closest('section');
  const onclose = () => {
    dialog.remove();
    keepFocus(card);
  };
  const dialog = el('dialog', { ariaLabel: describe().title, onclose });
  // The second click of a double click would land on the next form, on whatever button has come under the pointer.
  dialog.addEventListener('click', event => {
    if (event.detail < 2 || !event.target.closest('button')) return;
    event.preventDefault();
    event.stopPropagation();
  }, { capture: true });
  const close = () => dialog.close();
  // Focus never lands on the final button, so a second Enter cannot confirm by accident.
  const step = (content, focus) => {
    dialog.replaceChildren(content);
    content.querySelector(focus).focus();
  };
  // Only wrong_state tells of an earlier attempt whose answer was lost: a repeat of one that was saved never gets it.
  const attempts = { unsure: false };
  const first = firstForm(describe(), close, answers => {
    localStorage.setItem('by', answers.by);
    step(confirmationForm(describe(), answers, attempts, () => step(first, 'input'), close), '.buttons button');
  });
  document.querySelector('main').append(dialog);
  dialog.showModal();
  step(first, 'input');
}
