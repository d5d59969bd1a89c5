# Three inputs were silently read as something else

**Found by** models' runs on real processes.

| Input | What happened | Now |
| --- | --- | --- |
| A TypeScript event sets `tiers[-1]` | JavaScript makes a named property, which JSON drops. The step was saved, and a second box went into the same place. | The step fails. So does one with a subclass of `Array`, a symbol key or an object's hidden key. |
| `?terminal=${TERMINAL}` in a setting | The target got the braces. | It is refused, as are `$NAME`, `$(...)` and `{{...}}`, in files, flags and variables. |
| `subjects: 2.000` in a scenario | It meant 2. | A point before three digits that end in 0 is refused, in counts, rates, sizes and times. So is a fraction of a byte. |

**Finding an array's other keys.** On Node 20, for 1,000 strings: `Reflect.ownKeys` 48 µs, `Object.keys` 12 µs, `Object.values` 2.5 µs. We count the values, and list the keys only for the message.
That misses a key which `defineProperty` has hidden on an array. The checks add about 50 ns to each object and 190 ns to each short array, at each event.

**Not taken.** Filling variables in would be a second way to give a setting, with its own rules for quoting and unset names. Refusing every `$` would refuse OData's `/$batch` and `?$top=1`, so in a URL a word in lower case passes unless it is a value or the host.
Refusing every number with three decimals would refuse a skew of 1.125.

**Tests.** The SDK's "a state that JSON would change is refused", `config.TestAPlaceholderIsRefused`, `scenario.TestAPointThatMayPartThousandsIsRefused`.
