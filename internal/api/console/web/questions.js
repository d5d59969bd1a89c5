// Questions between subjects: those that are open, and their parts in a journal.
import { badge, el, row, said, table } from './dom.js';
import { named, relative, subjectLink } from './words.js';

const why = ({ code, reason }) => [said(code), ': ', said(reason)];

/** What a message or its delivery is, in one word. */
export const mailSort = ({ question, answer }) => (question ? 'question' : answer?.returned ? 'returned answer' : answer ? 'answer' : 'message');

/** @param {Record<string, any>} message */
export function mailContent(message) {
  const { command, answer } = message;
  if (answer?.refusal) return [said(answer.command), ' ', badge('refused', 'bad'), why(answer.refusal)];
  return [named(answer?.command ?? command, message), answer?.returned && [' ', why(answer.returned)]];
}

/** What the cause of a step is called, if it is part of a question. */
export const causeSort = ({ part }) => ({ QUESTION: 'question', ANSWER: 'answer', TIMEOUT: 'timeout', LATE_ANSWER: 'late answer', RETURNED_ANSWER: 'returned answer' })[part];

/** Leaves out the timers that only say again what an entry's questions and answers do. */
export function plainTimers(timers, messages, cause) {
  const implied = new Set([cause?.question?.id, ...messages.map(m => m.question?.id ?? (m.answer && `for-${m.answer.question}`))]);
  return timers.filter(timer => !timer.question && !implied.has(timer.name));
}

const questionRow = way => q => row(`${way} ${q.id}`, [way, ' ', subjectLink(q.subject)], [said(q.command), ' ', el('code.soft', said(q.id))], relative(q.by));

export const questionTable = ({ asked = [], unanswered = [] }) =>
  table(['With', 'Question', 'Times out'], [asked.map(questionRow('waits for')), unanswered.map(questionRow('has yet to answer'))]);
