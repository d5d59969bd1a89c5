# A timer for Unix time 0 was late

**Found by** a model's test run on real processes. It fired up to a second late.

**Cause.** A leader looks at its alarms when the first due time changes, and 0 also stood for none.

**Fix.** None is now the greatest time.

**Cost.** None.

**Test.** `node.TestATimerForUnixTimeZeroFiresAtOnce`.
