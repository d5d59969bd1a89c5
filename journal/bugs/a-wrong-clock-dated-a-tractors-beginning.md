# A tractor's wrong clock dated the entry that began its epoch

- **Found by** a model's reading of the code. In a test, a clock that was two days ahead put that entry two days after those that followed it.
- **Cause.** The tractor writes it itself, by the raw wall clock. At a start it also did so before it had read the time that it keeps.
- **Fix.** It reads that first, and dates the entry as it does any other. Changing the clock alone mended only a start with a link.
- **Cost.** None.
- **Test.** `edge.TestATractorsWrongClockDatesNoBeginning`.
