// A subject's labels and due time.
import { el, said } from './dom.js';
import { link, overdueAfter, relative } from './words.js';

/** Several are typed with semicolons between them. A value may have one too, so only one before a name counts. */
export const labelsIn = (text = '') => text.split(/;\s*(?=[\w.-]+=)/).map(label => label.trim()).filter(Boolean);

/** Each leads to the other subjects that have it. */
export const labelLinks = ({ subject, labels }, page = 'subjects') => labels && Object.entries(labels).map(([name, value]) =>
  el('div', link(page, { site: subject.split('/')[0], labels: `${name}=${value}` }, said(`${name}=${value}`))));

export const dueBy = due => due && [overdueAfter(due.by, 'late'), relative(due.by), due.reason && el('div', said(due.reason))];
