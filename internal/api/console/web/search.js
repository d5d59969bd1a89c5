// Subjects by kind, name and host.
import { list } from './api.js';
import { badge, el, empty, heading, row, said, soft, table } from './dom.js';
import { dueBy, labelLinks, labelsIn } from './labels.js';
import { Card, field, filters, paged, tick } from './panel.js';
import { host, link, number, subjectLink } from './words.js';

const label = /^[\w.-]+$/;
const wholeID = /^[\w.-]+\/[\w.-]+\/./;

const subjectTable = subjects =>
  table(['Subject', 'Held by', 'Entries', 'Owes', 'Inbox', 'Labels', 'Due'], subjects.map(s => row(s.subject,
    [subjectLink(s.subject), ' ', s.rejected_count && badge(`${number(s.rejected_count)} rejected`, 'warn')],
    s.holder ? host(s.holder) : s.retired ? badge('retired') : soft('no host'), number(s.position), number(s.owes_count), number(s.inbox_count),
    labelLinks(s), dueBy(s.due))));

/** A name may have slashes, so what was typed counts as kind/name or site/kind/name only if no name has it. */
async function search(wanted, token) {
  const find = filter => list('v1/subjects', 'subjects', filter, 50, token);
  const parts = wanted.name_contains?.split('/') ?? [];
  let found = await find(wanted);
  for (const kindAt of [0, 1]) {
    if (found.items.length > 0 || parts.length < kindAt + 2 || !parts.slice(0, kindAt + 1).every(part => label.test(part))) continue;
    const split = { site: kindAt ? parts[0] : wanted.site, kind: parts[kindAt], name_contains: parts.slice(kindAt + 1).join('/') };
    found = await find({ ...wanted, ...split }).catch(error => {
      if (error.code !== 'unknown_site' && error.code !== 'invalid') throw error;
      return found;
    });
  }
  return found;
}

export function searchPage({ query, site, signal, go }) {
  const { name_prefix: prefix, rejected } = query;
  const part = query.name_contains?.trim();
  const wanted = { kind: query.kind?.trim(), name_prefix: prefix, name_contains: part, host: query.host?.trim(), rejected, labels: query.labels && labelsIn(query.labels) };
  const nothing = Object.values(wanted).some(Boolean)
    ? 'No subject matches.'
    : 'This site has no subjects yet. A subject begins with the first request that is sent to it.';
  const card = new Card('Results', 'In order of kind and name.');
  paged(card, token => search({ site, ...wanted }, token), found => (found.length ? subjectTable(found) : empty(nothing)), signal);
  return [
    heading('Subjects', 'Searching wakes no subject.'),
    filters(go, field('Kind', 'kind', query, 'any'), field('Name contains', 'name_contains', query), prefix && field('Name starts with', 'name_prefix', query),
      field('Labels', 'labels', query, 'vessel=aurora; bay=7'), field('Host', 'host', query, 'any'), tick('Has rejected work', 'rejected', query)),
    wholeID.test(part ?? '') && el('p', link('subject', { id: part }, 'Open the subject ', said(part))),
    part && el('p', link('commitments', { site, key: part }, 'Look for a commitment with this key or id')),
    card.node,
  ];
}
