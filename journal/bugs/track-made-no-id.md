# Track made no id

`Tractor.Send` gave a request an id, and `Track` did so only if it was forwarded. So a tracked request that was provisional, or unknown at a stop,
could be neither looked up nor safely sent again. Both now take the id in one place. The verdict names it too, and does not free its lane,
since the caller has been told the id and a later request in that lane would supersede it. `edge.TestTrackNamesARequestAsSendDoes` shows it.
