// Sites, servers, shards and tractors.
import { get } from './api.js';
import { badge, el, empty, heading, row, said, soft, table } from './dom.js';
import { Card, paged, poll } from './panel.js';
import { backlog, bytes, counted, link, number, relative, subjectLink, word } from './words.js';

const copies = 3;
const tractorsShown = 50;

const sum = (items, key) => items.reduce((total, item) => total + Number(item[key] ?? 0), 0);
const outOf = (items, test) => `${number(items.filter(test).length)} of ${number(items.length)}`;

function siteRow({ site, failure, problems = [], warnings = [], hosts = [], tractors = [] }) {
  const name = link('fleet', { site }, said(site));
  if (failure) return row(site, name, [badge('unknown', 'bad'), said(failure)], '', '', '');
  return row(site, name,
    problems.length + warnings.length === 0 ? badge('well', 'good') : link('', { site },
      problems.length > 0 && badge(counted(problems.length, 'problem'), 'bad'), warnings.length > 0 && badge(counted(warnings.length, 'warning'), 'warn')),
    outOf(hosts.filter(h => h.state !== 'REMOVED'), h => h.heard), outOf(tractors, t => t.server),
    [counted(sum(tractors, 'backlog_steps'), 'step'), ' ', soft(bytes(sum(tractors, 'backlog_bytes')))]);
}

function hostState(h) {
  if (h.state === 'REMOVED') return badge('removed');
  const leaving = h.state && h.state !== 'ACTIVE';
  const progress = h.safe_to_stop ? 'safe to stop' : h.drained ? 'runs no subject; not yet safe to stop' : `${counted(h.handed_over, 'subject')} handed over`;
  return [
    !h.heard && badge('silent', 'bad'), h.trouble && badge('unwell', 'bad'),
    leaving ? [badge(word(h.state), 'warn'), h.heard && soft(progress)] : h.heard && !h.trouble && badge('active', 'good'),
    h.trouble && el('div', said(h.trouble)),
    h.started_at && el('div.soft', 'started ', relative(h.started_at)), h.silent_since && el('div.soft', 'last heard ', relative(h.silent_since)),
  ];
}

const hostTable = (hosts, site) =>
  table(['Name', 'State', 'Address', hosts.some(h => h.room) ? 'Room / rack' : 'Rack', 'Replicas', 'Leads', 'Fenced writes'], hosts.map(h => row(h.name,
    [link('subjects', { site, host: h.name }, said(h.name), ' ', soft(word(h.class)))], hostState(h),
    h.api_address ? said(h.api_address) : h.peer_address && soft('peer port ', said(h.peer_address)), said([h.room, h.rack].filter(Boolean).join(' / ')), number(h.replicas), number(h.leads), number(h.fenced_writes))));

function withoutRoom({ would_lose: lose, would_stop: stop, would_stop_control: control, awaited_by: waiting }) {
  const harm = (words, tone, shards) => shards && el('div', badge(words, tone), `in ${counted(shards.length, 'shard')}: ${shards.join(', ')}`);
  if (lose || stop) return [harm('saving waits for it', 'bad', waiting), harm('saved steps could be lost', 'bad', lose), harm('saving would stop', 'warn', stop)];
  return control ? badge('the control group would stop', 'warn') : badge('every shard goes on', 'good');
}

const roomTable = ({ rooms, rooms_relaxed: relaxed }) => rooms && [
  table(['Room', 'Servers heard', 'Without it'], rooms.map(r => row(`room ${r.name}`,
    [said(r.name), ' ', r.far && soft('far')], `${number(r.heard ?? 0)} of ${number(r.servers.length)}`, withoutRoom(r)))),
  relaxed && el('p.more', badge('relaxed', 'warn'), 'Replicas may share a room, until there are three rooms again, or ', el('code', 'tessel rooms enforce'), '.'),
];

const saves = group => group.leader && group.copies > copies / 2;

/** Says whether steps are still saved, on a site that has lost some copies. */
export function saving({ shards = [], problems = [] }) {
  const stopped = shards.filter(shard => !saves(shard)).length;
  if (stopped) return el('p.more', badge('saving has stopped', 'bad'), `in ${number(stopped)} of ${counted(shards.length, 'shard')}. Their subjects’ requests are refused.`);
  // A shard whose disks are full has its copies too, and only the site's problems tell.
  const full = problems.some(problem => problem.includes('nothing can be saved'));
  return !full && shards.some(shard => shard.copies < copies) && el('p.more', badge('saving goes on', 'good'), 'in every shard, with no copy to spare in some.');
}

function shardTable({ shards = [], control }) {
  const groups = [...shards.map(s => ({ ...s, name: s.shard ?? 0 })), ...(control ? [{ ...control, name: 'control' }] : [])];
  const notable = groups.filter(g => !g.leader || (g.copies ?? 0) < copies || g.waiting_for || g.moving);
  if (groups.length === 0) return empty('This server does not know the site’s shards yet.');
  if (notable.length === 0) return empty(`All ${counted(shards.length, 'shard')} have a leader and ${copies} up-to-date copies.`);
  const alike = Map.groupBy(notable, g => JSON.stringify([g.leader, g.copies, g.replicas?.toSorted(), g.moving, g.waiting_for]));
  return table(['Shards', 'Leader', 'Up to date', 'Replicas', ''], [...alike.values()].map(([g, ...others]) => row(`shard ${g.name}`,
    [g, ...others].map(({ name }) => name).join(', '), g.leader ? said(g.leader) : badge('none', 'bad'), `${g.copies ?? 0} of ${copies}`, said(g.replicas?.join(', ')),
    [g.moving && badge('moving'), g.waiting_for && ['waits for ', said(g.waiting_for.join(', '))]])));
}

export const tractorLink = t =>
  (t.server ? [badge('linked', 'good'), soft('to ', said(t.server))] : [badge('silent', 'warn'), soft(t.silent_since_start ? 'not heard since this server started, ' : 'last heard ', relative(t.silent_since))]);

export const tractorTable = tractors =>
  table(['Tractor', 'Subject', 'Link', 'Not yet synced, when last heard'], tractors.map(t => row(t.name,
    said(t.name), t.subject && el('div', subjectLink(t.subject), !t.holds && soft(' not on board')),
    [tractorLink(t), t.actions_wait_until && el('div.soft', 'its actions start ', relative(t.actions_wait_until)), t.cannot_read && el('div', said(t.cannot_read))],
    backlog(t))));

/** Silent tractors come first, and then the largest backlogs. */
const byNeed = (a, b) => Number(Boolean(a.server)) - Number(Boolean(b.server)) || (b.backlog_bytes ?? 0) - (a.backlog_bytes ?? 0);

export function fleetPage({ site, signal }) {
  const sites = new Card('Sites', '');
  const hosts = new Card('Servers and workers', '');
  const shards = new Card('Shards', 'Those that are unwell or moving.');
  const tractors = new Card('Tractors', 'Silent ones first, and then by backlog.');
  const cards = [sites, hosts, shards, tractors];
  const known = new Map();
  /** lost is why the server of this page last failed to answer, until it answers again. */
  let fleet, redrawFleet, lost;

  const showSite = status => {
    known.set(status.site, status);
    sites.show(table(['Site', 'Health', 'Hosts heard', 'Tractors linked', 'Sync backlog'], [...known.keys()].sort().map(name => siteRow(known.get(name)))));
    if (lost) sites.fail(lost);
  };
  const watched = new Set();
  const watchSite = name => {
    watched.add(name);
    poll(signal, () => get('v1/site', { site: name }), showSite, error => (error.code === 'unreachable' ? sites.fail(error) : showSite({ site: name, failure: error.message })));
  };
  const pageOfFleet = token => {
    const [from, to] = [Number(token), Number(token) + tractorsShown];
    return { items: fleet.slice(from, to), next: to < fleet.length ? String(to) : undefined };
  };
  poll(signal, () => get('v1/site', { site }), status => {
    lost = undefined;
    showSite(status);
    status.other_sites?.filter(name => name !== status.site && !watched.has(name)).forEach(watchSite);
    hosts.show(hostTable(status.hosts ?? [], site), roomTable(status));
    shards.show(saving(status), shardTable(status));
    fleet = (status.tractors ?? []).toSorted(byNeed);
    if (redrawFleet) redrawFleet();
    else redrawFleet = paged(tractors, pageOfFleet, some => (some.length ? tractorTable(some) : empty('No tractor has linked to this site. Start one with ', el('code', 'tessel edge'), '.')));
  }, error => {
    lost = error;
    for (const card of cards) card.fail(error);
  });

  return [heading('Fleet', 'Sites, servers, drains and sync backlog.'), cards.map(card => card.node)];
}
