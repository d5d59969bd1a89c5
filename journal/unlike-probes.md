# Probes that seek what is unlike the failures

## Problem

Version 4 gave a probe to a commitment that lacked something which all failed calls had. Version 5 replaced that with [destinations](destinations.md), and an application that names none lost it:
12 lifts for a sound crane waited over 90 s among 200 for a dead one.

## Options

| Option | Verdict |
| --- | --- |
| Version 4's fields that all failures share | Not rebuilt. Two dead cranes share no crane, and its own tests had that as a known bug. |
| A breaker for each guessed destination | Not built. A wrong guess, such as a box's number, gives a dead target one call for each commitment, and puts them all in doubt. |
| **Count the failures that had each trait, and probe with the least suspect** | It changes only which commitment probes, and never how many do. |

A trait is the subject, the whole payload, or two of its words in a row, so the format does not matter. Counts are squared, so that a crane which many failures share outweighs rows and boxes that few do.
They halve after each 32 failures. Every other probe still goes in turn, so a wrong guess starves nothing.

## Cost and limits

A subject that waits for a destination with no name keeps a list of its payloads. A search reads up to 1 MiB of them under the action's lock, from a random place.
Sound work still waits for a probe, up to 30 s, and the dead crane's next calls open the breaker again. With dozens of dead cranes no trait stands out. Only named destinations keep cranes wholly apart.
