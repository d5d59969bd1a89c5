# Folders

## Problem

`internal/` had 76 folders side by side, and names such as `jury`, `twins`, `slip`, `seen` and `upkeep` said nothing to a newcomer.

## Choice

They moved into 14 folders that follow the architecture, and 31 packages took the field's usual word: `consensus` is `raft/multiraft`, `mesh` is `cluster/transport`, `jury` is `shard/consistency`, and so on.
A program made the move. It rewrote import paths, and qualifiers by the syntax tree, so no stored format, flag or public name changed. Paths in this journal moved too, but its prose keeps the earlier names.

Merging small packages at the same time was the alternative. That changes what is exported, and could not have been reviewed as a move, so it was not done. Private names inside the packages are unchanged.
