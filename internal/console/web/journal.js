// A subject's journal, newest first: followed live, or paused and paged back.
import { about, follow, get } from './api.js';
import { badge, button, el, empty, fill, row, soft, table } from './dom.js';
import { entryLines } from './entry.js';
import { Card, rest } from './panel.js';
import { moment, number } from './words.js';

const shown = 50;
/** A follower that is further behind than this skips ahead, since it shows only the newest entries. */
const maxLag = 1000;
const drawMS = 200;

const positionOf = linked => Number(linked.entry.position);

export class Journal {
  started = false;
  #subject;
  #signal;
  #stream = new AbortController();
  #status = el('span');
  #toggle = button('Pause', () => (this.#paused ? this.#resume() : this.#pause()));
  #paused = false;
  #head = 0;
  #saved = [];
  #provisional = [];
  #rows = new WeakMap();
  #drawTimer;

  constructor(subject, signal) {
    this.#subject = subject;
    this.#signal = signal;
    this.card = new Card('What it did', 'Newest first.', this.#status, ' ', this.#toggle);
    // A browser has few connections for each server, so a page that is out of view gives its own up.
    document.addEventListener('visibilitychange', () => this.#stream.abort(), { signal });
  }

  /** Begins to follow, the first time that it is told where the journal ends. */
  async start(head) {
    if (this.started) return;
    this.started = true;
    this.#head = head;
    while (!this.#signal.aborted) {
      if (this.#paused || document.hidden) await rest(drawMS);
      else await this.#follow();
    }
  }

  async #follow(fromHead = false) {
    const stream = (this.#stream = new AbortController());
    const last = this.#saved.at(-1);
    const goesOn = !fromHead && last && this.#head - positionOf(last) <= shown;
    const cursor = goesOn ? { after: positionOf(last), after_hash: last.hash } : { after: Math.max(0, this.#head - shown), from_head: fromHead };
    let first = true;
    try {
      await follow(this.#subject, { ...cursor, provisional: true }, AbortSignal.any([this.#signal, stream.signal]), page => {
        if (stream.signal.aborted) return;
        if (first) {
          [this.#saved, this.#provisional] = [goesOn ? this.#saved : [], []];
          fill(this.#status, badge('live', 'good'));
        }
        if (this.#take(page) || first) this.#drawTimer ??= setTimeout(() => this.#draw(), first ? 0 : drawMS);
        if (page.entries && this.#head - positionOf(page.entries.at(-1)) > maxLag) stream.abort();
        first = false;
      });
    } catch (error) {
      if (stream.signal.aborted || this.#signal.aborted) return;
      // A tractor that is offline has only the end of its journal.
      if (error.code === 'offline' && !fromHead) return this.#follow(true);
      fill(this.#status, badge('reconnecting', 'warn'));
      this.card.fail(error);
      await rest(1000);
    }
  }

  /** Reports whether a page changed anything. */
  #take({ head = 0, entries = [], provisional = [], withdrawn }) {
    this.#head = Math.max(this.#head, Number(head));
    this.#saved = [...this.#saved, ...entries].slice(-shown);
    const savedTo = entries.length ? positionOf(entries.at(-1)) : 0;
    this.#provisional = [...(withdrawn ? [] : this.#provisional), ...provisional].filter(p => positionOf(p) > savedTo).slice(-shown);
    return withdrawn || entries.length + provisional.length > 0;
  }

  #pause() {
    this.#paused = true;
    this.#stream.abort();
    this.#toggle.textContent = 'Follow';
    fill(this.#status, badge('paused'));
  }

  #resume() {
    this.#paused = false;
    this.#toggle.textContent = 'Pause';
  }

  /** Shows the entries that follow a position, as many as one page of the API holds. */
  async #turnTo(after, limit) {
    this.#pause();
    try {
      const { entries = [] } = await get(about('journal', this.#subject), { after, limit });
      if (!this.#paused) return;
      [this.#saved, this.#provisional] = [entries, []];
      this.#draw();
    } catch (error) {
      this.card.fail(error);
    }
  }

  #row(linked, provisional) {
    if (!this.#rows.has(linked)) {
      const { entry } = linked;
      const node = row(`entry ${entry.position}`, [number(entry.position), ' ', provisional && badge('provisional', 'warn')],
        soft(moment(entry.time)), entryLines(entry));
      node.classList.toggle('provisional', provisional);
      this.#rows.set(linked, node);
    }
    return this.#rows.get(linked);
  }

  #draw() {
    this.#drawTimer = undefined;
    const rows = [...this.#saved.map(e => this.#row(e, false)), ...this.#provisional.map(e => this.#row(e, true))].reverse();
    const [before, last] = this.#saved.length ? [positionOf(this.#saved[0]) - 1, positionOf(this.#saved.at(-1))] : [this.#head, this.#head];
    const older = before > 0 && button('Older', () => this.#turnTo(Math.max(0, before - shown), Math.min(before, shown)));
    const newer = this.#paused && last < this.#head && button('Newer', () => this.#turnTo(last, shown));
    this.card.show(
      rows.length ? el('div.journal', table(['Position', 'Time', 'Step'], rows)) : empty('No entries to show. New ones appear here as they are recorded.'),
      (older || newer) && el('p.more', older, ' ', newer));
  }
}
