// A subject's journal, newest first: followed live, or paused and paged. It always shows consecutive entries.
import { about, follow, get } from './api.js';
import { announce, badge, button, el, empty, fill, row, soft, table } from './dom.js';
import { entryLines } from './entry.js';
import { Card, rest } from './panel.js';
import { address, moment, number } from './words.js';

const shown = 50;
/** A follower that is further behind than this skips ahead, since it shows only the newest entries. */
const maxLag = 1000;
const drawMS = 200;

const positionOf = linked => Number(linked.entry.position);

export class Journal {
  #started = false;
  #subject;
  #signal;
  #stream = new AbortController();
  #status = el('span');
  #toggle = button('Pause', () => (this.#paused ? this.#resume() : this.#pause()));
  #paused = false;
  #live = false;
  #offline = false;
  /** What is wanted while paused, as [after, limit], and whether it may have changed unseen. */
  #page;
  #failed = false;
  #openAt;
  /** The positions of the newest saved entry, and of the newest of all. */
  #head = 0;
  #end = 0;
  /** The position of the last entry that has expired. */
  #expired = 0;
  #saved = [];
  #provisional = [];
  #rows = new WeakMap();
  #drawTimer;
  #turns = 0;
  #table = el('div.journal', table(['Position', 'Time', 'Step'], []));
  #none = empty('No entries to show. New ones appear here as they are recorded.');
  /** The pager's parts are never replaced, since a click is lost if its button goes while it is held down. */
  #span = el('span');
  /** The position before the first entry that is drawn. Newer ones may have come since. */
  #drawnAfter = 0;
  #older = button('Older', () => this.#goTo(this.#drawnAfter));
  #newer = button('Newer', () => this.#turnTo(this.#bounds()[1], Math.min(shown, this.#end - this.#bounds()[1])));
  #pager = el('p.more');
  #gap = new Text(' ');

  /** openAt is the position to show first, if not the newest. */
  constructor(subject, signal, openAt) {
    this.#subject = subject;
    this.#signal = signal;
    this.#openAt = openAt;
    const position = el('input', { type: 'number', min: 1, required: true, name: 'at', ariaLabel: 'Go to entry', placeholder: 'Go to entry' });
    const onsubmit = event => {
      event.preventDefault();
      this.#goTo(position.valueAsNumber);
    };
    this.card = new Card('What it did', 'Newest first.', this.#status, el('form', { onsubmit }, position), this.#toggle);
    // A browser has few connections for each server, so a page that is out of view gives its own up.
    document.addEventListener('visibilitychange', () => this.#stream.abort(), { signal });
  }

  /** Takes the news of where the journal ends, and of whether its tractor is offline, and begins to follow the first time. */
  async reaches(end, provisionalCount, offline, expired) {
    this.#expired = expired;
    this.#offline = offline;
    if (this.#live) this.#showLive();
    this.#head = Math.max(this.#head, end - provisionalCount);
    this.#end = Math.max(end, this.#live ? this.#bounds()[1] : 0);
    if (this.#started) {
      this.#drawPager();
      // Saved entries never change, but provisional ones are saved or withdrawn.
      if (this.#paused && this.#page && (this.#failed || this.#provisional.length > 0)) this.#load().catch(error => this.fail(error));
      return;
    }
    this.#started = true;
    if (/^[1-9]\d*$/.test(this.#openAt)) this.#goTo(Number(this.#openAt));
    else if (this.#openAt) announce(`There is no entry “${this.#openAt}”, so the newest are shown.`);
    while (!this.#signal.aborted) {
      if (this.#paused || document.hidden) await rest(drawMS);
      else await this.#follow();
    }
  }

  /** Says that the subject cannot be read. A stream that is followed speaks for itself. */
  fail(error) {
    if (this.#started && !this.#paused) return;
    this.#failed = true;
    this.card.fail(error);
  }

  async #follow(fromHead = false) {
    const stream = new AbortController();
    this.#stream = stream;
    const last = this.#saved.at(-1);
    const goesOn = !fromHead && last && positionOf(last) >= this.#expired && this.#head - positionOf(last) <= shown;
    const cursor = goesOn ? { after: positionOf(last), after_hash: last.hash } : { after: Math.max(this.#expired, this.#head - shown), from_head: fromHead, any_history: true };
    const query = { ...cursor, provisional: true, provisional_after: this.#end - shown > this.#head && this.#end - shown };
    let first = true;
    try {
      await follow(this.#subject, query, AbortSignal.any([this.#signal, stream.signal]), page => {
        if (stream.signal.aborted) return;
        if (first) {
          [this.#saved, this.#provisional] = [goesOn ? this.#saved : [], []];
          this.#showLive();
        }
        if (this.#take(page) || first) this.#drawTimer ??= setTimeout(() => this.#draw(), first ? 0 : drawMS);
        if (page.entries && this.#head - positionOf(page.entries.at(-1)) > maxLag) stream.abort();
        first = false;
      });
    } catch (error) {
      if (stream.signal.aborted || this.#signal.aborted) return;
      // A tractor that is offline has only the end of its journal.
      if (error.code === 'offline' && !fromHead) return this.#follow(true);
      // A restore or an abandonment has taken back entries that are shown, so the journal is read afresh.
      if (error.code === 'wrong_cursor') {
        [this.#head, this.#saved, this.#provisional] = [0, [], []];
        this.#draw();
      }
      this.#live = false;
      fill(this.#status, badge('reconnecting', 'warn'));
      this.card.fail(error);
      await rest(1000);
    }
  }

  #showLive() {
    this.#live = true;
    fill(this.#status, this.#offline ? badge('live, on board only', 'warn') : badge('live', 'good'));
  }

  /** Reports whether a page changed anything. */
  #take({ head = 0, entries = [], provisional = [], withdrawn }) {
    this.#head = Math.max(this.#head, Number(head));
    this.#saved = [...this.#saved, ...entries].slice(-shown);
    const savedTo = entries.length ? positionOf(entries.at(-1)) : 0;
    this.#provisional = [...(withdrawn ? [] : this.#provisional), ...provisional].filter(p => positionOf(p) > savedTo).slice(-shown);
    this.#end = Math.max(this.#end, this.#bounds()[1]);
    return withdrawn || entries.length + provisional.length > 0;
  }

  #remember(at) {
    if (!this.#signal.aborted) history.replaceState(history.state, '', address('subject', { id: this.#subject, at }));
  }

  #pause() {
    const entries = this.#visible();
    this.#page = entries.length > 0 && [positionOf(entries[0]) - 1, entries.length];
    [this.#paused, this.#live] = [true, false];
    this.#stream.abort();
    this.#toggle.textContent = 'Follow';
    fill(this.#status, badge('paused'));
  }

  #resume() {
    this.#paused = false;
    this.#toggle.textContent = 'Pause';
    this.#remember();
  }

  /** Shows the page that ends with an entry. */
  #goTo(position) {
    const last = Math.min(position, this.#end);
    if (last <= this.#expired && last > 0) return announce(`Entry ${number(last)} has expired.`);
    const after = Math.max(this.#expired, last - shown);
    return this.#turnTo(after, last - after);
  }

  /** Reads the entries that follow a position, saved or not. Large ones make the API's pages short. */
  async #read(after, limit) {
    const all = { head: 0, entries: [], provisional: [] };
    for (let from = after; from < after + limit;) {
      const { head = 0, entries = [], provisional = [] } = await this.#readPage(from, after + limit - from);
      // The provisional ones so far have been saved or withdrawn meanwhile.
      if (entries.length > 0 && all.provisional.length > 0) return this.#read(after, limit);
      all.head = head;
      all.entries.push(...entries);
      all.provisional.push(...provisional.filter(p => positionOf(p) > from));
      const last = provisional.at(-1) ?? entries.at(-1);
      if (!last || positionOf(last) <= from) break;
      from = positionOf(last);
    }
    return all;
  }

  async #readPage(after, limit) {
    const ask = cursor => get(about('journal', this.#subject), { ...cursor, limit, provisional: true });
    const unsaved = () => ask({ from_head: true, provisional_after: after });
    if (after >= this.#head) {
      const page = await unsaved();
      if (Number(page.head ?? 0) <= after) return page;
    }
    return ask({ after, any_history: true }).catch(error => {
      if (error.code !== 'offline' || after + limit <= this.#head) throw error;
      return unsaved();
    });
  }

  async #turnTo(after, limit) {
    this.#pause();
    this.#page = [after, limit];
    try {
      await this.#load();
      this.card.reveal();
    } catch (error) {
      // The card's own message may be a screen away from the button.
      announce(`Those entries cannot be shown: ${error.message}.`);
      this.fail(error);
    }
  }

  async #load() {
    const [[after, limit], turn] = [this.#page, ++this.#turns];
    const { head = 0, entries = [], provisional = [] } = await this.#read(after, limit);
    if (!this.#paused || turn !== this.#turns) return;
    this.#head = Math.max(this.#head, Number(head));
    [this.#saved, this.#provisional] = [entries, provisional.filter(p => positionOf(p) <= after + limit)];
    this.#failed = false;
    this.#remember(after + limit);
    this.#draw();
  }

  #row(linked) {
    if (!this.#rows.has(linked)) {
      const { entry } = linked;
      const provisional = this.#provisional.includes(linked);
      const node = row(`entry ${entry.position}`, [number(entry.position), ' ', provisional && badge('provisional', 'warn')],
        soft(moment(entry.time)), entryLines(entry));
      node.classList.toggle('provisional', provisional);
      this.#rows.set(linked, node);
    }
    return this.#rows.get(linked);
  }

  /** The newest entries that follow each other, the oldest first. */
  #visible() {
    const all = [...this.#saved, ...this.#provisional].slice(-shown);
    return all.filter((linked, i) => positionOf(all.at(-1)) - positionOf(linked) === all.length - 1 - i);
  }

  #draw() {
    this.#drawTimer = undefined;
    const rows = this.#visible().map(linked => this.#row(linked)).reverse();
    // A row that stays is not touched, so it keeps its selection and what is scrolled inside it.
    const body = this.#table.querySelector('tbody');
    for (const node of [...body.children].filter(node => !rows.includes(node))) node.remove();
    rows.forEach((node, i) => {
      if (body.children[i] !== node) body.insertBefore(node, body.children[i] ?? null);
    });
    [this.#table.hidden, this.#none.hidden] = [rows.length === 0, rows.length > 0];
    [this.#drawnAfter] = this.#bounds();
    this.#drawPager();
    this.card.show(this.#table, this.#none, this.#pager);
  }

  /** The position before the first entry that is shown, and that of the last. */
  #bounds() {
    const entries = this.#visible();
    return entries.length ? [positionOf(entries[0]) - 1, positionOf(entries.at(-1))] : [this.#head, this.#head];
  }

  #drawPager() {
    const [before, last] = this.#bounds();
    const [older, newer] = [before > this.#expired && this.#older, this.#paused && last < this.#end && this.#newer];
    this.#span.textContent = last > before ? `Entries ${number(before + 1)} to ${number(last)} of ${number(Math.max(last, this.#end))}. ` : '';
    if (this.#expired > 0) this.#span.textContent += `The first ${number(this.#expired)} have expired. `;
    this.#pager.hidden = !older && !newer && this.#expired === 0;
    fill(this.#pager, this.#span, older, this.#gap, newer);
  }
}
