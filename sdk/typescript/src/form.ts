/** How a definition relates to what other releases store. */
export interface History<T> {
  /** Numbers the stored form, from 1. */
  version?: number;
  /** Reads each other version. An event or action needs every earlier one. The next lets a later release run beside this one. */
  upgrades?: Record<number, (stored: never) => T>;
  /** Its earlier names. */
  aliases?: string[];
}

/** A type's stored name and form, now and in the past. */
export class Form<T> {
  readonly version: number;

  constructor(
    readonly name: string,
    private readonly history: History<T>,
  ) {
    this.version = history.version ?? 1;
  }

  /** @internal */
  get upgrades() {
    return Object.values(this.history.upgrades ?? {});
  }

  read(version: number, value: unknown): T {
    if (version === this.version) return value as T;
    const upgrade = this.history.upgrades?.[version];
    if (!upgrade) throw new Error(`"${this.name}" is at version ${this.version}, and cannot read version ${version}`);
    return upgrade(value as never);
  }

  describe() {
    return {
      name: this.name,
      aliases: this.history.aliases,
      version: this.version,
      upgrades: Object.keys(this.history.upgrades ?? {}).map(Number),
    };
  }
}
