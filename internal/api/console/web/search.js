// Subjects by kind, name and host.
import { list } from './api.js';
import { badge, el, empty, heading, row, said, soft, table } from './dom.js';
import { Card, field, filters, paged, tick } from './panel.js';
import { host, link, number, subjectLink } from './words.js';

const wholeID = /^[\w.-]+\/[\w.-]+\/./;

const subjectTable = subjects =>
  table(['Subject', 'Held by', 'Entries', 'Owes', 'Inbox'], subjects.map(s => row(s.subject,
    [subjectLink(s.subject), ' ', s.rejected_count && badge(`${number(s.rejected_count)} rejected`, 'warn')],
    s.holder ? host(s.holder) : soft('no host'), number(s.position), number(s.owes_count), number(s.inbox_count))));

export function searchPage({ query, site, signal, go }) {
  const { name_prefix: prefix, rejected } = query;
  const part = query.name_contains?.trim();
  const wanted = { kind: query.kind?.trim(), name_prefix: prefix, name_contains: part, host: query.host?.trim(), rejected };
  const nothing = Object.values(wanted).some(Boolean)
    ? 'No subject matches.'
    : 'This site has no subjects yet. A subject begins with the first request that is sent to it.';
  const card = new Card('Results', 'In order of kind and name.');
  paged(card, token => list('v1/subjects', 'subjects', { site, ...wanted }, 50, token), found => (found.length ? subjectTable(found) : empty(nothing)), signal);
  return [
    heading('Subjects', 'Searching wakes no subject.'),
    filters(go, field('Kind', 'kind', query, 'any'), field('Name contains', 'name_contains', query), prefix && field('Name starts with', 'name_prefix', query),
      field('Host', 'host', query, 'any'), tick('Has rejected work', 'rejected', query)),
    wholeID.test(part ?? '') && el('p', link('subject', { id: part }, 'Open the subject ', said(part))),
    card.node,
  ];
}
